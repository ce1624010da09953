// A large input goes from the port to the disk past the page cache.
//
// A page of the cache costs thousands of instructions, and new memory on its home and its parities. A few buffers that are used
// over and over cost neither. Each write waits for a commit, so many must be under way at once.

#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include "runner.h"

// A file must fill all of the buffers, or the wait for its last write would outweigh the gain.
enum { PIECE_BYTES = 1 << 20, LEAST_BUFFERS = 8, MOST_BUFFERS = 32, MEMORY_PER_BUFFER_BYTE = 32 };
// The job is about to read the file, and its threads would fault it in from the disk, each on its own node. So the cache
// keeps one that takes only seconds to go that way, and leaves most of the memory free.
enum { MOST_CACHED_PIECES = 512, MEMORY_PER_CACHED_BYTE = 8 };

static aio_context_t context;

// For a file of so many pieces. It gets none if it had better go through the cache.
static size_t count_buffers(uint64_t pieces) {
    struct sysinfo system;
    if (pieces < MOST_BUFFERS || sysinfo(&system) != 0)
        return 0;
    uint64_t free_pieces = system.freeram * system.mem_unit / PIECE_BYTES;
    bool stays_cached = pieces < MIN(MOST_CACHED_PIECES, free_pieces / MEMORY_PER_CACHED_BYTE);
    return stays_cached ? 0 : MIN(MOST_BUFFERS, free_pieces / MEMORY_PER_BUFFER_BYTE);
}

// Waits for one write, and returns its buffer.
static char *finish_write(const char *name) {
    struct io_event event;
    while (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1)
        if (errno != EINTR)
            fail("write", name);
    if (event.res != PIECE_BYTES) {
        errno = event.res < 0 ? -event.res : EIO;
        fail("write", name);
    }
    return (char *)event.data;
}

// Receives the start of a new file of so many bytes, and says how much that was. The file is left at that position.
uint64_t receive_large_input(int fd, const char *name, uint64_t bytes) {
    uint64_t pieces = bytes / PIECE_BYTES;
    size_t count = count_buffers(pieces);
    // Writes that make a file longer would go one at a time.
    if (count < LEAST_BUFFERS || (!context && syscall(SYS_io_setup, MOST_BUFFERS, &context) != 0) ||
        fallocate(fd, 0, 0, pieces * PIECE_BYTES) != 0 || fcntl(fd, F_SETFL, O_DIRECT) != 0)
        return 0;
    char *buffers = mmap(NULL, count * PIECE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (buffers == MAP_FAILED)
        fail("hold", name);
    for (uint64_t piece = 0; piece < pieces; piece++) {
        char *buffer = piece < count ? buffers + piece * PIECE_BYTES : finish_write(name);
        receive_exactly(buffer, PIECE_BYTES);
        struct iocb write = {.aio_data = (uintptr_t)buffer, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd,
                             .aio_buf = (uintptr_t)buffer, .aio_nbytes = PIECE_BYTES, .aio_offset = piece * PIECE_BYTES};
        if (syscall(SYS_io_submit, context, 1, &(struct iocb *){&write}) != 1)
            fail("write", name);
    }
    for (size_t i = 0; i < count; i++)
        finish_write(name);
    if (munmap(buffers, count * PIECE_BYTES) != 0 || fcntl(fd, F_SETFL, 0) != 0 || lseek(fd, pieces * PIECE_BYTES, SEEK_SET) < 0)
        fail("write", name);
    return pieces * PIECE_BYTES;
}
