// Runs the program named by test=NAME, and ends the guest with its verdict.
//
// A verdict never depends on timing: the machine may stand still for any time, at any moment.
// So nothing here has a timeout, and a lost interrupt shows as a guest that never ends.

#include "kernel/sbi.h"

enum { SHUTDOWN = 0, NO_REASON = 0, SYSTEM_FAILURE = 1 };
enum { PULSE_US = 100000 };

extern const struct program programs_start[], programs_end[];

static const struct program *program;
static u64 passes, least_ticks, progress_steps, reporters;
static bool witness;
static struct {
    u64 shares;
} OWN_PAGE finished;

static const struct program *choose(void)
{
    const char *names[32];
    u32 count = 0, hello = 0;
    for (; programs_start + count < programs_end; count++) {
        names[count] = programs_start[count].name;
        if (same(names[count], "hello"))
            hello = count;
    }
    return programs_start + option_choice("test", names, count, hello);
}

void program_setup(void)
{
    witness = console_setup();
    program = choose();
    passes = option_in("passes", 1, 1, NEVER);
    least_ticks = option("seconds", 0) * machine.ticks_per_second;
    progress_steps = option("progress", 0);
    reporters = option("reporters", machine.cpus);
    program->setup();
    options_refuse_unread();
    print("toy cpus=%u nodes=%u vectors=%u", machine.cpus, machine.nodes, machine.vectors);
}

_Noreturn void program_run(void)
{
    if (program->join)
        program->join();
    barrier();

    u64 total = 0, end = now() + least_ticks;
    for (u64 pass = 0;; pass++) {
        total += group_sum(EVERYONE, program->run(pass));
        // Only vCPU 0 reads the clock, so that all agree on the last pass.
        bool more_time = least_ticks && group_sum(EVERYONE, self->id == 0 && now() < end);
        bool wanted = witness && group_sum(EVERYONE, self->id == 0 && !console_told_to_stop());
        if (pass + 1 >= passes && !more_time && !wanted)
            break;
    }
    if (self->id == 0)
        program->report(total);
    for (;;)
        wait_for_interrupt();
}

// A program calls this after each step of its work.
void progress(void)
{
    self->steps++;
    // A clock that has stepped back makes a pulse due at once, so that the step is seen.
    bool due = witness ? now() - self->last_pulse >= microseconds(PULSE_US)
                       : progress_steps && self->steps % progress_steps == 0;
    if (due && self->id < reporters) {
        print_numbered("progress", "cpu=%u step=%lu", self->id, self->steps);
        self->last_pulse = now();
    }
}

// A witness is judged by the longest silence of each vCPU, so none may wait at a barrier for as
// long as the slowest takes. Every vCPU calls this after its share of a long task, and then does
// more of the same while it must_work_on(). A barrier must follow.
void finish_share(void)
{
    if (witness) {
        self->shares++;
        atomic_add(&finished.shares, 1);
    }
}

bool must_work_on(void)
{
    return witness && ONCE(finished.shares) < self->shares * machine.cpus;
}

static _Noreturn void shut_down(u64 reason)
{
    sbi(SBI_SRST, SBI_SYSTEM_RESET, SHUTDOWN, reason, 0, 0);
    for (;;)
        wait_for_interrupt();
}

_Noreturn void ok(const char *format, ...)
{
    va_list arguments;
    va_start(arguments, format);
    print_last("ok", program->name, format, arguments);
    shut_down(NO_REASON);
}

_Noreturn void wrong(const char *format, ...)
{
    va_list arguments;
    va_start(arguments, format);
    print_last("WRONG", program ? program->name : option_text("test", "boot"), format, arguments);
    shut_down(SYSTEM_FAILURE);
}
