// Making, running and destroying processes.
//
// A process has one thread, and a vCPU flushes its TLB whenever it changes address space. So a
// process can move between vCPUs, or be destroyed, with no shootdown.

#include "kernel/process.h"

extern char user_start[], user_end[];
void run_context(struct context *context);

_Static_assert(USER_CODE == HIGH, "a process has the upper half");

// Maps a new page of zeros, which the process then owns.
void *process_add_page(struct process *process, u64 address, u64 permissions)
{
    void *page = page_alloc(self->node);
    *table_entry(process->table, address, true) = entry_for(page, permissions | PTE_U);
    return page;
}

struct process *process_create(void (*main)(u64), u64 argument)
{
    struct process *process = page_alloc(self->node);
    process->table = table_create();
    for (char *page = user_start; page < user_end; page += PAGE_BYTES)
        *table_entry(process->table, USER_CODE + (page - user_start), true) =
            entry_for(page, PTE_R | PTE_X | PTE_U);
    process->stop = process_add_page(process, USER_STOP, PTE_R);
    process_add_page(process, USER_STACK, PTE_R | PTE_W);

    process->context.pc = USER_CODE + ((char *)main - user_start);
    process->context.x[SP] = USER_STACK + PAGE_BYTES;
    process->context.x[A0] = argument;
    return process;
}

void process_destroy(struct process *process)
{
    for (u64 at = USER_STOP; at < USER_HEAP + process->heap_pages * PAGE_BYTES; at += PAGE_BYTES) {
        u64 *entry = table_entry(process->table, at, false);
        if (entry && *entry)
            page_free(entry_page(*entry));
    }
    table_destroy(process->table);
    page_free(process);
}

static enum ending handle_trap(struct process *process, u64 cause, u64 address)
{
    if (cause == (CAUSE_INTERRUPT | INTERRUPT_TIMER))
        return PREEMPTED;
    if (cause & CAUSE_INTERRUPT) {
        interrupts_on(); // It is still pending, and the kernel's own handler takes it.
        interrupts_off();
        return self->timer_deadline == NEVER ? PREEMPTED : RUNNING; // It may take the timer too.
    }
    if (cause == USER_CALL)
        return system_call(process);
    if ((cause == LOAD_PAGE_FAULT || cause == STORE_PAGE_FAULT) && heap_fault(process, address))
        return RUNNING;
    process->result = cause;
    return KILLED;
}

// Runs in user mode until the next trap. Interrupts must be off.
void run_user(struct context *context)
{
    csr_set(sstatus, SSTATUS_FS);
    csr_clear(sstatus, SSTATUS_SPP | SSTATUS_SPIE);
    run_context(context);
}

// Runs the process for at most one time slice.
enum ending process_run(struct process *process, u64 slice_ticks)
{
    bool were_on = interrupts_off();
    paging_switch(process->table);
    asm volatile("fence.i" ::: "memory");
    timer_set(now() + slice_ticks);

    enum ending ending = RUNNING;
    while (ending == RUNNING) {
        run_user(&process->context);
        ending = handle_trap(process, csr_read(scause), csr_read(stval));
    }

    timer_set(NEVER);
    paging_switch(kernel_table);
    interrupts_restore(were_on);
    return ending;
}
