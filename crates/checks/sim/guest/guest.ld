SECTIONS {
    . = 0x80000000;
    .text : { *(.text.entry) *(.text*) *(.rodata*) *(.srodata*) }
    /DISCARD/ : { *(.eh_frame*) *(.comment) *(.note*) }
}
ASSERT(SIZEOF(.text) <= 4096, "the code must fit in page 0")
