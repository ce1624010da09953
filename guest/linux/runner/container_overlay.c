// The root of an unpacked container that cannot be written.
//
// Its changes last, but its overlay is mounted only while a command runs in it, since overlayfs does not notice what changes
// beneath it. Commands that run together share one mount, as they must to see each other's files.

#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <mntent.h>
#include <sched.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "container.h"

static bool has_root(const char *process, const char *name) {
    FILE *mounts = setmntent(format("%s/mounts", process), "re");
    bool has = false;
    for (struct mntent *mount; mounts && !has && (mount = getmntent(mounts));)
        has = strcmp(mount->mnt_dir, "/") == 0 && strcmp(mount->mnt_fsname, name) == 0;
    endmntent(mounts);
    return has;
}

// A copy of the mount with this name that is some process's root, or -1. Only its own namespace can make one.
static int copy_running_root(const char *name) {
    glob_t processes;
    int tree = -1, own = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC);
    require(own >= 0 && glob("/proc/[0-9]*", GLOB_NOSORT, NULL, &processes) == 0, "/proc");
    for (char **process = processes.gl_pathv; *process && tree < 0; process++) {
        int space = open(format("%s/ns/mnt", *process), O_RDONLY | O_CLOEXEC);
        int root = open(format("%s/root", *process), O_PATH | O_CLOEXEC);
        if (space >= 0 && root >= 0 && has_root(*process, name))
            require(setns(space, CLONE_NEWNS) == 0 &&
                        (tree = open_tree(root, "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH)) >= 0 &&
                        setns(own, CLONE_NEWNS) == 0,
                    name);
        close(space);
        close(root);
    }
    return tree;
}

// Makes `root` in the current folder. Overlayfs parses its options, so they hold none of the user's names.
static void mount_overlay(const char *folder, const char *name) {
    unlink("image");
    require(symlink(folder, "image") == 0, folder);
    if (mount(name, "root", "overlay", 0, "lowerdir=image,upperdir=changes,workdir=work,redirect_dir=on") == 0)
        return;
    // The kernel in an image of format 1 has no overlayfs.
    require(errno == ENODEV, "an overlay");
    if (access("copied", F_OK) != 0)
        require(run_tool((char *[]){"/usr/bin/cp", "-a", "image/.", "changes", NULL}, -1) && mkdir("copied", 0755) == 0, "a copy");
    require(mount("changes", "root", NULL, MS_BIND, NULL) == 0, "a copy");
}

// To be called in a mount namespace of the command's own. Other commands wait until this one has started.
char *open_read_only(const char *folder) {
    struct stat status;
    require(stat(folder, &status) == 0, folder);
    char *opened = format(CONTAINERS "/%ju-%ju", (uintmax_t)status.st_dev, (uintmax_t)status.st_ino);
    make_parents(format("%s/", opened));
    int lock = lock_folder(opened), running = copy_running_root(opened);
    require(fchdir(lock) == 0, opened);
    make_parents("changes/");
    make_parents("work/");
    make_parents("root/");
    if (running >= 0)
        require(move_mount(running, "", AT_FDCWD, "root", MOVE_MOUNT_F_EMPTY_PATH) == 0, opened);
    else
        mount_overlay(folder, opened);
    note_containers_folder(format("%s/changes", opened));
    return format("%s/root", opened);
}
