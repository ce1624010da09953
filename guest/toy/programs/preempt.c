// preempt: processes that never give up their vCPU lose it to the timer, and move to another vCPU
// after every slice with their registers and memory intact.
//
// Each vCPU passes processes to one other, so each gets exactly as many as it gives.

#include "kernel/process.h"

struct queue {
    struct spinlock lock;
    struct process *head, *tail; // Guarded by the lock.
};

static u64 processes, slices, slice_ticks;

static void setup(void)
{
    processes = option_in("processes", 2, 1, 1024);
    slices = option("slices", 10);
    slice_ticks = microseconds(option_in("slice_us", 200, 1, 1000000));
}

static void give(u32 id, struct process *process)
{
    struct queue *queue = PUBLIC(struct queue, id);
    process->next = NULL;
    lock(&queue->lock);
    *(queue->head ? &queue->tail->next : &queue->head) = process;
    queue->tail = process;
    unlock(&queue->lock);
    wake(id);
}

static struct process *take(void)
{
    struct queue *queue = PUBLIC(struct queue, self->id);
    SLEEP_UNTIL(ONCE(queue->head));
    lock(&queue->lock);
    struct process *process = queue->head;
    queue->head = process->next;
    unlock(&queue->lock);
    return process;
}

static void finish(struct process *process)
{
    *process->stop = 1;
    enum ending ending;
    while ((ending = process_run(process, microseconds(10000))) == PREEMPTED)
        continue;
    require(ending == EXITED && process->result == 0, "cpu=%u: a process ended with %lu", self->id,
            process->result);
    process_destroy(process);
}

static u64 run(u64 pass)
{
    u32 next = cpu_after(self->id, machine.cpus / 2 + 1 + pass);
    for (u64 i = 0; i < processes; i++)
        give(next, process_create(user_spin, random()));
    for (u64 i = 0; i < processes * slices; i++) {
        struct process *process = take();
        enum ending ending = process_run(process, slice_ticks);
        require(ending == PREEMPTED, "cpu=%u: a process ended early with %lu", self->id,
                process->result);
        give(next, process);
        progress();
    }
    for (u64 i = 0; i < processes; i++)
        finish(take());
    return processes * slices;
}

static void report(u64 total)
{
    ok("cpus=%u preemptions=%lu", machine.cpus, total);
}

PROGRAM("preempt", setup, NULL, run, report);
