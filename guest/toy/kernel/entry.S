# Every vCPU begins here, in supervisor mode with paging off, and a0 holding its hart's number.
# The first to come boots the kernel. The others are started only after it has given each a stack.

        .section .text.entry
        .globl entry
entry:
        lla t0, booted
        lw t1, (t0)
        bnez t1, enter_cpu
        li t1, 1
        sw t1, (t0)

        lla t0, bss_start
        lla t1, kernel_end
1:      sd zero, (t0)
        addi t0, t0, 8
        bltu t0, t1, 1b

        lla sp, boot_stack_top
        lla tp, boot_cpu
        mv s0, a0
        call boot                       # boot(hart, device tree)
        mv a0, s0

enter_cpu:
        fence
        lla t0, cpu_table
        slli t1, a0, 5                  # sizeof(struct cpu_info)
        add t0, t0, t1
        ld tp, (t0)
        mv sp, tp
        tail cpu_main

        .data
        .balign 4
booted: .word 0

        .bss
        .balign 4096
        .space 16384
boot_stack_top:
