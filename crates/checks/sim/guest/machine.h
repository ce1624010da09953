// What the simulator's guests share: the plan, the firmware and the clock.
#pragma once

#include <stdint.h>

enum { SBI_IPI = 0x735049, SBI_RFENCE = 0x52464e43, SBI_HSM = 0x48534d, SBI_SRST = 0x53525354, SBI_DBCN = 0x4442434e };

#define RAM 0x80000000ul
#define IMSIC 0x28000000ul
#define CHECK(condition) ((condition) ? (void)0 : halt(__LINE__))
#define ADD(word, n) __atomic_fetch_add(&(word), n, __ATOMIC_SEQ_CST)

struct plan {
    uint64_t seed, vcpus, shared_pages, steps, longest_sleep, contends, most_scattered, ticks_grow;
};

static long sbi(long extension, long function, long first, long second, long third) {
    register long a0 __asm__("a0") = first, a1 __asm__("a1") = second, a2 __asm__("a2") = third;
    register long a3 __asm__("a3") = 0, a6 __asm__("a6") = function, a7 __asm__("a7") = extension;
    __asm__ volatile("ecall" : "+r"(a0), "+r"(a1) : "r"(a2), "r"(a3), "r"(a6), "r"(a7) : "memory");
    return a0 < 0 ? a0 : a1;
}

static _Noreturn void halt(long line) {
    // Reasons from 0xf0000000 up are the platform's own.
    for (;;) sbi(SBI_SRST, 0, 0, line ? 0xf0000000 + line : 0, 0);
}

static uint64_t now(void) {
    uint64_t time;
    __asm__ volatile("rdtime %0" : "=r"(time) : : "memory");
    return time;
}
