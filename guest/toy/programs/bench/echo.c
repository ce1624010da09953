// echo: a vCPU interrupts one on another node, which interrupts it back, and the first times that.
//
// Both sleep while they wait, and they share no page. Each interrupt's vector says which round it
// belongs to.

#include "programs/bench/bench.h"

enum { FIRST_VECTOR = VECTOR_SHOOTDOWN + 1, VECTORS = 31 };

static u64 rounds;
static u32 caller, answerer;
static struct histogram OWN_PAGE times;

static u32 vector_of(u64 round)
{
    return FIRST_VECTOR + round % VECTORS;
}

static void take_vector(u32 vector)
{
    u64 *taken = PRIVATE(u64);
    require(vector == vector_of(*taken), "cpu=%u took vector %u in round %lu", self->id, vector,
            *taken);
    ++*taken;
    if (self->id == answerer)
        vector_send(caller, vector);
}

static void setup(void)
{
    require(machine.vectors && machine.cpus > 1, "needs an IMSIC and two vCPUs");
    rounds = option("rounds", 100);
    answerer = machine.cpus - 1;
    caller = answerer / 2;
    handlers.vector = take_vector;
}

static u64 run(u64 pass)
{
    if (self->id != caller)
        return 0;
    print("begin lead_us=0");
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        u64 before = now();
        vector_send(answerer, vector_of(round));
        SLEEP_UNTIL(ONCE(*PRIVATE(u64)) > round);
        histogram_add(&times, now() - before);
    }
    print("end");
    return rounds;
}

static void report(u64 total)
{
    histogram_print(&times);
    ok("cpus=%u rounds=%lu", machine.cpus, total);
}

PROGRAM("echo", setup, NULL, run, report);
