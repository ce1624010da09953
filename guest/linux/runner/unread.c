// Counting how much of its input a command has read, so that the host can give back the rest.
//
// The runner keeps the command's end of the pipe too, since only the pipe knows what was left in it.

#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "runner.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t fed_bytes;  // guarded by lock
static int reading_end = -1;

// Takes the two ends of the command's stdin, and leaves both open.
void begin_counting_input(int reading, int writing) {
    if ((reading_end = fcntl(reading, F_DUPFD_CLOEXEC, 0)) < 0 || fcntl(writing, F_SETFL, O_NONBLOCK) != 0)
        fail("count", "the input");
}

// Once the count has ended, input that nobody will read is dropped.
void feed_input(int writing, const char *bytes, size_t count) {
    for (size_t done = 0; done < count;) {
        pthread_mutex_lock(&lock);
        ssize_t written = write(writing, bytes + done, count - done);
        int error = written < 0 ? errno : 0;
        if (written > 0) {
            done += written;
            fed_bytes += written;
        }
        pthread_mutex_unlock(&lock);
        if (error == EAGAIN || error == EINTR || error == ENOMEM)
            poll(&(struct pollfd){writing, POLLOUT, 0}, 1, -1);
        else if (error)
            return;
    }
}

// Returns the `number` of the EXIT record: one more than the bytes that have been read, or zero if they were not counted.
uint64_t end_counting_input(void) {
    if (reading_end < 0)
        return 0;
    int left;
    pthread_mutex_lock(&lock);
    uint64_t number = ioctl(reading_end, FIONREAD, &left) == 0 ? fed_bytes - left + 1 : 0;
    pthread_mutex_unlock(&lock);
    close(reading_end);
    return number;
}
