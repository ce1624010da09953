// Gives the unpacked QEMU a prologue, initramfs/prologue.c, which sets its defaults.
//
// A launcher could not do that: it would not find QEMU in a container's root, and its own name would stand for every program's in `ps`.
// So the prologue is added to QEMU's file, as a segment that takes the place of a note's header, and becomes its entry.

#include <elf.h>
#include <err.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

#include "runner.h"

enum { PAGE_BYTES = 4096, MOST_SEGMENTS = 32 };

extern const char prologue[], prologue_end[];
__asm__(".pushsection .rodata; prologue: .incbin \"prologue\"; prologue_end: .popsection");

static uint64_t whole_pages(uint64_t bytes) {
    return (bytes + PAGE_BYTES - 1) & -PAGE_BYTES;
}

static void put(int file, const void *bytes, size_t count, off_t offset) {
    if (lseek(file, offset, SEEK_SET) < 0 || !write_all(file, bytes, count))
        err(1, "cannot unpack the emulator");
}

int add_prologue(const char *path) {
    Elf64_Ehdr header;
    Elf64_Phdr segments[MOST_SEGMENTS], *note = NULL;
    int file = open(path, O_RDWR | O_CLOEXEC);
    if (pread(file, &header, sizeof header, 0) != sizeof header || header.e_phnum > MOST_SEGMENTS ||
        pread(file, segments, sizeof segments, header.e_phoff) != sizeof segments)
        errx(1, "cannot read %s", path);
    Elf64_Phdr *last = segments + header.e_phnum - 1;
    uint64_t address = 0, offset = whole_pages(lseek(file, 0, SEEK_END)), bytes = prologue_end - prologue;
    for (Elf64_Phdr *segment = segments; segment <= last; segment++)
        if (segment->p_type == PT_LOAD)
            address = whole_pages(segment->p_vaddr + segment->p_memsz);
        else if (segment->p_type == PT_NOTE)
            note = segment;
    if (!note)
        errx(1, "%s has no room for another segment", path);
    // Segments are listed in the order of their addresses.
    memmove(note, note + 1, (last - note) * sizeof *note);
    *last = (Elf64_Phdr){PT_LOAD, PF_R | PF_X, offset, address, address, bytes, bytes, PAGE_BYTES};
    int64_t distance = header.e_entry - address;
    header.e_entry = address + sizeof distance;
    put(file, prologue, bytes, offset);
    put(file, &distance, sizeof distance, offset);
    put(file, segments, header.e_phnum * sizeof *segments, header.e_phoff);
    put(file, &header, sizeof header, 0);
    return close(file) != 0;
}
