// Threads count in a shared table between system calls, under spin locks and futexes, and take turns by yielding. One more has
// the disk read and write other bytes of the same pages, and has the kernel clear pages that they have used.

#include "races.h"

#include <fcntl.h>

enum { WORKERS = 5, TABLE_PAGES = 256, HOT_PAGES = 2, SCRATCH_PAGES = 16, SECTOR = 512, CALLS_IN_LOCK = 4 };
enum { WATCH_US = 3000 };

struct bucket {
    uint64_t added, in_spin_lock, in_mutex;
    pthread_spinlock_t spin_lock;
    pthread_mutex_t mutex;
    uint64_t outgoing[SECTOR / 8] __attribute__((aligned(SECTOR))), incoming[SECTOR / 8];
} __attribute__((aligned(PAGE)));

struct scratch {
    uint64_t round, added;
} __attribute__((aligned(PAGE)));

static uint64_t rounds;
static int file;
static volatile struct bucket *table;
static volatile struct scratch *scratch;

// The last rounds in which the disk has filled each page, and in which the scratch was cleared.
static volatile struct {
    uint64_t filled[TABLE_PAGES], cleared, is_over;
} __attribute__((aligned(PAGE))) published;

static volatile struct {
    uint64_t table, turn, turns_taken;
} __attribute__((aligned(PAGE))) counted;

static uint64_t count_between_calls(volatile uint64_t *word) {
    for (int call = 0; call < CALLS_IN_LOCK; call++)
        ++*word, getppid();
    return CALLS_IN_LOCK;
}

// Returns how many it has counted.
static uint64_t count_in(volatile struct bucket *bucket, uint64_t way) {
    uint64_t count = 1;
    if (way == 0) {
        pthread_spin_lock(&bucket->spin_lock);
        count = count_between_calls(&bucket->in_spin_lock);
        pthread_spin_unlock(&bucket->spin_lock);
    } else if (way == 1) {
        pthread_mutex_lock((pthread_mutex_t *)&bucket->mutex);
        count = count_between_calls(&bucket->in_mutex);
        pthread_mutex_unlock((pthread_mutex_t *)&bucket->mutex);
    } else {
        ADD(bucket->added, 1);
    }
    return count;
}

static size_t choose_page(uint64_t *random) {
    return below(random, below(random, 4) ? TABLE_PAGES : HOT_PAGES);
}

static void work(size_t me) {
    uint64_t random = now() + me, in_table = 0, turns = 0;
    while (!published.is_over) {
        size_t page = choose_page(&random);
        uint64_t filled = published.filled[page], cleared = published.cleared;
        in_table += count_in(&table[page], below(&random, 16));
        uint64_t word = table[page].incoming[below(&random, SECTOR / 8)];
        REQUIRE(word >= filled, "page %zu has round %lu after the disk wrote %lu", page, word, filled);

        volatile struct scratch *used = &scratch[below(&random, SCRATCH_PAGES)];
        uint64_t round = used->round;
        REQUIRE(round == 0 || round > cleared, "round %lu was seen after it was cleared", round);
        ADD(used->added, 1);

        for (int tries = below(&random, 16) ? 0 : CALLS_IN_LOCK; tries > 0; tries--, sched_yield())
            if (counted.turn % WORKERS == me)
                counted.turn++, turns++;
    }
    ADD(counted.table, in_table), ADD(counted.turns_taken, turns);
}

static void copy_by_disk(size_t from, size_t to, uint64_t round) {
    for (size_t word = 0; word < SECTOR / 8; word++)
        table[from].outgoing[word] = round;
    MUST(pwrite(file, (void *)table[from].outgoing, SECTOR, 0) == SECTOR);
    MUST(pread(file, (void *)table[to].incoming, SECTOR, 0) == SECTOR);
    published.filled[to] = round;
    for (size_t word = 0; word < SECTOR / 8; word++)
        REQUIRE(table[to].incoming[word] == round, "the disk has not copied round %lu", round);
}

// The kernel is likely to give out the same frames again.
static void reuse_scratch(uint64_t round) {
    for (size_t page = 0; page < SCRATCH_PAGES; page++)
        scratch[page].round = round;
    usleep(WATCH_US);
    MUST(!madvise((void *)scratch, SCRATCH_PAGES * PAGE, MADV_DONTNEED));
    published.cleared = round;
    volatile struct scratch *fresh = new_pages(SCRATCH_PAGES);
    usleep(WATCH_US);
    for (size_t page = 0; page < SCRATCH_PAGES; page++)
        REQUIRE(!fresh[page].round && !fresh[page].added, "a new page is not blank");
    MUST(!munmap((void *)fresh, SCRATCH_PAGES * PAGE));
}

static void *take_part(void *number) {
    if ((size_t)number < WORKERS) {
        work((size_t)number);
        return NULL;
    }
    for (uint64_t round = 1, random = now(); round <= rounds; round++) {
        size_t from = choose_page(&random);
        copy_by_disk(from, choose_page(&random), round);
        reuse_scratch(round);
    }
    while (counted.turn < rounds)
        usleep(WATCH_US);
    published.is_over = 1;
    return NULL;
}

void run_calls(uint64_t count) {
    rounds = count;
    table = new_pages(TABLE_PAGES), scratch = new_pages(SCRATCH_PAGES);
    MUST((file = open(".", O_TMPFILE | O_RDWR | O_DIRECT, 0600)) >= 0);
    for (size_t page = 0; page < TABLE_PAGES; page++)
        pthread_spin_init(&table[page].spin_lock, PTHREAD_PROCESS_PRIVATE);
    run_threads(WORKERS + 1, take_part);

    uint64_t in_table = 0;
    for (size_t page = 0; page < TABLE_PAGES; page++)
        in_table += table[page].added + table[page].in_spin_lock + table[page].in_mutex;
    REQUIRE(in_table == counted.table, "the table has %lu of %lu counts", in_table, counted.table);
    REQUIRE(counted.turn == counted.turns_taken, "%lu of %lu turns have counted", counted.turn, counted.turns_taken);
}
