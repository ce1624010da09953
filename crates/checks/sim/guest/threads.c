// The simulator's guest for chunks: each vCPU runs a thread of one program, in user mode and with paging.
//
// The threads share locks and counters of every kind. Their kernel does the same now and then, and also interrupts them,
// protects a page and rewrites code under them. A failed check halts the guest with the number of its line.
//
// With CALLS it also sends numbered vectors, which must each come once and in order.
// With TRAPS the threads also make one quick system call after another.
//
// Page 0 is the kernel, 1 the plan, 2 and 3 the program, and 5 to 7 the page tables. The shared pages begin at 12, and the
// stacks follow them. The program sees all of that 1 GiB lower. Every fourth page can be near, and the rest are always far.

#include "machine.h"

enum { PAGE = 4096, LINE = 64, MAX_VCPUS = 16, MAX_SHARED = 128, MOST_DEEDS = 24, VECTORS = 8 };
enum { PLAN_PAGE = 1, ROOT_PAGE = 5, LEAF_PAGE = 7, REWRITTEN_PAGE = 9, PROTECTED_PAGE = 10, KERNEL_PAGE = 11, SHARED_PAGE = 12 };
enum { PTE_W = 4, PTE_OF_DEVICES = 0xc7, LUI_A0 = 0x537, RET = 0x8067 };

#define LOWER (1ul << 30)
#define SATP (8ul << 60 | (RAM / PAGE + ROOT_PAGE))
#define PROGRAM static __attribute__((section(".program"), noinline))
#define INLINE static inline __attribute__((always_inline))
#define EXPECT(condition) ((condition) ? (void)0 : (void)(me->failed_line = __LINE__))

// Every shared page has all of these, though some are used on one page only.
struct shared {
    uint32_t straddled_high, lock, guarded, mirror;
    // The first three are in the total. Either half of `wide` counts.
    uint32_t narrow, plain;
    union {
        uint64_t wide;
        uint32_t halves[2];
    };
    uint64_t size;
    int32_t gauge;
    uint8_t bytes[MAX_VCPUS];
    uint64_t latest_time;
    uint32_t data[MAX_VCPUS], flag[MAX_VCPUS], wants[MAX_VCPUS], inside;
};

struct kernel {
    uint32_t lock, version, tickets, total, finished, checked;
    uint16_t calls[MAX_VCPUS][MAX_VCPUS];
};

struct thread {
    uint64_t id, random, vcpus, pages, mark, digest, may_nap;
    uint32_t counted, sent, sized, failed_line;
    uint16_t bytes[MAX_SHARED], across_lines[MAX_SHARED], across_pages[MAX_SHARED];
    uint16_t calls_taken[MAX_VCPUS];
};

extern char entry[];
__asm__(".section .text.entry\n"
        "entry: li t0, 0x80001000; ld t1, 16(t0); add t1, t1, a0; addi t1, t1, 12; slli t1, t1, 12; add sp, t0, t1; j run\n"
        ".text");

// This is relative to the code, and so is right in either mode.
INLINE void *page(uint64_t number) {
    char *first;
    __asm__("lla %0, entry" : "=r"(first));
    return first + number * PAGE;
}

INLINE volatile struct shared *shared(struct thread *me, uint64_t number) {
    return page(SHARED_PAGE + number % me->pages);
}

INLINE uint64_t below(struct thread *me, uint64_t bound) {
    me->random = me->random * 6364136223846793005ul + 1442695040888963407ul;
    return (me->random >> 33) % bound;
}

INLINE int swap_if(volatile uint32_t *word, uint32_t seen, uint32_t new) {
    return __atomic_compare_exchange_n(word, &seen, new, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
}

// A waiter spins, with `pause` or without, and then naps. The kernel gives up instead.
PROGRAM void under_lock(struct thread *me, uint64_t n) {
    volatile struct shared *it = shared(me, n);
    while (n & 1 ? __atomic_exchange_n(&it->lock, 1, __ATOMIC_ACQUIRE) : !swap_if(&it->lock, 0, 1)) {
        if (!me->may_nap) return;
        for (int spins = me->id & 1 ? 3 : 3000; spins && it->lock; spins--)
            if (me->id & 1) __asm__ volatile(".4byte 0x0100000f");
        if (it->lock) __asm__ volatile(".4byte 0x00100073" : : : "memory"); // ebreak
    }
    if (below(me, 2)) EXPECT(shared(me, n + 3)->guarded++ == shared(me, n + 8)->mirror++);
    // The value is dead at once, so this can be sent as an addition.
    __asm__ volatile("lw t0, %0; addiw t0, t0, 1; sw t0, %0; li t0, 0" : "+m"(shared(me, n + 1)->plain) : : "t0");
    me->counted++;
    it->lock = 0;
}

PROGRAM void count(struct thread *me, volatile struct shared *it) {
    switch (below(me, 12)) {
    case 0: ADD(it->halves[me->id & 1], 1); break;
    case 1:
        for (uint32_t seen = it->narrow; !swap_if(&it->narrow, seen, seen + 1);) seen = it->narrow;
        break;
    case 2 ... 6: ADD(it->wide, 1); break;
    default: ADD(it->narrow, 1);
    }
    me->counted++;
}

// Whether a branch on a loaded value is taken. Nothing else is done with that value.
#define TAKES(load, word, branch, other)                                                          \
    ({                                                                                            \
        long taken_;                                                                              \
        __asm__ volatile(load " t0, %1; li %0, 1;" branch ", 1f; li %0, 0; 1: li t0, 0"           \
                         : "=&r"(taken_) : "m"(word), "r"((long)(other)) : "t0");                 \
        taken_;                                                                                   \
    })

// A table's size, which is compared with a mark that is never far off, and a gauge that hovers about zero.
PROGRAM void compare(struct thread *me, volatile struct shared *it) {
    if (below(me, 2)) {
        ADD(it->size, 1);
        EXPECT(TAKES("ld", it->size, "bgeu t0, %2", ++me->sized));
        if (TAKES("ld", it->size, "bltu %2, t0", me->mark + 24)) me->mark += 24;
        EXPECT(TAKES("ld", it->size, "bge t0, %2", me->mark));
    } else {
        ADD(it->gauge, TAKES("lw", it->gauge, "blt t0, %2", 0) ? 3 : -2);
    }
    if (below(me, 8) == 0)
        __asm__ volatile("ld t0, %1; xor %0, %0, t0; li t0, 0" : "+r"(me->digest) : "m"(it->size) : "t0");
}

INLINE void straddle(struct thread *me, volatile char *border, uint16_t *count) {
    uint64_t seen, both = 0x100000001ul;
    volatile char *address = border - 4 + ((uintptr_t)border % PAGE ? me->id % 3 : 0);
    __asm__ volatile("ld %0, 0(%1)" : "=r"(seen) : "r"(address) : "memory");
    EXPECT(seen == (*count)++ * both);
    __asm__ volatile("sd %0, 0(%1)" : : "r"(seen + both), "r"(address) : "memory");
}

// What is the thread's alone, beside what is others': a byte of a word, and accesses across two lines and two pages.
PROGRAM void own(struct thread *me, uint64_t n) {
    volatile struct shared *it = shared(me, n);
    if (below(me, 2)) EXPECT(it->bytes[me->id] == (uint8_t)me->bytes[n]);
    if (below(me, 2)) it->bytes[me->id] = ++me->bytes[n];
    straddle(me, (volatile char *)it + PAGE / 2 + me->id * LINE, &me->across_lines[n]);
    if (n && n % me->vcpus == me->id) straddle(me, (volatile char *)it, &me->across_pages[n]);
}

// Message passing with no fence, and Dekker's exclusion, each across pages.
PROGRAM void order(struct thread *me) {
    uint64_t other = below(me, me->vcpus), pair = me->id / 2;
    volatile uint32_t *mine = &shared(me, me->id)->wants[me->id];
    if (below(me, 2)) {
        shared(me, 0)->data[me->id] = ++me->sent;
        shared(me, 5)->flag[me->id] = me->sent;
        uint32_t flag = shared(me, 5)->flag[other];
        EXPECT(shared(me, 0)->data[other] >= flag);
        return;
    }
    *mine = 1;
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    if (!shared(me, me->id ^ 1)->wants[me->id ^ 1]) {
        EXPECT(shared(me, pair)->inside++ == 0);
        count(me, shared(me, other));
        EXPECT(shared(me, pair)->inside-- == 1);
    }
    *mine = 0;
}

// What ends a chunk, or is changed under it by the kernel, or makes it long.
PROGRAM void rare(struct thread *me, volatile struct shared *it) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    switch (below(me, 5)) {
    case 0: ADD(*(volatile uint32_t *)page(PROTECTED_PAGE), me->may_nap && page(0) != (void *)RAM); break;
    case 1: {
        uint32_t version = kernel->version;
        EXPECT(((uint32_t(*)(void))page(REWRITTEN_PAGE))() >> 12 >= version);
        if (below(me, 4) == 0) EXPECT(*(volatile uint32_t *)page(REWRITTEN_PAGE) >> 12 >= version);
        break;
    }
    case 2: {
        uint64_t seen = it->latest_time;
        EXPECT(seen <= now());
        it->latest_time = now();
        break;
    }
    case 3: me->digest += (uint64_t)(it->narrow / 3.0f); break;
    default:
        for (uint64_t left = below(me, 8) ? 0 : 4000; left; left--) __asm__ volatile("" : : "r"(below(me, 2)));
    }
}

// Reading all of a page makes it worth having whole.
PROGRAM void scan(struct thread *me, volatile struct shared *it) {
    for (uint64_t at = PAGE / 4 + LINE / 2; at < PAGE; at += LINE) EXPECT(((volatile char *)it)[at] == 0);
}

// A burst keeps to a few kinds of deed, so that some are all additions and comparisons, which never conflict.
PROGRAM void burst(struct thread *me) {
    uint64_t first = below(me, 8), kinds = 1 + below(me, 8);
    for (uint64_t left = 1 + below(me, me->may_nap ? MOST_DEEDS : 2); left; left--) {
        // Some page, one that all use, or one that can be near and is used by this thread and the next.
        uint64_t n = (below(me, 3) == 0 ? below(me, MAX_SHARED) : below(me, 2) ? below(me, 2) : me->id / 2 * 4 + 4) % me->pages;
        switch ((first + below(me, kinds)) % 8) {
        case 0 ... 1: compare(me, shared(me, 2)); break;
        case 2: count(me, shared(me, n)); break;
        case 3: under_lock(me, n); break;
        case 4: own(me, n); break;
        case 5: n % 4 ? count(me, shared(me, n)) : scan(me, shared(me, n)); break;
        case 6: order(me); break;
        default: rare(me, shared(me, n));
        }
    }
}

// For long enough that a shootdown may come meanwhile.
PROGRAM void write_protected(struct thread *me) {
    for (uint64_t left = below(me, 8); left; left--) {
        ADD(*(volatile uint32_t *)page(PROTECTED_PAGE), 1);
        count(me, shared(me, left));
    }
}

#ifdef TRAPS
// Most laps use the words of the last, and some use others of the same lines.
PROGRAM void across_traps(struct thread *me) {
    uint64_t n = 1 + below(me, 3);
    volatile struct shared *it = shared(me, n), *far = shared(me, n + 4);
    for (uint64_t left = 2 + below(me, 12); left; left--) {
        for (uint32_t seen = it->narrow; !swap_if(&it->narrow, seen, seen + 1);) seen = it->narrow;
        me->counted++;
        me->digest += far->narrow;
        switch (below(me, 8)) {
        case 0: me->digest += it->wide; break;
        case 1: count(me, it); break;
        case 2: count(me, far);
        }
        __asm__ volatile(".4byte 0" : : : "memory");
    }
}
#endif

// Calls a function in user mode, with all addresses so much `lower`. An interrupt sets the next tick, which is in `gp`.
// An odd one grows each time, since without `timer-hold` a vCPU gets nowhere while its misses outlast its ticks.
// A breakpoint or a store to the protected page waits for an interrupt.
void as_program(struct thread *me, void (*function)(struct thread *), uint64_t lower, uint64_t tick);
__asm__("as_program: addi sp, sp, -32; sd ra, 0(sp); csrw sscratch, sp; mv gp, a3\n"
        "   lla t0, 2f; csrw stvec, t0; lla ra, 1f; rdtime t0; add t0, t0, gp; csrw 0x14d, t0\n"
        "   sub ra, ra, a2; sub sp, sp, a2; sub a0, a0, a2; sub a1, a1, a2\n"
        "   csrw sepc, a1; li t0, 0x120; csrc sstatus, t0; sret\n"
        "1: ecall\n"
        "   .option push; .option rvc; .balign 4; .option pop\n"
        "2: csrr tp, scause; bltz tp, 7f\n"
#ifdef TRAPS
        "   addi tp, tp, -2; bnez tp, 8f; csrr tp, sepc; addi tp, tp, 4; csrw sepc, tp; li tp, 0; sret\n"
        "8: addi tp, tp, 2\n"
#endif
        "   addi tp, tp, -8; beqz tp, 5f\n"
        "   addi tp, tp, -7; beqz tp, 3f\n"
        "   addi tp, tp, 12; bnez tp, 6f\n"
        "   csrr tp, sepc; addi tp, tp, 4; csrw sepc, tp\n"
        "3: wfi; sfence.vma\n"
        "4: csrci sip, 2; rdtime tp; add tp, tp, gp; csrw 0x14d, tp; li tp, 0; sret\n"
        "5: csrr sp, sscratch; ld ra, 0(sp); addi sp, sp, 32; ret\n"
        "6: j stray_trap\n"
        "7: andi tp, gp, 1; beqz tp, 4b; srli tp, gp, 3; add gp, gp, tp; ori gp, gp, 1; j 4b");

void stray_trap(void) {
    CHECK(!"a thread has a fault");
}

static void sleep(uint64_t ticks) {
    uint64_t until = now() + ticks;
    __asm__ volatile("csrw 0x14d, %0" : : "r"(until));
    do __asm__ volatile("wfi; csrci sip, 2");
    while (now() < until);
}

// No thread changes a page after its shootdown, or runs old code after its fence.
static void change_under_threads(struct thread *me, uint64_t ticks) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    volatile uint64_t *leaf = (uint64_t *)page(LEAF_PAGE) + PROTECTED_PAGE;
    volatile uint32_t *protected = page(PROTECTED_PAGE), *code = page(REWRITTEN_PAGE);
    if (!swap_if(&kernel->lock, 0, 1)) return;
    if (below(me, 2)) {
        *leaf &= ~PTE_W;
        CHECK(sbi(SBI_RFENCE, 1, 0, -1, 0) == 0);
        uint32_t seen = *protected;
        sleep(ticks);
        CHECK(*protected == seen);
        *leaf |= PTE_W;
    } else {
        *code += 1 << 12;
        CHECK(sbi(SBI_RFENCE, 0, 0, -1, 0) == 0);
        kernel->version++;
    }
    kernel->lock = 0;
}

// With no translation. The other fields of `satp` then mean nothing.
static void burst_in_bare_mode(struct thread *me, uint64_t tick) {
    __asm__ volatile("csrw satp, %0" : : "r"(below(me, 2) ? (uint32_t)SATP : 0ul) : "memory");
    as_program(me, burst, 0, tick);
    __asm__ volatile("csrw satp, %0" : : "r"(SATP) : "memory");
}

static void call(struct thread *me, uint64_t other) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    uint32_t sent = kernel->calls[me->id][other]++;
    *(volatile uint32_t *)(IMSIC + other * PAGE) = 1 + me->id * VECTORS + sent / 2 % VECTORS;
}

static void take_calls(struct thread *me) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    // These are the IMSIC's eidelivery, eie0 and eie2.
    __asm__ volatile("csrw 0x150, %0; csrwi 0x151, 1" : : "r"(0x70));
    for (uint64_t eie = 0xc0; eie <= 0xc2; eie += 2) __asm__ volatile("csrw 0x150, %0; csrw 0x151, %1" : : "r"(eie), "r"(-1l));
    for (uint64_t top;;) {
        __asm__ volatile("csrrw %0, 0x15c, zero" : "=r"(top) : : "memory");
        if (!top) return;
        uint64_t vector = (top >> 16) - 1, from = vector / VECTORS;
        CHECK(vector % VECTORS == me->calls_taken[from] / 2u % VECTORS);
        CHECK(++me->calls_taken[from] <= kernel->calls[from][me->id]);
    }
}

static void step(struct thread *me, uint64_t tick) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    if (CALLS) call(me, below(me, me->vcpus)), take_calls(me);
    if (CALLS && below(me, 4) == 0) change_under_threads(me, tick);
    if (CALLS && below(me, 2) == 0) as_program(me, write_protected, LOWER, tick);
#ifdef TRAPS
    as_program(me, across_traps, LOWER, tick);
#endif
    switch (below(me, 16)) {
    case 0: me->may_nap = 0, burst(me), me->may_nap = 1; break;
    case 1: change_under_threads(me, tick); break;
    case 2: sbi(SBI_IPI, 0, 1, below(me, me->vcpus), 0); break;
    case 3: {
        // Which vCPU prints which ticket is a race, so output that left too early would be contradicted.
        volatile uint32_t record = ADD(kernel->tickets, 1) << 8 | me->id;
        CHECK(sbi(SBI_DBCN, 0, sizeof record, (long)&record, 0) == sizeof record);
        break;
    }
    default: below(me, 64) ? as_program(me, burst, LOWER, tick) : burst_in_bare_mode(me, tick);
    }
    if (me->failed_line) halt(me->failed_line);
}

static void finish(struct thread *me, uint64_t tick) {
    volatile struct kernel *kernel = page(KERNEL_PAGE);
    ADD(kernel->total, me->counted);
    ADD(kernel->finished, 1);
    while (kernel->finished < me->vcpus) sleep(4 * tick);
    for (uint64_t from = 0; CALLS && from < me->vcpus; from++)
        while (take_calls(me), me->calls_taken[from] < kernel->calls[from][me->id]) sleep(4 * tick);
    uint32_t total = 0;
    for (uint64_t n = 0; n < me->pages; n++) {
        volatile struct shared *it = shared(me, n);
        CHECK(it->bytes[me->id] == (uint8_t)me->bytes[n] && !it->lock);
        total += it->narrow + it->plain + it->halves[0] + it->halves[1];
    }
    CHECK(total == kernel->total);
    if (ADD(kernel->checked, 1) + 1 == me->vcpus) halt(0);
}

void run(uint64_t id) {
    const struct plan *plan = page(PLAN_PAGE);
    // The stack page starts as zeros, and its far end is free.
    struct thread *me = page(SHARED_PAGE + plan->shared_pages + id);
    me->id = id, me->random = plan->seed + id * 0x9e3779b97f4a7c15ul;
    me->vcpus = plan->vcpus, me->pages = plan->shared_pages, me->may_nap = 1;
    if (id == 0) *(volatile uint64_t *)page(REWRITTEN_PAGE) = (uint64_t)RET << 32 | LUI_A0;
    if (CALLS && id == 0) *(volatile uint64_t *)page(ROOT_PAGE) = PTE_OF_DEVICES;
    if (id + 1 < plan->vcpus) CHECK(sbi(SBI_HSM, 0, id + 1, (long)entry, 0) == 0);
    __asm__ volatile("csrw sie, %0; csrs sstatus, %1; csrwi scounteren, 7; csrw satp, %2" : : "r"(0x22), "r"(0x2000), "r"(SATP));

    // All wake at the same moments, so that their chunks meet.
    uint64_t period = 2 * plan->longest_sleep, tick = period / 32 * 2 + plan->ticks_grow;
    for (uint64_t steps = 0; steps < plan->steps / 4; steps++) {
        step(me, tick);
        if (steps % 4 == 3) sleep(period - now() % period);
    }
    finish(me, tick);
    sbi(SBI_HSM, 1, 0, 0, 0);
}
