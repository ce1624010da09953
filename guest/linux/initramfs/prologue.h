// The start of the prologue, which runner/emulator.c fills in as it adds that to QEMU's file.
#pragma once

#include <stdint.h>

// Its data has the first page to itself. A jump to the entry follows, and then one to each hook.
#define PROLOGUE_DATA_BYTES 4096
#define JUMP_BYTES 8

// The wrappers in QEMU's C library that lead to the prologue, in the order of their jumps.
enum hook { MMAP, MPROTECT, MLOCKALL, SYSCALL, HOOKS };

struct prologue {
    int64_t qemus_entry;  // as a distance from here
    uint64_t thread_cpu;  // the offset of that variable of QEMU's from the thread pointer
};
