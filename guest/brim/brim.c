// brim MIB [huge]: fills that much memory on each NUMA node with random words, and then checks every one.
//
// Each CPU has a thread, which takes an equal share of its own node's memory. With `huge`, that is reserved pages of 1 GiB.
// The threads map their shares, fill them, wait for a line on stdin, and check them. The line `plant` first spoils one word.
// While they fill and check they make no system call, read no clock and share nothing, so they never need the kernel's node.
//
// "tick" is printed five times a second, so that a pause shows from outside. A phase's report gives the MiB that are done,
// the least that any thread has done, and how many unfinished threads have done nothing since the report before.

#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef unsigned long u64;

enum { BLOCK_WORDS = 8192, BLOCKS_PER_MIB = 16, MOST_NODES = 256 };

// A prime. Threads that went through their blocks in order would all be in the same few stripes of parity at once.
static const u64 SCATTER = 4294967311;

typedef u64 block[BLOCK_WORDS];

struct worker {
    _Alignas(4096) block *blocks;
    u64 count;
    unsigned node;
    _Atomic u64 done;
};

static struct worker workers[CPU_SETSIZE];
static u64 cpus, page_bytes;
static pthread_barrier_t barrier;

static u64 now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

// A bijection, so no two words are alike.
static u64 word_at(const u64 *address) {
    u64 value = (u64)address * 0x9e3779b97f4a7c15;
    value = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

static void map(u64 *words) {
    if ((u64)words % page_bytes < sizeof(block) && madvise(words, 4096, MADV_POPULATE_WRITE))
        err(2, "no memory");
}

static void fill(u64 *words) {
    for (u64 *word = words; word < words + BLOCK_WORDS; word++)
        *word = word_at(word);
}

static void check(u64 *words) {
    for (u64 *word = words; word < words + BLOCK_WORDS; word++)
        if (*word != word_at(word))
            errx(1, "WRONG: the word at %p is %lx, and not %lx", (void *)word, *word, word_at(word));
}

static void run_phase(struct worker *me, void (*visit)(u64 *), u64 stride) {
    pthread_barrier_wait(&barrier);
    u64 first = word_at(&me->count) % me->count;
    for (u64 done = 0; done < me->count; me->done = ++done)
        visit(me->blocks[(first + done * stride) % me->count]);
    pthread_barrier_wait(&barrier);
}

static void *work(void *argument) {
    struct worker *me = argument;
    if (getcpu(NULL, &me->node) || me->node >= MOST_NODES)
        errx(2, "cannot tell a CPU's node");
    pthread_barrier_wait(&barrier);
    run_phase(me, map, 1);
    run_phase(me, fill, SCATTER);
    run_phase(me, check, 1);
    return NULL;
}

static void follow_phase(const char *name) {
    u64 total = 0, began = now_ms(), seen[CPU_SETSIZE] = {0};
    for (struct worker *worker = workers; worker < workers + cpus; worker++) {
        total += worker->count;
        worker->done = 0;
    }
    pthread_barrier_wait(&barrier);
    for (u64 sum = 0; sum < total;) {
        sleep(1);
        u64 least = -1ul, still = sum = 0;
        for (u64 cpu = 0; cpu < cpus; cpu++) {
            u64 done = workers[cpu].done;
            sum += done;
            least = done < least ? done : least;
            still += done == seen[cpu] && done < workers[cpu].count;
            seen[cpu] = done;
        }
        printf("%s mib=%lu least_mib=%lu still=%lu\n", name, sum / BLOCKS_PER_MIB, least / BLOCKS_PER_MIB, still);
    }
    pthread_barrier_wait(&barrier);
    printf("%s done bytes=%lu ms=%lu\n", name, total * sizeof(block), now_ms() - began);
}

static void *tick(void *unused) {
    while (puts("tick") >= 0)
        usleep(200000);
    return unused;
}

static cpu_set_t only(u64 cpu) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu, &set);
    return set;
}

static void start(u64 cpu) {
    cpu_set_t own = only(cpu);
    pthread_t thread;
    pthread_attr_t attributes;
    if (pthread_attr_init(&attributes) || pthread_attr_setaffinity_np(&attributes, sizeof own, &own) ||
        pthread_create(&thread, &attributes, work, &workers[cpu]))
        errx(2, "cannot start a thread on CPU %lu", cpu);
}

static void share_out(unsigned node, u64 count, int flags) {
    u64 sharers = 0;
    for (u64 cpu = 0; cpu < cpus; cpu++)
        sharers += workers[cpu].node == node;
    if (sharers == 0)
        return;
    block *blocks = mmap(NULL, count * sizeof(block), PROT_READ | PROT_WRITE, flags, -1, 0);
    if (blocks == MAP_FAILED)
        err(2, "no memory for node %u", node);
    for (struct worker *worker = workers; sharers > 0; worker++)
        if (worker->node == node) {
            worker->blocks = blocks;
            worker->count = count / sharers--;
            blocks += worker->count;
            count -= worker->count;
        }
}

int main(int argc, char **argv) {
    cpus = sysconf(_SC_NPROCESSORS_ONLN);
    int is_huge = argc == 3 && strcmp(argv[2], "huge") == 0;
    u64 count = argc == 2 + is_huge ? strtoul(argv[1], NULL, 10) * BLOCKS_PER_MIB : 0;
    if (count < cpus || cpus > CPU_SETSIZE)
        errx(2, "usage: brim MIB [huge]");
    page_bytes = is_huge ? 1 << 30 : 2 << 20;
    setlinebuf(stdout);
    cpu_set_t first = only(0);
    if (sched_setaffinity(0, sizeof first, &first))
        err(2, "cannot stay on CPU 0");
    pthread_t ticker;
    if (pthread_barrier_init(&barrier, NULL, cpus + 1) || pthread_create(&ticker, NULL, tick, NULL))
        errx(2, "cannot start a thread");
    for (u64 cpu = 0; cpu < cpus; cpu++)
        start(cpu);
    pthread_barrier_wait(&barrier);
    for (unsigned node = 0; node < MOST_NODES; node++)
        share_out(node, count, MAP_PRIVATE | MAP_ANONYMOUS | (is_huge ? MAP_HUGETLB : 0));
    follow_phase("map");
    follow_phase("fill");
    char line[16];
    if (fgets(line, sizeof line, stdin) && strcmp(line, "plant\n") == 0)
        workers[cpus - 1].blocks[workers[cpus - 1].count - 1][BLOCK_WORDS - 1] ^= 1;
    follow_phase("check");
}
