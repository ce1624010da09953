// One large table of records that does not compress, used at random by threads that never read the clock.
//
// Each round draws its own mix of deeds, and how often they meet on a few hot records. Every deed either checks what it sees or
// adds to a tally, and in the end the table must agree with the tallies. SIGTERM makes the present round the last.

#include "races.h"

#include <linux/membarrier.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { MOST_THREADS = 512, OWNERS = 8, STOCK = 3, ROUND_SECONDS = 3, HUGE_PAGE = 2 << 20 };
enum { COLLAPSE = 25 };  // MADV_COLLAPSE
enum { ROUND_TO_ZERO = 1, ROUND_UP = 3 };

enum deed {
    TRANSFER, COUNT_NARROW, COUNT_WIDE, BORROW, PUBLISH, OBSERVE, OBSERVE_TOO, ADD_HALVES, OWN_BYTE, STRADDLE,
    DEKKER, DEKKER_TOO, SWAP, ADD_TWO, WATCH_NEIGHBOUR, UPSET, DEEDS
};

typedef volatile struct {
    uint32_t lock, narrow;
    uint64_t wide, balance, sequence, halves;
    uint32_t stock, borrowed;
    uint8_t own[OWNERS], unused[4];
    uint32_t straddling[2];  // one in each line, and each the other's complement
    uint32_t wants[2], inside;
    uint64_t copy, atomic, noise[4];
} record;
_Static_assert(sizeof(record) == 2 * LINE, "a record has two lines");

static struct thread {
    _Alignas(PAGE) volatile int must_stop;
    volatile uint64_t begun, ended;
    uint64_t narrow, wide, halves, atomic, signals, deeds, ledger[2048];
    uint8_t *own;
    int pipe[2];
    volatile pid_t id;
} threads[MOST_THREADS];

static struct {
    _Alignas(PAGE) uint64_t hot_one_in, hot_records, upset_one_in, deeds;
    volatile int is_over;
} plan;

static record *table;
static size_t thread_count, record_count;
static volatile sig_atomic_t is_told_to_end;
static uint64_t seed;
static pthread_barrier_t barrier;
static __thread struct thread *self;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

// Counters start just below where they wrap.
static uint32_t first_narrow(size_t key) { return (uint32_t[]){0, 0x7fffff00, 0xffffff00, 0x3fffff80}[key & 3]; }
static uint64_t first_wide(size_t key) { return (uint64_t[]){0, 0x7fffffffffffff00, -256, 0xffffff00}[key >> 2 & 3]; }
static record *partner(record *one) { return table + (one - table + record_count / 2 + 7) % record_count; }
static int is_torn(record *it) { return it->sequence & 1 || it->straddling[0] != ~it->straddling[1]; }

static void lock(record *it) {
    for (int tries = 0;; tries++) {
        uint32_t free = 0;
        if (!it->lock && (tries & 1 ? !__atomic_exchange_n(&it->lock, 1, __ATOMIC_RELAXED)
                                    : __atomic_compare_exchange_n(&it->lock, &free, 1, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED)))
            break;
        if (tries > 30)
            sched_yield();
    }
    __asm__ volatile("" ::: "memory");
}

static void unlock(record *it) {
    __asm__ volatile("" ::: "memory");
    it->lock = 0;
}

static void count_narrow(record *it) {
    lock(it), it->narrow++, unlock(it);
    self->narrow++;
}

static void on_signal(int) {
    if (!self)
        return;
    REQUIRE(self->begun - self->ended <= 1, "a signal saw %lu deeds begun and %lu ended", self->begun, self->ended);
    ADD(table[mix(++self->signals) % record_count].atomic, 1), ADD(self->atomic, 1);
}

static void on_termination(int) { is_told_to_end = 1; }

static void transfer(record *from, record *to, uint64_t amount) {
    if (to <= from)
        return;
    lock(from), lock(to);
    from->balance += amount, self->ledger[amount >> 53] += amount, to->balance -= 2 * amount;
    unlock(to), unlock(from);
}

static void borrow(record *it) {
    lock(it);
    int has_stock = it->stock > 0;
    if (has_stock)
        it->stock--;
    unlock(it);
    if (!has_stock)
        return;
    ADD(it->borrowed, 1);
    REQUIRE(it->borrowed <= STOCK, "record %td lent more than it had", it - table);
    ADD(it->borrowed, -1);
    lock(it), it->stock++, unlock(it);
}

// The reader of a sequence lock, whose data are on another page.
static void observe(record *it) {
    uint64_t before = it->sequence, copy = partner(it)->copy;
    REQUIRE(copy + (before & 1) >= before, "copy %lu is behind sequence %lu", copy, before);
    REQUIRE(before & 1 || it->sequence != before || copy == before, "copy %lu under sequence %lu", copy, before);
}

static void add_to_halves(record *it, uint64_t draw) {
    if (draw & 16)
        ADD(it->halves, 1);
    else if (draw & 32)
        ADD(it->halves, 1ul << 32);
    else
        ADD(((volatile uint32_t *)&it->halves)[1], 1);
    self->halves += draw & 16 ? 1 : 1ul << 32;
}

static void straddle(record *it, uint32_t value) {
    lock(it);
    uint64_t both = load_eight(it->straddling);
    REQUIRE((uint32_t)both == (uint32_t) ~(both >> 32), "a word across two lines is %lx", both);
    store_eight(it->straddling, (uint64_t)value << 32 | ~value);
    unlock(it);
}

// Each pair of threads has records of its own, and flags on two pages.
static void dekker(size_t number, uint64_t draw) {
    size_t pair = number / 2, group = mix((draw >> 20) % plan.hot_records * MOST_THREADS + pair) % (record_count / MOST_THREADS);
    record *it = table + group * MOST_THREADS + pair;
    volatile uint32_t *flags[] = {&it->wants[0], &partner(it)->wants[1]};
    *flags[number & 1] = 1;
    __asm__ volatile("fence rw, rw" ::: "memory");
    if (!*flags[~number & 1]) {
        REQUIRE(!it->inside++, "both threads are inside");
        if (draw & 64)
            (void)table[mix(draw) % record_count].balance;
        it->inside--;
    }
    *flags[number & 1] = 0;
}

static void fork_and_scribble(uint64_t draw) {
    int status;
    pid_t child = fork();
    for (size_t i = 0; !child && i < 64; i++) {
        record *it = table + mix(i) % record_count;
        REQUIRE(it->lock || !is_torn(it), "a child sees a torn record that is not locked");
        it->balance = draw;
    }
    if (!child)
        _exit(0);
    REQUIRE(child < 0 || (waitpid(child, &status, 0) == child && !status), "a child has failed");
}

static void upset(record *it, uint64_t draw) {
    cpu_set_t cpus = {};
    switch (draw >> 4 & 7) {
    case 0:
    case 1:
        lock(it), it->wide++;
        MUST(write(self->pipe[1], (void *)&it->wide, 8) == 8);
        it->wide = draw;
        MUST(read(self->pipe[0], (void *)&it->wide, 8) == 8);
        it->wide++, unlock(it);
        self->wide += 2;
        break;
    case 2:
        for (int i = 0; i < 20; i++)
            count_narrow(it), getppid();
        break;
    case 3: syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0); break;
    case 4: tgkill(getpid(), threads[(draw >> 12) % thread_count].id, SIGUSR1); break;
    case 5:
        memset(&cpus, draw & 1024 ? 0 : 255, sizeof cpus);
        CPU_SET((draw >> 12) % thread_count, &cpus);
        sched_setaffinity(0, sizeof cpus, &cpus);
        break;
    case 6:
        if (!(draw >> 12 & 7))
            madvise((void *)((uintptr_t)it & -HUGE_PAGE), HUGE_PAGE, COLLAPSE);
        break;
    default:
        if (!(draw >> 12 & 15))
            fork_and_scribble(draw);
    }
}

static void act(size_t number, uint64_t draw) {
    size_t key = ((draw >> 40) % plan.hot_one_in ? draw >> 8 : mix((draw >> 20) % plan.hot_records)) % record_count;
    record *it = table + key;
    struct thread *neighbour = threads + (number + 1) % thread_count;
    uint64_t seen;
    switch (draw % DEEDS) {
    case TRANSFER: transfer(it, table + mix(draw) % record_count, draw); break;
    case COUNT_NARROW: count_narrow(it); break;
    case COUNT_WIDE: lock(it), it->wide += 3, unlock(it), self->wide += 3; break;
    case BORROW: borrow(it); break;
    case PUBLISH: lock(it), it->sequence++, partner(it)->copy = it->sequence + 1, it->sequence++, unlock(it); break;
    case OBSERVE:
    case OBSERVE_TOO: observe(it); break;
    case ADD_HALVES: add_to_halves(it, draw); break;
    case OWN_BYTE:
        if (number < OWNERS) {
            REQUIRE(it->own[number] == self->own[key], "a thread's own byte of record %zu has changed", key);
            it->own[number] = ++self->own[key];
        }
        break;
    case STRADDLE: straddle(it, draw); break;
    case DEKKER:
    case DEKKER_TOO: dekker(number, draw); break;
    case SWAP:
        do
            seen = it->atomic;
        while (!__atomic_compare_exchange_n(&it->atomic, &seen, seen + 1, 1, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
        ADD(self->atomic, 1);
        break;
    case ADD_TWO: ADD(it->atomic, 2), ADD(self->atomic, 2); break;
    case WATCH_NEIGHBOUR:
        if ((draw >> 44) % 64 == 0) {
            seen = neighbour->ended;
            REQUIRE(neighbour->begun >= seen, "a neighbour has ended a deed before it began");
        }
        break;
    case UPSET:
        if ((draw >> 32) % plan.upset_one_in == 0)
            upset(it, draw);
    }
}

// The floating-point state must come through undone chunks too.
static void *work(void *argument) {
    size_t number = (size_t)argument;
    uint64_t random = mix(seed + number);
    long rounding = number & 1 ? ROUND_UP : ROUND_TO_ZERO, rounding_now;
    threads[number].id = gettid();
    self = threads + number;
    MUST(!pipe(self->pipe) && (self->own = calloc(record_count, 1)));
    __asm__ volatile("fsrm %0" : : "r"(rounding));
    for (; pthread_barrier_wait(&barrier), !plan.is_over; pthread_barrier_wait(&barrier)) {
        double deeds = self->deeds;
        while (!self->must_stop) {
            uint64_t draw = mix(random += 0x9e3779b97f4a7c15);
            if (plan.deeds >> draw % DEEDS & 1)
                self->begun++, self->deeds++, deeds++, act(number, draw), self->ended++;
        }
        __asm__ volatile("frrm %0" : "=r"(rounding_now));
        REQUIRE(deeds == self->deeds && rounding_now == rounding, "a floating-point register has changed");
    }
    return NULL;
}

// The first rounds, and every fourth, are calm, so that the table goes far.
static void draw_plan(uint64_t round) {
    uint64_t draw = mix(~seed + round);
    int is_calm = round < 2 || round % 4 == 0;
    plan.hot_one_in = is_calm ? 100000 : (uint64_t[]){2, 10, 100, 1000, 100000}[draw % 5];
    plan.upset_one_in = is_calm ? 1 << 30 : (uint64_t[]){3, 100, 3000, 1 << 30}[draw >> 8 & 3];
    plan.hot_records = (uint64_t[]){1, 4, 64, 1024}[draw >> 12 & 3];
    plan.deeds = round == 0       ? 1 << ADD_HALVES | 1 << OWN_BYTE | 1 << SWAP | 1 << ADD_TWO
                 : is_calm        ? ~(1 << DEKKER | 1 << DEKKER_TOO | 1 << WATCH_NEIGHBOUR | 1 << UPSET)
                 : draw >> 16 & 1 ? ~0
                                  : (int)(draw >> 20) | 1 << COUNT_NARROW;
}

static void check_tallies(void) {
    uint32_t narrow = 0;
    uint64_t wide = 0, halves = 0, atomic = 0, balance = 0;
    for (struct thread *it = threads; it < threads + thread_count; it++) {
        narrow += it->narrow, wide += it->wide, halves += it->halves, atomic += it->atomic;
        for (size_t i = 0; i < COUNT(it->ledger); i++)
            balance -= it->ledger[i];
        REQUIRE(it->deeds > 0, "thread %td has done nothing", it - threads);
    }
    for (size_t key = 0; key < record_count; key++) {
        record *it = table + key;
        narrow -= it->narrow - first_narrow(key), wide -= it->wide - first_wide(key), halves -= it->halves;
        atomic -= it->atomic - mix(~key), balance -= it->balance - mix(key);
        int is_in_use = it->lock || it->stock != STOCK || it->borrowed || it->inside || it->wants[0] || it->wants[1];
        REQUIRE(!is_in_use && !is_torn(it), "record %zu is not at rest", key);
        for (size_t i = 0; i < COUNT(it->noise); i++)
            REQUIRE(it->noise[i] == mix(4 * key + i + 9), "an unused word of record %zu has changed", key);
    }
    REQUIRE(!(narrow | wide | halves | atomic | balance), "the tallies are off by %x, %lx, %lx, %lx and %lx", narrow,
            wide, halves, atomic, balance);
}

void run_table(uint64_t rounds, size_t mib) {
    pthread_t handles[MOST_THREADS];
    sigset_t signals;
    MUST(!sigaction(SIGTERM, &(struct sigaction){.sa_handler = on_termination, .sa_flags = SA_RESTART}, NULL));
    seed = mix(now()), record_count = (mib << 20) / sizeof(record);
    thread_count = sysconf(_SC_NPROCESSORS_ONLN) < MOST_THREADS ? sysconf(_SC_NPROCESSORS_ONLN) : MOST_THREADS;
    table = new_pages((mib << 20) / PAGE);
    for (size_t key = 0; key < record_count; key++) {
        record *it = table + key;
        it->narrow = first_narrow(key), it->wide = first_wide(key), it->stock = STOCK;
        it->balance = mix(key), it->atomic = mix(~key);
        it->straddling[0] = mix(key + 5), it->straddling[1] = ~it->straddling[0];
        for (size_t i = 0; i < COUNT(it->noise); i++)
            it->noise[i] = mix(4 * key + i + 9);
    }
    MUST(!syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
    MUST(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_RESTART}, NULL));
    MUST(!pthread_barrier_init(&barrier, NULL, thread_count + 1));
    for (size_t number = 0; number < thread_count; number++)
        MUST(!pthread_create(handles + number, NULL, work, (void *)number));
    sigfillset(&signals), pthread_sigmask(SIG_BLOCK, &signals, NULL);
    for (uint64_t round = 0; round < rounds && !(round && is_told_to_end); round++) {
        draw_plan(round);
        for (size_t number = 0; number < thread_count; number++)
            threads[number].must_stop = 0;
        pthread_barrier_wait(&barrier);
        sleep(ROUND_SECONDS);
        for (size_t number = 0; number < thread_count; number++)
            threads[number].must_stop = 1;
        pthread_barrier_wait(&barrier);
    }
    plan.is_over = 1;
    pthread_barrier_wait(&barrier);
    for (size_t number = 0; number < thread_count; number++)
        pthread_join(handles[number], NULL);
    check_tallies();
}
