// What lies under a mount on the root disk is marked, so that a kept disk does not give it for what the job saw there.
//
// The mark is a flag of the inode that changes nothing in a file and is not inherited. It needs no room, and follows a move.

#include <errno.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/openat2.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

struct mark {
    int fd;
    ino_t inode;
    bool is_due;
};

// It guards the marks.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct mark *marks;
static size_t mark_count;
// Mounts of the runner's own: the root disk with nothing over it, and a /proc. To look at the job's would keep them busy.
static int bare_root, processes;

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
static void cover(const char *path) {
    if (strcmp(path, "/") == 0 || path_below("/dev", path) || path_below("/proc", path) || path_below("/sys", path) ||
        path_below(CONTAINERS, path))
        return;
    struct open_how how = {.flags = O_RDONLY | O_NONBLOCK | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
    struct stat file;
    int fd = syscall(SYS_openat2, bare_root, path, &how, sizeof how);
    bool is_new = fstat(fd, &file) == 0 && (file.st_mode & ALLPERMS) != MOUNT_POINT_MODE;
    for (struct mark *mark = marks; is_new && mark < marks + mark_count; mark++)
        if (mark->inode == file.st_ino)
            mark->is_due = true, is_new = false;
    if (!is_new) {
        close(fd);
        return;
    }
    if (!(marks = reallocarray(marks, mark_count + 1, sizeof *marks)))
        fail("hold", path);
    marks[mark_count++] = (struct mark){fd, file.st_ino, true};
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

static int open_mounts(void) {
    int fd = openat(processes, "1/mountinfo", O_RDONLY | O_CLOEXEC);
    if (fd < 0)
        fail("read", "the mounts");
    return fd;
}

// Marks what the guest's mounts cover now, and nothing else. A folder that is mounted on itself hides nothing.
void mark_covered(void) {
    struct stat root;
    char *line = NULL, *origin, *path;
    unsigned high, low;
    pthread_mutex_lock(&lock);
    FILE *mounts = fdopen(open_mounts(), "r");
    if (!mounts || fstat(bare_root, &root) != 0)
        fail("read", "the mounts");
    for (size_t capacity = 0; getline(&line, &capacity, mounts) > 0; free(origin), free(path)) {
        if (sscanf(line, "%*d %*d %u:%u %m[^ ] %m[^ ]", &high, &low, &origin, &path) != 4)
            fail("read", "the mounts");
        if (makedev(high, low) != root.st_dev || strcmp(origin, path) != 0)
            cover(unescape(path));
    }
    free(line);
    fclose(mounts);
    for (size_t i = mark_count; i-- > 0;) {
        if (!marks[i].is_due) {
            set_mark(marks[i].fd, false);
            close(marks[i].fd);
            marks[i] = marks[--mark_count];
        } else {
            marks[i].is_due = false;
        }
    }
    pthread_mutex_unlock(&lock);
}

static void *follow_mounts(void *mounts) {
    for (;;)
        if (poll(&(struct pollfd){(intptr_t)mounts, POLLPRI, 0}, 1, -1) > 0)
            mark_covered();
    return NULL;
}

// The power may be cut at any moment, so the marks follow each change.
void begin_marking_covered(void) {
    int system = fsopen("proc", FSOPEN_CLOEXEC);
    if (fsconfig(system, FSCONFIG_CMD_CREATE, NULL, NULL, 0) != 0 || (processes = fsmount(system, FSMOUNT_CLOEXEC, 0)) < 0 ||
        (bare_root = open_tree(AT_FDCWD, "/", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)) < 0)
        fail("watch", "the mounts");
    close(system);
    start_thread(follow_mounts, (void *)(intptr_t)open_mounts());
}
