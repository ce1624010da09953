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
#define PROCESS CONTAINERS "/command-process"
#define ROOT CONTAINERS "/command-root"
#define MOUNTS CONTAINERS "/command-mounts"

// A full disk must not stop a command that enters no container.
void note_command(void) {
    char number[16];
    sprintf(number, "%d", getpid());
    make_parents(PROCESS);
    (void)!symlink(number, PROCESS);
}

// `guests` is the mount namespace that this process has just left.
void hold_commands_mounts(int guests, const char *root) {
    char number[16] = "";
    if (readlink(PROCESS, number, sizeof number - 1) < 0 || atoi(number) != getpid())
        return;
    int own = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC);
    require(setns(guests, CLONE_NEWNS) == 0 && unlink(PROCESS) == 0 && mknod(MOUNTS, S_IFSOCK, 0) == 0 &&
                mount(format("/proc/self/fd/%d", own), MOUNTS, NULL, MS_BIND, NULL) == 0 && setns(own, CLONE_NEWNS) == 0 &&
                symlink(root, ROOT) == 0,
            MOUNTS);
}

// It asks no share's client.
static bool look(int folder, const char *path, struct statx *file) {
    return statx(folder, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, file) == 0;
}

// The runner still needs its own /dev and /proc. A mount that lies hidden under another has no path.
static void adopt(const char *path, int guests, int own, int root) {
    if (!was_shown(path) || strcmp(path, "/dev") == 0 || path_below("/proc", path))
        return;
    struct statx seen, present;
    if (setns(own, CLONE_NEWNS) != 0)
        fail("enter", MOUNTS);
    int tree = open_tree(root, path + 1, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE | AT_SYMLINK_NOFOLLOW);
    if (tree < 0 && (errno == ENOENT || errno == ENOTDIR))
        return;
    if (tree < 0 || setns(guests, CLONE_NEWNS) != 0 || !look(tree, "", &seen) || !look(AT_FDCWD, path, &present))
        fail("find the command's mount at", path);
    bool is_there = seen.stx_ino == present.stx_ino && seen.stx_dev_major == present.stx_dev_major &&
                    seen.stx_dev_minor == present.stx_dev_minor;
    if (!is_there && move_mount(tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH) != 0)
        fail("keep the command's mount at", path);
    close(tree);
}

// It has a thread of its own, since it changes its root.
static void *adopt_all(void *root_path) {
    int guests = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC), own = open(MOUNTS, O_RDONLY | O_CLOEXEC);
    int self = open("/proc/thread-self", O_PATH | O_CLOEXEC);
    if (unshare(CLONE_FS) != 0 || umount2(MOUNTS, MNT_DETACH) != 0 || setns(own, CLONE_NEWNS) != 0)
        fail("enter", MOUNTS);
    // The command may have removed its container.
    if (chroot(root_path) == 0) {
        int root = open("/", O_PATH | O_CLOEXEC);
        FILE *mounts = fdopen(openat(self, "mounts", O_RDONLY | O_CLOEXEC), "r");
        bool is_open = mounts && setns(guests, CLONE_NEWNS) == 0;
        for (struct mntent *mount; is_open && (mount = getmntent(mounts));)
            adopt(mount->mnt_dir, guests, own, root);
        if (!is_open || ferror(mounts))
            fail("read", "the command's mounts");
        fclose(mounts);
        close(root);
    }
    // Its other mounts end here, before the disks are synced.
    setns(guests, CLONE_NEWNS);
    close(own);
    close(guests);
    close(self);
    return NULL;
}

void adopt_commands_mounts(void) {
    char root[PATH_MAX] = "";
    if (readlink(ROOT, root, sizeof root - 1) > 0)
        pthread_join(start_thread(adopt_all, root), NULL);
}
