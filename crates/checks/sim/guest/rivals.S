# vCPU 0 takes a number of steps in its kernel and halts, while three others compute in user mode for ever.
#
# The table at offset 8 has the address of each kind of step. Page 1 says how many to take, and has one of those.

    .section .text.entry
    j start
    .balign 8
    .dword read_device, call_firmware, switch_address_space, compute

start:
    li s0, 3
1:  li a7, 0x48534d             # SBI: hart_start
    li a6, 0
    mv a0, s0
    lla a1, rival
    ecall
    addi s0, s0, -1
    bnez s0, 1b

    li t0, 0x80001000
    ld s0, 0(t0)
    ld s1, 8(t0)
1:  jalr s1
    addi s0, s0, -1
    bnez s0, 1b

    li a7, 0x53525354           # SBI: system_reset
    li a6, 0
    li a0, 0
    li a1, 0
    ecall

read_device:
    li t0, 0x0c000004           # The priority of the PLIC's first source.
    lw t0, 0(t0)
    ret

call_firmware:
    li a7, 0x10                 # SBI: get_spec_version
    li a6, 0
    ecall
    ret

# Page 2 is a page table that maps RAM to itself. Each step has an ASID of its own.
switch_address_space:
    li t0, 0x80002000
    li t1, 0x200000cf
    sd t1, 16(t0)
    li t0, 0x8000000000080002
    slli t1, s0, 44
    or t0, t0, t1
    csrw satp, t0
    ret

compute:
    li t0, 10000
1:  addi t0, t0, -1
    bnez t0, 1b
    ret

rival:
    lla t0, 1f
    csrw sepc, t0
    li t0, 0x100                # SPP
    csrc sstatus, t0
    sret
1:  addi t0, t0, 1
    j 1b
