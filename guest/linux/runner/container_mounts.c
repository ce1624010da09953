// What a command in a container sees of the guest: /job, /tmp, /etc/hosts, its current folder, the inputs and every mount.
//
// Each is mounted over the container at its own path, in a mount namespace that ends with the command.

#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <linux/openat2.h>
#include <mntent.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "container.h"

// A path in the container, and a copy of the guest's mounts that go there.
struct binding {
    char *path;
    int tree;
};

static struct binding *bindings;
static size_t binding_count;
static bool is_a_copy;  // whether the root ends with the guest, and so is not the user's own

// The job may have removed an input, or hidden one mount under another.
static void add_binding_at(const char *path, const char *origin) {
    if (strcmp(path, "/") == 0)
        return;
    int tree = open_tree(AT_FDCWD, origin, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE);
    if (tree < 0 && errno == ENOENT)
        return;
    require(tree >= 0 && (bindings = reallocarray(bindings, binding_count + 1, sizeof *bindings)), path);
    bindings[binding_count++] = (struct binding){format("%s", path), tree};
}

static void add_binding(const char *path) {
    note_binding(path);
    add_binding_at(path, path);
}

static void find_bindings(const char *root, const char *source, const char *start) {
    add_binding("/job");
    add_binding("/tmp");
    add_binding("/etc/hosts");
    add_binding_at(start, start);
    note_start(start);
    FILE *mounts = setmntent("/proc/self/mounts", "re");
    for (struct mntent *mount; mounts && (mount = getmntent(mounts));) {
        if (!path_below(CONTAINERS, mount->mnt_dir))
            add_binding(mount->mnt_dir);
        // An overlay lacks what is mounted inside its folder.
        const char *inside = path_below(source, mount->mnt_dir);
        if (inside && strcmp(root, source) != 0)
            add_binding_at(format("/%s", inside), mount->mnt_dir);
    }
    require(mounts && !ferror(mounts), "/proc/self/mounts");
    char *path = NULL;
    FILE *inputs = fopen(INPUT_LIST, "re");
    for (size_t capacity = 0; inputs && getdelim(&path, &capacity, 0, inputs) > 0;)
        add_binding(path);
    require(inputs ? !ferror(inputs) : errno == ENOENT, INPUT_LIST);
    note_lost_bindings();
}

// Whether another binding brings this one along.
static bool is_covered(const struct binding *binding) {
    for (const struct binding *other = bindings; other < bindings + binding_count; other++)
        if (path_below(other->path, binding->path) && (other < binding || strcmp(other->path, binding->path) != 0))
            return true;
    return false;
}

// What a copy has by that name is moved aside. A file's mount point in one is a socket, which cannot pass for an empty file.
static void make_mount_point(const char *path, bool is_folder) {
    for (char *aside = format("%s~", path); is_a_copy && renameat2(AT_FDCWD, path, AT_FDCWD, aside, RENAME_NOREPLACE) != 0 && errno == EEXIST;)
        aside = format("%s~", aside);
    require((is_folder ? mkdir(path, 0755) : mknod(path, is_a_copy ? S_IFSOCK : S_IFREG | 0644, 0)) == 0, path);
}

// The container's links are followed on the way, as from /lib to /usr/lib, and at the end only if they cannot be moved aside.
static void attach(const struct binding *binding) {
    struct stat wanted, present;
    char *path = strdupa(binding->path);
    require(fstat(binding->tree, &wanted) == 0, path);
    for (char *slash = path; (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = 0;
        if (stat(path, &present) != 0 || !S_ISDIR(present.st_mode))
            make_mount_point(path, true);
    }
    bool is_folder = S_ISDIR(wanted.st_mode);
    if ((is_folder && !is_a_copy ? stat : lstat)(path, &present) != 0 || S_ISDIR(present.st_mode) != is_folder)
        make_mount_point(path, is_folder);
    require(move_mount(binding->tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH | (is_folder ? MOVE_MOUNT_T_SYMLINKS : 0)) == 0, path);
}

static bool shows(const struct binding *binding) {
    struct stat wanted, present;
    return fstat(binding->tree, &wanted) == 0 && stat(binding->path, &present) == 0 && wanted.st_dev == present.st_dev &&
           wanted.st_ino == present.st_ino;
}

// Whether the nearest folder above a path is neither the container's nor the guest's, whose root is `guests`.
static bool is_on_jobs_mount(const char *path, int guests) {
    struct statx root, present, original;
    char *folder = strdupa(path);
    do
        folder = dirname(folder);
    while (!look(AT_FDCWD, folder, &present) && folder[1]);
    require(look(AT_FDCWD, "/", &root), "/");
    struct open_how how = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
    int shown = syscall(SYS_openat2, guests, folder, &how, sizeof how);
    bool is_guests = look(shown, "", &original) && is_same_file(&original, &present);
    close(shown);
    return present.stx_mnt_id != root.stx_mnt_id && !is_guests;
}

// What the job has mounted at a binding's path, or above it, stays.
static void keep_missing_bindings(int guests) {
    size_t count = 0;
    for (const struct binding *binding = bindings; binding < bindings + binding_count; binding++) {
        struct statx wanted, present;
        require(look(binding->tree, "", &wanted), binding->path);
        bool is_taken = look(AT_FDCWD, binding->path, &present) && (is_same_file(&wanted, &present) || present.stx_attributes & STATX_ATTR_MOUNT_ROOT);
        if (!is_taken && !is_on_jobs_mount(binding->path, guests))
            bindings[count++] = *binding;
    }
    binding_count = count;
}

// `root` was made from `source`, or is the same. The process goes on in the guest's folder `start`.
void enter_root(const char *root, const char *source, const char *start) {
    struct stat guests, own;
    require(stat("/", &guests) == 0 && stat(root, &own) == 0, source);
    is_a_copy = strcmp(root, source) != 0 || own.st_dev == guests.st_dev;
    find_bindings(root, source, start);
    int lock = lock_folder(root), guests_root = open("/", O_PATH | O_CLOEXEC);
    mode_t mask = umask(0);
    bool has_joined = join_jobs_mounts(root);
    require((has_joined || mount(root, root, NULL, MS_BIND | MS_REC, NULL) == 0) && chroot(root) == 0, source);
    if (has_joined)
        keep_missing_bindings(guests_root);
    for (const struct binding *binding = bindings; binding < bindings + binding_count; binding++)
        if (!is_covered(binding))
            attach(binding);
    for (const struct binding *binding = bindings; binding < bindings + binding_count; binding++)
        if (!is_covered(binding) && !shows(binding))
            refuse(format("one of its links would have another folder cover %s", binding->path));
    umask(mask);
    close(lock);
    require(chdir(start) == 0, start);
}
