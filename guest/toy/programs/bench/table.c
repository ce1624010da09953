// A table with an equal part on every node. The first word of each page is a count.

#include "programs/bench/bench.h"

static u8 *parts[MAX_NODES];
static u64 pages_each;

// vCPU 0, for a node that has none.
u32 first_cpu_of(u32 node)
{
    for (u32 id = 0; id < machine.cpus; id++)
        if (cpu_table[id].node == node)
            return id;
    return 0;
}

void table_setup(u64 pages)
{
    pages_each = MAX(pages / machine.nodes, 1ul);
    for (u32 node = 0; node < machine.nodes; node++)
        parts[node] = pages_reserve(node, pages_each);
}

void table_join(void)
{
    for (u32 node = 0; node < machine.nodes; node++)
        if (first_cpu_of(node) == self->id)
            for (u64 page = 0; page < pages_each; page++)
                page_clear(parts[node] + page * PAGE_BYTES);
}

// One of that node's pages, at random.
u64 *table_page(u32 node)
{
    return (u64 *)(parts[node] + random() % pages_each * PAGE_BYTES);
}

u64 table_total(void)
{
    u64 total = 0;
    for (u32 node = 0; node < machine.nodes; node++)
        for (u64 page = 0; page < pages_each; page++)
            total += ONCE(*(u64 *)(parts[node] + page * PAGE_BYTES));
    return total;
}
