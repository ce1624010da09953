// Litmus tests: four threads start a few accesses at the same moment, and must never get the outcome that TSO forbids.
//
// A round chooses a shape, where its variables lie, how they are stored to, and whether a thread's accesses can share a chunk.

#include "races.h"

#include <string.h>

// The pages are many, so that they have different homes. The clock has ten ticks in a microsecond.
enum { THREADS = 4, PAGES = 4096, NOTICE_TICKS = 10000, JITTER_TICKS = 1000 };

// `X` and `Y` set a variable, `x` and `y` load one, and `|` is a fence. An outcome lists what all the loads saw.
static const struct shape {
    const char *name, *threads[THREADS], *forbidden;
} shapes[] = {
    {"SB", {"X|y", "Y|x", "", ""}, "00"},
    {"SB apart", {"X|y", "", "Y|x", ""}, "00"},
    {"MP", {"XY", "", "yx", ""}, "10"},
    {"LB", {"xY", "", "", "yX"}, "11"},
    {"CoRR", {"X", "xx", "", ""}, "10"},
    {"WRC", {"X", "xY", "yx", ""}, "110"},
    {"RWC", {"X", "xy", "Y|x", ""}, "100"},
    {"IRIW", {"X", "xy", "Y", "yx"}, "1010"},
};

// The last two are misaligned. The variables of BYTES share a word.
enum flavour { PLAIN, ADDED, CONDITIONAL, BYTES, ACROSS_LINES, ACROSS_PAGES, FLAVOURS };

struct round {
    const struct shape *shape;
    enum flavour flavour;
    int is_split;
    volatile uint8_t *variables[2];
};

static uint64_t rounds, seed;
static uint8_t *pages;
static pthread_barrier_t barrier;
static volatile uint64_t start;
static char loaded[THREADS][PAGE];

// All threads make the same choice.
static struct round choose(uint64_t *random) {
    struct round round = {&shapes[below(random, COUNT(shapes))], below(random, FLAVOURS), below(random, 3) == 0, {}};
    size_t first = below(random, PAGES / 2), second = PAGES / 2 + 1 + below(random, PAGES / 2 - 2);
    size_t offset = round.flavour == ACROSS_PAGES ? PAGE - 3 : round.flavour == ACROSS_LINES ? LINE - 5 : 8;
    size_t apart = round.flavour == BYTES ? 1 : below(random, 4) == 0 ? 8 : (second - first) * PAGE;
    round.variables[0] = pages + first * PAGE + offset;
    round.variables[1] = round.variables[0] + apart;
    return round;
}

// Only the first byte changes, so a misaligned access need not be atomic.
static void set(enum flavour flavour, volatile uint8_t *variable) {
    volatile uint64_t *word = (volatile uint64_t *)variable;
    if (flavour == ADDED)
        ADD(*word, 1);
    else if (flavour == CONDITIONAL)
        __sync_bool_compare_and_swap(word, 0, 1);
    else if (flavour == BYTES)
        *variable = 1;
    else
        store_eight(variable, 1);
}

static void perform(const struct round *round, const char *steps, char *seen) {
    for (; *steps; steps++) {
        volatile uint8_t *variable = round->variables[*steps == 'Y' || *steps == 'y'];
        if (*steps == '|')
            __atomic_thread_fence(__ATOMIC_SEQ_CST);
        else if (*steps == 'X' || *steps == 'Y')
            set(round->flavour, variable);
        else
            *seen++ = '0' + (round->flavour == BYTES ? *variable : load_eight(variable));
        if (round->is_split)
            now();
    }
    *seen = 0;
}

static void judge(const struct round *round) {
    char outcome[16] = "";
    int sets_y = 0;
    for (int thread = 0; thread < THREADS; thread++) {
        strcat(outcome, loaded[thread]);
        sets_y |= strchr(round->shape->threads[thread], 'Y') != NULL;
    }
    const char *name = round->shape->name;
    REQUIRE(strcmp(outcome, round->shape->forbidden), "%s in flavour %d gave %s", name, round->flavour, outcome);
    REQUIRE(*round->variables[0] == 1 && *round->variables[1] == sets_y, "%s in flavour %d left %d and %d", name,
            round->flavour, *round->variables[0], *round->variables[1]);
    *round->variables[0] = *round->variables[1] = 0;
}

static void *race(void *number) {
    size_t me = (size_t)number;
    for (uint64_t left = rounds, common = seed, own = seed + me; left; left--) {
        struct round round = choose(&common);
        if (me == 0)
            start = now() + NOTICE_TICKS;
        pthread_barrier_wait(&barrier);
        for (uint64_t at = start + below(&own, JITTER_TICKS); now() < at;)
            continue;
        perform(&round, round.shape->threads[me], loaded[me]);
        // Or else the barrier's word would be in the chunk, and would put the chunks in order.
        now();
        pthread_barrier_wait(&barrier);
        if (me == 0)
            judge(&round);
    }
    return NULL;
}

void run_litmus(uint64_t count) {
    rounds = count, seed = now(), pages = new_pages(PAGES);
    pthread_barrier_init(&barrier, NULL, THREADS);
    run_threads(THREADS, race);
}
