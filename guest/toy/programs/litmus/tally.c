// Judges outcomes against the model, and counts those that are allowed.
//
// A test that passes proves little unless its races really happen. So the report says how many of
// the allowed outcomes were seen, under each condition. That spread is no part of the verdict.

#include "programs/litmus/litmus.h"

enum { MAX_ALLOWED = 1536 };

const char *const placement_names[] = {"near", "far", "all"};
const char *const layout_names[] = {"line", "page", "homes", "all"};

// The outcomes that test t allows are those from first_allowed[t] up to first_allowed[t + 1].
static struct outcome allowed[MAX_ALLOWED];
static bool relaxed[MAX_ALLOWED]; // Allowed by TSO, but not by sequential consistency.
static u32 first_allowed[MAX_TESTS + 1];

static struct {
    u64 counts[MAX_ALLOWED][PLACEMENTS][LAYOUTS];
} OWN_PAGE seen;

static u32 exploring; // The test whose outcomes are being collected.
static bool verbose;

// The outcome's index, or the end of the test's outcomes.
static u32 find(u32 test, const struct outcome *outcome)
{
    u32 i = first_allowed[test];
    while (i < first_allowed[test + 1] && memcmp(&allowed[i], outcome, sizeof(*outcome)))
        i++;
    return i;
}

static void allow(const struct outcome *outcome)
{
    u32 *end = &first_allowed[exploring + 1];
    if (find(exploring, outcome) < *end)
        return;
    require(*end < MAX_ALLOWED, "too many allowed outcomes");
    allowed[(*end)++] = *outcome;
}

void tally_setup(void)
{
    verbose = option_in("verbose", 0, 0, 1);
    for (exploring = 0; exploring < test_count; exploring++) {
        u32 *end = &first_allowed[exploring + 1];
        *end = first_allowed[exploring];
        model_explore(&tests[exploring], SEQUENTIAL, allow);
        u32 sequential_end = *end;
        model_explore(&tests[exploring], TSO, allow);
        for (u32 i = sequential_end; i < *end; i++)
            relaxed[i] = true;
    }
}

static struct text describe(const struct test *test, const struct outcome *outcome)
{
    struct text text = {0};
    append(&text, "%s %s", test->name, test->flavour);
    for (u32 i = 0; i < test->load_count; i++)
        append(&text, " r%u=%lx", i, outcome->loads[i]);
    append(&text, " x=%lx y=%lx z=%lx", outcome->memory[0], outcome->memory[1], outcome->memory[2]);
    return text;
}

void tally_outcome(struct conditions conditions, const struct outcome *outcome)
{
    u32 i = find(conditions.test, outcome);
    require(i < first_allowed[conditions.test + 1], "forbidden: %s placement=%s layout=%s cpu=%u",
            describe(&tests[conditions.test], outcome).bytes, placement_names[conditions.placement],
            layout_names[conditions.layout], self->id);
    atomic_add(&seen.counts[i][conditions.placement][conditions.layout], 1);
}

// PLACEMENTS and LAYOUTS stand for any.
static u64 times_seen(u32 outcome, enum placement placement, enum layout layout)
{
    u64 count = 0;
    for (u32 p = 0; p < PLACEMENTS; p++)
        for (u32 l = 0; l < LAYOUTS; l++)
            if ((placement == PLACEMENTS || placement == p) && (layout == LAYOUTS || layout == l))
                count += seen.counts[outcome][p][l];
    return count;
}

static u32 spread(u32 test, enum placement placement, enum layout layout)
{
    u32 outcomes = 0;
    for (u32 i = first_allowed[test]; i < first_allowed[test + 1]; i++)
        outcomes += times_seen(i, placement, layout) > 0;
    return outcomes;
}

// Returns how many of the test's runs had a relaxed outcome.
static u64 report_test(u32 test)
{
    u64 relaxed_runs = 0;
    for (u32 i = first_allowed[test]; i < first_allowed[test + 1]; i++) {
        u64 count = times_seen(i, PLACEMENTS, LAYOUTS);
        relaxed_runs += relaxed[i] ? count : 0;
        if (verbose)
            print("outcome %s relaxed=%u count=%lu", describe(&tests[test], &allowed[i]).bytes,
                  relaxed[i], count);
    }
    struct text line = {0};
    append(&line, "litmus %s %s allowed=%u seen=%u", tests[test].name, tests[test].flavour,
           first_allowed[test + 1] - first_allowed[test], spread(test, PLACEMENTS, LAYOUTS));
    for (u32 p = 0; p < PLACEMENTS; p++)
        append(&line, " %s=%u", placement_names[p], spread(test, p, LAYOUTS));
    for (u32 l = 0; l < LAYOUTS; l++)
        append(&line, " %s=%u", layout_names[l], spread(test, PLACEMENTS, l));
    print("%s relaxed_runs=%lu", line.bytes, relaxed_runs);
    return relaxed_runs;
}

void tally_report(u64 runs)
{
    u64 outcomes = 0, relaxed_runs = 0;
    for (u32 test = 0; test < test_count; test++) {
        relaxed_runs += report_test(test);
        outcomes += spread(test, PLACEMENTS, LAYOUTS);
    }
    ok("cpus=%u tests=%u runs=%lu allowed=%u seen=%lu relaxed_runs=%lu", machine.cpus, test_count,
       runs, first_allowed[test_count], outcomes, relaxed_runs);
}
