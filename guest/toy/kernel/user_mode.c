// With `user=1`, a program makes its racing accesses in user mode, which a machine may treat otherwise.
//
// User mode sees all of memory a second time, from HIGH. The kernel's code reaches its globals
// relative to the pc, so it runs there as it is. Only pointers that it loads need `for_user`.

#include "kernel/process.h"

enum { RA = 1, STACK_WORDS = 64 };

u64 user_offset;
extern char user_return[];

void user_mode_setup(void)
{
    if (!option_in("user", 0, 0, 1))
        return;
    require(machine.ram_end <= -HIGH, "too much memory for user=1");
    user_offset = HIGH;
    paging_map_memory(HIGH, machine.ram_end, PTE_U);
}

// Calls a function that uses neither `self` nor anything privileged. Without `user=1` this is a plain call.
void user_call(void (*function)(void *), void *argument)
{
    if (!user_offset) {
        function(argument);
        return;
    }
    u64 stack[STACK_WORDS] __attribute__((aligned(16)));
    struct context context = {.pc = (u64)for_user(function)};
    context.x[RA] = (u64)for_user(&user_return[0]);
    context.x[SP] = (u64)for_user(stack + STACK_WORDS);
    context.x[A0] = (u64)for_user(argument);

    bool were_on = interrupts_off();
    csr_write(scounteren, COUNTER_TIME);
    for (u64 cause = 0; cause != USER_CALL;) {
        interrupts_on(); // One that has ended the last run is still pending.
        interrupts_off();
        run_user(&context);
        cause = csr_read(scause);
        require(cause == USER_CALL || cause & CAUSE_INTERRUPT,
                "cpu=%u fault %lu in user mode at pc=%lx", self->id, cause, context.pc);
    }
    interrupts_restore(were_on);
}
