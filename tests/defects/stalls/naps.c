/* naps THREADS SECONDS MIB: so many threads follow links through one table, which they only read, as an assembler walks its graph.
 * The main thread sleeps for a tenth of a second again and again, and after each sleep prints how long it took, in milliseconds. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static volatile struct { unsigned long next, rest[7]; } *table;

static long now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static void *walk(void *first) {
    for (unsigned long at = (unsigned long)first;;) at = table[at].next;
}

int main(int argc, char **argv) {
    unsigned long items = (atol(argv[3]) << 20) / sizeof *table ?: 1;
    table = malloc(items * sizeof *table);
    for (unsigned long i = 0; i < items; i++) table[i].next = (i * 1664525 + 1013904223) % items;
    pthread_t thread;
    for (long i = 0; i < atol(argv[1]); i++)
        if (pthread_create(&thread, 0, walk, (void *)(i * 7919 % items))) return 2;
    for (long last = now_ms(), end = last + 1000 * atol(argv[2]); last < end;) {
        usleep(100000);
        long took = now_ms() - last;
        dprintf(1, "%ld\n", took);
        last += took;
    }
}
