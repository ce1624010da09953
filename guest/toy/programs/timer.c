// timer: each vCPU's timer fires once for each deadline, never early, and not for one that was
// replaced. How late it fires is no part of the verdict.

#include "kernel/kernel.h"

struct state {
    u64 fired, rounds_done;
};

static u64 rounds, longest_ticks;

static void fire(void)
{
    u64 time = now();
    require(time >= self->timer_deadline, "cpu=%u: the timer for %lu fired at %lu", self->id,
            self->timer_deadline, time);
    PRIVATE(struct state)->fired++;
    timer_set(NEVER);
}

static void setup(void)
{
    rounds = option("rounds", 20);
    longest_ticks = microseconds(option_in("longest_us", 2000, 1, 60000000));
    handlers.timer = fire;
}

static u64 run(u64 pass)
{
    (void)pass;
    volatile u64 *fired = &PRIVATE(struct state)->fired;
    u64 *rounds_done = &PRIVATE(struct state)->rounds_done, first = *rounds_done;
    for (u64 round = first; round < first + rounds || must_work_on(); round = ++*rounds_done) {
        interrupts_off();
        timer_set(round % 2 ? 0 : NEVER - 1); // Overdue or distant: the next line must replace it.
        timer_set(now() + random() % longest_ticks);
        interrupts_on();
        if (round % 4 < 2)
            SLEEP_UNTIL(*fired > round);
        while (*fired <= round) // A running vCPU must be interrupted too.
            pause();
        require(*fired == round + 1, "cpu=%u: %lu timers for %lu deadlines", self->id, *fired,
                round + 1);
        progress();
        if (round + 1 == first + rounds)
            finish_share();
    }
    return *rounds_done - first;
}

static void report(u64 total)
{
    ok("cpus=%u timers=%lu", machine.cpus, total);
}

PROGRAM("timer", setup, NULL, run, report);
