// An image's layer marks what it removes by the names of empty files (OCI image specification, layer.md).
// This gives an unpacked layer the marks that overlayfs knows. The open-container in an image of format 2 calls it.

#include <err.h>
#include <ftw.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "runner.h"

#define PREFIX ".wh."
#define OPAQUE PREFIX PREFIX ".opq"

enum { OPEN_FOLDERS = 64 };

static bool make_opaque(const char *folder) {
    return lsetxattr(folder, "trusted.overlay.opaque", "y", 1, 0) == 0;
}

// A mark hides only what lower layers have by that name.
static bool hide(const char *name) {
    struct stat own;
    return lstat(name, &own) != 0 ? mknod(name, S_IFCHR, 0) == 0 : !S_ISDIR(own.st_mode) || make_opaque(name);
}

static int convert(const char *path, const struct stat *file, int kind, struct FTW *place) {
    (void)file, (void)kind;
    const char *name = path + place->base;
    if (strncmp(name, PREFIX, strlen(PREFIX)) != 0)
        return 0;
    bool is_marked = strcmp(name, OPAQUE) == 0 ? make_opaque(".") : hide(name + strlen(PREFIX));
    return is_marked ? unlink(name) : -1;
}

int convert_whiteouts(const char *layer) {
    if (nftw(layer, convert, OPEN_FOLDERS, FTW_PHYS | FTW_CHDIR) != 0)
        err(1, "cannot mark what layer %s removes", layer);
    return 0;
}
