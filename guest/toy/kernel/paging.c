// Page tables, Sv39 or Sv48.
//
// The lower half of every address space maps physical addresses to themselves in 1 GiB pages, for
// the kernel alone. The upper half, from HIGH, holds a process's pages or a program's experiments.
// Entries are made with A and D set, so a page walk never writes to a table that others read.

#include "kernel/kernel.h"

enum { ENTRIES = 512, GIGAPAGE_LEVEL = 2, MODE_SV39 = 8 };
#define GIGAPAGE_BYTES (1ul << 30)

u64 *kernel_table;
static u32 top_level;

u64 entry_for(const void *page, u64 permissions)
{
    return (u64)page >> 12 << 10 | permissions | PTE_V | PTE_A | PTE_D;
}

void *entry_page(u64 entry)
{
    return (void *)(entry >> 10 << 12);
}

static u64 *walk(u64 *table, u64 address, u32 leaf_level, bool create)
{
    for (u32 level = top_level;; level--) {
        u64 *entry = &table[(address >> (12 + 9 * level)) % ENTRIES];
        if (level == leaf_level)
            return entry;
        if (!(*entry & PTE_V)) {
            if (!create)
                return NULL;
            *entry = (u64)page_alloc(self->node) >> 12 << 10 | PTE_V;
        }
        table = entry_page(*entry);
    }
}

// The entry for the 4 KiB page at `address`, which is HIGH or above.
u64 *table_entry(u64 *table, u64 address, bool create)
{
    return walk(table, address, 0, create);
}

// Maps the physical addresses below `end` from `address` on, in the kernel's table.
void paging_map_memory(u64 address, u64 end, u64 permissions)
{
    for (u64 at = 0; at < end; at += GIGAPAGE_BYTES)
        *walk(kernel_table, address + at, GIGAPAGE_LEVEL, true) =
            entry_for((void *)at, permissions | PTE_R | PTE_W | PTE_X);
}

void paging_init(void)
{
    bool sv48 = option_in("sv48", machine.sv48, 0, machine.sv48);
    top_level = sv48 ? 3 : 2;
    require(sv48 || machine.ram_end <= ENTRIES / 2 * GIGAPAGE_BYTES, "too much memory for Sv39");
    kernel_table = page_alloc(0);
    // One page more than there is, so that a program can reach past the end of memory.
    paging_map_memory(0, machine.ram_end + GIGAPAGE_BYTES, 0);
}

void paging_switch(const u64 *table)
{
    csr_write(satp, (u64)(MODE_SV39 + top_level - 2) << 60 | (u64)table >> 12);
    tlb_flush_all();
}

// An address space with the kernel's lower half and an empty upper half.
u64 *table_create(void)
{
    return memcpy(page_alloc(self->node), kernel_table, PAGE_BYTES / 2);
}

static void free_tables(u64 *table, u32 level, u32 first)
{
    for (u32 i = first; level > 0 && i < ENTRIES; i++)
        if (table[i] & PTE_V)
            free_tables(entry_page(table[i]), level - 1, 0);
    page_free(table);
}

// Frees the tables, but not the pages that they map.
void table_destroy(u64 *table)
{
    free_tables(table, top_level, ENTRIES / 2);
}
