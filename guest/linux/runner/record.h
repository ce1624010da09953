// The records of the job stream. crates/tools/job/src/record.rs says what each one means.
#pragma once

#include <stddef.h>
#include <stdint.h>

enum { VERSION = 6, MAX_NAME_BYTES = 4096, MAX_DATA_BYTES = 16 << 10 };

enum port { PORT_JOB = 1, PORT_STDIO, PORT_STDERR };

enum kind {
    READY = 1,
    ARGUMENT,
    FOLDER,
    REGULAR_FILE,
    LINK,
    START,
    END,
    DATA,
    CLOSE,
    EXIT,
    FAILURE,
    SIGNAL,
    UNSENT,
    VARIABLE,
    RESIZE,
    FETCH,
    STOP,
    GROW,
    MOUNT,
    UNREADABLE,
    CLOCK,
    LEFT_OUT,
    TALLY,
    WORKDIR,
    REMOVE,
    MOUNT_DISK,
    REACH,
    ARCHIVE,
};

// What a share's mount point has beneath its mount, so that a kept disk tells it from a file or folder of the job's.
enum { MOUNT_POINT_MODE = 01000 };

// The bits of the `number` in the host's START.
enum { WANTS_RESULTS = 1, KILLS_LEFTOVERS = 2 };
#define MERGES_OUTPUT (1ull << 32)

struct header {
    uint32_t kind;
    uint32_t mode;
    uint64_t number;
    uint32_t name_bytes;
    uint32_t data_bytes;
};

enum { MAX_RECORD_BYTES = sizeof(struct header) + MAX_NAME_BYTES + MAX_DATA_BYTES };

// A record that was received. The name and the data each end in a zero, and belong to the receiver.
struct record {
    struct header header;
    char *name;
    char *data;
};
