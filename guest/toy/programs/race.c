// race: all vCPUs run random unfenced programs on a few variables, and print what they loaded.
//
// The guest judges nothing. Every store has a value of its own, ROUND << 12 | CPU << 4 | STEP, so a
// reader can tell which store each load saw, and hold the round against the axioms of x86-TSO.
//
//     race 7 cpu=2 S0 L3=6012 F X1=7004 …    a store, a load, a fence and a swap, in program order
//     final 7 L0=7020 L1=7023 …              what the variables held once all had finished

#include "kernel/kernel.h"

enum { VARIABLES = 6, STEPS = 12, MOST_CPUS = 256, LONGEST_DELAY_US = 256 };
enum access { LOAD = 'L', STORE = 'S', SWAP = 'X', FENCE = 'F' };

struct step {
    enum access access;
    u32 variable, delay_ticks;
    u64 loaded, stored;
};

static volatile u64 *variables[VARIABLES];
static u64 rounds;

// Two variables share a line and a third their page. The other pages have different homes.
static void setup(void)
{
    rounds = option("rounds", 4);
    require(machine.cpus <= MOST_CPUS, "values have room for %u vCPUs", MOST_CPUS);
    user_mode_setup();
    u64 *shared = page_alloc(machine.nodes - 1);
    variables[0] = shared, variables[1] = shared + 1, variables[2] = shared + 100;
    for (u32 v = 3; v < VARIABLES; v++)
        variables[v] = page_alloc((v - 3) % machine.nodes);
    for (u32 v = 0; v < VARIABLES; v++)
        *variables[v] = 0;
}

// Some rounds are all loads and stores, and some keep to two variables.
static struct step random_step(u64 round)
{
    static const char accesses[] = "LLLLLSSSSXXF";
    u64 style = mix(round, 0);
    u32 width = 2 + style % (VARIABLES - 1);
    return (struct step){
        .access = accesses[random() % (style >> 8 & 1 ? 9 : 12)],
        .variable = ((style >> 16) + random() % width) % VARIABLES,
        .delay_ticks = random() % (1 + (microseconds(LONGEST_DELAY_US) >> (style >> 24) % 12)),
    };
}

static void take(struct step *step)
{
    for (u64 end = step->delay_ticks ? now() + step->delay_ticks : 0; end && now() < end;)
        pause();
    volatile u64 *variable = for_user(variables[step->variable]);
    if (step->access == LOAD)
        step->loaded = *variable;
    else if (step->access == STORE)
        *variable = step->stored;
    else if (step->access == SWAP)
        step->loaded = atomic_swap(variable, step->stored);
    else
        fence();
}

static void take_all(void *steps)
{
    for (u32 i = 0; i < STEPS; i++)
        take((struct step *)steps + i);
}

static void describe(struct text *text, const struct step *step)
{
    append(text, " %s", (char[]){step->access, 0});
    if (step->access != FENCE)
        append(text, "%u", step->variable);
    if (step->access == LOAD || step->access == SWAP)
        append(text, "=%lx", step->loaded);
}

static void print_final(u64 round)
{
    struct text text = {0};
    for (u32 v = 0; v < VARIABLES; v++)
        describe(&text, &(struct step){LOAD, v, .loaded = *variables[v]});
    print("final %lx%s", round, text.bytes);
}

static u64 run(u64 pass)
{
    for (u64 round = pass * rounds + 1; round <= (pass + 1) * rounds; round++) {
        struct step steps[STEPS];
        for (u32 i = 0; i < STEPS; i++) {
            steps[i] = random_step(round);
            steps[i].stored = round << 12 | self->id << 4 | i;
            (void)*variables[random() % VARIABLES]; // Leaves copies that a store must invalidate.
        }
        barrier();
        user_call(take_all, steps);
        struct text text = {0};
        for (u32 i = 0; i < STEPS; i++)
            describe(&text, &steps[i]);
        print("race %lx cpu=%u%s", round, self->id, text.bytes);
        barrier();
        if (self->id == round % machine.cpus)
            print_final(round);
    }
    return rounds * STEPS;
}

static void report(u64 total)
{
    ok("cpus=%u steps=%lu", machine.cpus, total);
}

PROGRAM("race", setup, NULL, run, report);
