// unmap: times shootdowns, one after another, from each node in turn.
//
// A sender points a virtual page at its other frame, shoots the old mapping down, and poisons the
// old frame. Then it has every vCPU read through the mapping, which checks that the old one is gone
// and leaves the new one in its TLB for the next round. Only the shootdown is timed.
//
// Loaders meanwhile fill whole pages with noise as fast as they can: half of them pages on any
// node, which keeps pages moving, and half pages on their own, which gives the machine the most to
// save.

#include "programs/bench/bench.h"

enum method { SBI, INTERRUPT, NONE };
static const char *const method_names[] = {"sbi", "interrupt", "none"};

enum { PULSE_US = 20000 };
#define POISON (0xdeadul << 48)

// Guarded by the turn.
static struct {
    u64 generation, last_pulse;
    struct histogram times;
} OWN_PAGE record;

struct inbox {
    bool has_turn;
};

static u64 *frames[2]; // Frame g % 2 holds the number g while generation g is mapped.
static u32 senders[MAX_NODES];
static u64 loaders;
static bool pulse;
static enum method method;

static void map_generation(u64 generation)
{
    ONCE(*frames[generation % 2]) = generation;
    store_release(table_entry(kernel_table, HIGH, true), entry_for(frames[generation % 2], PTE_R));
}

static void setup(void)
{
    method = option_choice("method", method_names, COUNT(method_names), SBI);
    loaders = option("loaders", 0);
    pulse = option_in("pulse", 0, 0, 1);
    for (u32 node = 0; node < machine.nodes; node++)
        senders[node] = first_cpu_of(node);
    for (u32 i = 0; i < 2; i++)
        frames[i] = page_alloc(mix(i, 0) % machine.nodes);
    map_generation(0);
    shootdown_setup();
    window_setup();
    table_setup(option("bytes", 1 << 20) / PAGE_BYTES);
}

static void check_mapping(u64 generation)
{
    u64 found = *(volatile u64 *)HIGH;
    require(found == generation, "cpu=%u read %lx after the shootdown for generation %lu", self->id,
            found, generation);
}

static void replace_mapping(void)
{
    u64 generation = ++record.generation;
    map_generation(generation);
    u64 before = now();
    if (method == SBI)
        shootdown_by_sbi(HIGH);
    else if (method == INTERRUPT)
        shootdown_by_interrupt(HIGH);
    u64 after = now();
    histogram_add(&record.times, after - before);
    store_release(frames[(generation - 1) % 2], POISON);
    call_everywhere(check_mapping, generation);
    if (pulse && after - record.last_pulse >= microseconds(PULSE_US)) {
        print("pulse generation=%lu", generation);
        record.last_pulse = after;
    }
}

static void take_turns(void)
{
    struct inbox *inbox = PUBLIC(struct inbox, self->id);
    u32 next = senders[(self->node + 1) % machine.nodes];
    for (;;) {
        SLEEP_UNTIL(load_acquire(&inbox->has_turn) || !window_is_open());
        if (!window_is_open())
            return;
        inbox->has_turn = false;
        replace_mapping();
        store_release(&PUBLIC(struct inbox, next)->has_turn, true);
        wake(next);
    }
}

// Returns how many pages it filled.
static u64 load(bool anywhere)
{
    u64 filled = 0;
    for (; window_is_open(); filled++) {
        u64 *page = table_page(anywhere ? random() % machine.nodes : self->node), noise = random();
        atomic_add(page, 1);
        for (u32 word = 1; word < PAGE_BYTES / 8; word++)
            ONCE(page[word]) = noise *= 0x9e3779b97f4a7c15ul;
    }
    return filled;
}

static u64 run(u64 pass)
{
    u64 rank = self->id - senders[self->node], filled = 0;
    if (pass == 0) {
        check_mapping(0);
        PUBLIC(struct inbox, self->id)->has_turn = self->id == 0;
        barrier();
    }
    window_open();
    if (rank == 0)
        take_turns();
    else if (rank <= loaders)
        filled = load(rank % 2);
    else
        timer_set(NEVER);
    window_close();
    return filled;
}

static void report(u64 filled)
{
    u64 total = table_total();
    require(total == filled, "the table has %lu of %lu", total, filled);
    histogram_print(&record.times);
    ok("cpus=%u method=%s shootdowns=%lu pages_filled=%lu", machine.cpus, method_names[method],
       record.generation, filled);
}

PROGRAM("unmap", setup, table_join, run, report);
