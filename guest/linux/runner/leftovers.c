// The processes that outlive a command, and whether its answer is whole without them.
//
// A *writer* holds the command's stdout or stderr, or has a result or a file on a data disk open for writing. A filter
// that goes on after its input has ended counts as one too. While there is a writer, its session and the command's are
// waited for until they are *at rest*: every thread waits, with no time limit, for something that only a caller could
// bring. So is every session, if a job's writer is fed through a pipe or a connection. Any other process is a daemon,
// and is not waited for.
//
// The wait has a bound, and to reach it is an error. Two kinds of time do not count: that in which the host's reader
// is behind, and that in which a writer works on an input that has ended, as the sort in `command > >(sort)` does.

#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runner.h"

// From the least active to the most.
enum activity { AT_REST, WAITING, WORKING };

struct process {
    pid_t id, parent, session;
    char name[NAME_BYTES];
};

// What one look at all processes has found.
struct look {
    bool has_writer, is_awake, is_finishing;
    uint64_t switches;  // changes whenever a thread has run
};

// Returns false if the file has gone, as it does with its process.
__attribute__((format(printf, 3, 4))) static bool read_text(char *text, size_t capacity, const char *format, ...) {
    char path[64];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(path, sizeof path, format, arguments);
    va_end(arguments);
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd < 0)
        return false;
    ssize_t count = read(fd, text, capacity - 1);
    close(fd);
    text[count > 0 ? count : 0] = 0;
    return count > 0;
}

// The next entry whose name is a number, or -1 once the folder has been closed.
static int next_number(DIR *folder) {
    for (struct dirent *entry; folder && (entry = readdir(folder));)
        if (entry->d_name[0] >= '0' && entry->d_name[0] <= '9')
            return atoi(entry->d_name);
    if (folder)
        closedir(folder);
    return -1;
}

static DIR *open_part(pid_t id, const char *part) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/%s", id, part);
    return opendir(path);
}

static bool find_process(pid_t id, struct process *process) {
    char text[256], *name, *rest;
    if (!read_text(text, sizeof text, "/proc/%d/stat", id) || !(name = strchr(text, '(')) || !(rest = strrchr(text, ')')))
        return false;
    process->id = id;
    snprintf(process->name, sizeof process->name, "%.*s", (int)(rest - name - 1), name + 1);
    return sscanf(rest, ") %*c %d %*d %d", &process->parent, &process->session) == 2;
}

// What a descriptor leads to, without a question to the client if that is a shared file. It is all zeros if it is closed.
static struct statx describe(pid_t id, int fd, char path[static 64]) {
    struct statx file;
    snprintf(path, 64, "/proc/%d/fd/%d", id, fd);
    return statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) == 0 ? file : (struct statx){0};
}

static bool is_stream(const struct leftovers *left, const struct statx *file, int fd) {
    return S_ISFIFO(file->stx_mode) && file->stx_ino == left->streams[fd];
}

static bool is_kept_file(const char *path, const struct statx *file) {
    struct stat root;
    char target[PATH_MAX] = "", results[PATH_MAX];
    if (!S_ISREG(file->stx_mode))
        return S_ISBLK(file->stx_mode);
    if (file->stx_dev_major != 0 && stat("/", &root) == 0 && makedev(file->stx_dev_major, file->stx_dev_minor) != root.st_dev)
        return true;
    if (readlink(path, target, sizeof target - 1) < 0 || !realpath(RESULTS, results))
        return false;
    size_t count = strlen(results);
    return strncmp(target, results, count) == 0 && (target[count] == '/' || target[count] == 0);
}

static bool is_writer(const struct leftovers *left, pid_t id) {
    bool writes = false;
    DIR *descriptors = open_part(id, "fd");
    for (int fd; (fd = next_number(descriptors)) >= 0;) {
        char path[64];
        struct stat link;
        struct statx file = describe(id, fd, path);
        if (!writes && lstat(path, &link) == 0 && link.st_mode & S_IWUSR)
            writes = is_stream(left, &file, 1) || is_stream(left, &file, 2) || (left->ends_guest && is_kept_file(path, &file));
    }
    return writes;
}

// Whether its stdin is a pipe from another process.
static bool is_filter(const struct leftovers *left, pid_t id, char path[static 64]) {
    struct statx file = describe(id, STDIN_FILENO, path);
    return S_ISFIFO(file.stx_mode) && !is_stream(left, &file, 0);
}

static bool is_connected(pid_t id, int fd) {
    struct sockaddr_storage peer;
    int process = syscall(SYS_pidfd_open, id, 0), socket = syscall(SYS_pidfd_getfd, process, fd, 0);
    bool has_peer = getpeername(socket, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) == 0;
    close(socket);
    close(process);
    return has_peer;
}

// Whether a process of any session may be sending it something: to its stdin, by a named pipe or on a connection.
static bool is_fed(const struct leftovers *left, pid_t id) {
    char path[64], first;
    bool has_feed = is_filter(left, id, path);
    DIR *descriptors = open_part(id, "fd");
    for (int fd; (fd = next_number(descriptors)) >= 0;) {
        mode_t mode = describe(id, fd, path).stx_mode;
        has_feed |= S_ISFIFO(mode) ? readlink(path, &first, 1) == 1 && first == '/' : S_ISSOCK(mode) && is_connected(id, fd);
    }
    return has_feed;
}

// Whether it holds a timerfd that is running. Only those have this field.
static bool has_timer(pid_t id) {
    bool is_running = false;
    DIR *descriptors = open_part(id, "fdinfo");
    for (int fd; (fd = next_number(descriptors)) >= 0;) {
        char text[512];
        is_running |= read_text(text, sizeof text, "/proc/%d/fdinfo/%d", id, fd) && strstr(text, "\nit_value: (") &&
                      !strstr(text, "\nit_value: (0, 0)");
    }
    return is_running;
}

static bool has_ended_input(const struct leftovers *left, pid_t id) {
    char path[64];
    if (!is_filter(left, id, path))
        return false;
    struct pollfd input = {open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC), POLLIN, 0};
    if (input.fd < 0)
        return false;
    bool has_ended = poll(&input, 1, 0) == 1 && input.revents & POLLHUP;
    close(input.fd);
    return has_ended;
}

// A `sleep` that nothing waits for will write nothing, however long it lasts. One that has a pipe for its stdout
// alone may be timing that pipe's reader.
static bool is_idle_sleep(const struct leftovers *left, const struct process *process) {
    char path[64];
    if (process->parent != 1 || strcmp(process->name, "sleep") != 0)
        return false;
    struct statx output = describe(process->id, STDOUT_FILENO, path), errors = describe(process->id, STDERR_FILENO, path);
    return !S_ISFIFO(output.stx_mode) || is_stream(left, &output, 1) || output.stx_ino == errors.stx_ino;
}

// Whether it is the runner's or the kernel's, or belongs to the command of a visit that is under way.
static bool is_anothers(const struct process *process) {
    struct process leader;
    return process->session == 0 || process->session == getsid(1) ||
           (find_process(process->session, &leader) && leader.parent > 1 && getsid(leader.parent) == getsid(1));
}

// Linux does not show whether an alarm is set, so a process that would catch one is taken to have set it.
static bool catches_alarm(const char *status) {
    const char *caught = strstr(status, "\nSigCgt:");
    return caught && strtoull(caught + strlen("\nSigCgt:"), NULL, 16) >> (SIGALRM - 1) & 1;
}

// A thread that sleeps is judged by its system call.
static enum activity judge_sleeper(const struct leftovers *left, pid_t id, pid_t thread, const char *status) {
    char text[256], path[64];
    long number;
    unsigned long arguments[5];
    if (!read_text(text, sizeof text, "/proc/%d/task/%d/syscall", id, thread) ||
        sscanf(text, "%ld %lx %lx %lx %lx %lx", &number, arguments, arguments + 1, arguments + 2, arguments + 3, arguments + 4) != 6)
        return WAITING;
    switch (number) {
    case SYS_read:
    case SYS_readv: {
        struct statx file = describe(id, arguments[0], path);
        return S_ISREG(file.stx_mode) ? WORKING : is_stream(left, &file, 0) ? WAITING : AT_REST;
    }
    case SYS_write:
    case SYS_writev:
        return WORKING;
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_wait4:
    case SYS_waitid:
        return AT_REST;
    case SYS_rt_sigsuspend:
        return catches_alarm(status) ? WAITING : AT_REST;
    case SYS_ppoll:  // With no descriptors, it is pause().
        return arguments[2] || (arguments[1] == 0 && catches_alarm(status)) ? WAITING : AT_REST;
    case SYS_rt_sigtimedwait:
        return arguments[2] ? WAITING : AT_REST;
    case SYS_futex:
        return arguments[3] ? WAITING : AT_REST;
    case SYS_epoll_pwait:
        return (int)arguments[3] >= 0 ? WAITING : AT_REST;
    case SYS_pselect6:
        return arguments[4] ? WAITING : AT_REST;
    default:
        return WAITING;
    }
}

// Returns the state of its most active thread, and adds how often they have run to `switches`.
static enum activity judge_threads(const struct leftovers *left, pid_t id, uint64_t *switches) {
    enum activity most = AT_REST;
    DIR *threads = open_part(id, "task");
    for (pid_t thread; (thread = next_number(threads)) >= 0;) {
        char text[8192], *field;
        if (!read_text(text, sizeof text, "/proc/%d/task/%d/status", id, thread) || !(field = strstr(text, "\nState:\t")))
            continue;
        char state = field[strlen("\nState:\t")];
        enum activity activity = state == 'S'          ? judge_sleeper(left, id, thread, text)
                                 : strchr("ZX", state) ? AT_REST
                                 : strchr("Tt", state) ? WAITING
                                                       : WORKING;
        most = activity > most ? activity : most;
        *switches += thread;
        while ((field = strstr(field + 1, "ctxt_switches:")))
            *switches += strtoull(field + strlen("ctxt_switches:"), NULL, 10);
    }
    return most == AT_REST && has_timer(id) ? WAITING : most;
}

// Whatever feeds a writer is likely to be in its session, which is therefore watched from then on.
static bool is_watched(struct leftovers *left, pid_t session, bool writes) {
    for (size_t i = 0; i < left->session_count; i++)
        if (left->sessions[i] == session)
            return true;
    if (writes && left->session_count < MOST_SESSIONS) {
        left->sessions[left->session_count++] = session;
        left->was_calm = false;
    }
    return writes || left->has_fed_writer || left->session_count == MOST_SESSIONS;
}

static struct look look_at_processes(struct leftovers *left) {
    struct look look = {0};
    DIR *processes = opendir("/proc");
    if (!processes)
        fail("read", "/proc");
    for (pid_t id; (id = next_number(processes)) >= 0;) {
        struct process process;
        if (!find_process(id, &process) || is_anothers(&process) || is_idle_sleep(left, &process))
            continue;
        bool writes = is_writer(left, id);
        if (writes && left->ends_guest && !left->has_fed_writer && is_fed(left, id)) {
            left->has_fed_writer = true;
            left->was_calm = false;
        }
        if (process.session != left->command && !is_watched(left, process.session, writes))
            continue;
        enum activity activity = judge_threads(left, id, &look.switches);
        bool is_finishing = activity != AT_REST && has_ended_input(left, id);
        if (activity != AT_REST && (writes || !look.is_awake))
            strcpy(left->name, process.name);
        look.has_writer |= writes || is_finishing;
        look.is_awake |= activity != AT_REST;
        look.is_finishing |= writes && is_finishing && activity == WORKING;
    }
    return look;
}

// `standard` are the command's ends of its pipes.
void note_streams(struct leftovers *left, const int standard[3]) {
    for (int fd = 0; fd < 3; fd++) {
        struct stat stream;
        if (fstat(standard[fd], &stream) != 0)
            fail("look at", "a pipe");
        left->streams[fd] = stream.st_ino;
    }
}

// Call it every LOOK_MS. One look is no proof of rest, since a process may wake one that has been passed. Two are, if
// no thread has run between them.
enum verdict judge_leftovers(struct leftovers *left, bool is_held_up) {
    struct look look = look_at_processes(left);
    bool is_sending = left->ends_guest && count_unsent().open_bytes > 0;
    bool is_calm = !is_sending && !(look.has_writer && look.is_awake);
    left->has_writer = look.has_writer;
    uint64_t switches = look.has_writer ? look.switches : 0;
    if (is_calm && left->was_calm && switches == left->switches)
        return SETTLED;
    left->was_calm = is_calm;
    left->switches = switches;
    if (is_sending && !look.is_awake)
        strcpy(left->name, "a server");
    if (!is_held_up && !look.is_finishing)
        left->waited_ms += LOOK_MS;
    return left->waited_ms > left->patience_s * 1000ull ? OVERDUE : UNSETTLED;
}

// A filter may be at rest only because a daemon holds its input open. So this kills all but the filters, and says
// whether there are any, in which case they must be judged again.
bool end_daemons(struct leftovers *left) {
    bool has_filter = false;
    DIR *processes = opendir("/proc");
    for (pid_t id; (id = next_number(processes)) >= 0;) {
        char path[64];
        struct process process;
        if (!find_process(id, &process) || is_anothers(&process))
            continue;
        if (is_filter(left, id, path)) {
            has_filter = true;
            continue;
        }
        struct pollfd daemon = {syscall(SYS_pidfd_open, id, 0), POLLIN, 0};
        if (daemon.fd < 0)
            continue;
        kill(id, SIGKILL);
        while (poll(&daemon, 1, -1) < 0)
            continue;
        close(daemon.fd);
    }
    left->was_calm = false;
    return has_filter;
}
