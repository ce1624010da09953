// x86-TSO as an abstract machine (Sewell, Sarkar, Owens, Zappa Nardelli and Myreen, 2010), explored
// in every order.
//
// There is one memory, and a queue of stores for each thread.
//  - A store joins its thread's queue. The oldest in any queue may reach memory at any time.
//  - A load reads memory as overlaid by its own thread's queue, byte by byte.
//  - A fence or an atomic waits for its thread's queue to empty. An atomic then acts on memory.
// Sequential consistency is the same machine with a fence before everything.

#include "programs/litmus/litmus.h"

struct thread {
    u8 next;                   // The operation to do next.
    u8 queue[MAX_OPERATIONS];  // Of operations, oldest first.
    u8 queue_head, queue_tail; // It never wraps.
};

struct state {
    struct thread threads[MAX_THREADS];
    struct outcome outcome;
};

struct search {
    const struct test *test;
    enum model model;
    void (*found)(const struct outcome *);
};

static u64 after_store(u64 word, const struct operation *store)
{
    u64 mask = low_bytes(~0ul, store->bytes) << 8 * store->offset;
    return (word & ~mask) | (EVERY_BYTE(store->number) & mask);
}

static void write_memory(struct state *state, const struct operation *store)
{
    u64 *word = &state->outcome.memory[store->variable];
    *word = after_store(*word, store);
}

// Thread `t` lets its oldest queued store reach memory, if it has one.
static bool drain(const struct search *search, struct state *state, u32 t)
{
    struct thread *thread = &state->threads[t];
    if (thread->queue_head == thread->queue_tail)
        return false;
    write_memory(state, &search->test->threads[t][thread->queue[thread->queue_head++]]);
    return true;
}

// Thread `t` does its next operation, if it may.
static bool execute(const struct search *search, struct state *state, u32 t)
{
    struct thread *thread = &state->threads[t];
    const struct operation *code = search->test->threads[t], *operation = &code[thread->next];
    bool atomic = operation->instruction != PLAIN;
    bool waits = atomic || operation->fence_before || search->model == SEQUENTIAL;
    if (operation->access == END || (waits && thread->queue_head != thread->queue_tail))
        return false;

    if (operation->access != STORE) {
        u64 word = state->outcome.memory[operation->variable];
        for (u32 i = thread->queue_head; i < thread->queue_tail; i++)
            if (code[thread->queue[i]].variable == operation->variable)
                word = after_store(word, &code[thread->queue[i]]);
        state->outcome.loads[operation->slot] =
            low_bytes(word >> 8 * operation->offset, operation->bytes);
    }
    if (operation->access != LOAD && atomic)
        write_memory(state, operation);
    else if (operation->access != LOAD)
        thread->queue[thread->queue_tail++] = thread->next;
    thread->next++;
    return true;
}

// A waiting thread can always drain, so a state with no step left is a final one.
static void explore(const struct search *search, const struct state *state)
{
    bool final = true;
    for (u32 step = 0; step < 2 * search->test->thread_count; step++) {
        struct state next = *state;
        if ((step % 2 ? drain : execute)(search, &next, step / 2)) {
            explore(search, &next);
            final = false;
        }
    }
    if (final)
        search->found(&state->outcome);
}

// Calls `found` with the outcome of every possible execution, repeats included.
void model_explore(const struct test *test, enum model model, void (*found)(const struct outcome *))
{
    explore(&(struct search){test, model, found}, &(struct state){0});
}
