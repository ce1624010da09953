/* The kernel runs where it is loaded. Code never shares a page with anything that is written. */

OUTPUT_ARCH(riscv)
ENTRY(entry)

SECTIONS {
    . = 0x80200000;
    .text : { *(.text.entry) EXCLUDE_FILE(*user/programs.c.o) *(.text .text.*) }

    /* Mapped into every process, so it has whole pages to itself. */
    .user : ALIGN(4096) {
        user_start = .;
        *user/programs.c.o(.text .text.* .rodata .rodata.* .srodata .srodata.*)
        . = ALIGN(4096);
        user_end = .;
    }

    .rodata : {
        *(.rodata .rodata.* .srodata .srodata.*)
        . = ALIGN(8);
        programs_start = .;
        KEEP(*(.programs))
        programs_end = .;
    }

    .data : ALIGN(4096) { *(.data .data.* .sdata .sdata.*) }

    .bss : ALIGN(4096) {
        bss_start = .;
        *(.sbss .sbss.* .bss .bss.*)
        . = ALIGN(4096);
        kernel_end = .;
    }
}
