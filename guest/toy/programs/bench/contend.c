// contend: vCPUs count on one page as fast as they can, beside others that have other work.
//
// Waiters for a lock spin, as Linux's do. A bystander computes for some microseconds, and then
// loads or adds to a count anywhere in a table on all nodes. Every count must be exact, and the old
// values that the increments returned must add up to 0 + 1 + 2 + ….

#include "programs/bench/bench.h"

enum method { ATOMIC, TAS, TICKET, TAS_CALLED, TICKET_CALLED };
static const char *const method_names[] = {"atomic", "tas", "ticket", "tas-called", "ticket-called"};
enum sharing { BY_ALL, BY_NODE };
static const char *const sharing_names[] = {"all", "node"};

enum { TABLE_PAGES = 4096, HASHES_PER_STEP = 1000 };

struct hot {
    u64 count;
    u32 held;
    struct tickets tickets;
};

struct tally {
    u64 increments, sum_of_old; // A contender's.
    u64 steps, table_adds;      // A bystander's.
};

static struct hot *hot_pages[MAX_NODES];
static enum method method;
static enum sharing sharing;
static u64 bystander_every;

static void setup(void)
{
    method = option_choice("method", method_names, COUNT(method_names), ATOMIC);
    sharing = option_choice("sharing", sharing_names, COUNT(sharing_names), BY_ALL);
    bystander_every = option_in("bystander_every", 5, 2, NEVER);
    for (u32 node = 0; node < machine.nodes; node++)
        hot_pages[node] = page_alloc(node);
    window_setup();
    table_setup(TABLE_PAGES);
}

static bool is_bystander(u32 id)
{
    return (id + 1) % bystander_every == 0;
}

static u64 add_unprotected(struct hot *hot)
{
    u64 old = ONCE(hot->count);
    ONCE(hot->count) = old + 1;
    return old;
}

static u64 add_under_test_and_set(struct hot *hot, bool zawrs)
{
    while (atomic_swap(&hot->held, 1))
        while (ONCE(hot->held))
            spin_on(&hot->held, 1, zawrs);
    u64 old = add_unprotected(hot);
    store_release(&hot->held, 0);
    return old;
}

static u64 add_under_ticket(struct hot *hot, bool zawrs)
{
    u32 ticket = atomic_add(&hot->tickets.next, 1);
    for (u32 serving; (serving = load_acquire(&hot->tickets.serving)) != ticket;)
        spin_on(&hot->tickets.serving, serving, zawrs);
    u64 old = add_unprotected(hot);
    store_release(&hot->tickets.serving, ticket + 1);
    return old;
}

static u64 add_between_calls(struct hot *hot)
{
    method == TAS_CALLED ? test_and_set_lock(&hot->held) : ticket_lock(&hot->tickets);
    u64 old = add_unprotected(hot);
    method == TAS_CALLED ? test_and_set_unlock(&hot->held) : ticket_unlock(&hot->tickets);
    return old;
}

static void contend(struct tally *tally)
{
    // The one page is on the last node, which has no other duty.
    struct hot *hot = hot_pages[sharing == BY_NODE ? self->node : machine.nodes - 1];
    bool zawrs = machine.zawrs;
    for (u64 least = 0; window_is_open(); tally->increments++) {
        u64 old = method == ATOMIC   ? atomic_add(&hot->count, 1)
                  : method == TAS    ? add_under_test_and_set(hot, zawrs)
                  : method == TICKET ? add_under_ticket(hot, zawrs)
                                     : add_between_calls(hot);
        require(old >= least, "cpu=%u got %lu where %lu is the least possible", self->id, old,
                least);
        least = old + 1;
        tally->sum_of_old += old;
    }
}

static void stand_by(struct tally *tally)
{
    for (; window_is_open(); tally->steps++) {
        u64 hash = random();
        for (u32 i = 0; i < HASHES_PER_STEP; i++)
            hash = mix(hash, i);
        u64 *count = table_page((hash >> 1) % machine.nodes);
        if (hash & 1)
            atomic_add(count, 1);
        else
            (void)ONCE(*count);
        tally->table_adds += hash & 1;
    }
}

static u64 run(u64 pass)
{
    (void)pass;
    struct tally *tally = PRIVATE(struct tally);
    window_open();
    (is_bystander(self->id) ? stand_by : contend)(tally);
    window_close();
    *PUBLIC(struct tally, self->id) = *tally;
    return 0;
}

static void check(const struct tally *all)
{
    u64 counted = 0, twice_the_sum = 0;
    for (u32 node = 0; node < machine.nodes; node++) {
        u64 count = hot_pages[node]->count;
        counted += count;
        twice_the_sum += count * (count - 1);
    }
    require(counted == all->increments && twice_the_sum == 2 * all->sum_of_old,
            "counted %lu of %lu, with old values that add up to %lu", counted, all->increments,
            all->sum_of_old);
    u64 total = table_total();
    require(total == all->table_adds, "the table has %lu of %lu", total, all->table_adds);
}

static void report(u64 unused)
{
    (void)unused;
    struct tally all = {0};
    u64 contenders = 0, fewest = NEVER;
    for (u32 id = 0; id < machine.cpus; id++) {
        const struct tally *tally = PUBLIC(struct tally, id);
        all.increments += tally->increments;
        all.sum_of_old += tally->sum_of_old;
        all.steps += tally->steps;
        all.table_adds += tally->table_adds;
        contenders += !is_bystander(id);
        fewest = is_bystander(id) ? fewest : MIN(fewest, tally->increments);
    }
    check(&all);
    ok("cpus=%u method=%s contenders=%lu total=%lu fewest=%lu bystander_steps=%lu", machine.cpus,
       method_names[method], contenders, all.increments, fewest, all.steps);
}

PROGRAM("contend", setup, table_join, run, report);
