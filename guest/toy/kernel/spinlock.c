// The kernel's lock. Its holder takes no interrupts, so handlers may lock too. Waiters only read,
// which lets them all keep a copy of the page until the lock is released.

#include "kernel/kernel.h"

void lock(struct spinlock *spinlock)
{
    bool were_on = interrupts_off();
    u32 tries = 0;
    while (atomic_swap(&spinlock->held, 1)) {
        do
            back_off(&tries);
        while (ONCE(spinlock->held));
    }
    spinlock->interrupts_were_on = were_on;
}

void unlock(struct spinlock *spinlock)
{
    bool were_on = spinlock->interrupts_were_on;
    store_release(&spinlock->held, 0);
    interrupts_restore(were_on);
}
