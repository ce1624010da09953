// The three ports of the virtio console, and the records on the first. In a visit, a socket takes the first one's place.

#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <libgen.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "runner.h"

enum { RETRY_US = 10000 };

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

static void receive_exactly(void *buffer, size_t count) {
    for (size_t done = 0; done < count;)
        done += read_port(PORT_JOB, (char *)buffer + done, count - done);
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

// The caller sets header.data_bytes. A record is one write, since each write costs an interrupt.
void send_record(struct header header, const char *name, const void *data) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static char buffer[sizeof header + MAX_NAME_BYTES + MAX_DATA_BYTES];  // guarded by lock

    header.name_bytes = strlen(name);
    if (header.name_bytes > MAX_NAME_BYTES) {
        errno = ENAMETOOLONG;
        fail("send", name);
    }
    pthread_mutex_lock(&lock);
    char *end = mempcpy(buffer, &header, sizeof header);
    end = mempcpy(end, name, header.name_bytes);
    end = mempcpy(end, data, header.data_bytes);
    if (!write_all(ports[PORT_JOB], buffer, end - buffer)) {
        if (!is_visit)
            perror("runner: cannot write to the job port");
        exit(1);
    }
    pthread_mutex_unlock(&lock);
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
