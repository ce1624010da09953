// Small workloads for the interpreter's benchmark. They run under Sv39 with 4 KiB pages, and end in an ecall.

typedef unsigned long u64;

#define HEAP ((u64 *)0x81000000)

asm(".globl _start; _start: li sp, 0x80100000; call run; ecall");

static u64 state = 88172645463325252;

static u64 draw(void) {
    state ^= state << 13;
    state ^= state >> 7;
    return state ^= state << 17;
}

// Maps the first GiB of RAM onto itself.
static void start_paging(void) {
    u64 *root = (u64 *)0x80100000, *middle = root + 512, *leaves = middle + 512;
    root[2] = (u64)middle >> 2 | 1;
    for (u64 i = 0; i < 512; i++) middle[i] = (u64)(leaves + 512 * i) >> 2 | 1;
    for (u64 i = 0; i < 512 * 512; i++) leaves[i] = (0x80000000 + 4096 * i) >> 2 | 0xcf;
    asm volatile("csrw satp, %0; sfence.vma" ::"r"(8ul << 60 | (u64)root >> 12) : "memory");
}

static void sort(u64 *values, long count) {
    if (count < 2) return;
    u64 pivot = values[count / 2];
    long low = 0, high = count - 1;
    for (;; low++, high--) {
        while (values[low] < pivot) low++;
        while (values[high] > pivot) high--;
        if (low >= high) break;
        u64 value = values[low];
        values[low] = values[high];
        values[high] = value;
    }
    sort(values, low);
    sort(values + low, count - low);
}

static void sort_random(void) {
    for (long i = 0; i < 1 << 21; i++) HEAP[i] = draw();
    sort(HEAP, 1 << 21);
}

// Counts the 31-mers of a random genome in a table of 2^bits counters.
static void count_kmers(int bits) {
    u64 forward = 0, reverse = 0;
    for (long i = 0; i < 10000000; i++) {
        u64 base = draw() >> 62;
        forward = (forward << 2 | base) & ~0ul >> 2;
        reverse = reverse >> 2 | (3 - base) << 60;
        u64 hash = (forward < reverse ? forward : reverse) * 0x9e3779b97f4a7c15;
        HEAP[hash >> (64 - bits)]++;
    }
}

static void take_locks(void) {
    for (long i = 0; i < 10000000; i++) {
        int *lock = (int *)HEAP + draw() % 1024, unlocked = 0;
        if (__atomic_compare_exchange_n(lock, &unlocked, 1, 0, __ATOMIC_ACQUIRE, __ATOMIC_RELAXED))
            __atomic_exchange_n(lock, 0, __ATOMIC_RELEASE);
    }
}

static void sum_series(void) {
    asm volatile("csrs sstatus, %0" ::"r"(1 << 13));
    volatile double sum = 0;
    for (long i = 1; i < 5000000; i++) sum += 1.0 / ((double)i * i);
}

void run(u64 hart, u64 workload) {
    (void)hart;
    start_paging();
    if (workload == 0) sort_random();
    if (workload == 1) count_kmers(15);
    if (workload == 2) count_kmers(22);
    if (workload == 3) count_kmers(26);
    if (workload == 4) take_locks();
    if (workload == 5) sum_series();
}
