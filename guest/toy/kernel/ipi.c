// Interrupts between vCPUs: plain ones through SBI, and vectored ones through the target's IMSIC
// interrupt file (Advanced Interrupt Architecture, chapter 3).
//
// An interrupt must not arrive before its sender's earlier stores. A machine with Ztso has to see
// to that itself, so it is given no fence to hide behind.

#include "kernel/sbi.h"

enum { EIDELIVERY = 0x70, EITHRESHOLD = 0x72, EIE0 = 0xc0 };

static void file_write(u64 which, u64 value)
{
    csr_write(0x150, which); // siselect
    csr_write(0x151, value); // sireg
}

void ipi_init(void)
{
    if (!machine.vectors)
        return;
    for (u32 first = 0; first <= machine.vectors; first += 64)
        file_write(EIE0 + first / 32, ~0ul);
    file_write(EITHRESHOLD, 0);
    file_write(EIDELIVERY, 1);
}

static void order_earlier_stores(void)
{
    if (!machine.ztso)
        fence();
    asm volatile("" ::: "memory");
}

void ipi_send(u32 target)
{
    order_earlier_stores();
    i64 error = sbi(SBI_IPI, SBI_SEND_IPI, 1, target, 0, 0).error;
    require(!error, "an IPI to vCPU %u failed: SBI error %ld", target, error);
}

void vector_send(u32 target, u32 vector)
{
    order_earlier_stores();
    *(volatile u32 *)cpu_table[target].imsic = vector;
}

// Takes the most urgent pending vector, or returns 0.
u32 vector_claim(void)
{
    u64 top = 0;
    if (machine.vectors)
        asm volatile("csrrw %0, 0x15c, zero" : "=r"(top)::"memory"); // stopei
    return top >> 16;
}
