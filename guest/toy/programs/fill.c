// fill: every vCPU fills memory on its own node, and finds it there when all have done so.

#include "kernel/kernel.h"

enum { WORDS_PER_PAGE = PAGE_BYTES / 8 };

static u64 pages, seed, linger_ticks;

static void setup(void)
{
    pages = option_in("bytes", 256 << 10, PAGE_BYTES, NEVER) / PAGE_BYTES;
    linger_ticks = option("linger", 0) * machine.ticks_per_second;
    seed = option("seed", 1);
}

static void join(void)
{
    *PRIVATE(u64 *) = pages_reserve(self->node, pages);
}

static u64 run(u64 pass)
{
    u64 *words = *PRIVATE(u64 *), count = pages * WORDS_PER_PAGE;
    u64 key = mix(mix(seed, pass), self->id) | 1;
    for (u64 i = 0; i < count; i++)
        words[i] = key * (i + 1);
    barrier();
    for (u64 i = 0; i < count; i++)
        require(ONCE(words[i]) == key * (i + 1), "cpu=%u lost the word at %lx", self->id,
                (u64)&words[i]);
    progress();
    return pages * PAGE_BYTES;
}

static void report(u64 total)
{
    print("filled");
    for (u64 end = now() + linger_ticks; now() < end;)
        timer_nap(microseconds(100000));
    ok("cpus=%u bytes=%lu", machine.cpus, total);
}

PROGRAM("fill", setup, join, run, report);
