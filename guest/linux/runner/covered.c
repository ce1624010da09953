// What lies under a mount on the root disk is marked, so that a kept disk does not give it for what the job saw there.
//
// The mark is a flag of the inode that changes nothing in a file and is not inherited. It needs no room, and follows a move.

#include <errno.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/openat2.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

// A mark is cleared if a look at the mounts leaves it OVER.
enum term { OVER, DUE, LASTING };

struct mark {
    int fd;
    ino_t inode;
    enum term term;
};

// It guards the marks and the lists.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct mark *marks;
static size_t mark_count;
// Two mountinfo files, and an epoll of them, which unlike a poll does not keep one open.
static int guests_list, commands_list = -1, changes;
static bool has_command_ended;
// The root disk with nothing over it. To look at the job's mounts would keep them busy, so the guest's list has a /proc of its own too.
static int bare_root;

// crates/tools/job/src/ext4/inode.rs reads these flags. A job may have made the disk read-only, and that must not stop it.
static void set_mark(int fd, bool is_set) {
    struct stat file;
    int flags;
    if (fstat(fd, &file) != 0 || ioctl(fd, FS_IOC_GETFLAGS, &flags) != 0)
        return;
    int mark = S_ISDIR(file.st_mode) ? FS_TOPDIR_FL : FS_NOTAIL_FL;
    if (ioctl(fd, FS_IOC_SETFLAGS, &(int){is_set ? flags | mark : flags & ~mark}) == 0)
        fsync(fd);
}

// The system's mounts hold no work, and a share's mount point has a mark of its own.
static void cover(const char *path, enum term term) {
    if (strcmp(path, "/") == 0 || path_below("/dev", path) || path_below("/proc", path) || path_below("/sys", path) ||
        path_below(CONTAINERS, path))
        return;
    struct open_how how = {.flags = O_RDONLY | O_NONBLOCK | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
    struct stat file;
    int fd = syscall(SYS_openat2, bare_root, path, &how, sizeof how);
    bool is_new = fstat(fd, &file) == 0 && (file.st_mode & ALLPERMS) != MOUNT_POINT_MODE;
    for (struct mark *mark = marks; is_new && mark < marks + mark_count; mark++)
        if (mark->inode == file.st_ino)
            mark->term = mark->term > term ? mark->term : term, is_new = false;
    if (!is_new) {
        close(fd);
        return;
    }
    if (!(marks = reallocarray(marks, mark_count + 1, sizeof *marks)))
        fail("hold", path);
    marks[mark_count++] = (struct mark){fd, file.st_ino, term};
    set_mark(fd, true);
}

// Linux writes a space, a tab, a newline or a backslash in octal.
static char *unescape(char *path) {
    for (char *at = path; (at = strchr(at, '\\')); at++) {
        sscanf(at, "\\%3hho", (unsigned char *)at);
        memmove(at + 1, at + 4, strlen(at + 4) + 1);
    }
    return path;
}

// Says whether one of the mounts holds a namespace. A folder that is mounted on itself hides nothing.
static bool cover_all(int list, enum term term) {
    struct stat root;
    char *line = NULL, *origin, *path;
    unsigned high, low;
    bool holds_namespace = false;
    FILE *mounts = fdopen(fcntl(list, F_DUPFD_CLOEXEC, 0), "r");
    if (!mounts || lseek(list, 0, SEEK_SET) != 0 || fstat(bare_root, &root) != 0)
        fail("read", "the mounts");
    for (size_t capacity = 0; getline(&line, &capacity, mounts) > 0; free(origin), free(path)) {
        if (sscanf(line, "%*d %*d %u:%u %m[^ ] %m[^ ]", &high, &low, &origin, &path) != 4)
            fail("read", "the mounts");
        holds_namespace |= strncmp(origin, "mnt:", 4) == 0;
        if (makedev(high, low) != root.st_dev || strcmp(origin, path) != 0)
            cover(unescape(path), term);
    }
    free(line);
    fclose(mounts);
    return holds_namespace;
}

static int watch(int list) {
    if (list >= 0 && epoll_ctl(changes, EPOLL_CTL_ADD, list, &(struct epoll_event){.events = EPOLLIN | EPOLLET}) != 0)
        fail("watch", "the mounts");
    return list;
}

// Marks what the mounts of the guest, and of a command in a container, cover now, and nothing else.
void mark_covered(void) {
    pthread_mutex_lock(&lock);
    if (cover_all(guests_list, DUE) && commands_list < 0 && !has_command_ended)
        commands_list = watch(list_commands_mounts());
    if (commands_list >= 0)
        cover_all(commands_list, DUE);
    for (size_t i = mark_count; i-- > 0;) {
        if (marks[i].term == OVER) {
            set_mark(marks[i].fd, false);
            close(marks[i].fd);
            marks[i] = marks[--mark_count];
        } else if (marks[i].term == DUE) {
            marks[i].term = OVER;
        }
    }
    pthread_mutex_unlock(&lock);
}

// What the command's mounts cover at its end stays marked, and they are let go.
void settle_commands_marks(void) {
    pthread_mutex_lock(&lock);
    if (commands_list < 0)
        commands_list = list_commands_mounts();
    if (commands_list >= 0) {
        cover_all(commands_list, LASTING);
        close(commands_list);
    }
    commands_list = -1, has_command_ended = true;
    pthread_mutex_unlock(&lock);
}

static void *follow_mounts(void *unused) {
    for (;;)
        if (epoll_wait(changes, &(struct epoll_event){0}, 1, -1) > 0)
            mark_covered();
    return unused;
}

// The power may be cut at any moment, so the marks follow each change.
void begin_marking_covered(void) {
    int system = fsopen("proc", FSOPEN_CLOEXEC), processes = -1;
    if (fsconfig(system, FSCONFIG_CMD_CREATE, NULL, NULL, 0) != 0 || (processes = fsmount(system, FSMOUNT_CLOEXEC, 0)) < 0 ||
        (guests_list = openat(processes, "1/mountinfo", O_RDONLY | O_CLOEXEC)) < 0 || (changes = epoll_create1(EPOLL_CLOEXEC)) < 0 ||
        (bare_root = open_tree(AT_FDCWD, "/", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)) < 0)
        fail("watch", "the mounts");
    close(system);
    watch(guests_list);
    start_thread(follow_mounts, NULL);
}
