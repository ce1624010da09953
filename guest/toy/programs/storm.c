// storm: one node writes a great many pages, and then every vCPU reads them at once.
//
// The vCPUs of the node `writers` fill the pages, and then rewrite them for as long as it is calm,
// while the others check a page of their own. A byte on the console ends the calm. Each page is
// then read by one vCPU, in a scattered order, and must be as its writer last left it. A second
// calm follows, and a second byte ends the program.

#include "kernel/kernel.h"

enum { WORDS_PER_PAGE = PAGE_BYTES / 8, UART_STATUS = 5, UART_HAS_INPUT = 1 };
enum { PULSE_US = 100000, TIMED_US = 10000000, TEAM_RADIX = 4 };
// A prime above any number of pages, so that multiplying by it permutes them.
#define SCATTER 4294967311ul

struct reader {
    u64 *own_page, unreported, next_pulse;
};

struct results {
    u64 written; // Pages, counting each rewrite.
    struct histogram *waits;
};

// What the vCPUs of one node share. Teams form a tree, so that no count is fought over by all.
struct team {
    u64 steps, readers;
} OWN_PAGE;

static u64 seed, pages, pages_per_writer, pages_per_home;
static u32 first_writer, writers;
static u32 cpus_under[MAX_NODES]; // In a team and all below it.
static u64 *homes[MAX_NODES];
static struct team *teams[MAX_NODES];

static struct {
    u64 filled;
} OWN_PAGE totals;
static struct {
    u64 heard; // Bytes from the console.
} OWN_PAGE orders;

static u32 team_above(u32 node)
{
    return (node - 1) / TEAM_RADIX;
}

static void place_pages(u32 writing_node, bool at_home)
{
    u32 count = at_home ? 1 : MAX(machine.nodes - 1, 1u);
    pages_per_home = ROUND_UP(pages, count) / count;
    for (u32 i = 0; i < count; i++)
        homes[i] = pages_reserve((writing_node + !at_home + i) % machine.nodes, pages_per_home);
}

static void setup(void)
{
    static const char *const placements[] = {"elsewhere", "writers"};
    u32 writing_node = option_in("writers", 0, 0, machine.nodes - 1);
    for (u32 id = machine.cpus; id-- > 0;) {
        cpus_under[cpu_table[id].node]++;
        first_writer = cpu_table[id].node == writing_node ? id : first_writer;
    }
    writers = cpus_under[writing_node];
    for (u32 node = machine.nodes - 1; node > 0; node--)
        cpus_under[team_above(node)] += cpus_under[node];
    require(writers, "node %u has no vCPU", writing_node);
    u64 least = machine.cpus * (u64)PAGE_BYTES, bytes = option_in("bytes", 4 * least, least, NEVER);
    pages_per_writer = ROUND_UP(bytes, writers * (u64)PAGE_BYTES) / PAGE_BYTES / writers;
    pages = pages_per_writer * writers;
    seed = option("seed", 1);
    place_pages(writing_node, option_choice("home", placements, COUNT(placements), 1));
    for (u32 node = 0; node < machine.nodes; node++)
        teams[node] = page_alloc(node);
}

static u64 word_of(u64 key, u64 i)
{
    u64 product = key * (2 * i + 1);
    return (product ^ product >> 32) * key;
}

static u64 key_of(const u64 *page, u64 version)
{
    return mix(mix(seed, version), (u64)page) | 1;
}

static void write_page(u64 *page, u64 version)
{
    u64 key = key_of(page, version);
    for (u64 i = 0; i < WORDS_PER_PAGE; i++)
        page[i] = word_of(key, i);
}

static void check_page(const u64 *page, u64 version)
{
    u64 key = key_of(page, version);
    for (u64 i = 0; i < WORDS_PER_PAGE; i++)
        require(ONCE(page[i]) == word_of(key, i), "cpu=%u did not find version %lu at %lx",
                self->id, version, (u64)&page[i]);
}

static u64 *page_at(u64 number)
{
    return homes[number / pages_per_home] + number % pages_per_home * WORDS_PER_PAGE;
}

static void join(void)
{
    write_page(PRIVATE(struct reader)->own_page = pages_reserve(self->node, 1), 0);
    u64 bytes = ROUND_UP(sizeof(struct histogram), PAGE_BYTES);
    PUBLIC(struct results, self->id)->waits =
        memset(pages_reserve(self->node, bytes / PAGE_BYTES), 0, bytes);
}

static u64 add(u64 *counter, u64 amount)
{
    return __atomic_add_fetch(counter, amount, __ATOMIC_SEQ_CST);
}

// Steps go up to vCPU 0 by way of the teams, and it prints their sum and listens to the console.
static void count_steps(u64 steps)
{
    struct reader *me = PRIVATE(struct reader);
    me->unreported += steps;
    if (now() < me->next_pulse)
        return;
    me->next_pulse = now() + microseconds(PULSE_US);
    add(&teams[self->node]->steps, me->unreported);
    me->unreported = 0;
    if (self->node != 0 && cpu_table[self->id - 1].node != self->node)
        add(&teams[team_above(self->node)]->steps,
            __atomic_exchange_n(&teams[self->node]->steps, 0, __ATOMIC_SEQ_CST));
    if (self->id != 0)
        return;
    for (volatile u8 *uart = (u8 *)machine.uart; uart[UART_STATUS] & UART_HAS_INPUT; (void)*uart)
        add(&orders.heard, 1);
    print_numbered("pulse", "steps=%lu time_us=%lu", ONCE(teams[0]->steps),
                   now() / microseconds(1));
}

static bool is_writer(void)
{
    return self->id - first_writer < writers;
}

static void write_next_page(void)
{
    u64 *written = &PUBLIC(struct results, self->id)->written;
    u64 number = (self->id - first_writer) * pages_per_writer + *written % pages_per_writer;
    write_page(page_at(number), *written / pages_per_writer);
    ++*written;
}

static void fill(void)
{
    if (is_writer()) {
        for (u64 page = 0; page < pages_per_writer; page++, count_steps(1))
            write_next_page();
        add(&totals.filled, 1);
    }
    while (self->id == 0 && ONCE(totals.filled) < writers) {
        timer_nap(microseconds(PULSE_US));
        count_steps(0);
    }
    barrier();
}

static void be_calm(u64 number)
{
    if (self->id == 0)
        print_numbered("calm", "number=%lu", number);
    for (; ONCE(orders.heard) < number; count_steps(1)) {
        if (is_writer())
            write_next_page();
        else
            check_page(PRIVATE(struct reader)->own_page, 0);
    }
    barrier();
}

static void read_page(u64 number, u64 timed_until)
{
    u64 written = PUBLIC(struct results, first_writer + number / pages_per_writer)->written;
    u64 *page = page_at(number), began = now();
    (void)ONCE(*page);
    if (began < timed_until)
        histogram_add(PUBLIC(struct results, self->id)->waits, now() - began);
    check_page(page, (written - 1 - number % pages_per_writer) / pages_per_writer);
}

// The last vCPU to have checked its first page says so. The others do not wait for it.
static void count_reader(void)
{
    for (u32 node = self->node, count = 1; add(&teams[node]->readers, count) == cpus_under[node];
         count = cpus_under[node], node = team_above(node))
        if (node == 0)
            return print_numbered("reading", "cpus=%u", machine.cpus);
}

static u64 read_share(void)
{
    u64 read = 0, timed_until = now() + microseconds(TIMED_US);
    for (u64 turn = self->id; turn < pages; turn += machine.cpus, count_steps(1)) {
        read_page(turn * SCATTER % pages, timed_until);
        if (read++ == 0)
            count_reader();
    }
    barrier();
    return read;
}

static u64 run(u64 pass)
{
    require(pass == 0, "there is only one pass");
    fill();
    be_calm(1);
    u64 read = read_share();
    be_calm(2);
    return read;
}

static void report(u64 total)
{
    require(total == pages, "%lu of %lu pages were read", total, pages);
    struct histogram *waits = PUBLIC(struct results, 0)->waits;
    for (u32 id = 1; id < machine.cpus; id++)
        histogram_merge(waits, PUBLIC(struct results, id)->waits);
    histogram_print(waits);
    ok("cpus=%u bytes=%lu", machine.cpus, total * PAGE_BYTES);
}

PROGRAM("storm", setup, join, run, report);
