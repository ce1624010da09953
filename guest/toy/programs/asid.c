// asid: a vCPU that has flushed its own TLB finds no old mapping in an address space used again.
//
// This is what Linux does when its ASIDs roll over. Every vCPU has run in a space before, and has
// left it, flushed, and run other processes. A new process then gets the same ASID and root page.
// It moves from one vCPU to the next, and replaces a mapping before each move, with a local fence.
// So each vCPU enters the space with no fence but its own old one, and must see the new mapping:
// what other harts have cached is not its to use.

#include "kernel/kernel.h"

enum { ASID_SHIFT = 44, MODE_SHIFT = 60, SPACES = 14, LOOKS = 4, NAP_US = 50 };
#define POISON (0xdeadul << 48)

// Frame g % 2 holds the number g while generation g is mapped at HIGH.
static u64 *frames[2];
// The first is the moving process's, and the rest are the other processes'.
static u64 *tables[SPACES];
static u64 rounds;
static struct {
    u64 generation;
} OWN_PAGE mapped;

static void enter_unfenced(u64 space)
{
    u64 mode = csr_read(satp) >> MODE_SHIFT << MODE_SHIFT;
    csr_write(satp, mode | (space + 1) << ASID_SHIFT | (u64)tables[space] >> 12);
}

static void setup(void)
{
    rounds = option("rounds", 10);
    for (u32 space = 0; space < SPACES; space++)
        tables[space] = table_create();
    for (u32 i = 0; i < COUNT(frames); i++)
        frames[i] = page_alloc(i % machine.nodes);
    *table_entry(tables[0], HIGH, true) = entry_for(frames[0], PTE_R);
}

// The naps, here and below, let a vCPU that has no core of its own be moved about.
static void run_other_processes(void)
{
    for (u32 i = 0; i < 2 * SPACES; i++) {
        enter_unfenced(1 + random() % (SPACES - 1));
        timer_nap(microseconds(NAP_US));
    }
}

static void run_moving_process(u64 generation)
{
    enter_unfenced(0);
    for (u32 look = 0; look < LOOKS; look++) {
        u64 found = *(volatile u64 *)HIGH;
        require(found == generation, "cpu=%u read %lx in generation %lu, having flushed its TLB",
                self->id, found, generation);
        timer_nap(microseconds(NAP_US));
    }
    u64 *next = frames[(generation + 1) % 2];
    ONCE(*next) = generation + 1;
    store_release(table_entry(tables[0], HIGH, false), entry_for(next, PTE_R));
    tlb_flush_page(HIGH);
    store_release(frames[generation % 2], POISON);
    store_release(&mapped.generation, generation + 1);
}

static u64 run(u64 pass)
{
    for (u64 round = pass * rounds; round < (pass + 1) * rounds; round++) {
        u64 turn = round * machine.cpus + self->id;
        paging_switch(kernel_table);
        barrier();
        run_other_processes();
        barrier();
        POLL_UNTIL(load_acquire(&mapped.generation) == turn);
        run_moving_process(turn);
        barrier();
        progress();
    }
    return rounds;
}

static void report(u64 total)
{
    ok("cpus=%u moves=%lu", machine.cpus, total);
}

PROGRAM("asid", setup, NULL, run, report);
