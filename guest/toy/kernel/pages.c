// Physical memory, by NUMA node.
//
// Free memory is never touched, so a guest of any size boots at once. A node's pool lives in that
// node's first page. A node that has run out borrows from the next: where a page lives changes
// speed, never an answer.

#include "kernel/kernel.h"

struct free_page {
    struct free_page *next;
};

struct pool {
    struct spinlock lock;
    struct free_page *freed; // Guarded by the lock.
    u64 untouched;           // Guarded by the lock. The first address never handed out.
};

// One range of addresses for each node, or none.
static struct {
    struct pool *pool;
    u64 end;
} nodes[MAX_NODES];

// Of several ranges on one node, the largest is used.
void pages_add(u32 node, u64 start, u64 end)
{
    start = ROUND_UP(start, PAGE_BYTES);
    if (start + PAGE_BYTES < end && end - start > nodes[node].end - (u64)nodes[node].pool) {
        nodes[node].pool = (struct pool *)start;
        nodes[node].end = end;
    }
}

// The first write to free memory, so it waits until the device tree has been read.
void pages_init(void)
{
    for (u32 node = 0; node < machine.nodes; node++)
        if (nodes[node].pool)
            *nodes[node].pool = (struct pool){.untouched = (u64)nodes[node].pool + PAGE_BYTES};
}

static void *take(u32 node, u64 count)
{
    struct pool *pool = nodes[node].pool;
    if (!pool)
        return NULL;
    void *pages = NULL;
    lock(&pool->lock);
    if (count == 1 && pool->freed) {
        pages = pool->freed;
        pool->freed = pool->freed->next;
    } else if (count <= (nodes[node].end - pool->untouched) / PAGE_BYTES) {
        pages = (void *)pool->untouched;
        pool->untouched += count * PAGE_BYTES;
    }
    unlock(&pool->lock);
    return pages;
}

// Contiguous pages, untouched, with any content.
void *pages_reserve(u32 node, u64 count)
{
    for (u32 i = 0; i < machine.nodes; i++) {
        void *pages = take((node + i) % machine.nodes, count);
        if (pages)
            return pages;
    }
    wrong("out of memory: no node has %lu more pages", count);
}

// One page of zeros.
void *page_alloc(u32 node)
{
    void *page = pages_reserve(node, 1);
    page_clear(page);
    return page;
}

void page_free(void *page)
{
    u32 node = 0;
    while ((u64)page < (u64)nodes[node].pool || (u64)page >= nodes[node].end)
        node++;
    struct pool *pool = nodes[node].pool;
    lock(&pool->lock);
    ((struct free_page *)page)->next = pool->freed;
    pool->freed = page;
    unlock(&pool->lock);
}

void page_clear(void *page)
{
    if (!machine.zicboz) {
        memset(page, 0, PAGE_BYTES);
        return;
    }
    for (u8 *line = page; line < (u8 *)page + PAGE_BYTES; line += LINE_BYTES)
        asm volatile(".insn i 0x0f, 2, x0, %0, 4" ::"r"(line) : "memory"); // cbo.zero
}
