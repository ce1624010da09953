// What the parts of `races` share.
#pragma once

#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, LINE = 64 };

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ADD(word, n) __atomic_fetch_add(&(word), n, __ATOMIC_SEQ_CST)
#define REQUIRE(condition, format, ...)                                                                      \
    ((condition) ? (void)0 : (dprintf(STDOUT_FILENO, "WRONG races " format "\n", ##__VA_ARGS__), _exit(1)))
#define MUST(succeeded) ((succeeded) ? (void)0 : err(2, "%s", #succeeded))

// Pages of zeros, which may be read, written and run.
void *new_pages(size_t count);
// Calls a function in so many threads, each with its number, and waits for all.
void run_threads(size_t count, void *(*function)(void *number));

void run_litmus(uint64_t rounds);
void run_upsets(uint64_t rounds);
void run_calls(uint64_t rounds);
void run_table(uint64_t rounds, size_t mib);

static inline uint64_t below(uint64_t *random, uint64_t bound) {
    *random = *random * 6364136223846793005ul + 1442695040888963407ul;
    return (*random >> 33) % bound;
}

// Reading the clock also ends a chunk.
static inline uint64_t now(void) {
    uint64_t time;
    __asm__ volatile("rdtime %0" : "=r"(time) : : "memory");
    return time;
}

// One access each, however the address is aligned.
static inline uint64_t load_eight(volatile void *address) {
    uint64_t value;
    __asm__ volatile("ld %0, 0(%1)" : "=r"(value) : "r"(address) : "memory");
    return value;
}

static inline void store_eight(volatile void *address, uint64_t value) {
    __asm__ volatile("sd %0, 0(%1)" : : "r"(value), "r"(address) : "memory");
}
