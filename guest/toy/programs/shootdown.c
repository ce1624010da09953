// shootdown: once a shootdown has returned, no vCPU uses the old mapping.
//
// Each round, a few senders at once each point a virtual page at its other frame, shoot the old
// mapping down, and then poison the old frame. Every vCPU has the old mapping in its TLB, and must
// never read poison. In some rounds the targets keep reading meanwhile, and in others they sleep.

#include "kernel/kernel.h"

enum method { SBI, INTERRUPT, NONE, ALL };
static const char *const method_names[] = {"sbi", "interrupt", "none", "all"};

enum { MAX_SENDERS = 16 };
#define POISON (0xdeadul << 48)

// Frame g % 2 holds the number g while generation g is mapped.
static u64 *frames[MAX_SENDERS][2];
static struct {
    u64 generation; // Whose shootdown has returned.
} OWN_PAGE finished[MAX_SENDERS];

static u64 rounds, senders;
static enum method chosen;

static u64 window_address(u32 window)
{
    return HIGH + window * PAGE_BYTES;
}

static void map_generation(u32 window, u64 generation)
{
    u64 *frame = frames[window][generation % 2];
    ONCE(*frame) = generation;
    u64 *entry = table_entry(kernel_table, window_address(window), true);
    store_release(entry, entry_for(frame, PTE_R));
}

static void setup(void)
{
    rounds = option("rounds", 40);
    senders = MIN(option_in("senders", 2, 1, MAX_SENDERS), machine.cpus);
    chosen = option_choice("method", method_names, COUNT(method_names), ALL);
    shootdown_setup();
    for (u32 window = 0; window < senders; window++) {
        for (u32 i = 0; i < 2; i++)
            frames[window][i] = page_alloc(mix(window, i) % machine.nodes);
        map_generation(window, 0);
    }
}

static void replace_mapping(u32 window, u64 generation)
{
    enum method method = chosen == ALL ? generation % 2 : chosen;
    map_generation(window, generation);
    if (method == SBI)
        shootdown_by_sbi(window_address(window));
    else if (method == INTERRUPT)
        shootdown_by_interrupt(window_address(window));
    store_release(frames[window][(generation - 1) % 2], POISON);
    store_release(&finished[window].generation, generation);
}

// Returns whether every window has reached `generation`.
static bool check_windows(u64 generation)
{
    bool all_finished = true;
    for (u32 window = 0; window < senders; window++) {
        u64 least = load_acquire(&finished[window].generation);
        u64 found = *(volatile u64 *)window_address(window);
        require(least <= found && found <= generation,
                "cpu=%u read %lx through window %u after the shootdown for generation %lu",
                self->id, found, window, least);
        all_finished &= least == generation;
    }
    return all_finished;
}

static u64 run(u64 pass)
{
    u64 sent = 0;
    for (u64 generation = pass * rounds + 1; generation <= (pass + 1) * rounds; generation++) {
        check_windows(generation - 1);
        barrier();
        for (u32 window = 0; window < senders; window++) {
            if (self->id == cpu_after(window * machine.cpus / senders, mix(generation, 0))) {
                replace_mapping(window, generation);
                sent++;
            }
        }
        if (generation % 4 < 2)
            POLL_UNTIL(check_windows(generation));
        barrier();
        require(check_windows(generation), "cpu=%u missed generation %lu", self->id, generation);
        progress();
    }
    return sent;
}

static void report(u64 total)
{
    ok("cpus=%u method=%s shootdowns=%lu", machine.cpus, method_names[chosen], total);
}

PROGRAM("shootdown", setup, NULL, run, report);
