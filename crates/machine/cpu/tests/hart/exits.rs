//! How a run ends and goes on, and the instructions that QEMU 7.2 cannot judge.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{AccessFault, DeviceAccess, Exit, Hart, Interrupt, run, run_to_lock};
use spanvm_units::{Access, GuestTime, RAM_BASE, VcpuId};

use crate::machine::{Machine, page};

const DATA: u64 = RAM_BASE + 0x1_0000;
const UART: u64 = 0x1000_0000;
const ENTER_USER_MODE: &str = "la t0, 9f; csrw sepc, t0; sret; 9:";

#[test]
fn the_limit_is_exact_and_ends_even_a_loop_of_traps() {
    let mut machine = Machine::with_program("1: addi a0, a0, 1; csrr a1, sscratch; j 1b");
    assert_eq!((machine.run_for(1001), machine.hart.retired()), (Exit::Limit, 1001));
    assert_eq!(Machine::with_program("csrw stvec, zero; ebreak").run_for(1000), Exit::Limit);
}

#[test]
fn a_run_ends_as_soon_as_the_address_space_has_changed() {
    let mut machine = Machine::with_program("csrw satp, zero; csrw satp, a0; ecall");
    machine.hart.x[10] = 8 << 60 | DATA >> 12;
    let preamble = 5;
    assert_eq!((machine.run_for(1000), machine.hart.retired()), (Exit::Limit, preamble + 2));
}

#[test]
fn a_spaced_timer_soon_reaches_a_hart_that_pauses_for_it() {
    let mut machine = Machine::with_program(
        "la t0, 2f; csrw stvec, t0; li t0, 32; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
         1: .4byte 0x0100000f; j 1b
         .balign 4; 2: addi a0, a0, 1; csrw 0x14d, zero; sret",
    );
    machine.hart.space_timer_interrupts(50_000);
    (0..10_000).for_each(|_| assert_eq!(machine.run(), Exit::Spin));
    assert!((10..100).contains(&machine.hart.x[10]), "{} ticks", machine.hart.x[10]);
}

#[test]
fn a_spaced_timer_soon_reaches_a_hart_whose_waits_are_counted() {
    let ticks = [0, 1000].map(|waited_instructions| {
        let mut machine = Machine::with_program(
            "la t0, 2f; csrw stvec, t0; li t0, 32; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
             1: j 1b
             .balign 4; 2: addi a0, a0, 1; csrw 0x14d, zero; sret",
        );
        machine.hart.space_timer_interrupts(50_000);
        for _ in 0..400 {
            machine.hart.count_wait(waited_instructions);
            assert_eq!(machine.run_for(100), Exit::Limit);
        }
        machine.hart.x[10]
    });
    assert!(ticks[0] == 1 && (8..12).contains(&ticks[1]), "{ticks:?}");
}

#[test]
fn a_hart_that_pauses_on_its_way_to_a_lock_gets_its_timer() {
    let mut machine = Machine::with_program(
        "li t0, 32; csrw sie, t0; li t0, 1000; csrw 0x14d, t0; csrsi sstatus, 2; 1: .4byte 0x0100000f; j 1b",
    );
    let Machine { hart, tlb, ram } = &mut machine;
    assert_eq!(run_to_lock(hart, tlb, ram, 2000), Err(Exit::Spin));
    ram.now = GuestTime(1000);
    assert_eq!(run_to_lock(hart, tlb, ram, 2000), Err(Exit::Sbi), "it has not entered its handler");
}

/// Each slice is ten instructions and a millisecond, as for a hart that misses all the time. The handler takes about
/// so many slices, counts in `a0`, and asks for another tick in 10 ms.
fn ticks_in_ten_seconds(handler_slices: u64) -> u64 {
    ticks_with_delay(&format!("li t0, 5 * {handler_slices}"))
}

/// The same, with code that puts five times the number of slices in `t0`.
fn ticks_with_delay(delay: &str) -> u64 {
    let mut machine = Machine::with_program(&format!(
        "la t0, 2f; csrw stvec, t0; li t0, 32; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
         1: j 1b
         .balign 4; 2: addi a0, a0, 1; rdtime t0; li t1, 100000; add t0, t0, t1; csrw 0x14d, t0
         {delay}; 3: addi t0, t0, -1; bnez t0, 3b; sret"
    ));
    machine.hart.space_timer_interrupts(50_000);
    for _ in 0..10_000 {
        machine.ram.now.0 += GuestTime::TICKS_PER_SECOND / 1000;
        assert_eq!(machine.run_for(10), Exit::Limit);
    }
    machine.hart.x[10]
}

#[test]
fn a_tick_is_held_back_for_only_a_few_times_as_long_as_the_last_took() {
    let [quick, middling, slow] = [1, 20, 100].map(ticks_in_ten_seconds);
    assert!(quick >= 450, "{quick} ticks came, and a kernel that counts them takes 200 for a lockup");
    assert!(middling >= 300, "{middling} ticks of 20 ms came");
    assert!((25..50).contains(&slow), "{slow} ticks of 100 ms came");
}

#[test]
fn quick_ticks_of_a_boot_are_on_time_even_after_a_slow_one() {
    let quick = ticks_in_ten_seconds(1);
    let mixed = ticks_with_delay("li t0, 5; andi t1, a0, 7; bnez t1, 3f; li t0, 500");
    assert!(
        quick >= 750 && mixed >= 380,
        "{quick} quick ticks came, and {mixed} of which every eighth was slow"
    );
}

/// A hart of a booting kernel, with its ticks thinned. It idles between them, and handles each as above, in so many slices.
fn idler(id: u16, handler_slices: u64) -> Machine {
    let mut machine = Machine::with_program(&format!(
        "la t0, 2f; csrw stvec, t0; li t0, 34; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
         1: wfi; j 1b
         .balign 4; 2: csrci sip, 2; addi a0, a0, 1; rdtime t0; li t1, 100000; add t0, t0, t1; csrw 0x14d, t0
         li t0, 5 * {handler_slices}; 3: addi t0, t0, -1; bnez t0, 3b; sret"
    ));
    let entry = machine.hart.pc;
    machine.hart = Hart::new(VcpuId(id));
    machine.hart.start(entry, 0);
    machine.hart.thin_ticks(true);
    machine
}

/// Says how many interrupts it handles in so many milliseconds.
fn idle_for(machine: &mut Machine, millis: u64) -> u64 {
    let (before, mut is_idle) = (machine.hart.x[10], false);
    for _ in 0..millis {
        machine.ram.now.0 += GuestTime::TICKS_PER_SECOND / 1000;
        if !is_idle || machine.hart.has_wakeup(machine.ram.now) {
            is_idle = machine.run_for(10) == Exit::Idle;
        }
    }
    machine.hart.x[10] - before
}

#[test]
fn all_ticks_of_a_boot_but_the_first_harts_are_thinned() {
    let [first, tenth, last] = [0, 10, 383].map(|id| idle_for(&mut idler(id, 1), 10_000));
    assert!(first >= 900, "the hart that counts them had {first} ticks");
    assert!((100..400).contains(&tenth) && (19..40).contains(&last), "others had {tenth} and {last}");
}

#[test]
fn a_thinned_hart_that_is_called_has_its_next_ticks_on_time() {
    let mut machine = idler(383, 1);
    idle_for(&mut machine, 5_000);
    machine.hart.interrupts.push(VcpuId(0), Interrupt::Software);
    let handled = idle_for(&mut machine, 100);
    assert!(handled >= 5, "it handled {handled} interrupts");
}

#[test]
fn thinned_ticks_that_take_a_second_leave_most_of_the_time_free() {
    let ticks = idle_for(&mut idler(383, 1000), 40_000);
    assert!((10..16).contains(&ticks), "{ticks} came");
}

/// Each tick leaves for the other of two threads, whose address is in `s1`.
fn assert_switcher_has_its_ticks(switch: &str) {
    let mut machine = Machine::with_program(&format!(
        "la t0, 3f; csrw stvec, t0; la s1, 2f; li t0, 32; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
         1: j 1b
         2: j 2b
         .balign 4; 3: addi a0, a0, 1; rdtime t0; li t1, 100000; add t0, t0, t1; csrw 0x14d, t0
         {switch}"
    ));
    let entry = machine.hart.pc;
    machine.hart = Hart::new(VcpuId(1));
    machine.hart.start(entry, 0);
    machine.hart.thin_ticks(true);
    let ticks = idle_for(&mut machine, 10_000);
    assert!(ticks >= 700, "too few ticks came: {ticks}");
}

#[test]
fn thinned_tick_ends_when_its_handler_returns_to_another_thread() {
    assert_switcher_has_its_ticks("csrrw s1, sepc, s1; sret");
}

/// Expected to fail: see journal/bugs/kernel-threads-lose-ticks.md.
#[test]
#[should_panic = "too few ticks came"]
fn expected_failure_thinned_tick_ends_when_its_handler_jumps_to_another_thread() {
    assert_switcher_has_its_ticks("mv t0, s1; csrr s1, sepc; csrsi sstatus, 2; jr t0");
}

#[test]
fn attention_ends_an_endless_loop() {
    for source in ["1: j 1b", "1: beqz zero, 1b", "csrw stvec, zero; ebreak"] {
        let Machine { hart, tlb, ram } = &mut Machine::with_program(source);
        for _ in 0..20 {
            assert_eq!(run(hart, tlb, ram, u64::MAX, &AtomicBool::new(true)), Exit::Limit);
        }
    }
}

#[test]
fn a_device_access_is_completed_with_its_width_and_sign() {
    let source = format!("li t0, {UART}; lb a0, 5(t0); lhu a1, (t0); c.mv s0, t0; c.sw a0, (s0); ecall");
    let mut machine = Machine::with_program(&source);
    for (address, bytes, store) in [(UART + 5, 1, None), (UART, 2, None), (UART, 4, Some(0xffff_ff80))] {
        let exit = Exit::Device(DeviceAccess { address, bytes, store });
        assert_eq!((machine.run(), machine.hart.unanswered()), (exit, Some(exit)));
        machine.hart.complete_device(Ok(0x12_8380));
    }
    assert_eq!(machine.run_to_call()[..2], [-128_i64 as u64, 0x8380]);
}

#[test]
fn a_refused_device_access_is_an_access_fault() {
    let mut machine = Machine::with_program(&format!("li t0, {UART}; sb t0, 3(t0)"));
    assert!(matches!(machine.run(), Exit::Device(_)));
    machine.hart.complete_device(Err(AccessFault));
    assert_eq!(machine.run_to_trap(), (7, UART + 3));
}

#[test]
fn devices_serve_no_atomic_fetch_or_block_and_no_half_of_an_access() {
    for (instruction, cause) in
        [("amoadd.w a0, a0, (t0)", 7), ("lr.w a0, (t0)", 5), ("jr t0", 1), ("cbo.zero (t0)", 7)]
    {
        assert_eq!(
            Machine::with_program(&format!("li t0, {UART}; {instruction}")).run_to_trap(),
            (cause, UART)
        );
    }
    let mut machine = Machine::with_program(&format!("li t0, {RAM_BASE} + (4 << 20); sd t0, -4(t0)"));
    assert_eq!(machine.run_to_trap(), (7, RAM_BASE + (4 << 20)));
    assert_eq!(machine.ram.get(RAM_BASE + (4 << 20) - 8), 0);
}

#[test]
fn a_misaligned_sc_traps_even_without_a_reservation() {
    let mut machine = Machine::with_program(&format!("li t0, {DATA} + 4; sc.d a0, a0, (t0)"));
    assert_eq!(machine.run_to_trap(), (6, DATA + 4));
}

#[test]
fn amocas_stores_only_what_it_expects_and_returns_what_was_held() {
    const OLD: [u64; 2] = [0x8877_6655_4433_2211, 0x0fed_cba9_8765_4321];
    // The width, the offset, what `a0` and `a1` expect, what they then hold, and what the pair holds.
    for (width, offset, expected, held, stored) in [
        (4, 0, OLD, OLD, [5, 6]),
        (4, 0, [OLD[0], 1], OLD, OLD),
        (4, 0, [1, OLD[1]], OLD, OLD),
        (3, 7, [0xedcb_a987_6543_2188, 9], [0xedcb_a987_6543_2188, 9], [0x0577_6655_4433_2211, 0x0f << 56]),
        (3, 8, [1, 9], [OLD[1], 9], OLD),
        (2, 4, [0x8877_6655, 9], [0xffff_ffff_8877_6655, 9], [0x5_4433_2211, OLD[1]]),
    ] {
        let mut machine = Machine::with_program(&format!(
            "li t0, {DATA} + {offset}; li a2, 5; li a3, 6; .insn r 0x2f, {width}, 0x17, a0, t0, a2; ecall"
        ));
        machine.hart.x[10..12].copy_from_slice(&expected);
        machine.ram.write(DATA, &OLD.map(u64::to_le_bytes).concat());
        machine.limit(page(DATA), Some(Access::Read));
        assert_eq!(machine.run(), Exit::Miss { page: page(DATA), access: Access::Write });
        machine.limit(page(DATA), Some(Access::Write));
        assert_eq!(machine.run_to_call()[..2], held);
        assert_eq!([machine.ram.get(DATA), machine.ram.get(DATA + 8)], stored);
    }
}

#[test]
fn amocas_takes_the_zero_register_for_a_pair_of_zeros() {
    let mut machine = Machine::with_program(&format!(
        "li t0, {DATA}; li ra, 7; li a2, 5; li a3, 6; .insn r 0x2f, 4, 0x17, zero, t0, a2; ld a0, 8(t0)
         .insn r 0x2f, 4, 0x17, a2, t0, zero; ld a1, 8(t0); mv a2, ra; ecall"
    ));
    assert_eq!(machine.run_to_call()[..3], [6, 0, 7]);
}

#[test]
fn amocas_traps_across_a_line_at_a_device_and_on_an_odd_pair() {
    for (width, rd, address, cause) in [
        (2, "a0", DATA + 61, 6),
        (3, "a0", DATA + 57, 6),
        (4, "a0", DATA + 8, 6),
        (4, "a0", UART, 7),
        (4, "a1", DATA, 2),
    ] {
        let source = format!("li t0, {address}; .insn r 0x2f, {width}, 0x17, {rd}, t0, a2");
        assert_eq!(Machine::with_program(&source).run_to_trap().0, cause, "{source}");
    }
}

#[test]
fn waiting_instructions_retire_and_give_up_the_core_in_either_mode() {
    for mode in ["", ENTER_USER_MODE] {
        for wait in ["pause", "wrs.nto", "wrs.sto"] {
            let mut machine =
                Machine::with_program(&format!("{mode} li t0, {DATA}; lr.w a0, (t0); {wait}; li a0, 5"));
            assert_eq!(machine.run(), Exit::Spin);
            assert_eq!(machine.hart.reservation().map(|reserved| reserved.address), Some(DATA));
            assert_eq!((machine.run_for(1), machine.hart.x[10]), (Exit::Limit, 5));
        }
    }
}

#[test]
fn cbo_zero_clears_exactly_its_block_and_needs_write_access() {
    let mut machine = Machine::with_program(&format!("li t0, {DATA} + 100; cbo.zero (t0); ecall"));
    machine.ram.write(DATA, &[0xff; 192]);
    machine.limit(page(DATA), Some(Access::Read));
    assert_eq!(machine.run(), Exit::Miss { page: page(DATA), access: Access::Write });
    machine.limit(page(DATA), Some(Access::Write));
    machine.run_to_call();
    assert_eq!(machine.ram.page_contents(page(DATA))[..192], [[0xff; 64], [0; 64], [0xff; 64]].concat());
}

#[test]
fn user_mode_may_use_cbo_zero_only_when_senvcfg_says_so() {
    for (senvcfg, cause) in [(0, 2), (0x80, 8)] {
        let source = format!(
            "li t0, {senvcfg}; csrw senvcfg, t0; {ENTER_USER_MODE} li t0, {DATA}; cbo.zero (t0); ecall"
        );
        assert_eq!(Machine::with_program(&source).run_to_trap().0, cause);
    }
}

#[test]
fn the_timer_ends_a_wfi_at_its_deadline_and_not_before() {
    let mut machine = Machine::with_program("li t0, 0x20; csrw sie, t0; csrsi sstatus, 2; 1: wfi; j 1b");
    machine.hart.set_timer(GuestTime(100));
    assert_eq!(machine.hart.timer_deadline(), None);
    machine.ram.now = GuestTime(99);
    assert_eq!((machine.run(), machine.hart.timer_deadline()), (Exit::Idle, Some(GuestTime(100))));
    assert!(!machine.hart.has_wakeup(GuestTime(99)) && machine.hart.has_wakeup(GuestTime(100)));
    machine.ram.now = GuestTime(100);
    assert_eq!(machine.run_to_trap(), (1 << 63 | 5, 0));
}

#[test]
fn code_that_was_overwritten_runs_as_it_now_reads_without_a_fence() {
    let mut machine = Machine::with_program(
        ".option norvc; la t0, 1f; lw t1, 2f; li t2, 2
         1: addi a0, a0, 1; sw t1, (t0); addi t2, t2, -1; bnez t2, 1b; ecall
         2: addi a0, a0, 100",
    );
    assert_eq!(machine.run_to_call()[0], 101);
}

#[test]
fn a_briefly_held_timer_is_no_more_than_a_fifth_of_a_second_late() {
    let mut machine = Machine::with_program(
        "la t0, 2f; csrw stvec, t0; li t0, 32; csrw sie, t0; csrw 0x14d, zero; csrsi sstatus, 2
         1: .4byte 0x0100000f; j 1b
         .balign 4; 2: ecall",
    );
    machine.hart.hold_timer(100_000_000, u64::MAX, 1);
    for (tenths, exit) in [(1, Exit::Spin), (2, Exit::Sbi)] {
        machine.ram.now.0 = spanvm_units::GuestTime::TICKS_PER_SECOND * tenths / 10;
        assert_eq!(machine.run(), exit);
    }
}

#[test]
fn a_timer_that_was_set_far_ahead_is_on_time_whatever_holds_it() {
    let mut machine = Machine::with_program(
        "la t0, 2f; csrw stvec, t0; li t0, 32; csrw sie, t0; csrw 0x14d, a0; csrsi sstatus, 2
         1: .4byte 0x0100000f; j 1b
         .balign 4; 2: ecall",
    );
    let deadline = GuestTime::TICKS_PER_SECOND / 5;
    machine.hart.x[10] = deadline;
    machine.hart.hold_timer(100_000_000, u64::MAX, u64::MAX);
    for (now, exit) in [(0, Exit::Spin), (deadline - 1, Exit::Spin), (deadline, Exit::Sbi)] {
        machine.ram.now = GuestTime(now);
        assert_eq!(machine.run(), exit);
    }
}
