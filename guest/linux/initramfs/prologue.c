// What is added to QEMU's process: the options that the kernel cannot pass, and a stack that follows its limit. See runner/emulator.c.
//
// QEMU maps a program's whole stack as it starts, and drops any change of that limit. So four of its system calls come through here.
// It has no C library, and works at any address.

#include <elf.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include "prologue.h"

#define SPELL(number) #number
#define SPELT(number) SPELL(number)

enum { PAGE_BYTES = 4096, QEMUS_STACK_BYTES = 8 << 20 };
// The program's registers in QEMU's order, which begin within so many words of its CPU, and its system calls.
enum { RAX, RDX = 2, RSI = 6, RDI, R10 = 10, MOST_CPU_WORDS = 2048, X86_MPROTECT = 10, X86_PRLIMIT = 302 };
// With this error, QEMU has the program make its call again.
enum { QEMUS_ERESTARTSYS = 512 };

extern __attribute__((visibility("hidden"))) struct {
    struct prologue given;
    // The stack has a guard page at `bottom`, which is zero until it has a place.
    long bottom, bytes;
    struct rlimit huge_limit;  // if one has been lowered until then
    // While the stack grows: the registers of the thread that has raised the limit, and its arguments.
    long *registers, rdi, rsi, rdx;
} state;

// The entry makes room below the kernel's words for four more. A hook is called with its return address in a7, and keeps the
// registers that a system call keeps, but for that and a6.
__asm__(".option push; .option norvc\n"
        "state: .zero " SPELT(PROLOGUE_DATA_BYTES) "\n"
        ".globl _start\n"
        "_start: j 1f; nop\n"
        "li a6, " SPELT(SYS_mmap) "; j 2f\n"
        "li a6, " SPELT(SYS_mprotect) "; j 2f\n"
        "li a6, " SPELT(SYS_mlockall) "; j 2f\n"
        "mv a6, t1; j 2f\n"
        ".option pop\n"
        "1: mv s0, a0; mv a0, sp; addi sp, sp, -32; jal add_options; mv sp, a0; mv a0, s0\n"
        "lla t1, state; ld t2, 0(t1); add t1, t1, t2; jr t1\n"
        ".macro each action; .irp number, 1, 5, 6, 7, 11, 12, 13, 14, 15, 17, 28, 29, 30, 31; \\action x\\number, 8 * \\number(sp); .endr; .endm\n"
        "2: addi sp, sp, -256; each sd; jal intercept; each ld; addi sp, sp, 256; jr a7");

static long call_with_six(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
    register long a0 __asm__("a0") = first, a1 __asm__("a1") = second, a2 __asm__("a2") = third, a3 __asm__("a3") = fourth;
    register long a4 __asm__("a4") = fifth, a5 __asm__("a5") = sixth, a7 __asm__("a7") = number;
    __asm__ volatile("ecall" : "+r"(a0) : "r"(a1), "r"(a2), "r"(a3), "r"(a4), "r"(a5), "r"(a7) : "memory");
    return a0;
}

static long call(long number, long first, long second, long third, long fourth) {
    return call_with_six(number, first, second, third, fourth, 0, 0);
}

static long map(long address, long bytes, int flags) {
    return call(SYS_mmap, address, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags);
}

static rlim_t limit(int resource) {
    struct rlimit both;
    call(SYS_getrlimit, resource, (long)&both, 0, 0);
    return both.rlim_cur;
}

static rlim_t least(rlim_t one, rlim_t other) {
    return one < other ? one : other;
}

// Linux refuses a mapping of all memory.
static rlim_t most_mapped_bytes(void) {
    struct sysinfo guest;
    call(SYS_sysinfo, (long)&guest, 0, 0, 0);
    return guest.totalram * guest.mem_unit / 8 * 7;
}

// The whole stack counts against the other limits, used or not.
static rlim_t largest_stack_bytes(void) {
    return least(most_mapped_bytes(), least(limit(RLIMIT_AS), limit(RLIMIT_DATA)) / 8) & -PAGE_BYTES;
}

// Under strict overcommit, Linux may have no room for a large one.
static long first_stack_bytes(void) {
    rlim_t bytes = limit(RLIMIT_STACK);
    if (bytes > QEMUS_STACK_BYTES)
        bytes = bytes <= most_mapped_bytes() ? bytes & -PAGE_BYTES : largest_stack_bytes();
    long trial = bytes > QEMUS_STACK_BYTES ? map(0, bytes, 0) : -1;
    return trial >= 0 && call(SYS_munmap, trial, bytes, 0, 0) == 0 ? bytes : QEMUS_STACK_BYTES;
}

// QEMU's own threads take their stacks' size from the limit, and it aborts if that cannot be mapped. So it starts with a small one.
static void lower_huge_limit(void) {
    struct rlimit both;
    call(SYS_getrlimit, RLIMIT_STACK, (long)&both, 0, 0);
    if (state.given.thread_cpu && both.rlim_cur != RLIM_INFINITY && both.rlim_cur > most_mapped_bytes()) {
        state.huge_limit = both;
        call(SYS_setrlimit, RLIMIT_STACK, (long)&(struct rlimit){QEMUS_STACK_BYTES, both.rlim_max}, 0, 0);
    }
}

// Far below QEMU the stack can grow, and it joins no other mapping into one that is too large for a fork.
static long place_stack(void) {
    if (state.huge_limit.rlim_cur)
        call(SYS_setrlimit, RLIMIT_STACK, (long)&state.huge_limit, 0, 0);
    return state.bottom = map((long)&state / 4 & -PAGE_BYTES, state.bytes + PAGE_BYTES, 0);
}

// Those of the thread that has called prlimit. Their place differs between builds of QEMU.
static long *find_registers(int process) {
    long *cpu = *(long **)((char *)__builtin_thread_pointer() + state.given.thread_cpu);
    for (long *registers = cpu; registers < cpu + MOST_CPU_WORDS; registers++)
        if (registers[RAX] == X86_PRLIMIT && (int)registers[RSI] == RLIMIT_STACK && (int)registers[RDI] == process)
            return registers;
    return NULL;
}

// What the program's headers ask for. The auxiliary vector names them, below the strings at the top of its stack.
static long stack_rights(void) {
    long *lowest = (long *)(state.bottom + PAGE_BYTES), *word = (long *)((char *)lowest + state.bytes) - 6;
    while (word >= lowest && !(word[0] == AT_PHDR && word[2] == AT_PHENT && word[3] == sizeof(Elf64_Phdr) && word[4] == AT_PHNUM))
        word--;
    for (long i = 0; word >= lowest && i < word[5]; i++) {
        const Elf64_Phdr *header = (const Elf64_Phdr *)word[1] + i;
        if (header->p_type == PT_GNU_STACK && header->p_flags & PF_X)
            return PROT_READ | PROT_WRITE | PROT_EXEC;
    }
    return PROT_READ | PROT_WRITE;
}

// QEMU must learn of the new pages, or it would refuse them as a system call's buffer. So the program makes its call again, as an mprotect.
static long grow_stack(long *registers) {
    long wanted = least(limit(RLIMIT_STACK) & -PAGE_BYTES, largest_stack_bytes());
    if (!state.bottom || !__sync_bool_compare_and_swap(&state.registers, NULL, registers))
        return 0;
    long more = wanted - state.bytes;
    if (more <= 0 || map(state.bottom - more, more, MAP_FIXED_NOREPLACE) < 0) {
        state.registers = NULL;
        return 0;
    }
    state.bottom -= more, state.bytes = wanted;
    state.rdi = registers[RDI], state.rsi = registers[RSI], state.rdx = registers[RDX];
    registers[RAX] = X86_MPROTECT, registers[RDI] = state.bottom, registers[RSI] = more + PAGE_BYTES, registers[RDX] = stack_rights();
    return -QEMUS_ERESTARTSYS;
}

static void restore_arguments(void) {
    state.registers[RDI] = state.rdi, state.registers[RSI] = state.rsi, state.registers[RDX] = state.rdx;
    __atomic_store_n(&state.registers, NULL, __ATOMIC_RELEASE);
}

// The program's addresses are QEMU's, and its limits have the same form.
static long set_stack_limit(int process) {
    long *registers = find_registers(process);
    if (!registers || !registers[RDX])
        return 0;
    return call(SYS_prlimit64, process, RLIMIT_STACK, registers[RDX], registers[R10]) ?: grow_stack(registers);
}

__attribute__((used)) static long intercept(long first, long second, long third, long fourth, long fifth, long sixth, long number) {
    if (number == SYS_mmap && !state.bottom && state.bytes && !first && second == state.bytes + PAGE_BYTES && third & PROT_WRITE)
        return place_stack();
    if (number == SYS_mprotect && state.registers && first == state.bottom)
        restore_arguments();
    // A true stack has only the pages that have been used.
    if (number == SYS_mlockall && first & MCL_CURRENT && state.bytes > QEMUS_STACK_BYTES)
        first |= MCL_ONFAULT;
    long outcome = call_with_six(number, first, second, third, fourth, fifth, sixth);
    return number == SYS_prlimit64 && second == RLIMIT_STACK && !third && outcome == 0 ? set_stack_limit(first) : outcome;
}

static char *spell(rlim_t number) {
    char *digits = (char *)&state + PROLOGUE_DATA_BYTES - 1;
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
    char **variables = words + (long)words[0] + 2;
    // With AVX, vector accesses are atomic, and QEMU stops all threads for each.
    if (!has_variable(variables, "QEMU_CPU="))
        words = insert(words, "-cpu", "Westmere");
    if (!has_variable(variables, "QEMU_STACK_SIZE=")) {
        words = insert(words, "-s", spell(state.bytes = first_stack_bytes()));
        lower_huge_limit();
    }
    return words;
}
