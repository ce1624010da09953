// The command, and a thread for each of its standard streams.
//
// The command gets pipes, not ports: a port cannot end, cannot be opened again as /dev/stdout, and would not
// tell us how much was written.

#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "runner.h"

// OWN_ERROR is the client's status for errors that are not the command's.
enum { POLL_US = 20000, OWN_ERROR = 125 };

struct pump {
    enum port port;
    int pipe;
    pthread_t thread;
    _Atomic uint64_t sent_bytes;
};

static struct pump input = {.port = PORT_STDIO};
static struct pump outputs[] = {{.port = PORT_STDIO}, {.port = PORT_STDERR}};
static pid_t command;
static unsigned grace_s;
static sem_t stopped;
static atomic_int stop_signal, has_grace_run_out;  // Not a bool, which would need libatomic.
// Why the job's answer may not be whole. It follows the command's own stderr.
static char complaint[NAMES_BYTES + 256];

// What the command gets in place of its pipe, if the host's stdin cannot be read.
static int unreadable_input = -1;

static pthread_mutex_t input_lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t input_bytes, input_end = UINT64_MAX;  // guarded by input_lock

static void *pump_output(void *argument) {
    struct pump *pump = argument;
    char buffer[COPY_BYTES];
    ssize_t count;
    for (; (count = read(pump->pipe, buffer, sizeof buffer)) > 0; pump->sent_bytes += count)
        if (!write_all(ports[pump->port], buffer, count))
            fail("pass on", "the output");
    if (count < 0)
        fail("read", "the output");
    return NULL;
}

// Called with input_lock held.
static void close_input_if_ended(void) {
    if (input_bytes == input_end && input.pipe >= 0) {
        close(input.pipe);
        input.pipe = -1;
    }
}

static void *pump_input(void *argument) {
    struct pump *pump = argument;
    char buffer[COPY_BYTES];
    for (;;) {
        size_t count = read_port_fully(pump->port, buffer, sizeof buffer);
        feed_input(pump->pipe, buffer, count);
        pthread_mutex_lock(&input_lock);
        input_bytes += count;
        close_input_if_ended();
        pthread_mutex_unlock(&input_lock);
    }
    return NULL;
}

void end_input_at(uint64_t offset) {
    pthread_mutex_lock(&input_lock);
    input_end = offset;
    close_input_if_ended();
    pthread_mutex_unlock(&input_lock);
}

void make_input_unreadable(bool is_folder) {
    unreadable_input = is_folder ? open("/", O_RDONLY | O_CLOEXEC) : open("/dev/null", O_WRONLY | O_CLOEXEC);
    if (unreadable_input < 0)
        fail("open", "the input");
}

// Takes the record's data.
void add_argument(struct request *request, struct record *record) {
    request->arguments = reallocarray(request->arguments, request->count + 2, sizeof(char *));
    if (!request->arguments)
        fail("hold", "the command");
    request->arguments[request->count++] = record->data;
    request->arguments[request->count] = NULL;
    record->data = NULL;
}

int shell_status(int wait_status) {
    return WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

// Opens the first file that execvp has tried, or returns -1.
static int open_program(const char *program) {
    if (strchr(program, '/'))
        return open(program, O_RDONLY | O_CLOEXEC);
    int file = -1;
    for (char *folders = strdupa(getenv("PATH") ?: "/bin:/usr/bin"), *folder; file < 0 && (folder = strsep(&folders, ":"));) {
        int parent = open(*folder ? folder : ".", O_PATH | O_CLOEXEC);
        file = openat(parent, program, O_RDONLY | O_CLOEXEC);
        close(parent);
    }
    return file;
}

// Linux has one error for a missing program and for its missing interpreter.
static const char *explain_absence(const char *program) {
    char start[256] = "";
    int file = open_program(program);
    if (file < 0 || read(file, start, sizeof start - 1) < 0)
        return "command not found";
    return start[0] == '#' && start[strcspn(start, "\r\n")] == '\r' ? "its lines end in CRLF, as on Windows: save it with LF"
                                                                    : "its interpreter or loader is not found";
}

// Statuses 126 and 127 are the shell's.
_Noreturn void execute(char **arguments) {
    execvp(arguments[0], arguments);
    bool missing = errno == ENOENT;
    fprintf(stderr, "%s: %s\n", arguments[0], missing ? explain_absence(arguments[0]) : strerror(errno));
    _exit(missing ? 127 : 126);
}

_Noreturn void become_command(char **arguments, int standard[3]) {
    for (int fd = 0; fd < 3; fd++)
        if (dup2(fd == STDIN_FILENO && unreadable_input >= 0 ? unreadable_input : standard[fd], fd) < 0)
            _exit(OWN_ERROR);
    setsid();
    if (isatty(STDIN_FILENO))
        ioctl(STDIN_FILENO, TIOCSCTTY, 0);
    signal(SIGPIPE, SIG_DFL);
    if (sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){0}) != 0)
        _exit(OWN_ERROR);
    execute(arguments);
}

// Gives the pump one end of a new pipe, and returns the command's end.
static int connect_pump(struct pump *pump) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC) != 0)
        fail("make", "a pipe");
    pump->pipe = ends[pump == &input];
    return ends[pump != &input];
}

pthread_t start_thread(void *(*run)(void *), void *argument) {
    pthread_t thread;
    if ((errno = pthread_create(&thread, NULL, run, argument)) != 0)
        fail("start", "a thread");
    return thread;
}

uint64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000ull + now.tv_nsec / 1000000;
}

static void kill_everything(void) {
    has_grace_run_out = true;
    kill(-1, SIGKILL);
}

// Kills everything once a command that was stopped has had its grace. That stands still while it cannot save its work.
static void *enforce_grace(void *unused) {
    struct disk_watch disks = {0};
    while (sem_wait(&stopped) != 0)
        continue;
    for (uint64_t waited_ms = 0, last_ms = now_ms(); waited_ms < grace_s * 1000ull; last_ms = now_ms()) {
        usleep(LOOK_MS * 1000);
        if (sem_trywait(&stopped) == 0)
            waited_ms = 0;
        else if (!are_disks_held_up(&disks))
            waited_ms += now_ms() - last_ms;
    }
    kill_everything();
    return unused;
}

// A visit names the signal that the command is to get.
static void handle_visitors_signal(int number, siginfo_t *sender, void *context) {
    (void)number, (void)context;
    int saved = errno;
    stop_command(sender->si_value.sival_int);
    errno = saved;
}

void start_command(const struct request *request) {
    char **arguments = request->arguments;
    grace_s = request->grace_s;
    int standard[] = {connect_pump(&input), connect_pump(&outputs[0]), connect_pump(&outputs[1])};
    begin_counting_input(standard[0], input.pipe);
    signal(SIGPIPE, SIG_IGN);
    if ((command = fork()) < 0)
        fail("start", arguments[0]);
    if (command == 0) {
        if (request->merges_output)
            standard[STDERR_FILENO] = standard[STDOUT_FILENO];
        note_command();
        if (!enter_start_folder())
            _exit(OWN_ERROR);
        become_command(arguments, standard);
    }
    for (int fd = 0; fd < 3; fd++)
        close(standard[fd]);
    sem_init(&stopped, false, 0);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = handle_visitors_signal, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    start_thread(enforce_grace, NULL);
    start_thread(pump_input, &input);
    for (int i = 0; i < 2; i++)
        outputs[i].thread = start_thread(pump_output, &outputs[i]);
}

// The command's writes to this port fail from now on. Its pump finds a pipe that has ended.
void close_output(enum port port) {
    for (struct pump *pump = outputs; pump < outputs + 2; pump++) {
        int ends[2];
        if (pump->port != port)
            continue;
        if (pipe2(ends, O_CLOEXEC) != 0 || dup3(ends[0], pump->pipe, O_CLOEXEC) < 0)
            fail("close", "the output");
        close(ends[0]);
        close(ends[1]);
    }
}

// The signal goes to the command's process group, as a terminal's or a scheduler's would.
// Only the first counts, and SIGPIPE does not use that up, since nobody has asked for it.
void stop_command(int number) {
    if (!atomic_compare_exchange_strong(&stop_signal, &(int){0}, number) &&
        (number == SIGPIPE || !atomic_compare_exchange_strong(&stop_signal, &(int){SIGPIPE}, number)))
        return;
    if (kill(-command, number) != 0)
        kill(command, number);  // It has not made its group yet.
    if (grace_s > 0)
        sem_post(&stopped);
    else
        kill_everything();
}

bool was_command_stopped(void) {
    return stop_signal != 0;
}

// A shell dies of a signal at once, while the program that it started may still be saving its work.
static void wait_for_group(void) {
    while (kill(-command, 0) == 0)
        if (waitpid(-1, NULL, WNOHANG) <= 0)
            usleep(POLL_US);
}

// Whether any process still holds the command's stdout or stderr.
bool is_output_open(void) {
    struct pollfd pipes[] = {{.fd = outputs[0].pipe}, {.fd = outputs[1].pipe}};
    return poll(pipes, 2, 0) != 2;  // A pipe with no writer reports a hangup.
}

// Whether output waits for the host, and none has left since the last call.
bool is_output_held_up(void) {
    static uint64_t sent_before[2];
    bool is_held = false;
    for (int i = 0; i < 2; i++) {
        int queued;
        uint64_t sent = outputs[i].sent_bytes;
        is_held |= sent == sent_before[i] && ioctl(outputs[i].pipe, FIONREAD, &queued) == 0 && queued > 0;
        sent_before[i] = sent;
    }
    return is_held;
}

// Waits for what the command has left at work. Returns zero if none of that was cut short, or else a status that says how.
static int settle_leftovers(const struct request *request, bool keeps_files) {
    char names[NAMES_BYTES];
    unsigned patience_s = grace_s > 0 ? grace_s : 1;  // A process that has just been killed needs a moment to go.
    bool was_stopped = was_command_stopped();
    if (was_stopped)
        wait_for_group();
    bool is_settled = request->kills_leftovers || wait_for_leftovers(patience_s, keeps_files, names);
    if (has_grace_run_out)
        return 128 + SIGKILL;
    if (!was_stopped && was_command_stopped())
        return 128 + stop_signal;
    if (is_settled)
        return 0;
    snprintf(complaint, sizeof complaint,
             "spanvm: the command left %s at work, which was killed %u s later, so its output may be cut short: "
             "have the command wait for it or end it, give a longer --grace, or give --kill-leftovers if it does not matter\n",
             names, patience_s);
    return OWN_ERROR;
}

// Returns the job's status once no process is left, and their connections have been delivered. It is the command's,
// but it is never zero if work was cut short.
int finish_command(const struct request *request, bool keeps_files) {
    int status;
    while (wait(&status) != command)
        continue;  // Process 1 inherits every orphan.
    if (access("/proc/self", F_OK) != 0 && mount("proc", "/proc", "proc", 0, NULL) != 0)
        fail("mount", "/proc");
    int cut_status = settle_leftovers(request, keeps_files);
    do
        kill(-1, SIGKILL);
    while (wait(NULL) > 0);
    if (!(drain_calls() && drain_connections()) && cut_status == 0) {
        snprintf(complaint, sizeof complaint,
                 "spanvm: a caller of a forwarded port, or a server, took nothing for %d s, and lacks the end of what it was sent\n", STALL_S);
        cut_status = OWN_ERROR;
    }
    return status != 0 ? shell_status(status) : cut_status;
}

// Waits until all output is on its way, which takes as long as its reader on the host likes.
// Its ends are told after the results, since only those records are kept for a client whose folder is old. Returns the bytes of stdout.
uint64_t finish_output(void) {
    for (struct pump *pump = outputs; pump < outputs + 2; pump++) {
        pthread_join(pump->thread, NULL);
        const char *last = pump->port == PORT_STDERR ? complaint : "";
        if (!write_all(ports[pump->port], last, strlen(last)))
            fail("pass on", "the output");
        send_record((struct header){.kind = END, .mode = pump->port, .number = pump->sent_bytes + strlen(last)}, "", "");
    }
    return outputs[0].sent_bytes;
}
