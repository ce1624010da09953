# Firmware for QEMU: gives everything to the supervisor, and switches off at its first call.
    csrr t0, mhartid
1:  beqz t0, 2f
    wfi
    j 1b
2:  li t0, -1
    csrw pmpaddr0, t0
    csrwi pmpcfg0, 0x1f
    csrw mideleg, t0
    csrwi mcounteren, 7
    csrwi scounteren, 7
    li t0, 1 << 63          # Sstc
    csrw 0x30a, t0
    li t0, ~(1 << 9)        # every exception but a supervisor's ecall
    csrw medeleg, t0
    li t0, 1 << 11
    csrs mstatus, t0
    la t0, switch_off
    csrw mtvec, t0
    la t0, supervisor
    csrw mepc, t0
    mret
    .balign 4
switch_off:
    li t0, 0x100000
    li t1, 0x5555
    sw t1, (t0)
3:  j 3b

    .org {entry}
supervisor:
    .irp register, t0, a0, a1, a2
    li \register, 0
    .endr
    li {trap_log}, {traps}
    la {scratch}, vectors + 1
    csrw stvec, {scratch}
    li {scratch}, -1
    csrw stimecmp, {scratch}
    j start_round

    .org {next_round}
    li {scratch}, {round_bytes}
    add {round}, {round}, {scratch}
    li {scratch}, {all_rounds}
    bne {round}, {scratch}, start_round
    ecall
start_round:
    li {scratch}, {code}
    jr {scratch}

.macro log csr, offset
    csrr {scratch}, \csr
    sd {scratch}, \offset({trap_log})
.endm
.macro log_trap
    log scause, 0
    log sepc, 8
    log stval, 16
    log sstatus, 24
    addi {trap_log}, {trap_log}, 32
.endm
.macro if_cause cause, label
    csrr {scratch}, scause
    addi {scratch}, {scratch}, -\cause
    beqz {scratch}, \label
.endm

    .option norvc
    .balign 64, 0
vectors:
    j exception
    j software
    .fill 3, 4, 0
    j timer
    .fill 3, 4, 0
external:
    log_trap
    csrrw {scratch}, stopei, zero
    sd {scratch}, -16({trap_log})
    sret
software:
    log_trap
    csrci sip, 2
    sret
timer:
    log_trap
    li {scratch}, -1
    csrw stimecmp, {scratch}
    sret

exception:
    log_trap
    if_cause 8, end_case
    if_cause 1, resume
    if_cause 12, resume
    csrwi scause, 0         # where QEMU has quirks, only the trap log may show them
    csrwi stval, 0
    csrr {scratch}, sepc
    addi {scratch}, {scratch}, 4
    csrw sepc, {scratch}
    sret
end_case:
    li {scratch}, 1 << 8
    csrs sstatus, {scratch}
resume:
    csrw sepc, {resume}
    sret
