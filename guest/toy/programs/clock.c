// clock: time never runs backwards, on one vCPU or between two that communicate.
//
// Each round, every vCPU publishes the time and tells a new partner, who must not read an earlier
// one.

#include "kernel/kernel.h"

struct stamp {
    u64 time;
    u64 rounds_done; // Written after the time.
};

static u64 rounds;

static void setup(void)
{
    rounds = option("rounds", 200);
}

static void compare_with(u32 other)
{
    u64 theirs = load_acquire(&PUBLIC(struct stamp, other)->time);
    fence();
    u64 ours = now();
    require(ours >= theirs, "cpu=%u read the time %lu after cpu=%u had read %lu", self->id, ours,
            other, theirs);
}

static u64 run(u64 pass)
{
    struct stamp *stamp = PUBLIC(struct stamp, self->id);
    u64 start = now();
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        u64 distance = mix(round, 0);
        u32 from = cpu_before(self->id, distance);
        compare_with(self->id);
        ONCE(stamp->time) = now();
        store_release(&stamp->rounds_done, round + 1);
        wake(cpu_after(self->id, distance));

        SLEEP_UNTIL(load_acquire(&PUBLIC(struct stamp, from)->rounds_done) > round);
        compare_with(from);
        compare_with(random() % machine.cpus); // With no interrupt to carry the time along.
        progress();
    }
    POLL_UNTIL(now() > start); // A clock that stands still would have passed so far.
    return 3 * rounds;
}

static void report(u64 total)
{
    ok("cpus=%u comparisons=%lu", machine.cpus, total);
}

PROGRAM("clock", setup, NULL, run, report);
