// One visit: a second command, a fetch of files, a signal, or the order to grow or to stop. The visitor's socket is stdin.
//
// This is a process of its own, so whatever goes wrong here leaves the job alone.

#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "runner.h"

// A terminal closes once it has been silent so long after its command. Pipes wait for the processes that hold them.
enum { TERMINAL_LINGER_MS = 1000, PATIENCE_S = 30 };
// A terminal that gathers lines drops what is beyond this in each.
enum { MOST_LINE_BYTES = 4095 };

static pid_t command;
// Our ends of the command's standard streams. A terminal is the first two, and there is no third.
static int ends[3] = {-1, -1, -1};

static void hang_up(void) {
    if (command > 0)
        kill(-command, SIGHUP);
}

static struct winsize window(struct header header) {
    return (struct winsize){.ws_row = header.number >> 16, .ws_col = header.number & 0xffff};
}

static void open_terminal(struct winsize size, int standard[3]) {
    if (openpty(&ends[0], &standard[0], NULL, NULL, &size) != 0)
        fail("open", "a terminal");
    fcntl(ends[0], F_SETFD, FD_CLOEXEC);
    fcntl(standard[0], F_SETFD, FD_CLOEXEC);
    ends[1] = fcntl(ends[0], F_DUPFD_CLOEXEC, 0);
    for (int fd = 1; fd < 3; fd++)
        standard[fd] = fcntl(standard[0], F_DUPFD_CLOEXEC, 0);
    if (ends[1] < 0 || standard[1] < 0 || standard[2] < 0)
        fail("open", "a terminal");
}

static void open_pipes(int standard[3]) {
    for (int fd = 0; fd < 3; fd++) {
        int pipe[2];
        if (pipe2(pipe, O_CLOEXEC) != 0)
            fail("make", "a pipe");
        ends[fd] = pipe[fd == 0];
        standard[fd] = pipe[fd != 0];
    }
    begin_counting_input(standard[0], ends[0]);
}

// How much of an unfinished line the terminal holds.
static size_t line_bytes;

static void refuse_long_lines(const char *bytes, size_t count) {
    struct termios mode;
    if (tcgetattr(ends[0], &mode) != 0 || !(mode.c_lflag & ICANON))
        count = line_bytes = 0;
    for (size_t i = 0; i < count; i++) {
        line_bytes = bytes[i] == '\n' || bytes[i] == '\r' || bytes[i] == CEOF ? 0 : line_bytes + 1;
        if (line_bytes > MOST_LINE_BYTES) {
            errno = EMSGSIZE;
            fail("give a line of over 4,095 bytes to", "a terminal");
        }
    }
}

// The process ends when the visitor closes its side.
static void *pump_input(void *unused) {
    for (;;) {
        struct record record = receive_record();
        struct winsize size = window(record.header);
        if (record.header.kind == DATA) {
            refuse_long_lines(record.data, record.header.data_bytes);
            feed_input(ends[0], record.data, record.header.data_bytes);
        } else if (record.header.kind == RESIZE) {
            ioctl(ends[0], TIOCSWINSZ, &size);
        } else if (record.header.kind == END && isatty(ends[0])) {
            // In an unfinished line, the first only hands that over.
            write_all(ends[0], (char[]){CEOF, CEOF}, line_bytes ? 2 : 1);
        } else if (record.header.kind == END) {
            close(ends[0]);
            ends[0] = -1;
        }
        free_record(record);
    }
    return unused;
}

static void pass_on(struct pollfd *output, enum port port) {
    char buffer[MAX_DATA_BYTES];
    ssize_t count = read(output->fd, buffer, sizeof buffer);
    if (count > 0)
        send_record((struct header){.kind = DATA, .mode = port, .data_bytes = count}, "", buffer);
    else if (count == 0 || errno == EIO)  // A terminal ends with that error.
        output->fd = -1;
    else
        fail("read", "the output");
}

enum { OUT, ERR, PROCESS, VISITOR, WATCHED };

// Passes on what comes within the time, and says whether anything did.
static bool pump_output(struct pollfd watched[WATCHED], int timeout_ms) {
    int ready = poll(watched, WATCHED, timeout_ms);
    if (ready < 0 && errno != EINTR)
        fail("wait for", "the output");
    if (ready <= 0)
        return ready < 0;
    if (watched[VISITOR].revents)
        exit(1);
    if (watched[OUT].revents)
        pass_on(&watched[OUT], PORT_STDIO);
    if (watched[ERR].revents)
        pass_on(&watched[ERR], PORT_STDERR);
    if (watched[PROCESS].revents)
        watched[PROCESS].fd = -1;
    return true;
}

static bool has_output(const struct pollfd watched[WATCHED]) {
    return watched[OUT].fd >= 0 || watched[ERR].fd >= 0;
}

// Waits for the processes that still hold the command's output. They are not killed, since the guest goes on.
static void wait_for_output(struct pollfd watched[WATCHED]) {
    for (uint64_t waited_ms = 0; has_output(watched) && waited_ms < PATIENCE_S * 1000;) {
        uint64_t began_ms = now_ms();
        pump_output(watched, LOOK_MS);
        waited_ms += look_ms(began_ms);
    }
    if (has_output(watched)) {
        char message[256];
        snprintf(message, sizeof message,
                 "the command left a process at work, which still held its output %d s later: wait for it, or redirect its output",
                 PATIENCE_S);
        send_record((struct header){.kind = FAILURE, .data_bytes = strlen(message)}, "", message);
    }
}

// Returns the command's status once it has ended and its output has been sent.
static int follow_command(bool has_terminal) {
    int status;
    struct pollfd watched[WATCHED] = {
        [OUT] = {ends[1], POLLIN, 0},
        [ERR] = {ends[2], POLLIN, 0},
        [PROCESS] = {syscall(SYS_pidfd_open, command, 0), POLLIN, 0},
        [VISITOR] = {ports[PORT_JOB], POLLRDHUP, 0},
    };
    if (watched[PROCESS].fd < 0)
        fail("watch", "the command");
    while (watched[PROCESS].fd >= 0)
        pump_output(watched, -1);
    if (waitpid(command, &status, 0) < 0)
        fail("wait for", "the command");
    if (!has_terminal)
        wait_for_output(watched);
    while (has_terminal && has_output(watched) && pump_output(watched, TERMINAL_LINGER_MS))
        continue;
    return shell_status(status);
}

static int run_command(char **arguments, struct header start) {
    int standard[3];
    if (start.mode)
        open_terminal(window(start), standard);
    else
        open_pipes(standard);
    if (!enter_start_folder() || (command = fork()) < 0)
        fail("start", arguments[0]);
    if (command == 0) {
        if (start.number & MERGES_OUTPUT)
            standard[STDERR_FILENO] = standard[STDOUT_FILENO];
        become_command(arguments, standard);
    }
    atexit(hang_up);
    for (int fd = 0; fd < 3; fd++)
        close(standard[fd]);
    send_record((struct header){.kind = START, .number = command}, "", "");
    start_thread(pump_input, NULL);
    int status = follow_command(start.mode);
    command = 0;
    return status;
}

// Returns what goes into the last record.
static int serve(enum stage stage, uint64_t boot_memory_bytes) {
    struct request request = {0};
    for (;;) {
        struct record record = receive_record();
        struct header header = record.header;
        switch (header.kind) {
        case READY:
            if (flock(open("/proc/self/exe", O_RDONLY | O_CLOEXEC), LOCK_SH) != 0)
                fail("wait for", "the inputs");
            return 0;
        case ARGUMENT:
            add_argument(&request, &record);
            break;
        case VARIABLE:
            set_variable(&record);
            break;
        case UNREADABLE:
            make_input_unreadable(header.mode);
            break;
        case START:
            return run_command(request.arguments, header);
        case FETCH:
            note_landings(&record);
            send_tree(record.name);
            return 0;
        case SIGNAL: {
            bool has_ended = kill(header.number, 0) != 0;
            if (kill(-header.number, header.mode) != 0)
                kill(header.number, header.mode);  // It has not made its group yet.
            return has_ended;
        }
        case GROW:
            await_memory(header.number ? boot_memory_bytes + header.number : 0);
            return start_cpus(header.mode);
        case STOP:
            sigqueue(1, header.mode ? SIGRTMIN : SIGUSR2, (union sigval){.sival_int = header.mode});
            if (stage == ENDED)
                sync();  // The results may be nowhere but on the root disk.
            return stage;
        default:
            errno = EPROTO;
            fail("understand", "the visitor");
        }
        free_record(record);
    }
}

void serve_visit(enum stage stage, uint64_t boot_memory_bytes) {
    signal(SIGPIPE, SIG_IGN);
    use_socket(STDIN_FILENO);
    mark_visitor();
    send_record((struct header){.kind = READY, .mode = VERSION, .number = stage}, "", "");
    int outcome = serve(stage, boot_memory_bytes);
    send_record((struct header){.kind = EXIT, .mode = outcome, .number = end_counting_input()}, "", "");
    // Closing a socket that has unread input resets it, which could cut off the end of the output.
    shutdown(STDIN_FILENO, SHUT_WR);
    while (poll(&(struct pollfd){STDIN_FILENO, POLLRDHUP, 0}, 1, -1) < 0)
        continue;
    exit(0);
}
