// Programs that are not for this CPU, and the system call that the scripts for them have no command for.
//
// The kernel hands such a program to the runner, under the name `foreign`, which has it emulated or says why it cannot run.

#include <byteswap.h>
#include <elf.h>
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "runner.h"

#define FORMATS "/proc/sys/fs/binfmt_misc"
// F opens it at once, so that it serves in any root.
#define HANDLER "/usr/lib/spanvm/foreign:PF"
#define UNPACKER "/usr/lib/spanvm/emulate-x86-64"
// What lies between the magic number of an ELF file and the byte that names its CPU.
#define ANYTHING "\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00"

enum { RISCV = 243, CANNOT_RUN = 126, RETRY_US = 100000 };

// It is abstract, and so is found from any root.
static const struct sockaddr_un unpacking = {AF_UNIX, "\0spanvm-emulator"};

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

static const char *name_target(const Elf64_Ehdr *header) {
    if (memcmp(header->e_ident, ELFMAG, SELFMAG) != 0)
        return "macOS";
    switch (header->e_ident[EI_DATA] == ELFDATA2MSB ? bswap_16(header->e_machine) : header->e_machine) {
    case EM_386:
    case EM_X86_64:
        return "32-bit x86";
    case EM_ARM:
        return "32-bit Arm";
    case EM_AARCH64:
        return "AArch64";
    case EM_PPC64:
        return "POWER";
    default:
        return "another CPU";
    }
}

// Only root can unpack the emulator, so the runner does that for other users. A caller gets any complaint, and a zero if it has succeeded.
static void *unpack_on_request(void *listener) {
    for (;;) {
        int caller = accept4((intptr_t)listener, NULL, NULL, SOCK_CLOEXEC);
        if (caller < 0) {
            usleep(RETRY_US);
        } else if (fork() == 0) {
            if (dup2(caller, STDOUT_FILENO) >= 0 && dup2(caller, STDERR_FILENO) >= 0)
                execle("/usr/bin/busybox", "sh", "-c", UNPACKER " && printf '\\0'", NULL, (char *[]){NULL});
            _exit(1);
        }
        close(caller);
    }
    return NULL;
}

// A kernel without such sockets just goes without.
void offer_emulator(void) {
    int listener = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (bind(listener, &unpacking, sizeof unpacking) == 0 && listen(listener, SOMAXCONN) == 0)
        start_thread(unpack_on_request, (void *)(intptr_t)listener);
}

static bool unpack_emulator(void) {
    if (geteuid() == 0)
        return await_tool(&(struct tool){.arguments = (char *[]){UNPACKER, NULL}, .needs_guests_root = true, .output = -1});
    int runner = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connect(runner, &unpacking, sizeof unpacking) != 0)
        err(CANNOT_RUN, "cannot have the emulator unpacked");
    char letter = 1;
    while (read(runner, &letter, 1) > 0 && letter)
        fputc(letter, stderr);
    return letter == 0;
}

// Once the emulator is there, the kernel hands it every x86-64 program, this one included.
_Noreturn void run_foreign(const char *path, char **arguments) {
    Elf64_Ehdr header = {0};
    int program = open(path, O_RDONLY | O_CLOEXEC);
    if (program < 0 || read(program, &header, sizeof header) < 0)
        err(CANNOT_RUN, "%s", path);
    if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
        fprintf(stderr, "%s: this program is built for %s, and the guest runs Linux programs for riscv64 and x86-64\n", path,
                name_target(&header));
    else if (unpack_emulator() && execv(path, arguments) != 0)
        warn("%s", path);
    _exit(CANNOT_RUN);
}

// The lock lasts until the caller closes the file too.
int lock_standard_input(void) {
    return flock(STDIN_FILENO, LOCK_EX) != 0;
}
