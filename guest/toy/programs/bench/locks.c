// The locks of `contend` as a library would have them: taking one, waiting and giving it back are
// all calls, and the wait reads a setting from another page.

#include "programs/bench/bench.h"

static __attribute__((noinline)) void wait_for_change(u32 *word, u32 old)
{
    spin_on(word, old, machine.zawrs);
}

void test_and_set_lock(u32 *held)
{
    while (atomic_swap(held, 1))
        while (ONCE(*held))
            wait_for_change(held, 1);
}

void test_and_set_unlock(u32 *held)
{
    store_release(held, 0);
}

void ticket_lock(struct tickets *tickets)
{
    u32 ticket = atomic_add(&tickets->next, 1);
    for (u32 serving; (serving = load_acquire(&tickets->serving)) != ticket;)
        wait_for_change(&tickets->serving, serving);
}

void ticket_unlock(struct tickets *tickets)
{
    store_release(&tickets->serving, ONCE(tickets->serving) + 1);
}
