// The results are what the job's command saw at its end, in a container too.
//
// A container's mounts end with its last process. So if the command itself enters one, its mount namespace is held, and what it
// has left mounted on the guest's folders is mounted for the guest before the results are read.

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <mntent.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "container.h"

// Two links, whose targets are the command's process number and its root, and the mount point of its namespace.
#define PROCESS NOTES "/command-process"
#define ROOT NOTES "/command-root"
#define MOUNTS NOTES "/command-mounts"

// What a visit fetches, as a plain path. NULL in process 1.
static const char *fetched_path;

// A full disk must not stop a command that enters no container.
void note_command(void) {
    char number[16];
    sprintf(number, "%d", getpid());
    make_parents(PROCESS);
    (void)!symlink(number, PROCESS);
}

// Zero in a guest that has no job.
pid_t find_command(void) {
    char number[16] = "";
    return readlink(PROCESS, number, sizeof number - 1) < 0 ? 0 : atoi(number);
}

// `guests` is the mount namespace that this process has just left.
void hold_commands_mounts(int guests, const char *root) {
    if (find_command() != getpid() || access(MOUNTS, F_OK) == 0)
        return;
    int own = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC);
    require(setns(guests, CLONE_NEWNS) == 0 && mknod(MOUNTS, S_IFSOCK, 0) == 0 && symlink(root, ROOT) == 0 &&
                mount(format("/proc/self/fd/%d", own), MOUNTS, NULL, MS_BIND, NULL) == 0 && setns(own, CLONE_NEWNS) == 0,
            MOUNTS);
}

// It asks no share's client.
bool look(int folder, const char *path, struct statx *file) {
    return statx(folder, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, file) == 0;
}

bool is_same_file(const struct statx *one, const struct statx *other) {
    return one->stx_ino == other->stx_ino && one->stx_dev_major == other->stx_dev_major && one->stx_dev_minor == other->stx_dev_minor;
}

// A fetch may name any of the guest's paths, as in `spanvm cp /mnt`.
static bool is_wanted(const char *path) {
    struct statx present;
    return was_shown(path) || (fetched_path && strcmp(path, "/") != 0 && look(AT_FDCWD, path, &present));
}

// Any other may find no place in the guest, which has a link where the container has its /lib.
static bool is_needed(const char *path) {
    return was_shown(path) || path_below(path, fetched_path) || path_below(fetched_path, path);
}

// The runner still needs its own /dev and /proc. A mount that lies hidden under another has no path.
static void adopt(const char *path, int guests, int own, int root) {
    if (setns(guests, CLONE_NEWNS) != 0)
        fail("leave", MOUNTS);
    if (!is_wanted(path) || strcmp(path, "/dev") == 0 || path_below("/proc", path))
        return;
    struct statx seen, present;
    if (setns(own, CLONE_NEWNS) != 0)
        fail("enter", MOUNTS);
    int tree = open_tree(root, path + 1, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE | AT_SYMLINK_NOFOLLOW);
    if (tree < 0 && (errno == ENOENT || errno == ENOTDIR))
        return;
    if (tree < 0 || setns(guests, CLONE_NEWNS) != 0 || !look(tree, "", &seen) || !look(AT_FDCWD, path, &present))
        fail("find the command's mount at", path);
    // The mounts of a command that was joined are shared, and would pass on what is mounted on their copies.
    if (!is_same_file(&seen, &present) &&
        (move_mount(tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH) != 0 || mount(NULL, path, NULL, MS_REC | MS_PRIVATE, NULL) != 0) &&
        is_needed(path))
        fail("keep the command's mount at", path);
    close(tree);
}

// For a thread of its own. False if the command has removed its container.
static bool enter_commands_root(int space) {
    char root_path[PATH_MAX] = "";
    if (readlink(ROOT, root_path, sizeof root_path - 1) < 0 || unshare(CLONE_FS) != 0 || setns(space, CLONE_NEWNS) != 0)
        fail("enter", MOUNTS);
    return chroot(root_path) == 0;
}

// It closes the command's namespace.
static void *adopt_all(void *space) {
    int guests = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), own = *(int *)space;
    int self = open("/proc/thread-self", O_PATH | O_CLOEXEC);
    if (enter_commands_root(own)) {
        int root = open("/", O_PATH | O_CLOEXEC);
        FILE *mounts = fdopen(openat(self, "mounts", O_RDONLY | O_CLOEXEC), "r");
        for (struct mntent *mount; mounts && (mount = getmntent(mounts));)
            adopt(mount->mnt_dir, guests, own, root);
        if (!mounts || ferror(mounts))
            fail("read", "the command's mounts");
        fclose(mounts);
        close(root);
    }
    setns(guests, CLONE_NEWNS);
    close(own);
    close(guests);
    close(self);
    return NULL;
}

// -1 unless the command has entered a container, and its mounts are still held.
static int open_commands_mounts(void) {
    struct stat link;
    int space = lstat(ROOT, &link) == 0 ? open(MOUNTS, O_RDONLY | O_CLOEXEC) : -1;
    if (space < 0 && errno != ENOENT && errno != ENXIO)
        fail("enter", MOUNTS);
    return space;
}

// Replaces the namespace by its mountinfo.
static void *open_list(void *fd) {
    int guests = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), own = *(int *)fd;
    int self = open("/proc/thread-self", O_PATH | O_CLOEXEC);
    *(int *)fd = enter_commands_root(own) ? openat(self, "mountinfo", O_RDONLY | O_CLOEXEC) : -1;
    setns(guests, CLONE_NEWNS);
    close(own);
    close(guests);
    close(self);
    return NULL;
}

// The mountinfo of a command that has entered a container, or -1. It keeps those mounts alive.
int list_commands_mounts(void) {
    int fd = open_commands_mounts();
    if (fd >= 0)
        pthread_join(start_thread(open_list, &fd), NULL);
    return fd;
}

void adopt_commands_mounts(void) {
    int space = open_commands_mounts();
    if (space < 0)
        return;
    pthread_join(start_thread(adopt_all, &space), NULL);
    // Its other mounts end here, before the disks are synced.
    if (umount2(MOUNTS, MNT_DETACH) != 0)
        fail("leave", MOUNTS);
}

// `path` as seen from `folder`, with no empty part, "." or "..". No link is followed.
static char *plain_path(const char *folder, const char *path) {
    char *rest = format("%s/%s", *path == '/' ? "" : folder, path), *plain = format("%s", rest), *end = plain;
    for (char *part; (part = strsep(&rest, "/"));) {
        if (strcmp(part, "..") == 0)
            end = memrchr(plain, '/', end - plain) ?: plain;
        else if (*part && strcmp(part, ".") != 0)
            end = stpcpy(stpcpy(end, "/"), part);
    }
    strcpy(end, end == plain ? "/" : "");
    return plain;
}

// `adopt_commands_mounts` for a visit alone, while the command runs.
void borrow_commands_mounts(const char *fetched) {
    fetched_path = plain_path("/job", fetched);
    int space = open_commands_mounts();
    if (space < 0)
        return;
    if (unshare(CLONE_NEWNS) != 0)
        fail("enter", MOUNTS);
    pthread_join(start_thread(adopt_all, &space), NULL);
}
