# run_context(context) enters user mode, and returns at the next trap with the context saved.
# To the kernel a process is just a function call, so it needs no kernel stack of its own.
# Interrupts must be off.

        .equ F, 32 * 8
        .equ FCSR, 64 * 8
        .equ PC, 65 * 8
        .equ KERNEL_SP, 66 * 8

        .macro each_kernel_register operation
        .set offset, 0
        .irp register, ra, tp, s0, s1, s2, s3, s4, s5, s6, s7, s8, s9, s10, s11
        \operation \register, offset(sp)
        .set offset, offset + 8
        .endr
        .endm

        # All but x10, which is a0 and points at the context.
        .macro each_user_register operation
        .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
        f\operation f\n, F + \n * 8(a0)
        .if \n != 0 && \n != 10
        \operation x\n, \n * 8(a0)
        .endif
        .endr
        .endm

        .text
        .globl run_context
run_context:
        addi sp, sp, -112
        each_kernel_register sd
        sd sp, KERNEL_SP(a0)
        csrw sscratch, a0
        lla t0, user_vector
        csrw stvec, t0

        ld t0, PC(a0)
        csrw sepc, t0
        ld t0, FCSR(a0)
        csrw fcsr, t0
        each_user_register ld
        ld a0, 10 * 8(a0)
        sret

        # Where a function returns to that user_call has called.
        .globl user_return
user_return:
        ecall

        .balign 4
user_vector:
        csrrw a0, sscratch, a0
        each_user_register sd
        csrr t0, sscratch
        sd t0, 10 * 8(a0)
        csrr t0, fcsr
        sd t0, FCSR(a0)
        csrr t0, sepc
        sd t0, PC(a0)

        lla t0, kernel_vector
        csrw stvec, t0
        ld sp, KERNEL_SP(a0)
        each_kernel_register ld
        addi sp, sp, 112
        ret
