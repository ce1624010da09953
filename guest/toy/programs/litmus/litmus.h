// Litmus tests: a few threads make a few accesses each, and the outcome must be one that x86-TSO
// allows.
//
// shapes.c lists the tests. From the same operations, model.c works out what is allowed and emit.c
// makes the machine code. run.c makes the threads race, and tally.c judges and counts.
#pragma once

#include "kernel/kernel.h"

enum { MAX_THREADS = 4, MAX_OPERATIONS = 3, MAX_LOADS = 4, VARIABLES = 3, MAX_TESTS = 160 };

// A small number in every byte of a word, so that a torn value shows.
#define EVERY_BYTE(number) ((u64)(number)*0x0101010101010101ul)

enum access { END, LOAD, STORE, SWAP };
enum instruction { PLAIN, AMO, RESERVED }; // The last is an LR/SC loop. Both are full fences.

// An access to `bytes` bytes at `offset` in an aligned 8-byte variable.
struct operation {
    u8 access, variable, offset, bytes;
    u8 number; // What a store writes to each of those bytes.
    u8 instruction;
    bool fence_before;
    u8 slot; // Where in the outcome a load's value goes.
};

struct test {
    const char *name;
    struct operation threads[MAX_THREADS][MAX_OPERATIONS + 1];
    const char *flavour;
    u32 thread_count, load_count;
};

// What the loads read, thread by thread, and what the variables hold at the end. All start as 0.
struct outcome {
    u64 loads[MAX_LOADS];
    u64 memory[VARIABLES];
};

// Whether a team's vCPUs are neighbours, and so mostly on one node, or are spread over the machine.
enum placement { NEAR, FAR, PLACEMENTS };
// Whether the variables share a line, share only a page, or have pages on different vCPUs' nodes.
enum layout { LINE, PAGE, HOMES, LAYOUTS };

struct conditions {
    u32 test;
    enum placement placement;
    enum layout layout;
};

// What emitted code is called with: one entry for each of its thread's operations.
struct operands {
    u64 address[MAX_OPERATIONS], value[MAX_OPERATIONS], result[MAX_OPERATIONS];
};

static inline u64 low_bytes(u64 value, u32 bytes)
{
    return value & ~0ul >> (64 - 8 * bytes);
}

// shapes.c
extern struct test tests[MAX_TESTS];
extern u32 test_count;
void tests_choose(u32 most_threads);

// model.c
enum model { SEQUENTIAL, TSO };
void model_explore(const struct test *test, enum model model,
                   void (*found)(const struct outcome *));

// emit.c
enum { MAX_CODE_WORDS = 64 };
void emit_thread(u32 *code, const struct operation *operations, bool pauses, bool reversed);

// tally.c
extern const char *const placement_names[PLACEMENTS + 1], *const layout_names[LAYOUTS + 1];
void tally_setup(void);
void tally_outcome(struct conditions conditions, const struct outcome *outcome);
void tally_report(u64 runs);
