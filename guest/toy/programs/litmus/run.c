// litmus: makes the threads of each test race.
//
// vCPUs work in teams, usually of four, all teams at once. A team's round is a few runs of one test, each on
// pages of its own. Who plays which thread, who holds each page beforehand, and when each thread
// starts are all random. Threads start by the clock, because a barrier releases them one by one.
// The clock only decides which outcome comes up, never whether it is allowed.

#include "programs/litmus/litmus.h"

enum { RUNS = 8, LONGEST_LEAD_US = 2000, LONGEST_SPACING_US = 200 };

// Each vCPU's pages for variables, on its own node: one for each run of a round.
static u8 *pages[MAX_CPUS];

struct results {
    u64 loads[RUNS][MAX_OPERATIONS];
};

struct worker {
    u32 *code;      // MAX_CODE_WORDS for each run of a round.
    const u32 *threads[RUNS];
    u64 lead_ticks; // How far ahead a start must be set for the whole team to hear of it in time.
    struct operands operands[RUNS];
};

// What all members of a team know of a round. Whatever they must agree on follows from the seed.
struct round {
    struct conditions conditions;
    struct group team;
    u64 seed;
};

enum choice { SALT, HOME, PLACE, FIRST_PLAYER, DIRECTION, SPACING, TIGHT };

static u64 rounds, seed;
static u32 team_size;
static enum placement chosen_placement;
static enum layout chosen_layout;
static bool reversed;

// Code that is written anew for every round never gets hot, so a translator leaves it alone. With
// `hot=1` every thread of every test is emitted once, here, and then one that does nothing.
static u32 (*hot_code)[MAX_CODE_WORDS];
static const struct operation idle = {END};

static void emit_hot_code(void)
{
    u32 threads = test_count * MAX_THREADS;
    hot_code = pages_reserve(0, ROUND_UP((threads + 1) * sizeof(*hot_code), PAGE_BYTES) / PAGE_BYTES);
    for (u32 i = 0; i < threads; i++)
        emit_thread(hot_code[i], tests[i / MAX_THREADS].threads[i % MAX_THREADS], false, reversed);
    emit_thread(hot_code[threads], &idle, false, false);
}

static void setup(void)
{
    rounds = option("rounds", 4);
    seed = option("seed", 1);
    chosen_placement = option_choice("placement", placement_names, PLACEMENTS + 1, PLACEMENTS);
    chosen_layout = option_choice("layout", layout_names, LAYOUTS + 1, LAYOUTS);
    reversed = option_in("reversed", 0, 0, 1);
    team_size = MIN(machine.cpus, (u32)option_in("team", MAX_THREADS, 1, MAX_THREADS));
    user_mode_setup();
    tests_choose(team_size);
    tally_setup();
    if (option_in("hot", 0, 0, 1))
        emit_hot_code();
    for (u32 id = 0; id < machine.cpus; id++)
        pages[id] = pages_reserve(cpu_table[id].node, RUNS);
}

static void join(void)
{
    PRIVATE(struct worker)->code = page_alloc(self->node);
}

static u64 choose(const struct round *round, u32 run, enum choice choice)
{
    return mix(mix(round->seed, run), choice);
}

// A tight round has no delays and no pauses, to catch stores that are still in a host's buffer.
static bool is_tight(const struct round *round)
{
    return hot_code || choose(round, 0, TIGHT) % 4 == 0;
}

static u32 member(const struct round *round, u64 rank)
{
    return round->team.first + rank % team_size * round->team.stride;
}

// The vCPU that plays a thread.
static u32 player(const struct round *round, u32 run, u32 thread)
{
    u32 step = choose(round, run, DIRECTION) % 2 ? 1 : team_size - 1;
    return member(round, choose(round, run, FIRST_PLAYER) % team_size + thread * step);
}

// XORed into every value, so that one left over from an earlier round is no allowed outcome.
static u64 salt(const struct round *round, u32 run)
{
    return EVERY_BYTE(choose(round, run, SALT) & 0xfc);
}

static volatile u64 *variable(const struct round *round, u32 run, u32 v)
{
    enum layout layout = round->conditions.layout;
    u32 home = member(round, choose(round, run, HOME) % team_size + (layout == HOMES ? v : 0));
    u64 line = choose(round, run, PLACE) % 16 + (layout == LINE ? 0 : 16 * v);
    return (u64 *)(pages[home] + run * PAGE_BYTES + line * LINE_BYTES) + v;
}

// Leaves each variable's page untouched, shared or exclusive on this vCPU's node.
static void disturb_caches(const struct round *round, u32 run)
{
    for (u32 v = 0; v < VARIABLES; v++) {
        u64 dice = random() % 6;
        if (dice == 0)
            atomic_add(variable(round, run, v), 0);
        else if (dice <= 2)
            (void)*variable(round, run, v);
    }
}

static void prepare_thread(const struct round *round, u32 run)
{
    const struct test *test = &tests[round->conditions.test];
    const struct operation *operations = &idle;
    u32 hot_number = test_count * MAX_THREADS;
    for (u32 thread = 0; thread < test->thread_count; thread++) {
        if (player(round, run, thread) == self->id) {
            operations = test->threads[thread];
            hot_number = round->conditions.test * MAX_THREADS + thread;
        }
    }

    struct worker *worker = PRIVATE(struct worker);
    for (u32 i = 0; operations[i].access != END; i++) {
        u64 address = (u64)for_user(variable(round, run, operations[i].variable));
        worker->operands[run].address[i] = address + operations[i].offset;
        worker->operands[run].value[i] = EVERY_BYTE(operations[i].number) ^ salt(round, run);
    }
    u32 *fresh = worker->code + run * MAX_CODE_WORDS;
    if (!hot_code)
        emit_thread(fresh, operations, !is_tight(round), reversed);
    worker->threads[run] = hot_code ? hot_code[hot_number] : fresh;
}

static void call_thread(u32 run, struct operands *operands)
{
    user_call((void (*)(void *))PRIVATE(struct worker)->threads[run], operands);
}

// A machine that translates code does so on first use, which must not be during the race.
static void rehearse(void)
{
    asm volatile("fence.i" ::: "memory");
    for (u32 run = 0; run < RUNS; run++) {
        u64 scratch = 0, address = (u64)for_user(&scratch);
        call_thread(run, &(struct operands){.address = {address, address, address}});
    }
}

// A pause may take far longer than a race lasts, so the last moments are spent without one.
static void wait_until(u64 time)
{
    for (u64 close = microseconds(2); now() + close < time;)
        pause();
    while (now() < time)
        continue;
}

// Races range from a store buffer's nanoseconds to a page's journey, so the spacing of the runs,
// and the delays within them, are drawn from every scale between.
static void race(const struct round *round, u64 start)
{
    struct worker *worker = PRIVATE(struct worker);
    u64 spacing = microseconds(LONGEST_SPACING_US) >> choose(round, 0, SPACING) % 8;
    for (u32 run = 0; run < RUNS; run++) {
        u64 longest_delay = is_tight(round) ? 0 : spacing >> choose(round, run, SPACING) % 6;
        wait_until(start + run * spacing + random() % (longest_delay + 1));
        call_thread(run, &worker->operands[run]);
    }
    for (u32 run = 0; run < RUNS; run++)
        memcpy(PUBLIC(struct results, self->id)->loads[run], worker->operands[run].result,
               sizeof(worker->operands[run].result));
}

static void judge(const struct round *round, u32 run)
{
    const struct test *test = &tests[round->conditions.test];
    struct outcome outcome = {0};
    for (u32 thread = 0; thread < test->thread_count; thread++) {
        const u64 *loads = PUBLIC(struct results, player(round, run, thread))->loads[run];
        const struct operation *operations = test->threads[thread];
        for (u32 i = 0; operations[i].access != END; i++)
            if (operations[i].access != STORE)
                outcome.loads[operations[i].slot] =
                    low_bytes(loads[i] ^ salt(round, run), operations[i].bytes);
    }
    for (u32 v = 0; v < VARIABLES; v++)
        outcome.memory[v] = *variable(round, run, v) ^ salt(round, run);
    tally_outcome(round->conditions, &outcome);
}

// The lead grows when someone was late, and shrinks when nobody was.
static void adjust_lead(bool late)
{
    u64 *lead = &PRIVATE(struct worker)->lead_ticks;
    *lead = late ? MIN(*lead + *lead / 4 + microseconds(5), microseconds(LONGEST_LEAD_US))
                 : *lead - *lead / 8;
}

static void play(const struct round *round)
{
    bool leader = self->id == round->team.first;
    for (u32 run = 0; leader && run < RUNS; run++)
        for (u32 v = 0; v < VARIABLES; v++)
            *variable(round, run, v) = salt(round, run);
    group_sum(round->team, 0);

    for (u32 run = 0; run < RUNS; run++) {
        disturb_caches(round, run);
        prepare_thread(round, run);
    }
    rehearse();
    group_sum(round->team, 0);

    u64 start = group_sum(round->team, leader ? now() + PRIVATE(struct worker)->lead_ticks : 0);
    bool late = now() > start;
    race(round, start);
    adjust_lead(group_sum(round->team, late));

    for (u32 run = 0; leader && run < RUNS; run++)
        judge(round, run);
    progress();
}

// A team that has had its share may have to play on until all have. Its leader says for how long.
static bool plays_on(struct group team, bool has_just_finished)
{
    if (has_just_finished)
        finish_share();
    return group_sum(team, self->id == team.first && must_work_on());
}

// Teams take turns down the list of all tests in all layouts. vCPUs left over sit the pass out.
static u64 play_all(enum placement placement, u64 pass)
{
    u32 teams = machine.cpus / team_size;
    if (self->id >= teams * team_size) {
        finish_share();
        return 0;
    }
    u32 number = placement == NEAR ? self->id / team_size : self->id % teams;
    struct group team = placement == NEAR ? (struct group){number * team_size, 1, team_size}
                                          : (struct group){number, teams, team_size};
    u32 layouts = chosen_layout == LAYOUTS ? LAYOUTS : 1;
    u64 runs = 0, turns = MAX(rounds * test_count * layouts, teams);
    for (u64 turn = number; turn < turns || plays_on(team, turn < turns + teams); turn += teams) {
        enum layout layout = layouts == 1 ? chosen_layout : turn / test_count % LAYOUTS;
        struct conditions conditions = {turn % test_count, placement, layout};
        play(&(struct round){conditions, team, mix(mix(seed, pass), 2 * turn + placement)});
        runs += RUNS;
    }
    return self->id == team.first ? runs : 0;
}

static u64 run(u64 pass)
{
    u64 runs = 0;
    for (enum placement placement = 0; placement < PLACEMENTS; placement++) {
        if (chosen_placement == PLACEMENTS || chosen_placement == placement)
            runs += play_all(placement, pass);
        barrier();
    }
    return runs;
}

PROGRAM("litmus", setup, join, run, tally_report);
