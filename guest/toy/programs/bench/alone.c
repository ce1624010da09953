// alone: every vCPU adds random numbers to random words of its own memory, which must add up.

#include "programs/bench/bench.h"

enum { STEPS_PER_LOOK = 256 };

struct own {
    u64 *words;
    u64 added;
};

static u64 pages;

static void setup(void)
{
    pages = option_in("bytes", 64 << 10, PAGE_BYTES, NEVER) / PAGE_BYTES;
    window_setup();
}

static void join(void)
{
    u8 *bytes = pages_reserve(self->node, pages);
    for (u64 page = 0; page < pages; page++)
        page_clear(bytes + page * PAGE_BYTES);
    PRIVATE(struct own)->words = (u64 *)bytes;
}

static u64 run(u64 pass)
{
    (void)pass;
    struct own *own = PRIVATE(struct own);
    u64 words = pages * PAGE_BYTES / 8, steps = 0, sum = 0;
    window_open();
    for (; window_is_open(); steps += STEPS_PER_LOOK) {
        for (u32 i = 0; i < STEPS_PER_LOOK; i++) {
            u64 value = random();
            own->words[(value >> 32) * words >> 32] += value;
            own->added += value;
        }
    }
    window_close();
    for (u64 word = 0; word < words; word++)
        sum += own->words[word];
    require(sum == own->added, "cpu=%u added %lx and has %lx", self->id, own->added, sum);
    return steps;
}

static void report(u64 total)
{
    ok("cpus=%u steps=%lu", machine.cpus, total);
}

PROGRAM("alone", setup, join, run, report);
