// The three ports of the virtio console, and the records on the first. In a visit, a socket takes the first one's place.

#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <libgen.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/uio.h>
#include <unistd.h>

#include "runner.h"

enum { RETRY_US = 10000, PORT_PAGE_BYTES = 4096, MOST_PARTS = 64 };

int ports[PORT_STDERR + 1] = {-1, -1, -1, -1};
static bool is_visit, has_shell;

static bool file_holds(const char *path, const char *text) {
    char found[64] = "";
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd < 0)
        return false;
    bool holds = read(fd, found, sizeof found - 1) > 0 && strcmp(found, text) == 0;
    close(fd);
    return holds;
}

static int try_open_port(const char *name) {
    glob_t names;
    int fd = -1;
    if (glob("/sys/class/virtio-ports/*/name", 0, NULL, &names) != 0)
        return -1;
    for (size_t i = 0; i < names.gl_pathc && fd < 0; i++) {
        if (!file_holds(names.gl_pathv[i], name))
            continue;
        char device[64];
        snprintf(device, sizeof device, "/dev/%s", basename(dirname(names.gl_pathv[i])));
        fd = open(device, O_RDWR | O_CLOEXEC);
    }
    globfree(&names);
    return fd;
}

// The driver adds and names its ports in the background. There is no deadline, because a guest that is
// frozen for an hour must carry on afterwards.
void open_ports(void) {
    static const char *names[] = {NULL, "spanvm.job\n", "spanvm.stdio\n", "spanvm.stderr\n"};
    for (enum port port = PORT_JOB; port <= PORT_STDERR; port++)
        while ((ports[port] = try_open_port(names[port])) < 0)
            usleep(RETRY_US);
}

void fail_on_console(void) {
    has_shell = true;
}

void use_socket(int socket) {
    ports[PORT_JOB] = socket;
    is_visit = true;
}

// Reads at least one byte. A port reads as ended while the host's side is closed, which is never for good.
size_t read_port(enum port port, void *buffer, size_t capacity) {
    for (;;) {
        ssize_t count = read(ports[port], buffer, capacity);
        if (count > 0)
            return count;
        if (is_visit)
            exit(1);
        if (count < 0 && errno != EINTR)
            fail("read", "a port");
        usleep(RETRY_US);
    }
}

// The port driver allocates a buffer for each write, which can fail while a job is short of memory.
bool write_all(int fd, const void *bytes, size_t count) {
    for (size_t done = 0; done < count;) {
        ssize_t written = write(fd, (const char *)bytes + done, count - done);
        if (written >= 0)
            done += written;
        else if (errno == EINTR || errno == ENOMEM)
            usleep(RETRY_US);
        else
            return false;
    }
    return true;
}

// A port gives a page at most for each read, or for each part of a vector, which goes on for as long as its parts are filled.
void receive_exactly(void *buffer, size_t count) {
    for (char *next = buffer, *end = next + count; next < end;) {
        struct iovec parts[MOST_PARTS];
        int used = 0;
        for (char *start = next; start < end && used < MOST_PARTS; start += PORT_PAGE_BYTES)
            parts[used++] = (struct iovec){start, MIN(PORT_PAGE_BYTES, end - start)};
        ssize_t filled = readv(ports[PORT_JOB], parts, used);
        next += filled > 0 ? (size_t)filled : read_port(PORT_JOB, next, end - next);
    }
}

// Reads at least one byte, and then whatever else has come.
size_t read_port_fully(enum port port, char *buffer, size_t capacity) {
    struct pollfd waiting = {.fd = ports[port], .events = POLLIN};
    size_t count = 0;
    do
        count += read_port(port, buffer + count, capacity - count);
    while (count < capacity && poll(&waiting, 1, 0) == 1 && waiting.revents & POLLIN);
    return count;
}

static char *receive_string(size_t count) {
    char *string = calloc(count + 1, 1);
    if (!string)
        fail("hold", "a record");
    receive_exactly(string, count);
    return string;
}

struct record receive_record(void) {
    struct record record;
    receive_exactly(&record.header, sizeof record.header);
    record.name = receive_string(record.header.name_bytes);
    record.data = receive_string(record.header.data_bytes);
    return record;
}

void free_record(struct record record) {
    free(record.name);
    free(record.data);
}

// Writes a record's header and name, and returns the place for its data. The caller sets header.data_bytes.
char *begin_record(char *start, struct header header, const char *name) {
    header.name_bytes = strlen(name);
    if (header.name_bytes > MAX_NAME_BYTES) {
        errno = ENAMETOOLONG;
        fail("send", name);
    }
    return mempcpy(mempcpy(start, &header, sizeof header), name, header.name_bytes);
}

// Sends whole records. Each write costs an exit, so they should be many.
void send_records(const char *start, const char *end) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&lock);
    if (!write_all(ports[PORT_JOB], start, end - start)) {
        if (!is_visit)
            perror("runner: cannot write to the job port");
        exit(1);
    }
    pthread_mutex_unlock(&lock);
}

void send_record(struct header header, const char *name, const void *data) {
    char buffer[MAX_RECORD_BYTES];
    send_records(buffer, mempcpy(begin_record(buffer, header, name), data, header.data_bytes));
}

// The client stops the guest when it reads this, and keeps its disks. Powering off now could lose the message.
void fail(const char *action, const char *subject) {
    char message[512];
    snprintf(message, sizeof message, "cannot %s %.300s: %m", action, subject);
    if (!is_visit) {
        fprintf(stderr, "runner: %s\n", message);
        sync();
    }
    if (has_shell)
        exit(1);  // Nobody reads the job stream. Linux panics, which ends the run as a failure.
    send_record((struct header){.kind = FAILURE, .data_bytes = strlen(message)}, "", message);
    if (is_visit)
        exit(1);
    for (;;)
        pause();
}
