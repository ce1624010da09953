// Robust locks of x86-64 programs. Part of QEMU's linux-user/syscall.c.
//
// The program's list has the guest's own form and addresses, so Linux takes it as it is, and frees the locks of a process that dies.
// But a thread that exits lives on for a while as one of QEMU's, and its joiner may meanwhile unmap the list. So it frees its own.

// QEMU has some of the names in <linux/futex.h>, so that cannot be included.
static const uint32_t OWNER_MASK = 0x3fffffff, OWNER_DIED = 0x40000000, HAS_WAITERS = 0x80000000;
enum { MOST_ROBUST_LOCKS = 2048 };
// The words of a list's head that follow its first entry.
enum { HEAD_OFFSET = 8, HEAD_PENDING = 16 };

static abi_long pass_robust_list_call(int number, abi_long first, abi_long second, abi_long third) {
    if (guest_base != 0)
        return -TARGET_ENOSYS;
    return get_errno(syscall(number == TARGET_NR_set_robust_list ? __NR_set_robust_list : __NR_get_robust_list, first, second, third));
}

// An entry's lowest bit marks a lock with priority inheritance, whose waiters Linux wakes when the thread has gone.
static void free_robust_lock(CPUState *cpu, abi_ulong entry, abi_long offset) {
    abi_ulong address = (entry & ~1ul) + offset;
    if (address % sizeof(uint32_t) || !access_ok(cpu, VERIFY_WRITE, address, sizeof(uint32_t)))
        return;
    uint32_t *word = g2h(cpu, address), seen;
    do {
        seen = qatomic_read(word);
        if ((seen & OWNER_MASK) != sys_gettid())
            return;
    } while (qatomic_cmpxchg(word, seen, (seen & HAS_WAITERS) | OWNER_DIED) != seen);
    if (seen & HAS_WAITERS && !(entry & 1))
        do_sys_futex((int *)word, FUTEX_WAKE, 1, NULL, NULL, 0);
}

static void free_robust_locks(CPUState *cpu) {
    abi_ulong head, bytes, entry, next, pending;
    abi_long offset;
    // The list of a program that has set none is QEMU's own, which the program cannot read.
    if (guest_base != 0 || syscall(__NR_get_robust_list, 0, &head, &bytes) != 0 || get_user_ual(entry, head) ||
        get_user_sal(offset, head + HEAD_OFFSET) || get_user_ual(pending, head + HEAD_PENDING))
        return;
    for (int left = MOST_ROBUST_LOCKS; left > 0 && (entry & ~1ul) != head && !get_user_ual(next, entry & ~1ul); left--, entry = next)
        free_robust_lock(cpu, entry, offset);
    if (pending)
        free_robust_lock(cpu, pending, offset);
    syscall(__NR_set_robust_list, NULL, bytes);
}
