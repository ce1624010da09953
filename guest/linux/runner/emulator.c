// Gives the unpacked QEMU a prologue, initramfs/prologue.c, which sets its defaults and looks after a program's stack.
//
// A launcher could not do that: it would not find QEMU in a container's root, and its own name would stand for every program's in `ps`.
// So the prologue is added to QEMU's file, as a segment that takes the place of a note's header, and becomes its entry.

#include <elf.h>
#include <err.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "../initramfs/prologue.h"
#include "runner.h"

enum { PAGE_BYTES = 4096, MOST_SEGMENTS = 32 };

// The end of each of the C library's wrappers: the word that sets the call's number, and the ecall.
static const uint32_t wrappers[HOOKS][2] = {
    [MMAP] = {0x0de00893, 0x73},      // li a7, 222
    [MPROTECT] = {0x0e200893, 0x73},  // li a7, 226
    [MLOCKALL] = {0x0e600893, 0x73},  // li a7, 230
    [SYSCALL] = {0x889a8846, 0x73},   // mv a6, a7; mv a7, t1
};

extern const char prologue[], prologue_end[];
__asm__(".pushsection .rodata; prologue: .incbin \"prologue\"; prologue_end: .popsection");

static uint64_t whole_pages(uint64_t bytes) {
    return (bytes + PAGE_BYTES - 1) & -PAGE_BYTES;
}

static void put(int file, const void *bytes, size_t count, off_t offset) {
    if (lseek(file, offset, SEEK_SET) < 0 || !write_all(file, bytes, count))
        err(1, "cannot unpack the emulator");
}

// Zero if QEMU does not export it.
static uint64_t find_thread_variable(const char *qemu, const char *name) {
    const Elf64_Ehdr *header = (const Elf64_Ehdr *)qemu;
    const Elf64_Shdr *sections = (const Elf64_Shdr *)(qemu + header->e_shoff);
    for (const Elf64_Shdr *table = sections; table < sections + header->e_shnum; table++) {
        const Elf64_Sym *symbols = (const Elf64_Sym *)(qemu + table->sh_offset);
        for (size_t i = 0; table->sh_type == SHT_DYNSYM && i < table->sh_size / sizeof *symbols; i++)
            if (ELF64_ST_TYPE(symbols[i].st_info) == STT_TLS && strcmp(qemu + sections[table->sh_link].sh_offset + symbols[i].st_name, name) == 0)
                return symbols[i].st_value;
    }
    return 0;
}

// Has the wrappers in QEMU's `code` call the prologue at `address`, and returns the offset of `thread_cpu`.
// An image may hold any build of QEMU. One in which these are not each found once is left as it is.
static uint64_t add_hooks(int file, const Elf64_Phdr *code, uint64_t address) {
    const char *qemu = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0), *places[HOOKS];
    if (qemu == MAP_FAILED)
        err(1, "cannot read the emulator");
    const char *start = qemu + code->p_offset, *end = start + code->p_filesz;
    for (enum hook hook = 0; hook < HOOKS; hook++) {
        const char *place = places[hook] = memmem(start, end - start, wrappers[hook], sizeof *wrappers);
        if (!place || memmem(place + 1, end - place - 1, wrappers[hook], sizeof *wrappers))
            return 0;
    }
    uint64_t thread_cpu = find_thread_variable(qemu, "thread_cpu");
    for (enum hook hook = 0; thread_cpu && hook < HOOKS; hook++) {
        uint32_t distance = address + PROLOGUE_DATA_BYTES + JUMP_BYTES * (1 + hook) - (code->p_vaddr + (places[hook] - start));
        // auipc a7, high; jalr a7, low(a7)
        put(file, (uint32_t[]){((distance + 0x800) & 0xfffff000) | 0x897, distance << 20 | 0x888e7}, sizeof *wrappers, places[hook] - qemu);
    }
    return thread_cpu;
}

int add_prologue(const char *path) {
    Elf64_Ehdr header;
    Elf64_Phdr segments[MOST_SEGMENTS], *note = NULL, code = {0};
    int file = open(path, O_RDWR | O_CLOEXEC);
    if (pread(file, &header, sizeof header, 0) != sizeof header || header.e_phnum > MOST_SEGMENTS ||
        pread(file, segments, sizeof segments, header.e_phoff) != sizeof segments)
        errx(1, "cannot read %s", path);
    Elf64_Phdr *last = segments + header.e_phnum - 1;
    uint64_t address = 0, offset = whole_pages(lseek(file, 0, SEEK_END)), bytes = prologue_end - prologue;
    for (Elf64_Phdr *segment = segments; segment <= last; segment++) {
        if (segment->p_type == PT_LOAD && segment->p_flags & PF_X)
            code = *segment;
        if (segment->p_type == PT_LOAD)
            address = whole_pages(segment->p_vaddr + segment->p_memsz);
        else if (segment->p_type == PT_NOTE)
            note = segment;
    }
    if (!note)
        errx(1, "%s has no room for another segment", path);
    // Segments are listed in the order of their addresses.
    memmove(note, note + 1, (last - note) * sizeof *note);
    *last = (Elf64_Phdr){PT_LOAD, PF_R | PF_W | PF_X, offset, address, address, bytes, bytes, PAGE_BYTES};
    struct prologue given = {header.e_entry - address, add_hooks(file, &code, address)};
    header.e_entry = address + PROLOGUE_DATA_BYTES;
    put(file, prologue, bytes, offset);
    put(file, &given, sizeof given, offset);
    put(file, segments, header.e_phnum * sizeof *segments, header.e_phoff);
    put(file, &header, sizeof header, 0);
    return close(file) != 0;
}
