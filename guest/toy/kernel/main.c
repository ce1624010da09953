// From the first instruction to the program.
//
// One vCPU learns the machine and sets the program up. The rest then start as a tree, so that
// starting 4,096 takes a few dozen steps in a row and most of them stay within a node.

#include "kernel/sbi.h"

extern char entry[];

struct cpu boot_cpu; // Stands in for `self` until there is memory for the real ones.
static u32 boot_hart;

void boot(u64 hart, const void *device_tree)
{
    boot_hart = self->id = hart;
    self->timer_deadline = NEVER;
    trap_init();
    console_init();
    machine_discover(device_tree);
    pages_init();
    cpus_allocate();
    paging_init();
    timer_setup();
    program_setup();
}

static void start(u32 id)
{
    if (id == boot_hart)
        return;
    // Memory may hold anything at boot, and we may look here before the child has cleared it.
    cpu_table[id].cpu->mailbox.awaited = 0;
    fence();
    i64 error = sbi(SBI_HSM, SBI_HART_START, id, (u64)entry, 0, 0).error;
    require(!error, "vCPU %u did not start: SBI error %ld", id, error);
}

_Noreturn void cpu_main(u64 id)
{
    cpu_init(id);
    trap_init();
    paging_switch(kernel_table);
    timer_set(NEVER);
    ipi_init();
    interrupts_on();

    // Firmware may boot any hart, but the tree's root is vCPU 0.
    if (id == boot_hart)
        start(0);
    FOR_CHILDREN(child, id, machine.cpus)
    start(child);
    program_run();
}
