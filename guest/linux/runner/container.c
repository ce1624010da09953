// `in-container`: a command among the files of an unpacked container.
//
// The command sees the guest's /job, /tmp, inputs and mounts at their own paths, and starts in the caller's folder.
// Each of those is mounted over the container, in a mount namespace that ends with the command.

#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <mntent.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runner.h"

#define NEW_ROOT "/run/container"

enum { CANNOT_RUN = 126 };

// A path of the guest's, and a copy of the mounts at and below it.
struct binding {
    char *path;
    int tree;
};

static struct binding *bindings;
static size_t binding_count;
static int mirrors;  // NEW_ROOT as it is on the root disk, under any mount

static void require(bool is_done, const char *path) {
    if (!is_done)
        err(CANNOT_RUN, "cannot set up %s for the container", path);
}

static int copy_tree(int folder, const char *name) {
    return open_tree(folder, name, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE);
}

static void attach_tree(int tree, const char *path) {
    require(move_mount(tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS) == 0, path);
    close(tree);
}

// The job may have removed an input, or hidden one mount under another.
static void add_binding(const char *path) {
    if (strcmp(path, "/") == 0)
        return;
    int tree = copy_tree(AT_FDCWD, path);
    if (tree < 0 && errno == ENOENT)
        return;
    require(tree >= 0 && (bindings = reallocarray(bindings, binding_count + 1, sizeof *bindings)), path);
    bindings[binding_count] = (struct binding){strdup(path), tree};
    require(bindings[binding_count++].path, path);
}

static void find_bindings(const char *start) {
    add_binding("/job");
    add_binding("/tmp");
    add_binding(start);
    FILE *mounts = setmntent("/proc/self/mounts", "re");
    for (struct mntent *mount; mounts && (mount = getmntent(mounts));)
        add_binding(mount->mnt_dir);
    require(mounts && !ferror(mounts), "/proc/self/mounts");
    char *path = NULL;
    FILE *inputs = fopen(INPUT_LIST, "re");
    for (size_t capacity = 0; inputs && getdelim(&path, &capacity, 0, inputs) > 0;)
        add_binding(path);
    require(inputs ? !ferror(inputs) : errno == ENOENT, INPUT_LIST);
}

// Whether another binding brings this one along.
static bool is_covered(const struct binding *binding) {
    for (const struct binding *other = bindings; other < bindings + binding_count; other++)
        if (path_below(other->path, binding->path) && (other < binding || strcmp(other->path, binding->path) != 0))
            return true;
    return false;
}

static bool make_empty(const char *path, bool is_folder) {
    return (is_folder ? mkdir(path, 0755) : mknod(path, S_IFREG | 0644, 0)) == 0;
}

// It is on the root disk, so a result that is written there counts as a file of the job's, and is kept with that disk.
static void mount_new_folder(const char *place) {
    char name[16];
    for (unsigned number = getpid(); sprintf(name, "%u", number), mkdirat(mirrors, name, 0755) != 0; number++)
        require(errno == EEXIST, NEW_ROOT);
    attach_tree(copy_tree(mirrors, name), place);
}

// Mounts at `place` a folder that can be written, and that has the entries of `source`.
static void mirror(const char *source, const char *place) {
    DIR *folder = opendir(source);
    require(folder, source);
    mount_new_folder(place);
    for (struct dirent *entry; errno = 0, entry = readdir(folder);) {
        char path[PATH_MAX], target[PATH_MAX] = "";
        struct stat file;
        if (!is_child(entry))
            continue;
        require(snprintf(path, sizeof path, "%s/%s", place, entry->d_name) < PATH_MAX, path);
        require(fstatat(dirfd(folder), entry->d_name, &file, AT_SYMLINK_NOFOLLOW) == 0, path);
        if (S_ISLNK(file.st_mode)) {
            require(readlinkat(dirfd(folder), entry->d_name, target, sizeof target - 1) > 0 && symlink(target, path) == 0, path);
        } else {
            require(make_empty(path, S_ISDIR(file.st_mode)), path);
            attach_tree(copy_tree(dirfd(folder), entry->d_name), path);
        }
    }
    require(errno == 0, source);
    closedir(folder);
}

// The container may be read-only, or have something else by that name. Then the entry is made in a mirror of its folder.
static void make_entry(const char *path, bool is_folder) {
    if (make_empty(path, is_folder))
        return;
    char *parent = dirname(strdupa(path));
    if (strcmp(parent, "/") != 0)
        mirror(parent, parent);
    umount2(path, MNT_DETACH | UMOUNT_NOFOLLOW);
    remove(path);
    require(make_empty(path, is_folder), path);
}

// The container's links are followed on the way, as from /lib to /usr/lib, but not at the end.
static void bind(const struct binding *binding) {
    struct stat wanted, present;
    char *path = strdupa(binding->path);
    require(fstat(binding->tree, &wanted) == 0, path);
    for (char *slash = path; (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = 0;
        if (stat(path, &present) != 0 || !S_ISDIR(present.st_mode))
            make_entry(path, true);
    }
    if (lstat(path, &present) != 0 || (present.st_mode & S_IFMT) != (wanted.st_mode & S_IFMT))
        make_entry(path, S_ISDIR(wanted.st_mode));
    attach_tree(binding->tree, path);
}

_Noreturn void enter_container(const char *container, char **arguments) {
    char *start = getcwd(NULL, 0);
    require(start, "the current folder");
    require(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0, "the mounts");
    find_bindings(start);
    make_parents(NEW_ROOT "/");
    require((mirrors = open(NEW_ROOT, O_DIRECTORY | O_CLOEXEC)) >= 0, NEW_ROOT);
    mirror(container, NEW_ROOT);
    require(chroot(NEW_ROOT) == 0, container);
    for (const struct binding *binding = bindings; binding < bindings + binding_count; binding++)
        if (!is_covered(binding))
            bind(binding);
    char *in_home;
    if (getenv("HOME") && asprintf(&in_home, "%s/", getenv("HOME")) > 0)
        make_parents(in_home);
    require(chdir(start) == 0, start);
    execute(arguments);
}
