// Fills a table with patterns. For each line of its input, threads then count at random in one more third of it. At the end it checks every word.

#include <err.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORDS = 24 << 20, PART_WORDS = WORDS / 3, PATTERN_WORDS = 1 << 20, THREADS = 4, COUNTS = 20000 };

static uint64_t *table;
static size_t parts;

static uint64_t pattern(size_t word) { return word / PATTERN_WORDS % 4 * (0x0101010101010101 + word % 2); }

static void count(size_t part, size_t thread, uint64_t step) {
    uint64_t random = part * THREADS + thread;
    for (int i = 0; i < COUNTS; i++) {
        random = random * 6364136223846793005 + 1442695040888963407;
        __atomic_fetch_add(&table[part * PART_WORDS + (random >> 33) % PART_WORDS], step, __ATOMIC_RELAXED);
    }
}

static void *run(void *thread) {
    count(parts, (size_t)thread, 1);
    return NULL;
}

int main(void) {
    setlinebuf(stdout);
    if (!(table = malloc(WORDS * sizeof *table))) err(2, "malloc");
    for (size_t word = 0; word < WORDS; word++) table[word] = pattern(word);
    puts("filled");
    for (char line[8]; parts < 3 && fgets(line, sizeof line, stdin); parts++) {
        pthread_t threads[THREADS];
        for (size_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, run, (void *)i);
        for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
        printf("counted %zu\n", parts + 1);
    }
    for (size_t i = 0; i < parts * THREADS; i++) count(i / THREADS, i % THREADS, -1);
    for (size_t word = 0; word < WORDS; word++)
        if (table[word] != pattern(word)) errx(1, "WRONG word %zu", word);
    puts("right");
}
