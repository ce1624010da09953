// The shapes, under their usual names, and the flavours in which each is run.
//
// Nothing here says what is allowed. That comes from the model.

#include "programs/litmus/litmus.h"

enum { X, Y, Z };

// clang-format off
#define W_PART(v, at, size, n) {.access = STORE, .variable = v, .offset = at, .bytes = size, .number = n}
#define R_PART(v, at, size) {.access = LOAD, .variable = v, .offset = at, .bytes = size}
#define W(v, n) W_PART(v, 0, 8, n)
#define R(v) R_PART(v, 0, 8)
#define XCHG(v, n) {.access = SWAP, .variable = v, .bytes = 8, .number = n, .instruction = AMO}
#define SHAPE(text, ...) {.name = text, .threads = {__VA_ARGS__}}

static const struct test shapes[] = {
    SHAPE("MP",     {W(X, 1), W(Y, 1)}, {R(Y), R(X)}),
    SHAPE("SB",     {W(X, 1), R(Y)},    {W(Y, 1), R(X)}),
    SHAPE("LB",     {R(X), W(Y, 1)},    {R(Y), W(X, 1)}),
    SHAPE("S",      {W(X, 2), W(Y, 1)}, {R(Y), W(X, 1)}),
    SHAPE("R",      {W(X, 1), W(Y, 1)}, {W(Y, 2), R(X)}),
    SHAPE("2+2W",   {W(X, 1), W(Y, 2)}, {W(Y, 1), W(X, 2)}),
    SHAPE("WRC",    {W(X, 1)},          {R(X), W(Y, 1)}, {R(Y), R(X)}),
    SHAPE("RWC",    {W(X, 1)},          {R(X), R(Y)},    {W(Y, 1), R(X)}),
    SHAPE("ISA2",   {W(X, 1), W(Y, 1)}, {R(Y), W(Z, 1)}, {R(Z), R(X)}),
    SHAPE("IRIW",   {W(X, 1)},          {W(Y, 1)},       {R(X), R(Y)}, {R(Y), R(X)}),
    SHAPE("3.SB",   {W(X, 1), R(Y)},    {W(Y, 1), R(Z)}, {W(Z, 1), R(X)}),
    SHAPE("SB+rfi", {W(X, 1), R(X), R(Y)}, {W(Y, 1), R(Y), R(X)}),

    // Coherence: all vCPUs agree on the order of the writes to one variable.
    SHAPE("CoWW",   {W(X, 1), W(X, 2)}),
    SHAPE("CoRW1",  {R(X), W(X, 1)}),
    SHAPE("CoRR",   {W(X, 1)}, {R(X), R(X)}),
    SHAPE("CoWR",   {W(X, 1)}, {W(X, 2), R(X)}),
    SHAPE("CoRW2",  {W(X, 1)}, {R(X), W(X, 2)}),
    SHAPE("CoRR2",  {W(X, 1)}, {W(X, 2)}, {R(X), R(X)}, {R(X), R(X)}),
    SHAPE("Swap",   {XCHG(X, 1)}, {XCHG(X, 2)}, {W(X, 3)}),

    // Mixed sizes: no access tears, and none disturbs the bytes beside it.
    SHAPE("MP+halves",   {W_PART(X, 0, 4, 1), W_PART(X, 4, 4, 2)}, {R(X)}),
    SHAPE("MP+whole",    {W(X, 1)}, {R_PART(X, 4, 4), R_PART(X, 0, 2)}),
    SHAPE("MP+bytes",    {W_PART(X, 3, 1, 1), W_PART(Y, 6, 2, 1)}, {R(Y), R_PART(X, 3, 1)}),
    SHAPE("SB+halves",   {W_PART(X, 0, 4, 1), R(X)}, {W_PART(X, 4, 4, 2), R(X)}),
    SHAPE("2+2W+mixed",  {W(X, 1), W_PART(Y, 2, 2, 2)}, {W(Y, 1), W_PART(X, 5, 1, 2)}),
    SHAPE("IRIW+bytes",  {W_PART(X, 0, 1, 1)}, {W_PART(X, 1, 1, 2)},
                         {R_PART(X, 0, 1), R_PART(X, 1, 1)}, {R_PART(X, 0, 2)}),
};
// clang-format on

enum flavour { UNFENCED, FENCED, AMO_STORES, AMO_LOADS, LRSC_STORES, FLAVOURS };
static const char *const flavour_names[] = {"plain", "fenced", "amo", "amo-loads", "lrsc", "all"};

struct test tests[MAX_TESTS];
u32 test_count;

_Static_assert(COUNT(shapes) * FLAVOURS <= MAX_TESTS, "");

static void apply_flavour(struct operation *operation, enum flavour flavour, bool first)
{
    operation->fence_before = flavour == FENCED && !first;
    if (operation->bytes < 4) // There are no smaller atomics.
        return;
    if (flavour == (operation->access == LOAD ? AMO_LOADS : AMO_STORES))
        operation->instruction = AMO;
    if (flavour == LRSC_STORES && operation->access != LOAD)
        operation->instruction = RESERVED;
}

static struct test make_test(const struct test *shape, enum flavour flavour)
{
    struct test test = *shape;
    test.flavour = flavour_names[flavour];
    for (; test.thread_count < MAX_THREADS && test.threads[test.thread_count]->access != END;
         test.thread_count++) {
        struct operation *first = test.threads[test.thread_count];
        for (struct operation *operation = first; operation->access != END; operation++) {
            apply_flavour(operation, flavour, operation == first);
            if (operation->access != STORE)
                operation->slot = test.load_count++;
        }
    }
    return test;
}

// Fills `tests` with what the options ask for, and the machine has enough vCPUs for.
void tests_choose(u32 most_threads)
{
    const char *name = option_text("shape", "all");
    enum flavour chosen = option_choice("flavour", flavour_names, FLAVOURS + 1, FLAVOURS);
    for (const struct test *shape = shapes; shape < shapes + COUNT(shapes); shape++) {
        for (enum flavour flavour = 0; flavour < FLAVOURS; flavour++) {
            struct test test = make_test(shape, flavour);
            if ((same(name, "all") || same(name, shape->name)) &&
                (chosen == FLAVOURS || chosen == flavour) && test.thread_count <= most_threads)
                tests[test_count++] = test;
        }
    }
    require(test_count, "there is no shape %s for at most %u vCPUs", name, most_threads);
}
