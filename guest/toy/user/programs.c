// The programs that run in user mode.
//
// This file's code and constants are mapped into every process, away from where they were linked.
// So it has no variables, and refers to nothing outside itself.

#include "user/calls.h"

#define CHECK(condition) ((condition) ? 0 : call(CALL_EXIT, __LINE__, 0))
#define KERNEL_ADDRESS 0x80200000ul

static u64 call(u64 number, u64 first, u64 second)
{
    register u64 a0 asm("a0") = first, a1 asm("a1") = second, a7 asm("a7") = number;
    asm volatile("ecall" : "+r"(a0) : "r"(a1), "r"(a7) : "memory");
    return a0;
}

// Uses every system call, rightly and wrongly.
void user_calls(u64 seed)
{
    u64 pages = 1 + seed % 4, bytes = pages * PAGE_BYTES, sum = 0;
    volatile u8 *heap = (u8 *)call(CALL_GROW, pages, 0);
    CHECK(heap == (u8 *)USER_HEAP);
    for (u64 i = 0; i < bytes; i += 61) {
        CHECK(heap[i] == 0);
        heap[i] = seed + i;
        sum += heap[i];
    }
    CHECK(call(CALL_YIELD, 0, 0) == 0);
    CHECK(call(CALL_SUM, USER_HEAP, bytes) == sum);

    CHECK(call(CALL_SUM, USER_HEAP, bytes + 1) == CALL_FAILED);
    CHECK(call(CALL_SUM, KERNEL_ADDRESS, 1) == CALL_FAILED);
    CHECK(call(CALL_GROW, -1, 0) == CALL_FAILED);
    CHECK(call(999, 0, 0) == CALL_FAILED);
    call(CALL_EXIT, 0, 0);
}

// Does something that must get it killed.
void user_trespass(u64 trespass)
{
    if (trespass == READ_KERNEL)
        (void)*(volatile u8 *)KERNEL_ADDRESS;
    else if (trespass == WRITE_CODE)
        *(volatile u8 *)USER_CODE = 0;
    else if (trespass == RUN_STACK)
        ((void (*)(void))USER_STACK)();
    else if (trespass == PASS_HEAP)
        *(volatile u8 *)USER_HEAP = 0;
    else if (trespass == USE_PRIVILEGE)
        csr_write(satp, 0);
    else
        asm volatile("ebreak");
    call(CALL_EXIT, __LINE__, 0);
}

// Never gives the vCPU up. Counts in an integer register, a floating-point register and memory, and
// checks that the three agree, wherever it has been moved meanwhile.
void user_spin(u64 seed)
{
    u64 rounding = seed % 5, integer = (u32)seed;
    double real = integer;
    volatile u64 memory = integer;
    csr_write(frm, rounding);
    while (!*(volatile u64 *)USER_STOP) {
        integer += 3;
        real += 3.0;
        memory += 3;
        CHECK(real == (double)integer && memory == integer && csr_read(frm) == rounding);
    }
    call(CALL_EXIT, 0, 0);
}
