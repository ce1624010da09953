// x86-64 atomics that RV64GC has no instruction for. Part of QEMU's accel/tcg/user-exec.c.
//
// spanvm's CPU has `amocas`, on an aligned pair of words or on eight bytes anywhere in a cache line. A 16-byte atomic is one of those.
// An unaligned one works on a copy of its operand, which goes back by another.
//
// An operand that spans two lines takes one for each. QEMU then stops the other threads of its own process, and on a shared page it also
// holds a lock that all emulated processes take. No store is lost, but a plain load in another process can fall between the two.

#include <sys/file.h>

enum { LINE_BYTES = 64 };

// Whether the instruction that last asked for an exclusive step was such an atomic.
__thread bool next_step_is_shared;

static __thread struct {
    uint64_t *words;  // null unless an atomic is under way
    int count, offset, size, lock;
    uint64_t masks[2], before[2];
    Int128 operand;
} shared_atomic = {.lock = -1};

static G_NORETURN void give_up_atomic(const char *reason) {
    fprintf(stderr, "spanvm: an x86-64 atomic on shared memory cannot be emulated, since %s\n", reason);
    signal(SIGBUS, SIG_DFL);
    raise(SIGBUS);
    _exit(128 + SIGBUS);
}

// amocas.d.aqrl, which Debian 12's assembler does not know by name.
static uint64_t compare_and_swap(void *word, uint64_t held, uint64_t wanted) {
    __asm__ volatile(".insn r 0x2f, 3, 0x17, %0, %1, %2" : "+r"(held) : "r"(word), "r"(wanted) : "memory");
    return held;
}

// Every emulated process runs the same file, even in a container, and Linux frees its lock if the holder dies.
static void lock_other_processes_out(void) {
    shared_atomic.lock = open("/proc/self/exe", O_RDONLY | O_CLOEXEC);
    while (flock(shared_atomic.lock, LOCK_EX) != 0)
        if (errno != EINTR)
            give_up_atomic("/proc/self/exe cannot be opened and locked");
}

// Follows every exclusive step, even one that has faulted.
void end_shared_step(void) {
    if (shared_atomic.lock >= 0)
        close(shared_atomic.lock);
    next_step_is_shared = false, shared_atomic.words = NULL, shared_atomic.lock = -1;
}

// Returns an aligned copy of an unaligned operand, or starts the instruction again as an exclusive step.
static void *begin_shared_atomic(CPUState *cpu, vaddr address, int size, uintptr_t caller) {
    vaddr first = MIN(address, (address | (LINE_BYTES - 1)) - 7);
    int offset = address - first, count = (offset + size + 7) / 8;
    if (count > 1 && !cpu_in_exclusive_context(cpu)) {
        next_step_is_shared = (page_get_flags(address) | page_get_flags(address + size - 1)) & PAGE_SHARED;
        cpu_loop_exit_atomic(cpu, caller);
    }
    uint64_t *words = g2h(cpu, first), *before = shared_atomic.before;
    set_helper_retaddr(caller);
    for (int i = 0; i < count; i++)
        before[i] = compare_and_swap(&words[i], 0, 0);  // faults as the instruction would
    if (count > 1 && shared_atomic.lock < 0)
        lock_other_processes_out();

    shared_atomic.words = words, shared_atomic.count = count, shared_atomic.offset = offset, shared_atomic.size = size;
    memset(shared_atomic.masks, 0, sizeof shared_atomic.masks);
    memset((char *)shared_atomic.masks + offset, 0xff, size);
    for (bool is_steady = count == 1; !is_steady;) {
        before[0] = qatomic_load_acquire(&words[0]), before[1] = qatomic_load_acquire(&words[1]);
        is_steady = !((qatomic_load_acquire(&words[0]) ^ before[0]) & shared_atomic.masks[0]);
    }
    return memcpy(&shared_atomic.operand, (char *)before + offset, size);
}

// The word's other bytes may change meanwhile, and are kept.
static bool swap_part(uint64_t *word, uint64_t mask, uint64_t before, uint64_t after) {
    for (uint64_t seen = before; !((seen ^ before) & mask);) {
        uint64_t expected = seen;
        seen = compare_and_swap(word, expected, (expected & ~mask) | (after & mask));
        if (seen == expected)
            return true;
    }
    return false;
}

static void commit_shared_atomic(CPUState *cpu, uintptr_t caller) {
    uint64_t *words = shared_atomic.words, after[2];
    if (likely(!words))
        return;
    shared_atomic.words = NULL;
    memcpy(after, shared_atomic.before, sizeof after);
    memcpy((char *)after + shared_atomic.offset, &shared_atomic.operand, shared_atomic.size);
    bool has_stored = false;
    for (int i = 0; i < shared_atomic.count; i++) {
        if (swap_part(&words[i], shared_atomic.masks[i], shared_atomic.before[i], after[i]))
            has_stored |= after[i] != shared_atomic.before[i];
        else if (has_stored)
            give_up_atomic("another process changed one half of its operand while the other was being stored");
        else
            cpu_loop_exit_restore(cpu, caller);
    }
}

static void *atomic_mmu_lookup(CPUState *cpu, vaddr address, MemOpIdx access, int size, uintptr_t caller);

Int128 helper_locked_cmpxchg16b(CPUArchState *env, target_ulong address, Int128 expected, Int128 wanted) {
    MemOpIdx access = make_memop_idx(MO_LE | MO_128 | MO_ALIGN, MMU_USER_IDX);
    void *pair = atomic_mmu_lookup(env_cpu(env), address, access, sizeof(Int128), GETPC());
    uint64_t halves[] = {int128_getlo(expected), int128_gethi(expected), int128_getlo(wanted), int128_gethi(wanted)};
    // amocas.q.aqrl, on pairs of registers that no call may come between.
    register uint64_t low __asm__("a2") = halves[0], high __asm__("a3") = halves[1];
    register uint64_t new_low __asm__("a4") = halves[2], new_high __asm__("a5") = halves[3];
    __asm__ volatile(".insn r 0x2f, 4, 0x17, %0, %2, %3" : "+r"(low), "+r"(high) : "r"(pair), "r"(new_low), "r"(new_high) : "memory");
    halves[0] = low, halves[1] = high;
    clear_helper_retaddr();
    return int128_make128(halves[0], halves[1]);
}
