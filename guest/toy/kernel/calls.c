// System calls, and the heap, whose pages appear when they are first touched.
//
// A process's pointers are looked up in its page table, never followed.

#include "kernel/process.h"

// Whether the fault was a first touch of the heap, which can now be tried again.
bool heap_fault(struct process *process, u64 address)
{
    if (address < USER_HEAP || address >= USER_HEAP + process->heap_pages * PAGE_BYTES)
        return false;
    require(!*table_entry(process->table, address, true), "a fault on a mapped page: %lx", address);
    process_add_page(process, address, PTE_R | PTE_W);
    tlb_flush_page(address);
    return true;
}

static const u8 *user_byte(struct process *process, u64 address)
{
    if (address < USER_CODE)
        return NULL;
    u64 *entry = table_entry(process->table, address, false);
    if (!entry || !*entry)
        return heap_fault(process, address) ? user_byte(process, address) : NULL;
    return (u8 *)entry_page(*entry) + address % PAGE_BYTES;
}

static u64 grow(struct process *process, u64 pages)
{
    if (pages > USER_HEAP_PAGES - process->heap_pages)
        return CALL_FAILED;
    u64 start = USER_HEAP + process->heap_pages * PAGE_BYTES;
    process->heap_pages += pages;
    return start;
}

static u64 sum(struct process *process, u64 address, u64 bytes)
{
    u64 total = 0;
    const u8 *byte = NULL;
    for (u64 i = 0; i < bytes; i++, byte++) {
        if ((u64)byte % PAGE_BYTES == 0 && !(byte = user_byte(process, address + i)))
            return CALL_FAILED;
        total += *byte;
    }
    return total;
}

enum ending system_call(struct process *process)
{
    u64 *x = process->context.x;
    process->context.pc += 4;
    switch (x[A7]) {
    case CALL_EXIT:
        process->result = x[A0];
        return EXITED;
    case CALL_YIELD:
        x[A0] = 0;
        return YIELDED;
    case CALL_GROW:
        x[A0] = grow(process, x[A0]);
        return RUNNING;
    case CALL_SUM:
        x[A0] = sum(process, x[A0], x[A1]);
        return RUNNING;
    default:
        x[A0] = CALL_FAILED;
        return RUNNING;
    }
}
