// The stretch of time that a benchmark measures.
//
// All vCPUs begin at a time agreed beforehand, so the first cannot slow the start of the last. Each
// is stopped by its own timer, which costs the work nothing and shares no page.

#include "programs/bench/bench.h"

enum { LEAD_US = 100000 };

static u64 ticks;

void window_setup(void)
{
    ticks = microseconds(1000 * option("ms", 100));
}

void window_open(void)
{
    if (self->id == 0)
        print("begin lead_us=%u", LEAD_US);
    u64 start = group_sum(EVERYONE, self->id == 0 ? now() + microseconds(LEAD_US) : 0);
    for (u64 time; (time = now()) < start;)
        timer_nap(start - time);
    timer_set(start + ticks);
}

void window_close(void)
{
    barrier();
    if (self->id == 0)
        print("end");
}
