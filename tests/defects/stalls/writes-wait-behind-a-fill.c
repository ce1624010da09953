// Preloaded, it makes a disk that syncs 2.5 MB a second.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

static __thread long unsynced;

ssize_t pwrite64(int fd, const void *data, size_t bytes, off64_t offset) {
    unsynced += bytes;
    return syscall(SYS_pwrite64, fd, data, bytes, offset);
}

int fdatasync(int fd) {
    usleep(unsynced * 2 / 5);
    unsynced = 0;
    return syscall(SYS_fdatasync, fd);
}
