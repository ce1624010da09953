// What /proc shows of one process: what it holds, and what it waits for.
//
// A process may end at any moment, so a file that cannot be read says that it has. A lack of memory or of descriptors
// says nothing, and is an error.

#include <dirent.h>
#include <errno.h>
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
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include "runner.h"

static void fail_if_short(void) {
    if (errno == ENOMEM || errno == EMFILE || errno == ENFILE)
        fail("look at", "the processes that are left");
}

// Returns how many bytes it has read, which is none if the file has gone.
__attribute__((format(printf, 3, 4))) static size_t read_text(char *text, size_t capacity, const char *format, ...) {
    char path[64];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(path, sizeof path, format, arguments);
    va_end(arguments);
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t count = fd < 0 ? -1 : read(fd, text, capacity - 1);
    if (count < 0) {
        fail_if_short();
        count = 0;
    }
    close(fd);
    text[count] = 0;
    return count;
}

// The next entry whose name is a number, or -1 once the folder has been closed.
static int next_number(DIR *folder) {
    for (struct dirent *entry; folder && (errno = 0, entry = readdir(folder));)
        if (entry->d_name[0] >= '0' && entry->d_name[0] <= '9')
            return atoi(entry->d_name);
    fail_if_short();
    if (folder)
        closedir(folder);
    return -1;
}

static DIR *open_part(pid_t id, const char *part) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/%s", id, part);
    return opendir(path);
}

// Once the first thread has ended, only the others show the process's descriptors.
static pid_t find_last_thread(pid_t id) {
    pid_t last = id;
    DIR *threads = open_part(id, "task");
    for (pid_t thread; (thread = next_number(threads)) >= 0;)
        last = thread;
    return last;
}

bool find_process(pid_t id, struct process *process) {
    char text[256], state, *name, *rest;
    if (!read_text(text, sizeof text, "/proc/%d/stat", id) || !(name = strchr(text, '(')) || !(rest = strrchr(text, ')')))
        return false;
    snprintf(process->name, sizeof process->name, "%.*s", (int)(rest - name - 1), name + 1);
    if (sscanf(rest, ") %c %d %*d %d", &state, &process->parent, &process->session) != 3)
        return false;
    process->id = id;
    process->thread = state == 'Z' ? find_last_thread(id) : id;
    return true;
}

// What a descriptor leads to, without a question to the client if that is a shared file. It is all zeros if it is closed.
static struct statx describe(pid_t id, int fd, char path[static 64]) {
    struct statx file;
    snprintf(path, 64, "/proc/%d/fd/%d", id, fd);
    if (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &file) == 0)
        return file;
    fail_if_short();
    return (struct statx){0};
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
    if (readlink(path, target, sizeof target - 1) < 0 || !realpath(RESULTS, results)) {
        fail_if_short();
        return false;
    }
    size_t count = strlen(results);
    return strncmp(target, results, count) == 0 && (target[count] == '/' || target[count] == 0);
}

// A descriptor's link has the permissions with which it was opened.
static bool is_open_for(const char *path, mode_t access) {
    struct stat link;
    if (lstat(path, &link) == 0)
        return link.st_mode & access;
    fail_if_short();
    return false;
}

static bool is_output(const struct leftovers *left, pid_t id, int fd) {
    char path[64];
    struct statx file = describe(id, fd, path);
    return is_open_for(path, S_IWUSR) &&
           (is_stream(left, &file, 1) || is_stream(left, &file, 2) || (left->ends_guest && is_kept_file(path, &file)));
}

static bool holds_any(const struct leftovers *left, pid_t id, bool is_wanted(const struct leftovers *, pid_t, int fd)) {
    bool is_found = false;
    DIR *descriptors = open_part(id, "fd");
    for (int fd; (fd = next_number(descriptors)) >= 0;)
        is_found = is_found || is_wanted(left, id, fd);
    return is_found;
}

bool is_writer(const struct leftovers *left, pid_t id) {
    return holds_any(left, id, is_output);
}

// Whether its stdin is a pipe from another process.
bool is_filter(const struct leftovers *left, pid_t id) {
    char path[64];
    struct statx file = describe(id, STDIN_FILENO, path);
    return S_ISFIFO(file.stx_mode) && !is_stream(left, &file, 0);
}

// Returns -1 if it has ended.
static int open_process(pid_t id) {
    int process = syscall(SYS_pidfd_open, id, 0);
    if (process < 0)
        fail_if_short();
    return process;
}

// It is all false for anything but a socket.
struct socket_state {
    bool listens, has_peer, has_time_limit;
};

static struct socket_state judge_socket(pid_t id, int fd) {
    char path[64];
    if (!S_ISSOCK(describe(id, fd, path).stx_mode))
        return (struct socket_state){0};
    struct sockaddr_storage peer;
    struct timeval limit = {0};
    int listens = 0, process = open_process(id), socket = syscall(SYS_pidfd_getfd, process, fd, 0);
    if (socket < 0)
        fail_if_short();
    bool has_peer = getpeername(socket, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) == 0;
    getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listens, &(socklen_t){sizeof listens});
    getsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, &(socklen_t){sizeof limit});
    close(socket);
    close(process);
    return (struct socket_state){listens, has_peer, timerisset(&limit)};
}

static bool is_listener(const struct leftovers *left, pid_t id, int fd) {
    (void)left;
    return judge_socket(id, fd).listens;
}

bool is_listening(const struct leftovers *left, pid_t id) {
    return holds_any(left, id, is_listener);
}

// Anyone may yet open a pipe that has a name. One that has none, and no other holder, only lets a process wake itself.
static bool is_private_pipe(pid_t id, const char *link, const struct statx *pipe) {
    char first, path[64];
    if (readlink(link, &first, 1) != 1 || first == '/')
        return false;
    bool is_shared = false;
    DIR *processes = opendir("/proc");
    for (struct process other; next_process(processes, &other);) {
        if (is_shared || other.thread == id)
            continue;
        DIR *descriptors = open_part(other.thread, "fd");
        for (int fd; (fd = next_number(descriptors)) >= 0;) {
            struct statx file = describe(other.thread, fd, path);
            is_shared |= S_ISFIFO(file.stx_mode) && file.stx_ino == pipe->stx_ino;
        }
    }
    return !is_shared;
}

static bool is_feed(const struct leftovers *left, pid_t id, int fd) {
    char path[64];
    struct statx file = describe(id, fd, path);
    if (!S_ISFIFO(file.stx_mode))
        return judge_socket(id, fd).has_peer;
    return is_open_for(path, S_IRUSR) && !is_stream(left, &file, 0) && (fd == STDIN_FILENO || !is_private_pipe(id, path, &file));
}

// Whether a process of any session may be sending it something, by a pipe or on a connection.
bool is_fed(const struct leftovers *left, pid_t id) {
    return holds_any(left, id, is_feed);
}

// Only a timerfd has this field.
static bool is_running_timer(const struct leftovers *left, pid_t id, int fd) {
    (void)left;
    char text[512];
    return read_text(text, sizeof text, "/proc/%d/fdinfo/%d", id, fd) && strstr(text, "\nit_value: (") && !strstr(text, "\nit_value: (0, 0)");
}

bool has_ended_input(const struct leftovers *left, pid_t id) {
    char path[64];
    if (!is_filter(left, id))
        return false;
    snprintf(path, sizeof path, "/proc/%d/fd/0", id);
    struct pollfd input = {open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC), POLLIN, 0};
    if (input.fd < 0)
        fail_if_short();
    bool has_ended = poll(&input, 1, 0) == 1 && input.revents & POLLHUP;
    close(input.fd);
    return has_ended;
}

// A `sleep` that nothing waits for will write nothing, however long it lasts. One that has a pipe for its stdout
// alone may be timing that pipe's reader.
bool is_idle_sleep(const struct leftovers *left, const struct process *process) {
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

// Returns false once `processes`, which is /proc, has no more. Those that belong to others are passed over.
bool next_process(DIR *processes, struct process *process) {
    if (!processes)
        fail("read", "/proc");
    for (pid_t id; (id = next_number(processes)) >= 0;)
        if (find_process(id, process) && !is_anothers(process))
            return true;
    return false;
}

void end_process(pid_t id) {
    struct pollfd process = {open_process(id), POLLIN, 0};
    if (process.fd < 0)
        return;
    kill(id, SIGKILL);
    while (poll(&process, 1, -1) < 0)
        continue;
    close(process.fd);
}

// Whether an alarm or a POSIX timer is set, other than ours. Linux does not show whose it is.
bool is_any_alarm_set(void) {
    char line[256];
    struct itimerval own;
    int count = getitimer(ITIMER_REAL, &own) == 0 && timerisset(&own.it_value) ? -1 : 0;
    FILE *timers = fopen("/proc/timer_list", "re");
    while (timers && fgets(line, sizeof line, timers))
        count += strstr(line, " it_real_fn,") || strstr(line, " posix_timer_fn,");
    if (!timers || ferror(timers))
        fail("read", "/proc/timer_list");
    fclose(timers);
    return count > 0;
}

// In a job, an alarm may be anybody's. Beside a job that runs, it is likely to be that job's, unless this thread would catch it.
static bool may_hear_alarm(const struct leftovers *left, const char *status) {
    const char *caught = strstr(status, "\nSigCgt:");
    return left->ends_guest || (caught && strtoull(caught + strlen("\nSigCgt:"), NULL, 16) >> (SIGALRM - 1) & 1);
}

// The usual way to do nothing for ever. It wakes every second, to read a file that never has anything.
static bool follows_nothing(pid_t id) {
    static const char idiom[] = "tail\0-f\0/dev/null";
    char text[64];
    size_t count = read_text(text, sizeof text, "/proc/%d/cmdline", id), start = basename(text) - text;
    return count - start == sizeof idiom && memcmp(text + start, idiom, sizeof idiom) == 0;
}

static bool read_memory(pid_t thread, unsigned long address, void *buffer, size_t count) {
    return process_vm_readv(thread, &(struct iovec){buffer, count}, 1, &(struct iovec){(void *)address, count}, 1, 0) > 0;
}

// Whether a thread's call to poll, select or epoll waits for its stdin, and that is the command's input, which may yet come.
static bool polls_input(const struct leftovers *left, pid_t thread, long call, const unsigned long arguments[]) {
    char text[4096];
    struct pollfd polled;
    struct statx input = describe(thread, STDIN_FILENO, text);
    if (!is_stream(left, &input, 0))
        return false;
    if (call == SYS_epoll_pwait)
        return read_text(text, sizeof text, "/proc/%d/fdinfo/%d", thread, (int)arguments[0]) && strstr(text, "\ntfd:        0 ");
    if (call == SYS_pselect6)
        return arguments[0] > 0 && read_memory(thread, arguments[1], text, 1) && text[0] & 1;
    for (size_t i = 0; i < arguments[1]; i++)
        if (read_memory(thread, arguments[0] + i * sizeof polled, &polled, sizeof polled) && polled.fd == STDIN_FILENO)
            return true;
    return false;
}

// A thread that sleeps is judged by its system call.
static enum activity judge_sleeper(const struct leftovers *left, pid_t id, pid_t thread) {
    char text[256], path[64];
    long number;
    unsigned long arguments[5];
    if (!read_text(text, sizeof text, "/proc/%d/task/%d/syscall", id, thread) ||
        sscanf(text, "%ld %lx %lx %lx %lx %lx", &number, arguments, arguments + 1, arguments + 2, arguments + 3, arguments + 4) != 6)
        return WAITING;
    switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_accept:
    case SYS_accept4:
    case SYS_recvfrom:
    case SYS_recvmsg: {
        struct statx file = describe(id, arguments[0], path);
        if (S_ISSOCK(file.stx_mode))
            return judge_socket(id, arguments[0]).has_time_limit ? POLLING : AT_REST;
        return S_ISREG(file.stx_mode) ? WORKING : is_stream(left, &file, 0) ? WAITING : AT_REST;
    }
    case SYS_write:
    case SYS_writev:
        return WORKING;
    case SYS_wait4:
    case SYS_waitid:
    case SYS_rt_sigsuspend:
        return AT_REST;
    case SYS_rt_sigtimedwait:
        return arguments[2] ? WAITING : AT_REST;
    case SYS_futex:
        return arguments[3] ? WAITING : AT_REST;
    case SYS_ppoll:
    case SYS_epoll_pwait:
    case SYS_pselect6: {
        bool has_time_limit = number == SYS_ppoll ? arguments[2] != 0 : number == SYS_pselect6 ? arguments[4] != 0 : (int)arguments[3] >= 0;
        return polls_input(left, thread, number, arguments) ? WAITING : has_time_limit ? POLLING : AT_REST;
    }
    default:
        return WAITING;
    }
}

// Returns the state of its most active thread, and adds how often they have run to `switches`.
enum activity judge_threads(const struct leftovers *left, pid_t id, bool is_alarm_set, uint64_t *switches) {
    enum activity most = AT_REST;
    if (follows_nothing(id))
        return AT_REST;
    DIR *threads = open_part(id, "task");
    for (pid_t thread; (thread = next_number(threads)) >= 0;) {
        char text[8192], *field;
        if (!read_text(text, sizeof text, "/proc/%d/task/%d/status", id, thread) || !(field = strstr(text, "\nState:\t")))
            continue;
        char state = field[strlen("\nState:\t")];
        enum activity activity = state == 'S'          ? judge_sleeper(left, id, thread)
                                 : strchr("ZX", state) ? AT_REST
                                 : strchr("Tt", state) ? WAITING
                                                       : WORKING;
        if (state == 'S' && activity == AT_REST && is_alarm_set && may_hear_alarm(left, text))
            activity = POLLING;
        most = activity > most ? activity : most;
        *switches += thread;
        while ((field = strstr(field + 1, "ctxt_switches:")))
            *switches += strtoull(field + strlen("ctxt_switches:"), NULL, 10);
    }
    return most == AT_REST && holds_any(left, id, is_running_timer) ? POLLING : most;
}
