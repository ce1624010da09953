// What runs in QEMU's process before QEMU does: it adds the options that the kernel cannot pass. See runner/emulator.c.
//
// It has no C library and no writable data, and works at any address.

#include <stdbool.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

enum { QEMUS_STACK_BYTES = 8 << 20, MOST_DIGITS = 20 };

// The first word becomes the distance to QEMU's own entry. The code makes room below the kernel's words for four more.
__asm__("1: .quad 0\n"
        ".globl _start\n"
        "_start: mv s0, a0; mv a0, sp; addi sp, sp, -32; jal add_options; mv sp, a0; mv a0, s0\n"
        "lla t1, 1b; ld t2, 0(t1); add t1, t1, t2; jr t1");

static long call(long number, long first, long second, long third, long fourth) {
    register long a0 __asm__("a0") = first, a1 __asm__("a1") = second, a2 __asm__("a2") = third, a3 __asm__("a3") = fourth;
    register long a5 __asm__("a5") = 0, a7 __asm__("a7") = number;
    __asm__ volatile("ecall" : "+r"(a0) : "r"(a1), "r"(a2), "r"(a3), "r"(a5), "r"(a7) : "memory");
    return a0;
}

static rlim_t limit(int resource) {
    struct rlimit both;
    call(SYS_getrlimit, resource, (long)&both, 0, 0);
    return both.rlim_cur;
}

// QEMU maps a program's whole stack at once. Linux refuses a mapping of all memory, and counts it against the other limits.
static rlim_t largest_stack_bytes(void) {
    struct sysinfo guest;
    call(SYS_sysinfo, (long)&guest, 0, 0, 0);
    rlim_t bytes = guest.totalram * guest.mem_unit / 8 * 7, space = limit(RLIMIT_AS) / 8, data = limit(RLIMIT_DATA) / 8;
    bytes = space < bytes ? space : bytes;
    bytes = data < bytes ? data : bytes;
    return bytes < QEMUS_STACK_BYTES ? QEMUS_STACK_BYTES : bytes & -QEMUS_STACK_BYTES;
}

static char *spell(rlim_t number) {
    char *digits = (char *)call(SYS_mmap, 0, MOST_DIGITS + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS) + MOST_DIGITS;
    for (; number > 0; number /= 10)
        *--digits = '0' + number % 10;
    return digits;
}

static bool has_variable(char **variables, const char *start) {
    for (; *variables; variables++)
        for (int i = 0; (*variables)[i] == start[i]; i++)
            if (!start[i + 1])
                return true;
    return false;
}

// `words` are the count of the arguments, the arguments, and the variables. Returns where they now begin.
static char **insert(char **words, char *option, char *value) {
    words -= 2;
    words[0] = words[2] + 2;
    words[1] = words[3];
    words[2] = option;
    words[3] = value;
    return words;
}

__attribute__((used)) static char **add_options(char **words) {
    // With AVX, vector accesses are atomic, and QEMU stops all threads for each.
    if (!has_variable(words + (long)words[0] + 2, "QEMU_CPU="))
        words = insert(words, "-cpu", "Westmere");
    if (limit(RLIMIT_STACK) == RLIM_INFINITY)
        words = insert(words, "-s", spell(largest_stack_bytes()));
    return words;
}
