// The command, and a thread for each of its standard streams.
//
// The command gets pipes, not ports: a port cannot end, cannot be opened again as /dev/stdout, and would not
// tell us how much was written.

#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "runner.h"

// How long a process that outlives the command, such as the tee in `command > >(tee log)`, may go on writing.
enum { GRACE_S = 1 };

struct pump {
    enum port port;
    int pipe;
    pthread_t thread;
};

static struct pump input = {.port = PORT_STDIO};
static struct pump outputs[] = {{.port = PORT_STDIO}, {.port = PORT_STDERR}};
static pid_t command;

static void *pump_output(void *argument) {
    struct pump *pump = argument;
    char buffer[COPY_BYTES];
    uint64_t total = 0;
    ssize_t count;
    for (; (count = read(pump->pipe, buffer, sizeof buffer)) > 0; total += count)
        if (!write_all(ports[pump->port], buffer, count))
            fail("pass on", "the output");
    if (count < 0)
        fail("read", "the output");
    send_record((struct header){.kind = END, .mode = pump->port, .number = total}, "", "");
    return NULL;
}

// Runs until the host has everything. Input that nobody will read is dropped, so the host never waits to send.
static void *pump_input(void *argument) {
    struct pump *pump = argument;
    char buffer[COPY_BYTES];
    uint64_t total = 0, end = UINT64_MAX;
    for (;;) {
        struct pollfd ready[] = {{ports[PORT_JOB], POLLIN, 0}, {ports[pump->port], POLLIN, 0}};
        if (poll(ready, 2, -1) < 0 || !((ready[0].revents | ready[1].revents) & POLLIN)) {
            usleep(10000);  // The host's side is closed for now.
        } else if (ready[0].revents & POLLIN) {
            struct record record = receive_record();
            struct header header = record.header;
            free_record(record);
            if (header.kind == EXIT)
                return NULL;
            end = header.number;
        } else {
            size_t count = read_port(pump->port, buffer, sizeof buffer);
            write_all(pump->pipe, buffer, count);
            total += count;
        }
        if (total == end && pump->pipe >= 0) {
            close(pump->pipe);
            pump->pipe = -1;
        }
    }
}

// Statuses 126 and 127 are the shell's.
static _Noreturn void become_command(char **arguments, int standard[3]) {
    for (int fd = 0; fd < 3; fd++)
        dup2(standard[fd], fd);
    setsid();
    signal(SIGPIPE, SIG_DFL);
    execvp(arguments[0], arguments);
    bool missing = errno == ENOENT;
    fprintf(stderr, "%s: %s\n", arguments[0], missing ? "command not found" : strerror(errno));
    _exit(missing ? 127 : 126);
}

// Gives the pump one end of a new pipe, and returns the command's end.
static int connect_pump(struct pump *pump) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC) != 0)
        fail("make", "a pipe");
    pump->pipe = ends[pump == &input];
    return ends[pump != &input];
}

static void start_pump(struct pump *pump, void *(*run)(void *)) {
    if ((errno = pthread_create(&pump->thread, NULL, run, pump)) != 0)
        fail("start", "a thread");
}

void start_command(char **arguments) {
    int standard[] = {connect_pump(&input), connect_pump(&outputs[0]), connect_pump(&outputs[1])};
    signal(SIGPIPE, SIG_IGN);
    if ((command = fork()) < 0)
        fail("start", arguments[0]);
    if (command == 0)
        become_command(arguments, standard);
    for (int fd = 0; fd < 3; fd++)
        close(standard[fd]);
    start_pump(&input, pump_input);
    start_pump(&outputs[0], pump_output);
    start_pump(&outputs[1], pump_output);
}

// Returns the command's status once no process is left and all their output is on its way.
int finish_command(void) {
    int status;
    while (wait(&status) != command)
        continue;  // Process 1 inherits every orphan.

    struct timespec deadline;
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += GRACE_S;
    bool joined[2];
    for (int i = 0; i < 2; i++)
        joined[i] = pthread_clockjoin_np(outputs[i].thread, NULL, CLOCK_MONOTONIC, &deadline) == 0;

    do
        kill(-1, SIGKILL);
    while (wait(NULL) > 0);
    for (int i = 0; i < 2; i++)
        if (!joined[i])
            pthread_join(outputs[i].thread, NULL);
    return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

void wait_for_host_to_finish(void) {
    pthread_join(input.thread, NULL);
}
