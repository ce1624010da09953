// Small things that are done with paths.

#include <string.h>
#include <sys/stat.h>

#include "runner.h"

// Whatever goes wrong here shows when `path` itself is made.
void make_parents(const char *path) {
    char *copy = strdupa(path);
    for (char *slash = copy; (slash = strchr(slash + 1, '/')); *slash = '/') {
        *slash = 0;
        mkdir(copy, 0755);
    }
}

// What follows `folder` in `path`, which is empty if they are the same, or NULL if `path` lies elsewhere. Both are absolute.
const char *path_below(const char *folder, const char *path) {
    size_t count = strcmp(folder, "/") == 0 ? 0 : strlen(folder);
    if (strncmp(folder, path, count) != 0)
        return NULL;
    return path[count] == '/' ? path + count + 1 : path[count] == 0 ? path + count : NULL;
}

int is_child(const struct dirent *entry) {
    return strcmp(entry->d_name, ".") != 0 && strcmp(entry->d_name, "..") != 0;
}

// The caller frees it.
char *join(const char *folder, const char *name) {
    char *path;
    bool needs_slash = *folder && *name && strcmp(folder, "/") != 0;
    if (asprintf(&path, "%s%s%s", folder, needs_slash ? "/" : "", name) < 0)
        fail("hold", name);
    return path;
}
