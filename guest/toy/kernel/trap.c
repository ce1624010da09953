// Interrupts and faults in the kernel.
//
// An interrupt is taken before its handler runs, so one that is sent meanwhile traps again. A fault
// ends the guest with a verdict, unless it came during attempt().

#include "kernel/kernel.h"

extern char kernel_vector[];

struct handlers handlers;

void trap_init(void)
{
    csr_write(stvec, kernel_vector);
    csr_write(sie, 1 << INTERRUPT_SOFTWARE | 1 << INTERRUPT_TIMER | 1 << INTERRUPT_EXTERNAL);
}

static void take_software(void)
{
    csr_clear(sip, 1 << INTERRUPT_SOFTWARE);
    fence();
    if (handlers.software)
        handlers.software();
}

// Naps run with interrupts off and put the deadline back, so this is the program's own timer.
static void take_timer(void)
{
    if (handlers.timer)
        handlers.timer();
    else
        timer_set(NEVER);
}

// The interrupt file and the PLIC share one line.
static void take_external(void)
{
    u32 vector = vector_claim();
    if (vector) {
        require(handlers.vector, "cpu=%u took vector %u, which nobody sent", self->id, vector);
        handlers.vector(vector);
    } else if (handlers.device) {
        handlers.device();
    }
}

static void take_fault(u64 cause)
{
    require(self->recovery, "cpu=%u fault %lu at pc=%lx value=%lx", self->id, cause, csr_read(sepc),
            csr_read(stval));
    self->fault = cause;
    __builtin_longjmp(self->recovery, 1);
}

void kernel_trap(void)
{
    u64 cause = csr_read(scause);
    if (cause == (CAUSE_INTERRUPT | INTERRUPT_SOFTWARE))
        take_software();
    else if (cause == (CAUSE_INTERRUPT | INTERRUPT_TIMER))
        take_timer();
    else if (cause == (CAUSE_INTERRUPT | INTERRUPT_EXTERNAL))
        take_external();
    else
        take_fault(cause);
}

// Runs something that may fault. Returns the fault's cause, or 0 if there was none.
u64 attempt(void (*action)(u64 argument), u64 argument)
{
    void *recovery[5];
    volatile bool were_on = interrupts_off();
    self->fault = 0;
    self->recovery = recovery;
    if (!__builtin_setjmp(recovery))
        action(argument);
    self->recovery = NULL;
    interrupts_restore(were_on);
    return self->fault;
}
