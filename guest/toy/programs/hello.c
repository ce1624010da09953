// hello: every vCPU starts, with its own number, and checks in.

#include "kernel/kernel.h"

static void setup(void)
{
}

static u64 run(u64 pass)
{
    u64 cpus = group_sum(EVERYONE, 1), sum = group_sum(EVERYONE, self->id + pass);
    require(cpus == machine.cpus && sum == cpus * (cpus - 1) / 2 + cpus * pass,
            "cpu=%u counted %lu vCPUs, whose numbers add up to %lu", self->id, cpus, sum);
    progress();
    return 1;
}

static void report(u64 total)
{
    ok("cpus=%lu", total / self->steps);
}

PROGRAM("hello", setup, NULL, run, report);
