// user: processes make system calls and grow their heaps, and those that trespass are killed for
// the right reason.

#include "kernel/process.h"

static const u64 fault_for[TRESPASSES] = {
    [READ_KERNEL] = LOAD_PAGE_FAULT,       [WRITE_CODE] = STORE_PAGE_FAULT,
    [RUN_STACK] = FETCH_PAGE_FAULT,        [PASS_HEAP] = STORE_PAGE_FAULT,
    [USE_PRIVILEGE] = ILLEGAL_INSTRUCTION, [BREAK] = BREAKPOINT,
};

static u64 rounds;

static void setup(void)
{
    rounds = option("rounds", 4);
}

static void expect(void (*main)(u64), u64 argument, enum ending expected, u64 result)
{
    struct process *process = process_create(main, argument);
    enum ending ending;
    do
        ending = process_run(process, microseconds(10000));
    while (ending == YIELDED || ending == PREEMPTED);
    require(ending == expected && process->result == result,
            "cpu=%u: a process given %lu %s %lu at pc=%lx", self->id, argument,
            ending == KILLED ? "was killed by fault" : "exited with", process->result,
            process->context.pc);
    process_destroy(process);
}

static u64 run(u64 pass)
{
    (void)pass;
    for (u64 round = 0; round < rounds; round++) {
        expect(user_calls, random(), EXITED, 0);
        for (u64 trespass = 0; trespass < TRESPASSES; trespass++)
            expect(user_trespass, trespass, KILLED, fault_for[trespass]);
        progress();
    }
    return rounds * (1 + TRESPASSES);
}

static void report(u64 total)
{
    ok("cpus=%u processes=%lu", machine.cpus, total);
}

PROGRAM("user", setup, NULL, run, report);
