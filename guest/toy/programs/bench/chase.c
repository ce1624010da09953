// chase: one vCPU reads pages whose home is another node, each once, and times each.
//
// The pages form one random cycle, and only a page says which comes next, so nothing can be fetched
// ahead. Every line of a page is read and checked, so nothing less than the page will do.

#include "programs/bench/bench.h"

// For each page: time for the machine to finish saving what was written.
enum { SETTLE_US_PER_PAGE = 50 };
enum { WORDS = PAGE_BYTES / 8, WORDS_PER_LINE = LINE_BYTES / 8, NEXT = 0 };

static u64 (*pages)[WORDS];
static u64 count;
static u32 writer, reader;
static struct histogram OWN_PAGE times;

static void setup(void)
{
    count = option_in("pages", 256, 1, NEVER);
    writer = first_cpu_of(machine.nodes - 1);
    reader = first_cpu_of((machine.nodes - 1) / 2);
    pages = pages_reserve(machine.nodes - 1, count);
}

// Sattolo's shuffle, which leaves a single cycle.
static void write_cycle(u64 pass)
{
    for (u64 page = 0; page < count; page++) {
        u64 other = page ? random() % page : 0, stamp = mix(pass, page);
        pages[page][NEXT] = pages[other][NEXT];
        pages[other][NEXT] = page;
        for (u64 word = NEXT + 1; word < WORDS; word++)
            pages[page][word] = stamp * word;
    }
}

static void follow_cycle(u64 pass)
{
    u64 page = 0;
    for (u64 step = 1; step <= count; step++) {
        u64 stamp = mix(pass, page), differences = 0, before = now();
        u64 next = ONCE(pages[page][NEXT]);
        for (u64 word = NEXT + 1; word < WORDS; word += WORDS_PER_LINE)
            differences |= ONCE(pages[page][word]) ^ stamp * word;
        histogram_add(&times, now() - before);
        require(!differences && next < count && (next == 0) == (step == count),
                "page %lu is not as it was written", page);
        page = next;
    }
}

static u64 run(u64 pass)
{
    if (self->id == writer)
        write_cycle(pass);
    barrier();
    if (self->id != reader)
        return 0;
    for (u64 time, end = now() + microseconds(SETTLE_US_PER_PAGE * count); (time = now()) < end;)
        timer_nap(end - time);
    print("begin lead_us=0");
    follow_cycle(pass);
    print("end");
    return count;
}

static void report(u64 total)
{
    histogram_print(&times);
    ok("cpus=%u pages=%lu", machine.cpus, total);
}

PROGRAM("chase", setup, NULL, run, report);
