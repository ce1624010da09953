// counter: all vCPUs count on one page, in four ways, and no increment is lost or repeated.
//
// Every increment returns the old count. So the total must be exact, each vCPU must see its values
// rise, and together they must add up to 0 + 1 + 2 + ….

#include "kernel/kernel.h"

enum method { ATOMIC, LRSC, TAS, TICKET, ALL };
static const char *const method_names[] = {"atomic", "lrsc", "tas", "ticket", "all"};

enum { NAP_US_PER_TICKET = 20 };

static struct {
    u64 counts[ALL];
    u32 held;
    u32 next_ticket, serving;
} OWN_PAGE hot;

struct tally {
    u64 counted[ALL]; // By all vCPUs, in earlier passes.
};

static u64 rounds;
static enum method chosen;
static bool only_spin, switches_spaces;

static void setup(void)
{
    rounds = option("rounds", 1000);
    chosen = option_choice("method", method_names, COUNT(method_names), ALL);
    only_spin = option_in("spin", 0, 0, 1);
    switches_spaces = option_in("switch", 0, 0, 1);
}

static u64 add_atomically(u64 *count)
{
    return atomic_add(count, 1);
}

static u64 add_by_reservation(u64 *count)
{
    u64 old, failed;
    asm volatile("1: lr.d.aq %0, %2; addi %1, %0, 1; sc.d.rl %1, %1, %2; bnez %1, 1b"
                 : "=&r"(old), "=&r"(failed), "+A"(*count)::"memory");
    return old;
}

// Loses counts unless the lock around it works. Now and then it invites another vCPU in.
static u64 add_unprotected(u64 *count)
{
    u64 old = ONCE(*count);
    if (old % 64 == 0)
        pause();
    ONCE(*count) = old + 1;
    return old;
}

static u64 add_under_test_and_set(u64 *count)
{
    for (u32 tries = 0; atomic_swap(&hot.held, 1);) {
        while (ONCE(hot.held)) {
            if (only_spin)
                spin_on(&hot.held, 1, machine.zawrs);
            else
                back_off(&tries);
        }
    }
    u64 old = add_unprotected(count);
    store_release(&hot.held, 0);
    return old;
}

// Only the next in line spins. The others sleep in proportion to their place.
static u64 add_under_ticket(u64 *count)
{
    u32 ticket = atomic_add(&hot.next_ticket, 1);
    for (u32 serving; (serving = load_acquire(&hot.serving)) != ticket;) {
        if (only_spin || ticket - serving == 1)
            spin_on(&hot.serving, serving, machine.zawrs);
        else
            timer_nap(microseconds((ticket - serving) * NAP_US_PER_TICKET));
    }
    u64 old = add_unprotected(count);
    store_release(&hot.serving, ticket + 1);
    return old;
}

static u64 (*const add[ALL])(u64 *) = {add_atomically, add_by_reservation, add_under_test_and_set,
                                       add_under_ticket};

// To the same tables, under another ASID.
static void switch_space(void)
{
    u64 satp;
    asm volatile("csrr %0, satp; xor %0, %0, %1; csrw satp, %0" : "=&r"(satp) : "r"(1ul << 44));
}

// Returns how often this vCPU has counted.
static u64 count_with(enum method method)
{
    u64 *counted = &PRIVATE(struct tally)->counted[method];
    u64 first = *counted, least = first, sum = 0, round = 0;
    while (round < rounds || must_work_on()) {
        u64 old = add[method](&hot.counts[method]);
        require(old >= least, "method=%s cpu=%u got %lu where %lu is the least possible",
                method_names[method], self->id, old, least);
        least = old + 1;
        sum += old - first;
        if (switches_spaces && round % 64 == 0)
            switch_space();
        progress();
        if (++round == rounds)
            finish_share();
    }
    u64 increments = group_sum(EVERYONE, round);
    *counted += increments;
    sum = group_sum(EVERYONE, sum);
    if (self->id == 0) {
        u64 total = ONCE(hot.counts[method]) - first;
        require(total == increments && 2 * sum == increments * (increments - 1),
                "method=%s counted %lu of %lu, with old values that add up to %lu",
                method_names[method], total, increments, sum);
    }
    return round;
}

static u64 run(u64 pass)
{
    (void)pass;
    u64 increments = 0;
    for (enum method method = 0; method < ALL; method++)
        if (chosen == ALL || chosen == method)
            increments += count_with(method);
    return increments;
}

static void report(u64 total)
{
    ok("cpus=%u method=%s total=%lu", machine.cpus, method_names[chosen], total);
}

PROGRAM("counter", setup, NULL, run, report);
