// Two processes count in shared memory with x86-64 atomics that RISC-V lacks. Prints each way's name and the counts that it lost.
#define _GNU_SOURCE
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { COUNTS = 10000, PAGE = 4096 };
typedef unsigned __int128 pair;

static void add_to_both_halves(char *place, int cpu) {
    for (volatile pair *both = (pair *)place;;) {
        pair old = *both;
        if (__sync_bool_compare_and_swap(both, old, old + ((pair)1 << 64) + 1))
            return;
    }
}

static void add_wide_or_narrow(char *place, int cpu) {
    cpu ? add_to_both_halves(place, cpu) : (void)__sync_fetch_and_add((uint64_t *)place, 1);
}

static void add_eight_bytes(char *place, int cpu) {
    __asm__ volatile("lock incq (%0)" : : "r"(place) : "memory", "cc");
}

// The other process counts in the bytes beside the operand, which share its first aligned word.
static void add_beside_another(char *place, int cpu) {
    cpu ? add_eight_bytes(place, cpu) : (void)++*(volatile uint16_t *)(place - 2);
}

static void count(void (*add)(char *, int), char *place) {
    volatile int *ready = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int cpu = 0; cpu < 2; cpu++)
        if (fork() == 0) {
            sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){1 << cpu});
            for (__sync_fetch_and_add(ready, 1); *ready < 2;);
            for (int done = 0; done < COUNTS; done++) {
                add(place, cpu);
                // The quick ways must last as long as the slow ones.
                for (volatile int pause = 0; pause < 500; pause++);
            }
            _exit(0);
        }
    while (wait(0) > 0);
}

int main(void) {
    char *mapped = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    char *private = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(mapped, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
#define LOST(wanted, type, place) ((long)(wanted) * COUNTS - (long)*(volatile type *)(place))
    count(add_to_both_halves, mapped);
    printf("halves %ld %ld\n", LOST(2, uint64_t, mapped), LOST(2, uint64_t, mapped + 8));
    count(add_wide_or_narrow, mapped + 64);
    printf("mixed %ld %ld\n", LOST(2, uint64_t, mapped + 64), LOST(1, uint64_t, mapped + 72));
    count(add_eight_bytes, mapped + 135);
    printf("unaligned %ld\n", LOST(2, uint64_t, mapped + 135));
    count(add_eight_bytes, mapped + PAGE - 1);
    printf("pages %ld\n", LOST(2, uint64_t, mapped + PAGE - 1));
    count(add_beside_another, mapped + 260);
    printf("beside %ld %ld\n", LOST(1, uint64_t, mapped + 260), LOST(1, uint16_t, mapped + 258));
    for (int done = 0; done < COUNTS; done++)
        add_to_both_halves(private, 0), add_eight_bytes(private + 23, 0);
    printf("private %ld %ld\n", LOST(1, uint64_t, private + 8), LOST(1, uint64_t, private + 23));
}
