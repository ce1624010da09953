// The simulator's guest: a few pages in which every vCPU does random things to all the others.
//
// It checks what it can see, and halts with the number of the line that found something wrong. It sleeps
// between its steps, so that seconds of faults cost few instructions.
//
// Page 0 is this code and page 1 the plan. Then comes a stack page for each vCPU, the shared pages, and any that are cleared or filled.

#include "machine.h"
#ifdef EXCHANGES
#include "exchange.h"
#endif

enum { PAGE = 4096, MAX_VCPUS = 16, MAX_SHARED = 128, VECTORS = 8, SWEPT_PAGES = 12, STEPS_PER_SWEEP = 40 };
enum { CLEARED_PAGES = 96, CLEARED_AT_ONCE = 8, FILLED_PAGES = 192 };

// The code must fit in its page.
#ifdef FILLS
enum { MAY_CONTEND = 0 };
#else
enum { MAY_CONTEND = 1 };
#endif

// Every shared page has all of these, though some are used on one page only.
struct shared {
    uint32_t straddled_high;
    uint32_t lock, guarded, counter, total, tickets, finished, checked;
    uint64_t latest_time;
    uint32_t own[MAX_VCPUS];
    uint32_t vectors_sent[MAX_VCPUS][MAX_VCPUS];
    uint32_t software_sent[MAX_VCPUS];
    uint32_t next_ticket, serving, served;
};

struct vcpu {
    uint64_t id, random;
    uint32_t counted, software_taken;
    uint32_t vectors_taken[MAX_VCPUS];
    uint32_t own[MAX_SHARED], straddled[MAX_SHARED];
#ifdef SCATTERS
    uint32_t scattered[MAX_SHARED];
#endif
#ifdef FILLS
    uint32_t filled;
#endif
#ifdef CLEARS
    uint32_t since_clearing[CLEARED_PAGES];
#endif
#ifdef EXCHANGES
    struct exchange exchange;
#endif
};

static const struct plan *const plan = (void *)(RAM + PAGE);

void entry(void);
__asm__(".section .text.entry\n"
        "entry: addi t0, a0, 3; slli t0, t0, 12; li sp, 0x80000000; add sp, sp, t0; j run\n"
        ".text");

static uint64_t below(struct vcpu *me, uint64_t bound) {
    me->random = me->random * 6364136223846793005ul + 1442695040888963407ul;
    return (me->random >> 33) % bound;
}

static volatile struct shared *shared(uint64_t number) {
    return (void *)(RAM + (2 + plan->vcpus + number % plan->shared_pages) * PAGE);
}

// Each sender's vectors must come in the order sent, and never ahead of the store that counts them.
static void take_interrupts(struct vcpu *me) {
    for (uint64_t top, pending;;) {
        __asm__ volatile("csrrci %0, sip, 2; csrrw %1, 0x15c, zero" : "=r"(pending), "=r"(top) : : "memory");
        if (pending & 2) CHECK(++me->software_taken <= shared(5)->software_sent[me->id]);
        if (top) {
            uint64_t vector = (top >> 16) - 1, from = vector / VECTORS;
            CHECK(vector % VECTORS == me->vectors_taken[from] / 2 % VECTORS);
            CHECK(++me->vectors_taken[from] <= shared(from)->vectors_sent[from][me->id]);
        }
        if (!top && !(pending & 2)) return;
    }
}

static void sleep(struct vcpu *me, uint64_t ticks) {
    uint64_t until = now() + ticks;
    __asm__ volatile("csrw 0x14d, %0" : : "r"(until));
    do {
        __asm__ volatile("wfi");
        take_interrupts(me);
    } while (now() < until);
}

static void wait_for(struct vcpu *me, volatile uint32_t *word, uint32_t value) {
    while (*word < value) sleep(me, plan->longest_sleep);
    CHECK(*word == value);
}

static void under_lock(struct vcpu *me, uint64_t n) {
    while (__atomic_exchange_n(&shared(n)->lock, 1, __ATOMIC_ACQUIRE)) sleep(me, plan->longest_sleep / 4);
    CHECK(shared(n + 3)->guarded++ == shared(n + 8)->own[MAX_VCPUS - 1]++);
    shared(n)->lock = 0;
}

static void count_with_compare_and_swap(volatile uint32_t *counter) {
    uint32_t seen = *counter;
    while (!__atomic_compare_exchange_n(counter, &seen, seen + 1, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {}
}

// One access to the end of the page before, and the start of this one.
static void straddle(struct vcpu *me, uint64_t n) {
    if (n == 0 || n % plan->vcpus != me->id) return;
    uint64_t seen, both = 0x100000001ul;
    volatile char *address = (volatile char *)shared(n) - 4;
    __asm__ volatile("ld %0, 0(%1)" : "=r"(seen) : "r"(address) : "memory");
    CHECK(seen == me->straddled[n]++ * both);
    __asm__ volatile("sd %0, 0(%1)" : : "r"(seen + both), "r"(address) : "memory");
}

// Which vCPU prints which ticket is a race, so output that left too early would be contradicted.
static void print_ticket(struct vcpu *me) {
    volatile uint32_t record = ADD(shared(4)->tickets, 1) << 8 | me->id;
    CHECK(sbi(SBI_DBCN, 0, sizeof record, (long)&record, 0) == sizeof record);
}

// Consecutive pages, upwards or downwards, which its node fetches ahead of it. Only the build with SWEEPS has this.
static void sweep(struct vcpu *me, uint64_t first) {
    for (uint64_t passed = 0; passed < SWEPT_PAGES; passed++) {
        uint64_t n = (first & 1 ? first + passed : first + SWEPT_PAGES - passed) % plan->shared_pages;
        CHECK(first & 2 ? shared(n)->own[me->id]++ == me->own[n]++ : shared(n)->own[me->id] == me->own[n]);
    }
}

#ifdef SCATTERS
// Counts at random in a table that has a line for each vCPU in every shared page. Returns whether all counts were right.
static long scatter(struct vcpu *me) {
    for (uint64_t left = below(me, plan->most_scattered); left; left--) {
        uint64_t n = below(me, plan->shared_pages);
        volatile uint32_t *count = (void *)((uintptr_t)shared(n) + PAGE / 2 + me->id * 64);
        if (ADD(*count, 1) != me->scattered[n]++) return 0;
    }
    return 1;
}

// Calls a function in user mode. Some vCPUs pass for one thread.
long as_program(struct vcpu *me, long (*function)(struct vcpu *));
__asm__("as_program: addi sp, sp, -16; sd ra, 0(sp); csrrw t0, sie, zero; sd t0, 8(sp)\n"
        "   ld tp, 0(a0); andi tp, tp, 7; lla t0, 2f; csrw stvec, t0; lla ra, 1f\n"
        "   csrw sepc, a1; li t0, 0x120; csrc sstatus, t0; sret\n"
        "1: ecall\n"
        "   .option push; .option rvc; .balign 4; .option pop\n"
        "2: ld t0, 8(sp); csrw sie, t0; ld ra, 0(sp); addi sp, sp, 16; ret");
#endif

#ifdef CLEARS
// Each vCPU has a line in each of these pages, which it clears, reads or counts in. All move on to new pages at about one pace.
static void clear(struct vcpu *me, uint64_t steps) {
    uint64_t n = steps * (CLEARED_PAGES - CLEARED_AT_ONCE) / plan->steps + below(me, CLEARED_AT_ONCE);
    volatile uint32_t *count = (void *)(RAM + (2 + plan->vcpus + plan->shared_pages + n) * PAGE + me->id * 64);
    switch (below(me, 4 * plan->vcpus)) {
    case 0: CHECK(ADD(*count, 1) == me->since_clearing[n]++); break;
    case 1: CHECK(*count == me->since_clearing[n]); break;
    default:
        __asm__ volatile(".insn i 0x0f, 2, x0, %0, 4" : : "r"(count) : "memory"); // cbo.zero
        if (me->since_clearing[n]) CHECK(*count == 0);
        me->since_clearing[n] = 0;
    }
}
#endif

#ifdef FILLS
// The vCPUs take turns at runs of pages. The seed says how each page is filled, so anybody can check it.
enum { WORDS = PAGE / 8, ODD_WORD = 300, SCRIBBLE = 77 };
enum fill { ZEROS, PATTERN, OTHER_PATTERN, MIXED, SCRIBBLED, LEFT_ALONE };

static volatile uint64_t *filled_page(uint64_t n) {
    return (void *)(RAM + (2 + plan->vcpus + plan->shared_pages + n) * PAGE);
}

static enum fill fill_of(uint64_t n) {
    uint64_t draw = (plan->seed + n) * 0x9e3779b97f4a7c15ul >> 60;
#ifdef STREAMS
    if (draw > LEFT_ALONE) return MIXED;
#endif
    return draw <= LEFT_ALONE ? draw : plan->seed >> (n / 8 + 8) & 1;
}

static uint64_t last_value(enum fill fill, uint64_t word) {
#ifdef STREAMS
    if (fill == MIXED && word != ODD_WORD) return ~word;
#endif
    return fill == ZEROS || fill > MIXED ? 0 : fill == MIXED && word == ODD_WORD ? 5 : (fill & 1) << 20 | word % 8;
}

static void clear_page(volatile uint64_t *page) {
    for (uint64_t word = 0; word < WORDS; word += 8)
        __asm__ volatile(".insn i 0x0f, 2, x0, %0, 4" : : "r"(page + word) : "memory"); // cbo.zero
}

static void fill_page(struct vcpu *me, uint64_t n) {
    volatile uint64_t *page = filled_page(n);
    enum fill fill = fill_of(n);
    if (below(me, 4)) clear_page(page);
    if (below(me, 4) == 0) CHECK(page[below(me, WORDS)] == 0);
    if (fill == SCRIBBLED) page[ODD_WORD] = SCRIBBLE, clear_page(page);
    for (uint64_t word = 0, rest = below(me, 8 * WORDS); word < WORDS && fill <= MIXED; word++) {
        if (word == rest) sleep(me, below(me, plan->longest_sleep));
        page[word] = last_value(fill, word);
    }
    if (below(me, 8) == 0 && n % 4) CHECK(page[ODD_WORD - WORDS] <= 1 << 21);
}

static void fill(struct vcpu *me, uint64_t steps) {
    uint64_t run = 3 << plan->seed % 6, due = (steps + 1) * FILLED_PAGES / plan->steps;
    for (; me->filled < FILLED_PAGES && (me->filled < due || me->filled % run); me->filled++) {
        if (me->filled / run % plan->vcpus == me->id) fill_page(me, me->filled);
    }
    if (below(me, 16 * plan->vcpus) == 0) {
        uint64_t n = (due + below(me, 8)) % FILLED_PAGES, seen = filled_page(n)[ODD_WORD];
        CHECK(seen == 0 || seen == SCRIBBLE || seen == last_value(fill_of(n), ODD_WORD));
    }
}

static void check_fills(struct vcpu *me) {
    for (uint64_t n = FILLED_PAGES * me->id / plan->vcpus; n < FILLED_PAGES * (me->id + 1) / plan->vcpus; n++) {
        for (uint64_t word = ODD_WORD % 37; word < WORDS; word += 37)
            CHECK(filled_page(n)[word] == last_value(fill_of(n), word));
    }
}
#endif

static void step(struct vcpu *me) {
    uint64_t n = below(me, 2) ? below(me, plan->shared_pages) : below(me, 2), other = below(me, plan->vcpus);
    switch (below(me, 11)) {
    case 0: ADD(shared(n)->counter, 1), me->counted++; break;
    case 1: count_with_compare_and_swap(&shared(n)->counter), me->counted++; break;
    case 2: under_lock(me, n); break;
    case 3: straddle(me, n); break;
    case 4: CHECK(sbi(SBI_RFENCE, 1, below(me, 1 << plan->vcpus), 0, 0) == 0); break;
    case 5: ADD(shared(5)->software_sent[other], 1), sbi(SBI_IPI, 0, 1, other, 0); break;
    case 6: {
        uint32_t sent = shared(me->id)->vectors_sent[me->id][other]++;
        *(volatile uint32_t *)(IMSIC + other * PAGE) = 1 + me->id * VECTORS + sent / 2 % VECTORS;
        break;
    }
    case 7: {
        uint64_t seen = shared(n)->latest_time;
        CHECK(seen <= now());
        shared(n)->latest_time = now();
        break;
    }
    case 8: below(me, 4) ? (void)0 : print_ticket(me); break;
    default: CHECK(shared(n)->own[me->id]++ == me->own[n]++);
    }
}

// A ticket lock whose waiters spin. Its holder sometimes goes to other pages, so that they have to.
static void under_ticket(struct vcpu *me, volatile struct shared *page) {
    uint32_t ticket = ADD(page->next_ticket, 1);
    while (page->serving != ticket) __asm__ volatile(".4byte 0x0100000f" : : : "memory"); // pause
    CHECK(page->served++ == ticket);
    if (below(me, 2)) step(me);
    page->serving = ticket + 1;
}

// The loop needs two pages only, since some caches here hold no more.
static void add_many(struct vcpu *me, volatile uint32_t *counter, uint64_t count) {
    for (me->counted += count; count; count--) ADD(*counter, 1);
}

// Nearly everything is on two pages, a little at a time or in long bursts.
static void contend(struct vcpu *me) {
    volatile struct shared *page = shared(below(me, 2));
    uint64_t count = below(me, 24) ? 1 : below(me, 4000);
    // About once a second, all who are awake count without a break.
    for (uint64_t burst = 0; burst < 40 && now() % (1 << 23) < plan->longest_sleep / 2; burst++)
        add_many(me, &shared(2)->counter, 500);
    switch (below(me, 5)) {
    case 0: add_many(me, &page->counter, count); break;
    case 1: for (me->counted += count; count; count--) count_with_compare_and_swap(&page->counter); break;
    case 2: step(me); break;
    default: under_ticket(me, page);
    }
}

static void finish(struct vcpu *me) {
    ADD(shared(6)->total, me->counted);
    ADD(shared(7)->finished, 1);
    wait_for(me, &shared(7)->finished, plan->vcpus);
    wait_for(me, &me->software_taken, shared(5)->software_sent[me->id]);
    for (uint64_t from = 0; from < plan->vcpus; from++)
        wait_for(me, &me->vectors_taken[from], shared(from)->vectors_sent[from][me->id]);
#ifdef FILLS
    check_fills(me);
#endif
    uint32_t total = 0;
    for (uint64_t n = 0; n < plan->shared_pages; n++) {
        CHECK(shared(n)->own[me->id] == me->own[n]);
        total += shared(n)->counter;
    }
    CHECK(total == shared(6)->total);
    if (ADD(shared(7)->checked, 1) + 1 == plan->vcpus) halt(0);
}

void run(uint64_t id) {
    // The stack page starts as zeros, and its far end is free.
    struct vcpu *me = (void *)(RAM + (2 + id) * PAGE);
    me->id = id, me->random = plan->seed + id * 0x9e3779b97f4a7c15ul;
    if (id + 1 < plan->vcpus) CHECK(sbi(SBI_HSM, 0, id + 1, (long)entry, 0) == 0);

    // Interrupts end a wfi but never trap. These are the IMSIC's eidelivery, eie0 and eie2.
    __asm__ volatile("csrw sie, %0" : : "r"(0x222));
    __asm__ volatile("csrw 0x150, %0; csrwi 0x151, 1" : : "r"(0x70));
    for (uint64_t eie = 0xc0; eie <= 0xc2; eie += 2) __asm__ volatile("csrw 0x150, %0; csrw 0x151, %1" : : "r"(eie), "r"(-1l));

    for (uint64_t steps = 0; steps < plan->steps; steps++) {
        if (SWEEPS && steps % STEPS_PER_SWEEP == id) sweep(me, me->random >> 40);
#ifdef SCATTERS
        if (below(me, 4) == 0) CHECK(as_program(me, scatter));
#endif
#ifdef CLEARS
        clear(me, steps);
#endif
#ifdef EXCHANGES
        if (id == 0) exchange(&me->exchange, below(me, 2 * SECTORS));
#endif
#ifdef FILLS
        fill(me, steps);
#endif
        MAY_CONTEND && plan->contends ? contend(me) : step(me);
        if (below(me, 4) == 0) sleep(me, below(me, plan->longest_sleep));
    }
    finish(me);
    sbi(SBI_HSM, 1, 0, 0, 0);
}
