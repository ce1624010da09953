// Calls to the firmware or hypervisor below us: the RISC-V Supervisor Binary Interface, version 2.
#pragma once

#include "kernel/kernel.h"

enum sbi_extension {
    SBI_BASE = 0x10,
    SBI_TIME = 0x54494d45,
    SBI_IPI = 0x735049,
    SBI_RFENCE = 0x52464e43,
    SBI_HSM = 0x48534d,
    SBI_SRST = 0x53525354,
    SBI_DBCN = 0x4442434e,
};

enum sbi_function {
    SBI_PROBE_EXTENSION = 3,
    SBI_SET_TIMER = 0,
    SBI_SEND_IPI = 0,
    SBI_REMOTE_SFENCE_VMA = 1,
    SBI_HART_START = 0,
    SBI_HART_STATUS = 2,
    SBI_SYSTEM_RESET = 0,
    SBI_CONSOLE_WRITE = 0,
};

// As the base of a hart mask, names every hart.
#define SBI_ALL_HARTS (~0ul)

struct sbi_result {
    i64 error;
    u64 value;
};

static inline struct sbi_result sbi(u64 extension, u64 function, u64 x0, u64 x1, u64 x2, u64 x3)
{
    register u64 a0 asm("a0") = x0, a1 asm("a1") = x1, a2 asm("a2") = x2, a3 asm("a3") = x3;
    register u64 a6 asm("a6") = function, a7 asm("a7") = extension;
    asm volatile("ecall" : "+r"(a0), "+r"(a1) : "r"(a2), "r"(a3), "r"(a6), "r"(a7) : "memory");
    return (struct sbi_result){a0, a1};
}
