// The processor: integer types, control registers, page table bits and memory accesses.
// Numbers are from the RISC-V privileged specification and the Advanced Interrupt Architecture.
#pragma once

#include <stdbool.h>
#include <stddef.h>

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned int u32;
typedef unsigned long u64;
typedef long i64;

#define PAGE_BYTES 4096ul
#define LINE_BYTES 64ul

#define csr_read(csr)                                                                              \
    ({                                                                                             \
        u64 value_;                                                                                \
        asm volatile("csrr %0, " #csr : "=r"(value_));                                             \
        value_;                                                                                    \
    })
#define csr_write(csr, value) asm volatile("csrw " #csr ", %0" ::"r"((u64)(value)) : "memory")
#define csr_set(csr, bits) asm volatile("csrs " #csr ", %0" ::"r"((u64)(bits)) : "memory")
#define csr_clear(csr, bits) asm volatile("csrc " #csr ", %0" ::"r"((u64)(bits)) : "memory")

enum { SSTATUS_SIE = 1 << 1, SSTATUS_SPIE = 1 << 5, SSTATUS_SPP = 1 << 8, SSTATUS_FS = 3 << 13 };
enum { COUNTER_TIME = 1 << 1 };

#define CAUSE_INTERRUPT (1ul << 63)
enum { INTERRUPT_SOFTWARE = 1, INTERRUPT_TIMER = 5, INTERRUPT_EXTERNAL = 9 };
enum {
    FETCH_ACCESS_FAULT = 1,
    ILLEGAL_INSTRUCTION = 2,
    BREAKPOINT = 3,
    LOAD_MISALIGNED = 4,
    LOAD_ACCESS_FAULT = 5,
    STORE_MISALIGNED = 6,
    STORE_ACCESS_FAULT = 7,
    USER_CALL = 8,
    FETCH_PAGE_FAULT = 12,
    LOAD_PAGE_FAULT = 13,
    STORE_PAGE_FAULT = 15,
};

enum { PTE_V = 1, PTE_R = 2, PTE_W = 4, PTE_X = 8, PTE_U = 16, PTE_A = 64, PTE_D = 128 };

// Exactly one load or store, which the compiler neither splits, repeats nor drops.
#define ONCE(place) (*(volatile __typeof__(place) *)&(place))

#define load_acquire(pointer) __atomic_load_n(pointer, __ATOMIC_ACQUIRE)
#define store_release(pointer, value)                                                              \
    ({                                                                                             \
        fence();                                                                                   \
        ONCE(*(pointer)) = (value);                                                                \
    })
#define atomic_add(pointer, value) __atomic_fetch_add(pointer, value, __ATOMIC_SEQ_CST)
#define atomic_swap(pointer, value) __atomic_exchange_n(pointer, value, __ATOMIC_SEQ_CST)

static inline void fence(void)
{
    asm volatile("fence iorw, iorw" ::: "memory");
}

// Zihintpause. Where that is missing, this encoding is a fence that orders nothing.
#define PAUSE_INSTRUCTION 0x0100000f
static inline void pause(void)
{
    asm volatile(".4byte %0" ::"i"(PAUSE_INSTRUCTION) : "memory");
}

static inline void wait_for_interrupt(void)
{
    asm volatile("wfi" ::: "memory");
}

static inline void tlb_flush_all(void)
{
    asm volatile("sfence.vma" ::: "memory");
}

static inline void tlb_flush_page(u64 address)
{
    asm volatile("sfence.vma %0" ::"r"(address) : "memory");
}

// Returns whether interrupts were on, for interrupts_restore.
static inline bool interrupts_off(void)
{
    u64 status;
    asm volatile("csrrci %0, sstatus, %1" : "=r"(status) : "i"(SSTATUS_SIE) : "memory");
    return status & SSTATUS_SIE;
}

static inline void interrupts_on(void)
{
    csr_set(sstatus, SSTATUS_SIE);
}

static inline void interrupts_restore(bool were_on)
{
    if (were_on)
        interrupts_on();
}

// The guest's clock, in ticks.
static inline u64 now(void)
{
    u64 ticks;
    asm volatile("rdtime %0" : "=r"(ticks)::"memory");
    return ticks;
}
