// `--workdir`: a folder of the host's that the job can write, and whose changes go back when it ends.
//
// It is an overlay on a share, with the changes on the root disk. So they are as safe as any other file of the guest's. Each
// changed file is sent under a number, and then a plan that says where they go: see crates/tools/job/src/workdir/plan.rs.

#include <errno.h>
#include <fcntl.h>
#include <search.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "runner.h"

#define HOSTS NOTES "/hosts-workdir"
#define CHANGES NOTES "/changes"
#define OVERLAYS_OWN NOTES "/overlay-work"
#define PLAN "/plan"
// An attribute of CHANGES, where a visit finds it too.
#define UMASK "trusted.spanvm.umask"

// A file that has been sent. Its other names get the same number.
struct sent {
    dev_t device;
    ino_t inode;
    uint64_t number;
};

// The overlay with nothing over it, whatever the job mounts or unmounts. Negative with no --workdir.
static int overlay = -1;
static mode_t first_mode;
static FILE *plan;
static void *sent_files;
static uint64_t sent_count;

// The share `number` is at the host's `path`. The user may know it by the `alias`, which has a link on the way.
void mount_workdir(uint64_t number, const char *path, const char *alias, mode_t mask) {
    struct stat top;
    make_parents(HOSTS);
    bind_share(number, HOSTS);
    if (stat(HOSTS, &top) != 0 || mkdir(CHANGES, 0700) != 0 || mkdir(OVERLAYS_OWN, 0700) != 0 || chmod(CHANGES, top.st_mode) != 0 ||
        utimensat(AT_FDCWD, CHANGES, (struct timespec[]){top.st_atim, top.st_mtim}, 0) != 0)
        fail("prepare", CHANGES);
    first_mode = top.st_mode;
    begin_input(path);
    // It may lie in a share, where it exists already and cannot be marked.
    if (mkdir(path, 0755) == 0)
        chmod(path, MOUNT_POINT_MODE);
    if (mount("workdir", path, "overlay", 0, "lowerdir=" HOSTS ",upperdir=" CHANGES ",workdir=" OVERLAYS_OWN ",redirect_dir=on") != 0 ||
        (overlay = open_tree(AT_FDCWD, path, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)) < 0)
        fail("mount --workdir at", path);
    if (*alias)
        make_parents(alias);
    bool has_alias = *alias && symlink(path, alias) == 0;
    if (has_alias)
        begin_input(alias);
    if (symlink(path, START_FOLDER) != 0 || setenv("PWD", has_alias ? alias : path, true) != 0 ||
        setxattr(CHANGES, UMASK, &mask, sizeof mask, 0) != 0)
        fail("enter", path);
}

bool has_workdir(void) {
    return overlay >= 0;
}

// For a process that is about to become a command. With --workdir, its files get the modes that they would on the host.
bool enter_start_folder(void) {
    mode_t mask;
    if (getxattr(CHANGES, UMASK, &mask, sizeof mask) != sizeof mask)
        return chdir("/job") == 0;
    umask(mask);
    return chdir(START_FOLDER) == 0;
}

static void add_to_plan(struct header header, const char *name, const void *data) {
    if (!plan && !(plan = fdopen(memfd_create("plan", MFD_CLOEXEC), "w")))
        fail("make", "the list of changes");
    header.name_bytes = strlen(name);
    fwrite(&header, sizeof header, 1, plan);
    fwrite(name, header.name_bytes, 1, plan);
    fwrite(data, header.data_bytes, 1, plan);
}

static void add_entry(enum kind kind, const char *name, const struct stat *file, uint64_t number) {
    add_to_plan((struct header){.kind = kind, .mode = file->st_mode, .number = number, .data_bytes = sizeof file->st_mtim}, name, &file->st_mtim);
}

static int compare_sent(const void *one, const void *other) {
    const struct sent *a = one, *b = other;
    return a->device != b->device ? (a->device < b->device ? -1 : 1) : (a->inode > b->inode) - (a->inode < b->inode);
}

// Returns the number under which the host has it.
static uint64_t send_once(const char *path, const char *name, const struct stat *file) {
    struct sent *sent = malloc(sizeof *sent), **known = NULL;
    if (sent) {
        *sent = (struct sent){file->st_dev, file->st_ino, sent_count};
        known = file->st_nlink > 1 ? tsearch(sent, &sent_files, compare_sent) : &sent;
    }
    if (!known)
        fail("hold", name);
    uint64_t number = (*known)->number;
    if (number == sent_count) {
        char label[32];
        sprintf(label, "/%ju", (uintmax_t)sent_count++);
        tally_sent_file(name, file, send_file(path, label, file));
    }
    if (file->st_nlink <= 1 || *known != sent)
        free(sent);
    return number;
}

static bool has_attribute(const char *path, const char *name) {
    return lgetxattr(path, name, NULL, 0) >= 0;
}

// `top` is the overlay, or its changes alone. A folder that has been moved is read from the overlay, with all that it holds.
static void plan_contents(const char *top, const char *folder, const char *whole_top) {
    struct dirent **children;
    char *place = join(top, folder);
    int count = scandir(place, &children, is_child, NULL);
    if (count < 0)
        fail("read", place);
    for (int i = 0; i < count; free(children[i++])) {
        struct stat file;
        char *leaf = children[i]->d_name, *name = join(folder, leaf), *path = join(top, name), target[MAX_NAME_BYTES + 1] = "";
        if (lstat(path, &file) != 0 || (S_ISLNK(file.st_mode) && readlink(path, target, MAX_NAME_BYTES) < 0))
            fail("read", path);
        if (S_ISDIR(file.st_mode)) {
            bool is_moved = top == whole_top || has_attribute(path, "trusted.overlay.redirect");
            add_entry(FOLDER, leaf, &file, is_moved || has_attribute(path, "trusted.overlay.opaque"));
            plan_contents(is_moved ? whole_top : top, name, whole_top);
            add_to_plan((struct header){.kind = CLOSE}, "", "");
        } else if (S_ISREG(file.st_mode)) {
            add_entry(REGULAR_FILE, leaf, &file, send_once(path, name, &file));
        } else if (S_ISLNK(file.st_mode)) {
            struct timespec time = file.st_mtim;
            add_to_plan((struct header){.kind = LINK, .mode = time.tv_nsec, .number = time.tv_sec, .data_bytes = strlen(target)}, leaf, target);
        } else {
            // A whiteout, or a pipe, socket or device. Those hold no data, but hide any file of their name.
            add_to_plan((struct header){.kind = REMOVE}, leaf, "");
        }
        free(name);
        free(path);
    }
    free(children);
    free(place);
}

// Sends nothing if nothing has changed.
void send_workdir(void) {
    char path[32];
    struct stat top, list;
    if (!has_workdir())
        return;
    sprintf(path, "/proc/self/fd/%d", overlay);
    plan_contents(CHANGES, "", path);
    if (stat(CHANGES, &top) != 0)
        fail("read", CHANGES);
    if (!plan && top.st_mode == first_mode)
        return;
    add_entry(CLOSE, "", &top, 0);
    if (fflush(plan) != 0 || ferror(plan) || fstat(fileno(plan), &list) != 0)
        fail("write", "the list of changes");
    sprintf(path, "/proc/self/fd/%d", fileno(plan));
    send_file(path, PLAN, &list);
    send_record((struct header){.kind = WORKDIR}, "", "");
}
