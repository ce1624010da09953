// Each vCPU's timer: the Sstc register where there is one, an SBI call otherwise.

#include "kernel/sbi.h"

static bool use_sstc;

void timer_setup(void)
{
    use_sstc = option_in("sstc", machine.sstc, 0, machine.sstc);
}

u64 microseconds(u64 count)
{
    return count * machine.ticks_per_second / 1000000;
}

static void arm(u64 deadline)
{
    if (use_sstc)
        csr_write(0x14d, deadline); // stimecmp
    else
        sbi(SBI_TIME, SBI_SET_TIMER, deadline, 0, 0, 0);
}

// Asks for handlers.timer at `deadline`. It is called until it sets a later one.
void timer_set(u64 deadline)
{
    self->timer_deadline = deadline;
    arm(deadline);
}

// Sleeps for `ticks`, or until an interrupt is pending.
void timer_nap(u64 ticks)
{
    bool were_on = interrupts_off();
    arm(MIN(now() + ticks, self->timer_deadline));
    wait_for_interrupt();
    arm(self->timer_deadline);
    interrupts_restore(were_on);
}
