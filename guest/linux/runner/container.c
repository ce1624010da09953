// `in-container`: a command among the files of a container.
//
// A container has one root for as long as the guest runs, so each command sees what the others have written. A folder that
// can be written is that root itself. Any other container gets an overlay, whose changes are on the guest's disk.

#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mount.h>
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
    else if (strcmp(source, "/container") == 0)
        variables = fopen(NOTES "/container-variables", "re");  // The client's cache has opened it.
    note_containers_folder(root);
    // The command would not see it mounted later, when the emulator is first needed.
    require(run_tool((char *[]){"/usr/lib/spanvm/describe-x86-64", NULL}, -1), "/proc/cpuinfo");
    char *overlay = access(root, W_OK) != 0 ? name_overlay(root) : NULL;
    int guests = open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC);
    require(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0, "the mounts");
    if (overlay)
        root = open_read_only(root, overlay);
    hold_commands_mounts(guests, root);
    enter_root(root, source, start);
    take_images_variables(root, variables);
    if (getenv("HOME"))
        make_parents(format("%s/", getenv("HOME")));
    execute(arguments + 1);
}
