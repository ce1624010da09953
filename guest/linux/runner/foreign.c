// Programs that are not for this CPU, and the system call that the scripts for them have no command for.
//
// The kernel hands such a program to /usr/lib/spanvm/foreign, which has it emulated or says why it cannot run.

#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <unistd.h>

#include "runner.h"

#define FORMATS "/proc/sys/fs/binfmt_misc"
#define HANDLER "/usr/lib/spanvm/foreign:P"
// What lies between the magic number of an ELF file and the byte that names its CPU.
#define ANYTHING "\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00"

enum { RISCV = 243 };

// A format cannot say "any CPU but this", so there is one for each bit in which a CPU's number can differ.
// A kernel without binfmt_misc just goes without.
void hand_over_foreign_programs(void) {
    if (mount("binfmt_misc", FORMATS, "binfmt_misc", 0, NULL) != 0)
        return;
    int formats = open(FORMATS "/register", O_WRONLY | O_CLOEXEC);
    for (int bit = 1; bit < 256; bit *= 2)
        dprintf(formats, ":elf-%d:M::\\x7fELF" ANYTHING "\\x%02x:\\xff\\xff\\xff\\xff" ANYTHING "\\x%02x:" HANDLER, bit,
                ~RISCV & bit, bit);
    dprintf(formats, ":mach-o:M::\\xcf\\xfa\\xed\\xfe::" HANDLER);
    close(formats);
}

// The lock lasts until the caller closes the file too.
int lock_standard_input(void) {
    return flock(STDIN_FILENO, LOCK_EX) != 0;
}
