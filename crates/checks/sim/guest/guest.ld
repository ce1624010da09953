SECTIONS {
    . = 0x80000000;
    .text : { *(.text.entry) *(.text*) *(.rodata*) *(.srodata*) }
    .program 0x80002000 : { *(.program) }
    /DISCARD/ : { *(.eh_frame*) *(.comment) *(.note*) }
}
ASSERT(SIZEOF(.text) <= 4096, "the code must fit in page 0")
ASSERT(SIZEOF(.program) <= 8192, "the program must fit in pages 2 and 3")
