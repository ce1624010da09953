# Where a trap lands while the kernel runs. It stays on the same stack, and saves only the registers
# that C code may change.

        .macro each_scratch_register operation
        .set offset, 0
        .irp register, ra, t0, t1, t2, t3, t4, t5, t6, a0, a1, a2, a3, a4, a5, a6, a7
        \operation \register, offset(sp)
        .set offset, offset + 8
        .endr
        .endm

        .text
        .balign 4
        .globl kernel_vector
kernel_vector:
        addi sp, sp, -128
        each_scratch_register sd
        call kernel_trap
        each_scratch_register ld
        addi sp, sp, 128
        sret
