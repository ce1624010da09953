// A link that a command made in a container leads to that container's file, and not to the guest's of the same name.
//
// Nobody knows where a link was made, and a command's mounts end with it. So each command notes what it was shown, and a link
// is followed only if it cannot have led to a container's file.

#include <argz.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/openat2.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "container.h"

// ENTERED has notes that each end in a zero: a path that was bound, the same after a `!` if a later command lacked it, a command's
// first folder after a dot, or a folder of a container's after its device and inode.
#define FOLDER_NOTE "%ju-%ju"

enum { MOST_LINKS = 40 };

static char *notes;
static size_t notes_bytes;
// What this command is shown.
static char *bound;
static size_t bound_bytes;

static bool load_notes(void) {
    FILE *file = fopen(ENTERED, "re");
    if (!file)
        return errno == ENOENT;
    char *note = NULL;
    for (size_t capacity = 0; getdelim(&note, &capacity, 0, file) > 0;)
        if (argz_add(&notes, &notes_bytes, note) != 0)
            return false;
    free(note);
    return !ferror(file) && fclose(file) == 0;
}

static bool has_notes(void) {
    static bool is_loaded;
    return is_loaded = is_loaded || load_notes();
}

static bool is_listed(const char *list, size_t bytes, const char *mark, const char *text) {
    for (char *entry = NULL; (entry = argz_next(list, bytes, entry));)
        if (strncmp(entry, mark, strlen(mark)) == 0 && strcmp(entry + strlen(mark), text) == 0)
            return true;
    return false;
}

static void add_note(const char *new) {
    require(has_notes(), ENTERED);
    if (is_listed(notes, notes_bytes, "", new))
        return;
    make_parents(ENTERED);
    int file = open(ENTERED, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    require(file >= 0 && write_all(file, new, strlen(new) + 1) && close(file) == 0, ENTERED);
}

void note_binding(const char *path) {
    if (strcmp(path, "/") != 0)
        add_note(path);
    require(argz_add(&bound, &bound_bytes, path) == 0, "memory");
}

void note_lost_bindings(void) {
    for (char *note = NULL; (note = argz_next(notes, notes_bytes, note));)
        if (*note == '/' && !is_listed(bound, bound_bytes, "", note))
            add_note(format("!%s", note));
}

// The guest's / is never bound, and /job always is.
void note_start(const char *path) {
    add_note(format(".%s", strcmp(path, "/") == 0 ? "/job" : path));
}

void note_containers_folder(const char *folder) {
    struct stat status;
    require(stat(folder, &status) == 0, folder);
    add_note(format(FOLDER_NOTE "%s", (uintmax_t)status.st_dev, (uintmax_t)status.st_ino, folder));
}

// Whether some command has had the guest's file at this path.
bool was_shown(const char *path) {
    if (!has_notes())
        fail("read", ENTERED);
    for (char *note = NULL; (note = argz_next(notes, notes_bytes, note));)
        if ((*note == '/' || *note == '.') && path_below(note + (*note == '.'), path))
            return true;
    return false;
}

// A folder that is gone may have had it.
static bool may_have(const char *note, const char *path) {
    struct open_how how = {.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
    struct stat status;
    uintmax_t device, inode;
    int folder = open(strchrnul(note, '/'), O_PATH | O_CLOEXEC);
    bool is_there = sscanf(note, FOLDER_NOTE, &device, &inode) == 2 && fstat(folder, &status) == 0 && status.st_dev == device &&
                    status.st_ino == inode;
    int file = syscall(SYS_openat2, folder, path, &how, sizeof how);
    bool lacks_it = is_there && file < 0 && (errno == ENOENT || errno == ENOTDIR);
    close(file);
    close(folder);
    return !lacks_it;
}

// `start` has no link before its end, and `rest` follows it.
static bool may_be_a_containers(const char *start, const char *rest) {
    char whole[2 * PATH_MAX];
    snprintf(whole, sizeof whole, "%s%s", start, rest);
    bool was_shown_to_all = true;
    for (char *note = NULL; (note = argz_next(notes, notes_bytes, note));) {
        if (*note == '/' && path_below(note, start) && !is_listed(notes, notes_bytes, "!", note))
            return false;
        was_shown_to_all &= *note != '.' || path_below(note + 1, start);
    }
    for (char *note = NULL; !was_shown_to_all && (note = argz_next(notes, notes_bytes, note));)
        if (!strchr("/!.", *note) && may_have(note, whole))
            return true;
    return false;
}

// Whether an absolute path may have led to a container's file. It is walked as Linux would, and asked about at each link.
bool has_second_meaning(const char *path) {
    if (!has_notes())
        fail("read", ENTERED);
    if (!notes)
        return false;
    char found[PATH_MAX] = "", ahead[PATH_MAX], target[PATH_MAX];
    for (int links = 0; *(path += strspn(path, "/"));) {
        size_t count = strcspn(path, "/"), end = strlen(found);
        if (end + count + 2 > PATH_MAX)
            return true;
        if (count == 2 && strncmp(path, "..", 2) == 0)
            *(strrchr(found, '/') ?: found) = 0;
        else if (count != 1 || *path != '.')
            sprintf(found + end, "/%.*s", (int)count, path);
        path += count;
        ssize_t bytes = readlink(found, target, sizeof target);
        if (bytes < 0)
            continue;
        if (++links > MOST_LINKS || bytes + strlen(path) >= PATH_MAX || may_be_a_containers(found, path))
            return true;
        strcpy(target + bytes, path);
        path = strcpy(ahead, target);
        found[*path == '/' ? 0 : end] = 0;
    }
    return may_be_a_containers(*found ? found : "/", "");
}
