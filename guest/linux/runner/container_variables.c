// The variables of a command in a container: the caller's, then the image's over those, and the user's over all.

#include <argz.h>
#include <envz.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "container.h"

// A runner has a file here with the names that --env has given it, which hold for all of its descendants.
#define NAMES "/dev/spanvm/variables"

// Where `runner variables` writes. No script redirects a number as high.
enum { REPORT_FD = 63 };

// An envz vector.
struct variables {
    char *text;
    size_t bytes;
};

static struct variables chosen;

// Finds the file of a process, which is named by its start too since numbers are used again. Returns its parent, or -1.
static pid_t find_names(pid_t process, char path[static 64]) {
    char status[1024] = "";
    sprintf(path, "/proc/%d/stat", process);
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    char *fields = fd >= 0 && read(fd, status, sizeof status - 1) > 0 ? strrchr(status, ')') : NULL;
    close(fd);
    pid_t parent;
    uintmax_t start;
    if (!fields || sscanf(fields, ") %*s %d %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %ju", &parent, &start) != 2)
        return -1;
    sprintf(path, NAMES "/%d-%ju", process, start);
    return parent;
}

void note_users_variable(const char *variable) {
    char path[64];
    make_parents(NAMES "/");
    int list = find_names(getpid(), path) < 0 ? -1 : open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (list < 0 || dprintf(list, "%.*s=", (int)strcspn(variable, "="), variable) < 0 || close(list) != 0)
        fail("write", path);
}

void choose_variable(char *variable) {
    require(argz_add(&chosen.text, &chosen.bytes, variable) == 0, "memory");
}

// Each has the caller's value, since the job may have changed or removed it.
void choose_users_variables(void) {
    char path[64], *name = NULL;
    size_t capacity = 0;
    for (pid_t process = getppid(), parent; process > 0; process = parent) {
        if ((parent = find_names(process, path)) < 0) {
            require(process != 1, path);
            parent = 1;  // It has just ended, and process 1 inherits its children.
            continue;
        }
        FILE *names = fopen(path, "re");
        for (ssize_t count; names && (count = getdelim(&name, &capacity, '=', names)) > 0;) {
            name[count - 1] = 0;
            if (getenv(name))
                choose_variable(format("%s=%s", name, getenv(name)));
        }
        require(names ? !ferror(names) : errno == ENOENT, path);
    }
}

static void set_all(struct variables all) {
    for (char *variable = NULL; (variable = argz_next(all.text, all.bytes, variable));)
        require(!strchr(variable, '=') || putenv(variable) == 0, variable);
}

// Reads variables that each end in a zero, up to an empty one. Says whether that came.
static bool read_variables(FILE *file, struct variables *all) {
    char *variable = NULL;
    for (size_t capacity = 0; getdelim(&variable, &capacity, 0, file) > 0;) {
        if (!*variable)
            return true;
        require(argz_add(&all->text, &all->bytes, variable) == 0, "memory");
    }
    require(!ferror(file), "the variables");
    return false;
}

int report_variables(void) {
    for (char **variable = environ; *variable; variable++)
        if (**variable && !write_all(REPORT_FD, *variable, strlen(*variable) + 1))
            return 1;
    return !write_all(REPORT_FD, "", 1);
}

// Apptainer keeps its variables in scripts, which may use the container's programs. A shell drops or resets some variables as it
// starts, so only what the scripts have changed is taken from it. The guest's shell serves a container that has none.
static void run_apptainer_scripts(const char *root) {
    char *shell = access("/bin/bash", X_OK) == 0 ? "/bin/bash" : access("/bin/sh", X_OK) == 0 ? "/bin/sh" : NULL;
    char *report = format("/proc/%d/exe variables", getpid());
    char *script = format("%s; for spanvm_script in \"$1\"/.singularity.d/env/*.sh; do set --; "
                          "[ ! -f \"$spanvm_script\" ] || . \"$spanvm_script\"; done; %s; exit", report, report);
    FILE *reports = open_memory();
    require(reports, "memory");
    struct tool tool = {
        .arguments = (char *[]){shell ?: "/bin/bash", "-c", script, "in-container", shell ? "" : (char *)root, NULL},
        .variables = environ,
        .needs_guests_root = !shell,
        .output = fileno(reports),
        .output_as = REPORT_FD,
    };
    bool has_run = await_tool(&tool);
    struct variables before = {0}, after = {0};
    rewind(reports);
    if (!has_run || !read_variables(reports, &before) || !read_variables(reports, &after))
        refuse("a script in its /.singularity.d/env has failed");
    // The command stays in its own folder, wherever a script has gone.
    envz_remove(&before.text, &before.bytes, "PWD");
    envz_remove(&after.text, &after.bytes, "PWD");
    for (char *old = NULL; (old = argz_next(before.text, before.bytes, old));)
        if (!envz_entry(after.text, after.bytes, old))
            unsetenv(format("%.*s", (int)strcspn(old, "="), old));
    for (char *new = NULL; (new = argz_next(after.text, after.bytes, new));)
        if (strcmp(new, envz_entry(before.text, before.bytes, new) ?: "") != 0)
            require(putenv(new) == 0, new);
}

// Called inside the container, whose `root` is a path of the guest's. `own` has the image's variables, if it has any.
void take_images_variables(const char *root, FILE *own) {
    struct variables images = {0};
    require(setenv("PATH", format("%s:/sbin:/bin", getenv("PATH") ?: "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin"), true) == 0, "PATH");
    while (own && read_variables(own, &images))
        continue;
    set_all(images);
    set_all(chosen);
    if (access("/.singularity.d/env/.", F_OK) == 0) {
        run_apptainer_scripts(root);
        set_all(chosen);
    }
}
