// Files on their way in.

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "runner.h"

static struct timespec time_in(struct record record) {
    struct timespec time;
    if (record.header.data_bytes != sizeof time) {
        errno = EPROTO;
        fail("understand", "the request");
    }
    memcpy(&time, record.data, sizeof time);
    return time;
}

// Linux sets its clock only to the nearest second, so a result could seem older than an input that was just made.
void advance_clock(struct record record) {
    if (!advance_date(time_in(record)))
        fail("set", "the clock");
}

static void receive_file(const char *name, mode_t mode, uint64_t bytes) {
    char buffer[COPY_BYTES];
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (fd < 0)
        fail("create", name);
    for (bytes -= receive_large_input(fd, name, bytes); bytes > 0;) {
        size_t count = bytes < sizeof buffer ? bytes : sizeof buffer;
        receive_exactly(buffer, count);
        if (!write_all(fd, buffer, count))
            fail("write", name);
        bytes -= count;
    }
    if (fchmod(fd, mode) != 0 || close(fd) != 0)
        fail("write", name);
}

// Prepares for a share, or for the first entry of one --in.
void begin_input(const char *path) {
    make_parents(path);
    if (path_below("/job", path))
        return;
    make_parents(INPUT_LIST);
    int list = open(INPUT_LIST, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (list < 0 || !write_all(list, path, strlen(path) + 1) || close(list) != 0)
        fail("write", INPUT_LIST);
}

void receive_entry(struct record record) {
    static char input[MAX_NAME_BYTES + 1];
    mode_t mode = record.header.mode;
    if (record.header.kind != CLOSE && !(*input && path_below(input, record.name))) {
        snprintf(input, sizeof input, "%s", record.name);
        begin_input(input);
    }
    switch (record.header.kind) {
    case REGULAR_FILE:
        receive_file(record.name, mode, record.header.number);
        break;
    case FOLDER:
        if (mkdir(record.name, mode) != 0 || chmod(record.name, mode) != 0)
            fail("create", record.name);
        break;
    case LINK:
        if (symlink(record.data, record.name) != 0)
            fail("create", record.name);
        break;
    case CLOSE:
        if (utimensat(AT_FDCWD, record.name, (struct timespec[]){{.tv_nsec = UTIME_OMIT}, time_in(record)}, AT_SYMLINK_NOFOLLOW) != 0)
            fail("set the time of", record.name);
        break;
    default:
        errno = EPROTO;
        fail("understand", "the request");
    }
}
