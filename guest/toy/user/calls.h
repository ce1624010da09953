// What the kernel and its processes agree on: the address space, and the system calls.
#pragma once

#include "kernel/riscv.h"

#define USER_CODE 0xffffffc000000000ul
#define USER_STOP (USER_CODE + 0x100000) // A read-only word. Not 0 once the kernel wants an exit.
#define USER_STACK (USER_CODE + 0x102000)
#define USER_HEAP (USER_CODE + 0x104000)
#define USER_HEAP_PAGES 128

// The number goes in a7, the arguments in a0 and a1, and the result comes back in a0.
enum system_call {
    CALL_EXIT = 1, // (status)
    CALL_YIELD,    // ()
    CALL_GROW,     // (pages): extends the heap, and returns where the new pages start.
    CALL_SUM,      // (address, bytes): the sum of those bytes, as the kernel reads them.
};
#define CALL_FAILED (~0ul)

enum trespass {
    READ_KERNEL,
    WRITE_CODE,
    RUN_STACK,
    PASS_HEAP,
    USE_PRIVILEGE,
    BREAK,
    TRESPASSES,
};

// The programs of user/programs.c. They exit with 0, or with the line of the check that failed.
void user_calls(u64 seed);
void user_trespass(u64 trespass);
void user_spin(u64 seed);
