// Files on their way out: /job/out, or what `spanvm cp` asks for.
//
// A link stays a link if it leads to something else that is sent. Any other gives way to a copy of what it leads to, since
// the guest's files are not on the host. One that can do neither is reported, and so is one that a container would follow elsewhere.

#include <argz.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "runner.h"

enum { MOST_TRIES = 3 };

// A folder that is being sent.
struct folder {
    const struct folder *parent;
    const char *path;  // has no link in it
    const char *name;  // among the results
    unsigned depth;
    bool is_copy;  // whether a link has led to it, or to a folder above it
};

// Where shares show the host's folder that takes the files, as an argz vector.
static char *landings;
static size_t landings_bytes;
// Whether a link to a shared file is left out.
static bool spares_shares;
// The first file that a visit has left out since the job keeps rewriting it, and how many there are.
static char *restless;
static size_t restless_count;

static void send_close(const char *name, const struct stat *file, uint64_t digest) {
    struct header header = {.kind = CLOSE, .mode = file->st_mode, .number = digest, .data_bytes = sizeof file->st_mtim};
    send_record(header, name, &file->st_mtim);
}

static bool is_made_as_it_is_read(FILE *file) {
    struct statfs system;
    return fstatfs(fileno(file), &system) == 0 && (system.f_type == PROC_SUPER_MAGIC || system.f_type == SYSFS_MAGIC);
}

// Process 1 sends files once their writers have ended. A visit reads each again, since the job may have rewritten a part meanwhile.
// Returns its digest, or zero if it was not sent.
uint64_t send_file(const char *path, const char *name, const struct stat *status) {
    FILE *file = fopen(path, "re");
    if (!file && errno == ENOENT)
        return 0;  // A job that still runs has removed it.
    if (!file)
        fail("read", path);
    setbuf(file, NULL);
    for (int tries = 0; tries < MOST_TRIES; tries++) {
        size_t bytes = SIZE_MAX;
        send_record((struct header){.kind = REGULAR_FILE}, name, "");
        uint64_t digest = read_file(file, path, &bytes, name);
        if (getpid() == 1 || is_made_as_it_is_read(file) || read_file(file, path, &bytes, NULL) == digest) {
            fclose(file);
            send_close(name, status, digest);
            return digest;
        }
    }
    fclose(file);
    send_record((struct header){.kind = REGULAR_FILE}, name, "");  // This empties the host's draft.
    if (restless_count++ == 0 && !(restless = strdup(path)))
        fail("hold", path);
    return 0;
}

static void send_result(const char *path, const char *name, const struct stat *status) {
    uint64_t digest = send_file(path, name, status);
    if (getpid() == 1)
        tally_sent_file(name, status, digest);
}

// Takes the record's data, and notes its mode.
void note_landings(struct record *record) {
    spares_shares = record->header.mode == 1;
    landings = record->data;
    landings_bytes = record->header.data_bytes;
    record->data = NULL;
}

static bool is_shared(const char *path) {
    struct statfs system;
    return statfs(path, &system) == 0 && system.f_type == FUSE_SUPER_MAGIC;
}

// Whether a copy of a folder under this name would show up in that folder, and so never end.
static bool holds_its_copy(const char *folder, const char *name) {
    bool holds = false;
    for (char *landing = NULL; (landing = argz_next(landings, landings_bytes, landing));) {
        char *copy = join(landing, name);
        const char *rest = path_below(folder, copy);
        holds |= rest && *rest;
        free(copy);
    }
    return holds;
}

static void send_left_out(const char *name, const char *target) {
    send_record((struct header){.kind = LEFT_OUT, .data_bytes = strlen(target)}, name, target);
}

// Whether a target means the same on the host: it is relative, and climbs only at its start, and not past the top.
static bool is_portable(const char *target, const struct folder *folder) {
    unsigned climbs = 0;
    for (; strncmp(target, "../", 3) == 0; target += 3)
        climbs++;
    return !folder->is_copy && *target != '/' && climbs <= folder->depth && !strstr(target, "..");
}

// The target that leads from a folder so far below the top to the result `name`. The caller frees it.
static char *way_to(const char *name, unsigned depth) {
    char *target = join("", *name || depth > 0 ? name : ".");
    for (char *shorter; depth-- > 0; free(shorter))
        target = join("..", shorter = target);
    return target;
}

static void send_entry(const struct folder *parent, const char *path, const char *name, bool is_copy);

static void send_link(const struct folder *parent, const char *path, const char *name, struct timespec time) {
    char target[MAX_NAME_BYTES + 1] = "";
    if (readlink(path, target, MAX_NAME_BYTES) < 0)
        fail("read", path);
    struct stat file;
    char *end = realpath(path, NULL);
    bool has_end = end && stat(end, &file) == 0 && (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode)) && !has_second_meaning(path);
    // A copy of a folder that holds the link would never end.
    bool is_endless = has_end && holds_its_copy(end, name);
    const struct folder *top = parent;
    for (const struct folder *folder = parent; has_end && folder; folder = folder->parent) {
        is_endless |= path_below(end, folder->path) != NULL;
        top = folder;
    }
    const char *result = has_end ? path_below(top->path, end) : NULL;
    if (result) {
        char *way = is_portable(target, parent) ? join("", target) : way_to(result, parent->depth);
        send_record((struct header){.kind = LINK, .mode = time.tv_nsec, .number = time.tv_sec, .data_bytes = strlen(way)}, name, way);
        free(way);
    } else if (has_end && !is_endless && !(spares_shares && is_shared(end))) {
        send_entry(parent, end, name, true);
    } else {
        send_left_out(name, target);
    }
    free(end);
}

// It does not use fts or nftw, which take an error in a listing for its end.
static void send_children(const struct folder *folder) {
    struct dirent **children = NULL;
    int count = scandir(folder->path, &children, is_child, NULL);
    if (count < 0 && errno != ENOENT)
        fail("read", folder->path);
    for (int i = 0; i < count; i++) {
        char *path = join(folder->path, children[i]->d_name), *name = join(folder->name, children[i]->d_name);
        send_entry(folder, path, name, folder->is_copy);
        free(path);
        free(name);
        free(children[i]);
    }
    free(children);
}

// Pipes, sockets and devices hold no data, and are passed over.
static void send_entry(const struct folder *parent, const char *path, const char *name, bool is_copy) {
    struct stat file;
    if (lstat(path, &file) != 0) {
        if (errno != ENOENT)
            fail("read", path);
    } else if (S_ISDIR(file.st_mode)) {
        send_record((struct header){.kind = FOLDER, .mode = file.st_mode}, name, "");
        send_children(&(struct folder){parent, path, name, parent->depth + 1, is_copy});
        send_close(name, &file, 0);
    } else if (S_ISREG(file.st_mode)) {
        send_result(path, name, &file);
    } else if (S_ISLNK(file.st_mode)) {
        send_link(parent, path, name, file.st_mtim);
    }
}

// A path that is named is the guest's, so only a link can give it a second meaning.
static bool is_in_doubt(const char *path) {
    char *whole = join(*path == '/' ? "" : "/job", path);
    struct open_how how = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
    int plain = syscall(SYS_openat2, AT_FDCWD, whole, &how, sizeof how);
    bool has_two = plain < 0 && has_second_meaning(whole);
    close(plain);
    free(whole);
    return has_two;
}

// Sends a file, or the contents of a folder.
void send_tree(const char *path) {
    struct stat top;
    if (getpid() != 1)
        borrow_commands_mounts(path);
    char *end = realpath(path, NULL);
    if (!end || stat(end, &top) != 0)
        fail("read", path);
    if (is_in_doubt(path)) {
        errno = ENOTUNIQ;
        fail("tell whether the guest's file or a container's is meant by", path);
    }
    if (holds_its_copy(end, "")) {
        errno = EINVAL;
        fail("copy a folder into itself, by way of a share:", path);
    }
    if (S_ISDIR(top.st_mode)) {
        send_children(&(struct folder){.path = end, .name = ""});
    } else if (S_ISREG(top.st_mode)) {
        send_result(end, basename(path), &top);
    } else {
        errno = ENOTSUP;
        fail("fetch the pipe, socket or device", path);
    }
    send_record((struct header){.kind = CLOSE}, "", "");
    free(end);
    if (restless) {
        char action[96];
        sprintf(action, "copy %zu files that the job keeps rewriting, such as", restless_count);
        errno = EBUSY;
        fail(restless_count > 1 ? action : "copy a file that the job keeps rewriting,", restless);
    }
}

// One of the inputs may have that name already.
void make_results_folder(void) {
    if (mkdir(RESULTS, 0755) != 0 && errno != EEXIST)
        fail("create", RESULTS);
}

// A command may have removed /job/out, or put a link or a single file in its place.
void send_results(void) {
    char target[MAX_NAME_BYTES + 1] = "";
    if (!is_in_doubt(RESULTS) && (access(RESULTS, F_OK) == 0 || errno != ENOENT))
        send_tree(RESULTS);
    else if (readlink(RESULTS, target, MAX_NAME_BYTES) > 0)
        send_left_out(basename(RESULTS), target);
}

// True for anything at /job/out but an empty folder.
bool has_results(void) {
    DIR *folder = opendir(RESULTS);
    if (!folder)
        return errno != ENOENT;
    size_t entries = 0;
    for (errno = 0; readdir(folder);)
        entries++;
    bool is_empty = errno == 0 && entries <= 2;  // "." and ".."
    closedir(folder);
    return !is_empty;
}
