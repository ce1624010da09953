//! Each interrupt is taken exactly once, in its sender's order, as the guest sees it.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::Interrupt::{self, Software, Vector};
use spanvm_units::{GuestTime, VcpuId};

use crate::machine::Machine;

/// A guest that runs one routine for each answer to its `ecall`, and reports the result in the next.
const GUEST: &str = "
    li t0, 0x70; csrw siselect, t0; csrwi sireg, 1
    .irp word, 0xc0, 0xc2, 0xc4, 0xc6; li t0, \\word; csrw siselect, t0; li t0, -1; csrw sireg, t0; .endr
    li t0, 0x202; csrw sie, t0
    ask: ecall; la t0, routines; slli a0, a0, 4; add t0, t0, a0; jr t0
    .balign 16; routines: csrrw a0, stopei, zero; srli a0, a0, 16; j ask
    .balign 16; csrrci a0, sip, 2; andi a0, a0, 2; j ask
    .balign 16; csrw siselect, a2; csrrc a0, sireg, a1; j ask
    .balign 16; csrw siselect, a2; csrrs a0, sireg, a1; j ask";

struct Guest(Machine);

impl Guest {
    fn new() -> Self {
        let mut machine = Machine::with_program(GUEST);
        machine.run_to_call();
        Self(machine)
    }

    fn call(&mut self, routine: u64, bits: u64, register: u64) -> u64 {
        self.0.hart.x[10..13].copy_from_slice(&[routine, bits, register]);
        self.0.run_to_call()[0]
    }

    fn send(&mut self, from: u16, interrupts: &[Interrupt]) {
        interrupts.iter().for_each(|&interrupt| self.0.hart.interrupts.push(VcpuId(from), interrupt));
    }

    fn claim(&mut self) -> Option<Interrupt> {
        Some(self.call(0, 0, 0) as u8).filter(|&vector| vector != 0).map(Vector)
    }

    fn take_software(&mut self) -> Option<Interrupt> {
        (self.call(1, 0, 0) != 0).then_some(Software)
    }

    fn drain(&mut self) -> Vec<Interrupt> {
        std::iter::from_fn(|| self.claim().or_else(|| self.take_software())).collect()
    }

    fn is_woken(&self) -> bool {
        self.0.hart.has_wakeup(GuestTime(0))
    }
}

#[test]
fn a_senders_interrupts_are_taken_in_order_whatever_their_priority_or_kind() {
    let sent = [Vector(200), Software, Vector(3), Vector(3), Software, Software, Vector(255), Vector(1)];
    let mut guest = Guest::new();
    guest.send(1, &sent);
    assert!(guest.is_woken());
    assert_eq!(guest.drain(), sent);
    assert!(!guest.is_woken());
}

#[test]
fn equal_interrupts_never_merge_and_repeats_are_one_run() {
    let mut guest = Guest::new();
    for sender in 0..4 {
        guest.send(sender, &[Vector(7); 1000]);
        guest.send(sender, &[Software; 500]);
    }
    assert_eq!(guest.0.hart.interrupts.backlog(VcpuId(2)), 2);
    assert_eq!(guest.drain(), [vec![Vector(7); 4000], vec![Software; 2000]].concat());
    assert_eq!(guest.0.hart.interrupts.backlog(VcpuId(2)), 0);
}

#[test]
fn a_flood_from_one_sender_does_not_starve_another_with_the_same_vector() {
    let mut guest = Guest::new();
    guest.send(1, &[Vector(7); 1000]);
    guest.send(2, &[Vector(7), Vector(2)]);
    assert_eq!(guest.drain()[..3], [Vector(7), Vector(7), Vector(2)]);
}

#[test]
fn a_masked_interrupt_blocks_only_its_own_sender() {
    let mut guest = Guest::new();
    guest.call(2, 1 << 5, 0xc0);
    guest.send(1, &[Vector(5), Vector(6)]);
    assert!(!guest.is_woken());
    guest.send(2, &[Vector(0), Vector(6), Vector(9)]);
    assert_eq!(guest.drain(), [Vector(6), Vector(9)]);
    guest.call(3, 1 << 5, 0xc0);
    assert_eq!(guest.drain(), [Vector(5), Vector(6)]);
}

#[test]
fn clearing_a_pending_bit_takes_one_interrupt_and_not_the_next() {
    let mut guest = Guest::new();
    guest.send(1, &[Vector(4), Vector(5), Vector(6)]);
    assert_eq!(guest.call(2, !0, 0x80), 1 << 4);
    assert_eq!(guest.call(3, 1 << 9, 0x80), 1 << 5);
    assert_eq!(guest.drain(), [Vector(5), Vector(6), Vector(9)]);
}

#[test]
fn queued_interrupts_survive_a_restart_of_the_hart() {
    let mut guest = Guest::new();
    guest.send(1, &[Software, Vector(4)]);
    guest.0.hart.start(guest.0.hart.pc, 0);
    assert_eq!(guest.drain(), [Software, Vector(4)]);
}

/// Each sender has vectors of its own, which show its order, and all share the software interrupt.
#[test]
fn random_sends_takes_and_checkpoints_lose_repeat_and_reorder_nothing() {
    const SENDERS: u8 = 12;
    let (mut guest, mut random) = (Guest::new(), ChaCha8Rng::seed_from_u64(0));
    let mut owed = vec![VecDeque::new(); SENDERS.into()];
    let mut software_owed = 0_u64;
    for step in 0..300_000 {
        let sender = random.random_range(0..SENDERS);
        match random.random_range(if step < 200_000 { 0..100 } else { 45..100 }) {
            0..35 => {
                let vector = Vector(SENDERS * random.random_range(1..4) + sender);
                guest.send(sender.into(), &[vector]);
                owed[usize::from(sender)].push_back(vector);
            }
            35..45 => {
                guest.send(sender.into(), &[Software]);
                software_owed += 1;
            }
            45..85 => {
                if let Some(taken @ Vector(vector)) = guest.claim() {
                    assert_eq!(owed[usize::from(vector % SENDERS)].pop_front(), Some(taken));
                }
            }
            85..99 => software_owed = software_owed.strict_sub(guest.take_software().is_some().into()),
            _ => guest.0.hart = postcard::from_bytes(&postcard::to_stdvec(&guest.0.hart).unwrap()).unwrap(),
        }
    }
    assert!(software_owed == 0 && owed.iter().all(VecDeque::is_empty) && !guest.is_woken());
}
