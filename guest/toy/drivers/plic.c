// Device interrupts, through the PLIC, and waiting for them.
//
// They go to the last vCPU, the one furthest from the first, which wakes whoever is waiting. A
// program uses one device. Until that is set up, or on a board without a PLIC, it is polled.

#include "drivers/virtio.h"

enum { PRIORITY = 0, ENABLE = 0x2000, THRESHOLD = 0x200000, CLAIM = 0x200004 };
enum { ENABLE_STRIDE = 0x80, CONTEXT_STRIDE = 0x1000 };

#define PLIC(offset) (*(volatile u32 *)(machine.plic + (offset)))

static struct virtio *source;
static u32 context;

static void take_interrupt(void)
{
    u32 irq = PLIC(CLAIM + context * CONTEXT_STRIDE);
    if (!irq)
        return; // The line had not dropped yet.
    require(irq == source->irq, "cpu=%u claimed interrupt %u, which is not enabled", self->id, irq);
    u32 reasons = VIRTIO_REGISTER(source, VIRTIO_INTERRUPT_STATUS);
    VIRTIO_REGISTER(source, VIRTIO_INTERRUPT_ACKNOWLEDGE) = reasons;
    PLIC(CLAIM + context * CONTEXT_STRIDE) = irq;
    fence();
    for (u32 i = 0; i < MAX_SLEEPERS; i++) {
        u32 sleeper = ONCE(source->sleepers[i]);
        if (sleeper)
            wake(sleeper - 1);
    }
}

// Called on every vCPU as it joins, since firmware resets a vCPU's context when it starts it.
void plic_join(struct virtio *device)
{
    if (!machine.plic || self->id != machine.cpus - 1)
        return;
    source = device;
    context = cpu_table[self->id].plic_context;
    handlers.device = take_interrupt;
    fence(); // An interrupt may be waiting already.
    PLIC(PRIORITY + 4 * device->irq) = 1;
    PLIC(ENABLE + context * ENABLE_STRIDE + device->irq / 32 * 4) = 1 << device->irq % 32;
    PLIC(THRESHOLD + context * CONTEXT_STRIDE) = 0;
}

// Waits for something that the device will interrupt for. `sleeper` is a place that is the
// caller's.
void plic_wait(struct virtio *device, u32 sleeper, bool (*done)(void *), void *argument)
{
    if (device != source) {
        POLL_UNTIL(done(argument));
        return;
    }
    atomic_swap(&device->sleepers[sleeper], self->id + 1);
    SLEEP_UNTIL(done(argument));
    ONCE(device->sleepers[sleeper]) = 0;
}
