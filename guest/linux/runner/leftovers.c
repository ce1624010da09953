// The processes that outlive the job's command.
//
// Nothing is guessed about what such a process will do. If it could add to the job's answer, it has the grace period to
// end. One that holds the command's output could, and so could any other if the job's files are kept.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runner.h"

// A look that takes longer was held up by a pause of the whole guest, or by the reader of the output.
enum { LONGEST_LOOK_MS = 400, MOST_NAMED = 8 };

struct process {
    pid_t parent, session;
    char name[16];
};

// Returns false if it has gone.
static bool find_process(pid_t id, struct process *process) {
    char path[32], text[256] = "";
    snprintf(path, sizeof path, "/proc/%d/stat", id);
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if ((fd < 0 || read(fd, text, sizeof text - 1) < 0) && errno != ENOENT && errno != ESRCH)
        fail("read", path);
    close(fd);
    char *name = strchr(text, '('), *rest = strrchr(text, ')');
    if (!name || !rest)
        return false;
    snprintf(process->name, sizeof process->name, "%.*s", (int)(rest - name - 1), name + 1);
    return sscanf(rest, ") %*c %d %*d %d", &process->parent, &process->session) == 2;
}

// The runner's children are the orphans, and the visits, which stay in its session.
static bool is_leftover(struct process process) {
    while (process.parent > 1)
        if (!find_process(process.parent, &process))
            return false;
    return process.parent == 1 && process.session != getsid(0);
}

// An orphan stays in /proc until this thread collects it. So the count is never zero while any of its descendants lives,
// however quickly they fork and end.
size_t list_leftovers(char names[static NAMES_BYTES]) {
    size_t count = 0;
    DIR *processes = opendir("/proc");
    *names = 0;
    for (struct dirent *entry; processes && (errno = 0, entry = readdir(processes));) {
        struct process process;
        pid_t id = atoi(entry->d_name);
        if (id > 1 && find_process(id, &process) && is_leftover(process) && ++count <= MOST_NAMED)
            names += sprintf(names, "%s%s (%d)", count > 1 ? ", " : "", process.name, id);
    }
    if (errno != 0)
        fail("read", "/proc");
    closedir(processes);
    if (count > MOST_NAMED)
        sprintf(names, " and %zu more", count - MOST_NAMED);
    return count;
}

// How much of a grace period has passed since `began_ms`, when one look began.
uint64_t look_ms(uint64_t began_ms) {
    uint64_t passed_ms = now_ms() - began_ms;
    return MIN(passed_ms, LONGEST_LOOK_MS);
}

static bool has_children(void) {
    pid_t ended;
    while ((ended = waitpid(-1, NULL, WNOHANG)) > 0)
        continue;
    return ended == 0;
}

// Returns false if the grace has run out, and `names` then lists what is left.
bool wait_for_leftovers(unsigned grace_s, bool keeps_files, char names[static NAMES_BYTES]) {
    struct disk_watch disks = {0};
    for (uint64_t waited_ms = 0;;) {
        uint64_t began_ms = now_ms();
        bool can_add = has_children() && (keeps_files || is_output_open() || count_unsent().open_bytes > 0);
        if (!can_add || list_leftovers(names) == 0)
            return true;
        if (waited_ms >= grace_s * 1000ull)
            return false;
        usleep(LOOK_MS * 1000);
        if (!is_output_held_up() && !are_disks_held_up(&disks) && !are_shares_held_up())
            waited_ms += look_ms(began_ms);
    }
}
