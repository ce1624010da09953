// kmers READS THREADS OUTPUT [add|swap]: counts the canonical 31-mers of a FASTA file in one table that all threads share.
//
// An assembler shrugs off a lost write as one more sequencing error. This program cannot: every increment is in
// its answer. OUTPUT gets the number of distinct 31-mers, their total, and a digest of every (31-mer, count),
// which crates/checks/bench/src/kmers.rs works out too. Each sequence must be on one line.
//
// A count goes up by an atomic add, or with `swap` by a loop of compare-and-swap, as in programs whose counts saturate.

#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { K = 31, MAX_THREADS = 4096, CHUNK_BYTES = 64 << 10 };

struct slot {
    _Atomic uint64_t key;  // the 31-mer plus one, or zero while the slot is free
    _Atomic uint64_t count;
};

struct worker {
    pthread_t thread;
    size_t index;
    uint64_t distinct, total, digest;
};

static const char *text;
static size_t text_bytes;
static _Atomic size_t next_chunk;
static struct slot *table;
static size_t slots;  // a power of two
static size_t threads;
static int counts_by_swap;
static pthread_barrier_t counted;

static uint64_t mix(uint64_t value) {
    for (int round = 0; round < 2; round++)
        value = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

static void increment(_Atomic uint64_t *count) {
    if (!counts_by_swap) {
        atomic_fetch_add_explicit(count, 1, memory_order_relaxed);
        return;
    }
    uint64_t seen = atomic_load_explicit(count, memory_order_relaxed);
    while (!atomic_compare_exchange_weak_explicit(count, &seen, seen + 1, memory_order_relaxed, memory_order_relaxed))
        ;
}

static void count_kmer(uint64_t kmer) {
    size_t start = mix(kmer);
    for (size_t probe = 0; probe < slots; probe++) {
        struct slot *slot = &table[(start + probe) & (slots - 1)];
        uint64_t key = atomic_load_explicit(&slot->key, memory_order_relaxed);
        if ((key == 0 && atomic_compare_exchange_strong(&slot->key, &key, kmer + 1)) || key == kmer + 1) {
            increment(&slot->count);
            return;
        }
    }
    errx(1, "the table is full: it is sized for reads that overlap");
}

// Counts the line that starts at `at`, and returns where the next one starts.
static size_t count_line(size_t at) {
    static const uint8_t base_plus_one[256] = {['A'] = 1, ['C'] = 2, ['G'] = 3, ['T'] = 4};
    const int is_name = text[at] == '>';
    uint64_t forward = 0, reverse = 0;
    for (int run = 0; at < text_bytes && text[at] != '\n'; at++) {
        uint64_t base = base_plus_one[(uint8_t)text[at]];
        if (is_name || base-- == 0) {
            run = 0;
            continue;
        }
        forward = (forward << 2 | base) & ((1ull << 2 * K) - 1);
        reverse = reverse >> 2 | (3 - base) << 2 * (K - 1);
        if (++run >= K)
            count_kmer(forward < reverse ? forward : reverse);
    }
    return at + 1;
}

// A line belongs to the chunk in which it starts.
static void count_chunk(size_t at) {
    size_t end = at + CHUNK_BYTES < text_bytes ? at + CHUNK_BYTES : text_bytes;
    while (at > 0 && at < end && text[at - 1] != '\n')
        at++;
    while (at < end)
        at = count_line(at);
}

static void sum_share(struct worker *worker) {
    uint64_t distinct = 0, total = 0, digest = 0;
    for (size_t i = slots * worker->index / threads; i < slots * (worker->index + 1) / threads; i++) {
        uint64_t key = atomic_load_explicit(&table[i].key, memory_order_relaxed);
        uint64_t count = atomic_load_explicit(&table[i].count, memory_order_relaxed);
        distinct += key != 0;
        total += count;
        digest += key != 0 ? mix(mix(key) + count) : 0;
    }
    worker->distinct = distinct, worker->total = total, worker->digest = digest;
}

static void *work(void *worker) {
    for (size_t at; (at = atomic_fetch_add(&next_chunk, CHUNK_BYTES)) < text_bytes;)
        count_chunk(at);
    pthread_barrier_wait(&counted);
    sum_share(worker);
    return NULL;
}

static void map_text_and_table(const char *path) {
    struct stat status;
    int fd = open(path, O_RDONLY);
    if (fd < 0 || fstat(fd, &status) != 0)
        err(1, "%s", path);
    text_bytes = status.st_size;
    text = text_bytes ? mmap(NULL, text_bytes, PROT_READ, MAP_PRIVATE, fd, 0) : "";
    for (slots = 1 << 20; slots < text_bytes / 4;)
        slots *= 2;
    table = calloc(slots, sizeof *table);
    if (text == MAP_FAILED || !table)
        err(1, "no memory for %s", path);
}

int main(int count, char **arguments) {
    static struct worker workers[MAX_THREADS];
    counts_by_swap = count == 5 && strcmp(arguments[4], "swap") == 0;
    if (counts_by_swap || (count == 5 && strcmp(arguments[4], "add") == 0))
        count--;
    if (count != 4 || (threads = atoi(arguments[2])) < 1 || threads > MAX_THREADS)
        errx(2, "usage: kmers READS THREADS OUTPUT [add|swap]");
    map_text_and_table(arguments[1]);

    pthread_barrier_init(&counted, NULL, threads);
    for (size_t i = 0; i < threads; i++) {
        workers[i].index = i;
        if (pthread_create(&workers[i].thread, NULL, work, &workers[i]) != 0)
            errx(1, "cannot start thread %zu", i);
    }
    uint64_t distinct = 0, total = 0, digest = 0;
    for (size_t i = 0; i < threads; i++) {
        pthread_join(workers[i].thread, NULL);
        distinct += workers[i].distinct;
        total += workers[i].total;
        digest += workers[i].digest;
    }

    FILE *output = fopen(arguments[3], "w");
    if (!output)
        err(1, "%s", arguments[3]);
    fprintf(output, "distinct=%" PRIu64 " total=%" PRIu64 " digest=%016" PRIx64 "\n", distinct, total, digest);
    if (fclose(output) != 0)
        err(1, "%s", arguments[3]);
}
