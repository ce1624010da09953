// Scripts and programs that are run on the way to a job's program. Each is a child, and so changes nothing that the program inherits.

#include <err.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runner.h"

// An unnamed file for a tool's output. Its number is never that of a standard stream which the job has closed.
FILE *open_memory(void) {
    int first = memfd_create("output", MFD_CLOEXEC), fd = fcntl(first, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close(first);
    return fdopen(fd, "r");
}

static _Noreturn void become_tool(const struct tool *tool) {
    if ((tool->needs_guests_root && setns(syscall(SYS_pidfd_open, 1, 0), CLONE_NEWNS) != 0) ||
        dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0 || (tool->output >= 0 && dup2(tool->output, tool->output_as) < 0))
        err(1, "cannot prepare for %s", tool->arguments[0]);
    // A job's limits are for its own programs. Only root can lift them.
    struct rlimit none = {RLIM_INFINITY, RLIM_INFINITY};
    setrlimit(RLIMIT_AS, &none);
    setrlimit(RLIMIT_DATA, &none);
    execve(tool->arguments[0], tool->arguments, tool->variables ?: (char *[]){NULL});
    err(1, "cannot run %s", tool->arguments[0]);
}

// Says whether it has succeeded.
bool await_tool(const struct tool *tool) {
    int status;
    sighandler_t inherited = signal(SIGCHLD, SIG_DFL);
    pid_t child = fork();
    if (child == 0)
        become_tool(tool);
    bool has_ended = child > 0 && waitpid(child, &status, 0) == child;
    if (!has_ended)
        warn("cannot run %s", tool->arguments[0]);
    signal(SIGCHLD, inherited);
    return has_ended && status == 0;
}

// It has no variables, and its stdout is `output` unless that is negative.
bool run_tool(char **arguments, int output) {
    return await_tool(&(struct tool){.arguments = arguments, .output = output, .output_as = STDOUT_FILENO});
}
