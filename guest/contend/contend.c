// The toy guest's `contend`, with the locks of Linux's C library: threads count on one page as fast as they can, beside
// others that have other work.
//
//   contend spin|mutex PAGES BYSTANDER_EVERY MS SEED
//
// There is one thread on each vCPU. The vCPUs are divided into PAGES runs, and each run has a lock and a count. A bystander
// computes for some microseconds, and then loads or adds to a count anywhere in a table. Every count must be exact, and
// the old values that the increments returned must add up to 0 + 1 + 2 + ….

#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MAX_THREADS = 1024, TABLE_PAGES = 4096, HASHES_PER_STEP = 1000, LEAD_US = 500000 };
#define OWN_PAGE __attribute__((aligned(4096)))

struct OWN_PAGE hot {
    pthread_spinlock_t spinlock;
    pthread_mutex_t mutex;
    uint64_t count;
};

struct OWN_PAGE tally {
    uint64_t increments, sum_of_old; // A contender's.
    uint64_t steps, table_adds;      // A bystander's.
};

// Nothing here changes while the threads run, until `stopping` does.
static struct OWN_PAGE {
    int uses_mutex;
    uint64_t threads, pages, bystander_every, seed;
    struct timespec start;
    atomic_bool stopping;
} plan;

static struct hot hot_pages[MAX_THREADS];
static struct tally tallies[MAX_THREADS];
static struct OWN_PAGE {
    _Atomic uint64_t count;
} table[TABLE_PAGES];
static pthread_barrier_t barrier;

static uint64_t mix(uint64_t value, uint64_t salt) {
    value = (value ^ salt ^ value >> 32) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

static int is_bystander(uint64_t id) { return (id + 1) % plan.bystander_every == 0; }

static int is_running(void) { return !atomic_load_explicit(&plan.stopping, memory_order_relaxed); }

static void sleep_until(struct timespec time) {
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) != 0)
        ;
}

static struct timespec later(struct timespec time, uint64_t us) {
    uint64_t ns = time.tv_nsec + 1000 * us;
    return (struct timespec){time.tv_sec + ns / 1000000000, ns % 1000000000};
}

static void contend(struct hot *hot, struct tally *tally) {
    for (uint64_t least = 0; is_running(); tally->increments++) {
        plan.uses_mutex ? pthread_mutex_lock(&hot->mutex) : pthread_spin_lock(&hot->spinlock);
        uint64_t old = hot->count++;
        plan.uses_mutex ? pthread_mutex_unlock(&hot->mutex) : pthread_spin_unlock(&hot->spinlock);
        if (old < least)
            errx(1, "WRONG: a thread got %lu where %lu is the least possible", old, least);
        least = old + 1;
        tally->sum_of_old += old;
    }
}

static void stand_by(uint64_t hash, struct tally *tally) {
    for (; is_running(); tally->steps++) {
        for (uint64_t i = 0; i < HASHES_PER_STEP; i++)
            hash = mix(hash, i);
        _Atomic uint64_t *count = &table[(hash >> 1) % TABLE_PAGES].count;
        hash & 1 ? atomic_fetch_add(count, 1) : atomic_load(count);
        tally->table_adds += hash & 1;
    }
}

static void *run(void *argument) {
    uint64_t id = (uintptr_t)argument;
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(id, &cpus);
    if (sched_setaffinity(0, sizeof cpus, &cpus) != 0)
        err(2, "cannot move to vCPU %lu", id);
    pthread_barrier_wait(&barrier); // All are in place.
    pthread_barrier_wait(&barrier); // The start is agreed.
    sleep_until(plan.start);
    if (is_bystander(id))
        stand_by(mix(plan.seed, id + 1), &tallies[id]);
    else
        contend(&hot_pages[id * plan.pages / plan.threads], &tallies[id]);
    pthread_barrier_wait(&barrier);
    return NULL;
}

static void check(const struct tally *all) {
    uint64_t counted = 0, total = 0, sum_of_old = 0;
    for (uint64_t page = 0; page < plan.pages; page++) {
        uint64_t count = hot_pages[page].count;
        counted += count;
        sum_of_old += (unsigned __int128)count * (count - 1) / 2;
    }
    if (counted != all->increments || sum_of_old != all->sum_of_old)
        errx(1, "WRONG: counted %lu of %lu, with old values that add up to %lu", counted, all->increments, all->sum_of_old);
    for (uint64_t page = 0; page < TABLE_PAGES; page++)
        total += table[page].count;
    if (total != all->table_adds)
        errx(1, "WRONG: the table has %lu of %lu", total, all->table_adds);
}

static void report(void) {
    struct tally all = {0};
    uint64_t contenders = 0, fewest = UINT64_MAX;
    for (uint64_t id = 0; id < plan.threads; id++) {
        const struct tally *tally = &tallies[id];
        all.increments += tally->increments;
        all.sum_of_old += tally->sum_of_old;
        all.steps += tally->steps;
        all.table_adds += tally->table_adds;
        contenders += !is_bystander(id);
        if (!is_bystander(id) && tally->increments < fewest)
            fewest = tally->increments;
    }
    check(&all);
    printf("ok contenders=%lu total=%lu fewest=%lu bystander_steps=%lu\n", contenders, all.increments, fewest, all.steps);
}

static void start_threads(void) {
    for (uint64_t page = 0; page < plan.pages; page++) {
        pthread_spin_init(&hot_pages[page].spinlock, PTHREAD_PROCESS_PRIVATE);
        pthread_mutex_init(&hot_pages[page].mutex, NULL);
    }
    for (uint64_t page = 0; page < TABLE_PAGES; page++)
        table[page].count = 0;
    pthread_barrier_init(&barrier, NULL, plan.threads + 1);
    for (uintptr_t id = 0; id < plan.threads; id++) {
        pthread_t thread;
        tallies[id].steps = 0;
        if (pthread_create(&thread, NULL, run, (void *)id) != 0)
            errx(2, "cannot start thread %lu", id);
    }
    pthread_barrier_wait(&barrier);
}

int main(int argc, char **argv) {
    if (argc != 6 || (strcmp(argv[1], "spin") != 0 && strcmp(argv[1], "mutex") != 0))
        errx(2, "usage: contend spin|mutex PAGES BYSTANDER_EVERY MS SEED");
    plan.uses_mutex = strcmp(argv[1], "mutex") == 0;
    plan.threads = sysconf(_SC_NPROCESSORS_ONLN);
    plan.pages = strtoul(argv[2], NULL, 10);
    plan.bystander_every = strtoul(argv[3], NULL, 10);
    plan.seed = strtoul(argv[5], NULL, 10);
    if (plan.threads > MAX_THREADS || plan.pages < 1 || plan.pages > plan.threads || plan.bystander_every < 2)
        errx(2, "there can be %d vCPUs, a page for each, and a bystander for every other", MAX_THREADS);
    setlinebuf(stdout);
    start_threads();

    printf("begin lead_us=%d\n", LEAD_US);
    clock_gettime(CLOCK_MONOTONIC, &plan.start);
    plan.start = later(plan.start, LEAD_US);
    pthread_barrier_wait(&barrier);
    sleep_until(later(plan.start, 1000 * strtoul(argv[4], NULL, 10)));
    plan.stopping = 1;
    pthread_barrier_wait(&barrier);
    puts("end");
    report();
}
