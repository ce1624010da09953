// Waiting without burning the host's time.
//
// The vCPU that we wait for may need our host core, so no wait spins for long. A sleeper is woken
// by an SBI IPI. A program that counts those sets `ipis_reserved`, and sleepers then poll instead.

#include "kernel/kernel.h"

enum { SPINS = 16, SHORTEST_NAP_US = 20 };

bool ipis_reserved;

void wake(u32 target)
{
    if (!ipis_reserved && target != self->id)
        ipi_send(target);
}

// One turn of SLEEP_UNTIL. Interrupts are off, so one that came after the condition was tested is
// still pending, and ends the sleep at once.
void doze(u32 *tries)
{
    if (ipis_reserved)
        back_off(tries);
    else
        wait_for_interrupt();
    interrupts_on();
    interrupts_off();
}

// One turn of POLL_UNTIL. The longest nap grows with the machine, to bound all vCPUs' polls
// together.
void back_off(u32 *tries)
{
    if (++*tries <= SPINS) {
        pause();
        return;
    }
    u64 nap_us = (u64)SHORTEST_NAP_US << MIN((*tries - SPINS) / 2, 16u);
    timer_nap(microseconds(MIN(nap_us, 1000ul + 50 * machine.cpus)));
}
