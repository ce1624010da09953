// TLB shootdown: after changing a page table entry, make every vCPU forget the old one.
//
// One way asks the SBI. The other is how most kernels do it without help: post a request, interrupt
// every vCPU, and wait until all have acknowledged in memory. A sender takes interrupts while it
// waits, so senders cannot block each other.

#include "kernel/sbi.h"

// Apart from the acknowledgments, so that a request stays cached while they come in.
static struct {
    struct request {
        u64 number; // Written last. A vCPU that has not yet done this number owes a call.
        void (*action)(u64 argument);
        u64 argument;
        u32 sender;
    } slots[SHOOTDOWN_SLOTS];
} OWN_PAGE requests;

static struct {
    u32 taken;
    u32 unacknowledged;
} OWN_PAGE slots[SHOOTDOWN_SLOTS];

void shootdown_by_sbi(u64 address)
{
    fence();
    i64 error = sbi(SBI_RFENCE, SBI_REMOTE_SFENCE_VMA, 0, SBI_ALL_HARTS, address, PAGE_BYTES).error;
    require(!error, "a remote fence failed: SBI error %ld", error);
}

static void serve_requests(void)
{
    for (u32 slot = 0; slot < SHOOTDOWN_SLOTS; slot++) {
        struct request *request = &requests.slots[slot];
        u64 number = load_acquire(&request->number);
        if (number == self->shootdowns_done[slot])
            continue;
        self->shootdowns_done[slot] = number;
        u32 sender = request->sender;
        request->action(request->argument);
        if (atomic_add(&slots[slot].unacknowledged, -1) == 1)
            wake(sender);
    }
}

static void serve_vector(u32 vector)
{
    require(vector == VECTOR_SHOOTDOWN, "cpu=%u took vector %u, which nobody sent", self->id,
            vector);
    serve_requests();
}

void shootdown_setup(void)
{
    if (machine.vectors)
        handlers.vector = serve_vector;
    else
        handlers.software = serve_requests;
}

static u32 take_slot(void)
{
    u32 slot = self->id % SHOOTDOWN_SLOTS;
    for (u32 tries = 0; atomic_swap(&slots[slot].taken, 1); back_off(&tries))
        slot = (slot + 1) % SHOOTDOWN_SLOTS;
    return slot;
}

// Returns when every vCPU has done the action, in an interrupt handler.
void call_everywhere(void (*action)(u64 argument), u64 argument)
{
    u32 slot = take_slot();
    struct request *request = &requests.slots[slot];
    slots[slot].unacknowledged = machine.cpus;
    request->action = action;
    request->argument = argument;
    request->sender = self->id;
    store_release(&request->number, request->number + 1);

    for (u32 target = 0; target < machine.cpus; target++) {
        if (machine.vectors)
            vector_send(target, VECTOR_SHOOTDOWN);
        else
            ipi_send(target);
    }
    SLEEP_UNTIL(load_acquire(&slots[slot].unacknowledged) == 0);
    store_release(&slots[slot].taken, 0);
}

void shootdown_by_interrupt(u64 address)
{
    call_everywhere(tlb_flush_page, address);
}
