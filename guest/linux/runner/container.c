// `in-container`: a command among the files of a container.
//
// A container has one root for as long as the guest runs, so each command sees what the others have written. A folder that
// can be written is that root itself. Any other container gets an overlay, whose changes are on the guest's disk.

#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "container.h"

#define OPENER "/usr/lib/spanvm/open-container"

enum { MISUSED = 2, CANNOT_OPEN = 125 };

void require(bool is_done, const char *subject) {
    if (is_done)
        return;
    fprintf(stderr, "spanvm: cannot set up %s for the container: %m\n", subject);
    _exit(CANNOT_OPEN);
}

_Noreturn void refuse(const char *reason) {
    fprintf(stderr, "spanvm: cannot open the container: %s\n", reason);
    _exit(CANNOT_OPEN);
}

char *format(const char *pattern, ...) {
    char *text;
    va_list values;
    va_start(values, pattern);
    require(vasprintf(&text, pattern, values) >= 0, "memory");
    va_end(values);
    return text;
}

int lock_folder(const char *path) {
    int folder = open(path, O_DIRECTORY | O_CLOEXEC);
    require(folder >= 0 && flock(folder, LOCK_EX) == 0, path);
    return folder;
}

// A name that a folder keeps whatever is written in it.
static char *identify(const char *folder) {
    struct stat status;
    require(stat(folder, &status) == 0, folder);
    return format("%ju-%ju", (uintmax_t)status.st_dev, (uintmax_t)status.st_ino);
}

// Makes `root` in the current folder. Overlayfs parses its options, so they hold none of the user's names.
static void make_overlay(const char *folder) {
    make_parents("changes/");
    make_parents("work/");
    make_parents("root/");
    unlink("image");
    require(symlink(folder, "image") == 0, folder);
    if (mount("overlay", "root", "overlay", 0, "lowerdir=image,upperdir=changes,workdir=work,redirect_dir=on") == 0)
        return;
    // The kernel in an image of format 1 has no overlayfs.
    require(errno == ENODEV && run_tool((char *[]){"/usr/bin/cp", "-a", "image/.", "root", NULL}, -1), "an overlay");
}

static char *open_read_only(const char *folder) {
    char *opened = format(CONTAINERS "/%s/", identify(folder));
    make_parents(opened);
    int lock = lock_folder(opened);
    require(fchdir(lock) == 0, opened);
    if (access("ready", F_OK) != 0) {
        make_overlay(folder);
        require(mkdir("ready", 0755) == 0, opened);
    }
    close(lock);
    return format("%sroot", opened);
}

// Also opens the list of the image's variables.
static char *open_packed(char *source, FILE **variables) {
    if (access(OPENER, F_OK) != 0)
        refuse("this image runs only unpacked containers: build it again");
    FILE *answer = open_memory();
    char *opened;
    require(answer, "memory");
    if (!run_tool((char *[]){OPENER, source, NULL}, fileno(answer)))
        _exit(CANNOT_OPEN);
    rewind(answer);
    require(fscanf(answer, "%ms", &opened) == 1, source);
    require((*variables = fopen(format("%s/variables", opened), "re")), opened);
    return format("%s/root", opened);
}

static void note_entry(const char *root) {
    char *link = format(ENTERED "/%s", identify(root)), *partial = format(CONTAINERS "/entering-%d", getpid());
    make_parents(link);
    unlink(partial);
    require(symlink(root, partial) == 0 && rename(partial, link) == 0, link);
}

_Noreturn void run_in_container(char **arguments) {
    choose_users_variables();
    for (; arguments[0] && arguments[1] && strcmp(arguments[0], "--env") == 0 && strchr(arguments[1], '='); arguments += 2)
        choose_variable(arguments[1]);
    char *source = arguments[0] && arguments[1] ? realpath(arguments[0], NULL) : NULL;
    if (!source) {
        fputs("usage: in-container [--env NAME=VALUE]… FILE|FOLDER COMMAND…\n", stderr);
        _exit(MISUSED);
    }
    char *start = getcwd(NULL, 0), *root = source;
    FILE *variables = NULL;
    require(start, "the current folder");
    if (access(format("%s/.", source), F_OK) != 0 || access(format("%s/oci-layout", source), F_OK) == 0)
        root = open_packed(source, &variables);
    else if (access(source, W_OK) != 0)
        root = open_read_only(source);
    note_entry(root);
    enter_root(root, source, start);
    take_images_variables(root, variables);
    if (getenv("HOME"))
        make_parents(format("%s/", getenv("HOME")));
    execute(arguments + 1);
}
