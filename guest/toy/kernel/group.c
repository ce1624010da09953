// A tree over a group of vCPUs, and the barrier that is built on it.
//
// A rank's parent is that rank with its lowest non-zero base-4 digit cleared. So every subtree is a
// run of neighbours, and few edges cross between nodes. A parent and a child meet in the child's
// mailbox, which nobody else touches: no page is ever wanted by more than two vCPUs.

#include "kernel/kernel.h"

enum { RADIX = 4 };

// The place of the lowest non-zero digit: the size of the subtree under `rank`.
static u32 subtree_size(u32 rank)
{
    u32 size = 1;
    while (size < MAX_CPUS && rank / size % RADIX == 0)
        size *= RADIX;
    return size;
}

static u32 parent_of(u32 rank)
{
    return rank - rank % (subtree_size(rank) * RADIX);
}

// The child of `rank` after `previous`, or MAX_CPUS if there is none.
u32 next_child(u32 rank, u32 previous)
{
    u32 child = previous == rank ? rank + 1 : previous + subtree_size(previous);
    return child < rank + subtree_size(rank) ? child : MAX_CPUS;
}

static u32 member(struct group group, u32 rank)
{
    return group.first + rank * group.stride;
}

// Waits until all members have called it, and gives each the sum of their values.
u64 group_sum(struct group group, u64 value)
{
    u32 rank = (self->id - group.first) / group.stride;
    FOR_CHILDREN(child, rank, group.size)
    {
        struct mailbox *mailbox = &cpu_table[member(group, child)].cpu->mailbox;
        SLEEP_UNTIL(load_acquire(&mailbox->awaited) == self->id + 1);
        value += mailbox->value;
    }
    if (rank != 0) {
        u32 parent = member(group, parent_of(rank));
        self->mailbox.value = value;
        store_release(&self->mailbox.awaited, parent + 1);
        wake(parent);
        SLEEP_UNTIL(load_acquire(&self->mailbox.awaited) == 0);
        value = self->mailbox.value;
    }
    FOR_CHILDREN(child, rank, group.size)
    {
        struct mailbox *mailbox = &cpu_table[member(group, child)].cpu->mailbox;
        mailbox->value = value;
        store_release(&mailbox->awaited, 0);
        wake(member(group, child));
    }
    return value;
}

void barrier(void)
{
    group_sum(EVERYONE, 0);
}
