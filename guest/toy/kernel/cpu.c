// Each vCPU's own memory: a stack and a `struct cpu`, on its own node.
//
// The booting vCPU only picks the addresses. The first to touch the pages is their owner.

#include "kernel/kernel.h"

_Static_assert(sizeof(struct cpu_info) == 32, "entry.S indexes cpu_table");

static u64 seed;

void cpus_allocate(void)
{
    seed = option("seed", 1);
    for (u32 id = 0; id < machine.cpus; id++) {
        u64 pages = STACK_PAGES + sizeof(struct cpu) / PAGE_BYTES;
        u8 *stack = pages_reserve(cpu_table[id].node, pages);
        cpu_table[id].cpu = (struct cpu *)(stack + STACK_PAGES * PAGE_BYTES);
    }
}

void cpu_init(u32 id)
{
    for (u64 offset = 0; offset < sizeof(struct cpu); offset += PAGE_BYTES)
        page_clear((u8 *)self + offset);
    self->id = id;
    self->node = cpu_table[id].node;
    self->random = mix(seed, id);
}

// vCPUs as a ring.
u32 cpu_after(u32 id, u64 distance)
{
    return (id + distance % machine.cpus) % machine.cpus;
}

u32 cpu_before(u32 id, u64 distance)
{
    return cpu_after(id, machine.cpus - distance % machine.cpus);
}
