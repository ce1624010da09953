// What the programs of spanvm-bench share. They report speeds, but their verdicts depend on none.
#pragma once

#include "kernel/kernel.h"

// window.c: a stretch of `ms` milliseconds that is the same for all vCPUs, between the lines
// "begin" and "end", which the host times.
void window_setup(void);
void window_open(void);
void window_close(void);
static inline bool window_is_open(void)
{
    return ONCE(self->timer_deadline) != NEVER;
}

// table.c: pages on every node, each with a count, for work that misses.
void table_setup(u64 pages);
void table_join(void);
u64 *table_page(u32 node);
u64 table_total(void);
u32 first_cpu_of(u32 node);

// locks.c
struct tickets {
    u32 next, serving;
};
void test_and_set_lock(u32 *held);
void test_and_set_unlock(u32 *held);
void ticket_lock(struct tickets *tickets);
void ticket_unlock(struct tickets *tickets);
