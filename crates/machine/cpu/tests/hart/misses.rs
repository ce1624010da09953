//! A missing page parks the hart with the instruction not begun, and costs nothing but time.

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::{AccessFault, Exit, Hart, Tlb};
use spanvm_memory::Frame;
use spanvm_units::{Access, PAGE_BYTES, RAM_BASE};

use crate::machine::{Machine, Ram, page};
use crate::random::{self, ENTRY, RAM_BYTES, TABLES, opcodes};

const DATA: u64 = RAM_BASE + 0x1_0000;

/// Two machines run a random program in step. One has all its pages, and the other keeps losing them.
#[test]
fn a_miss_at_any_access_leaves_the_hart_and_memory_as_before_the_instruction() {
    let program = random::generate(100, 250, &opcodes::all());
    let [mut rich, mut poor] = [(); 2].map(|()| Machine::new(Ram::new(RAM_BYTES), ENTRY));
    [&rich, &poor].iter().for_each(|machine| machine.ram.write(RAM_BASE, &program.image));
    poor.ram.default_limit = None;
    let (mut random, mut spare, mut misses) = (ChaCha8Rng::seed_from_u64(0), Frame::leak(), 0);
    loop {
        take_pages(&mut poor, &mut spare, &mut random);
        let exit = loop {
            match poor.run_for(1) {
                Exit::Miss { page, access } => {
                    assert_not_begun(&poor, &rich);
                    assert!(poor.ram.limits.insert(page, Some(access)).flatten() < Some(access));
                    misses += 1;
                }
                exit => break exit,
            }
        };
        assert_eq!(exit, rich.run_for(1));
        if random.random_bool(0.01) {
            poor.hart = postcard::from_bytes::<Hart>(&postcard::to_stdvec(&poor.hart).unwrap()).unwrap();
            poor.tlb = Tlb::new();
        }
        assert_eq!(poor.hart, rich.hart);
        match exit {
            Exit::Sbi => break,
            Exit::Device(_) => {
                [&mut poor, &mut rich].into_iter().for_each(|m| m.hart.complete_device(Err(AccessFault)))
            }
            _ => {}
        }
    }
    println!("{misses} misses in {} instructions", poor.hart.retired());
    assert!(misses > 500_000);
    assert!(poor.ram.contents() == rich.ram.contents());
}

/// A page that is taken away also changes frames, so any use of the old frame shows.
fn take_pages(machine: &mut Machine, spare: &mut Frame, random: &mut ChaCha8Rng) {
    let mut held: Vec<_> = machine.ram.limits.keys().copied().collect();
    held.sort();
    let lost = match random.random_range(0..10) {
        0..4 => {
            machine.tlb.forget_all(None);
            held
        }
        4..7 => held
            .into_iter()
            .choose(random)
            .into_iter()
            .inspect(|&page| machine.tlb.forget(page, None))
            .collect(),
        7 => {
            machine.tlb.forget_all(Some(Access::Read));
            return machine.ram.limits.values_mut().for_each(|limit| *limit = Some(Access::Read));
        }
        _ => return,
    };
    for page in lost {
        machine.ram.limits.remove(&page);
        *spare = machine.ram.move_page(page, *spare);
    }
}

/// The hart may have entered an interrupt's handler, and a walk may have set accessed and dirty bits.
fn assert_not_begun(parked: &Machine, before: &Machine) {
    let (hart, old) = (&parked.hart, &before.hart);
    let was_interrupted = hart.pc != old.pc && page(hart.pc) == page(ENTRY) && old.has_wakeup(before.ram.now);
    if was_interrupted {
        assert_eq!((hart.x, hart.f, hart.retired()), (old.x, old.f, old.retired()));
    } else {
        assert_eq!(hart, old);
    }
    let tables = page(TABLES)..page(TABLES + 4 * PAGE_BYTES as u64);
    for &page in parked.ram.limits.keys().filter(|page| !tables.contains(page)) {
        assert!(parked.ram.page_contents(page) == before.ram.page_contents(page), "page {page} was changed");
    }
}

#[test]
fn a_store_across_pages_writes_nothing_until_it_has_both() {
    let mut machine = Machine::with_program(&format!("li t0, {DATA} + 4093; li t1, -1; sd t1, (t0); ecall"));
    let [first, second] = [page(DATA), page(DATA).next()];
    for (present, absent) in [(first, second), (second, first)] {
        machine.limit(present, Some(Access::Write));
        machine.limit(absent, Some(Access::Read));
        assert_eq!(machine.run(), Exit::Miss { page: absent, access: Access::Write });
        assert_eq!([machine.ram.get(DATA + 4088), machine.ram.get(DATA + 4096)], [0, 0]);
    }
    machine.limit(first, Some(Access::Write));
    machine.run_to_call();
    assert_eq!([machine.ram.get(DATA + 4088), machine.ram.get(DATA + 4096)], [!0 << 40, !0 >> 24]);
}

#[test]
fn a_fetch_needs_the_next_page_only_if_the_instruction_reaches_it() {
    let next = page(RAM_BASE).next();
    for (last, retires) in [("c.li a0, 7", true), ("li a0, 700", false)] {
        let mut machine = Machine::with_program(&format!("j 1f; .org 4094; 1: {last}; ecall"));
        machine.limit(next, None);
        assert_eq!(machine.run(), Exit::Miss { page: next, access: Access::Read });
        assert_eq!(machine.hart.pc, RAM_BASE + if retires { 4096 } else { 4094 });
    }
}

#[test]
fn an_lr_asks_to_write_only_if_an_sc_follows() {
    for (rest, access) in
        [("bnez a0, 1f; sc.d a0, a1, (t0)", Access::Write), ("bnez a0, 1f; wrs.nto", Access::Read)]
    {
        let mut machine = Machine::with_program(&format!("li t0, {DATA}; lr.d a0, (t0); {rest}; 1: ecall"));
        machine.limit(page(DATA), None);
        assert_eq!(machine.run(), Exit::Miss { page: page(DATA), access });
    }
}

#[test]
fn an_sc_survives_losing_its_page_unless_the_word_changed() {
    for (written_elsewhere, failed, after) in [(0, 0, 9), (5, 1, 5)] {
        let source = format!("li t0, {DATA}; li a1, 9; lr.d a0, (t0); pause; sc.d a0, a1, (t0); ecall");
        let mut machine = Machine::with_program(&source);
        assert_eq!(machine.run(), Exit::Spin);
        machine.limit(page(DATA), None);
        assert_eq!(machine.run(), Exit::Miss { page: page(DATA), access: Access::Write });
        machine.ram.set(DATA, written_elsewhere);
        machine.limit(page(DATA), Some(Access::Write));
        assert_eq!((machine.run_to_call()[0], machine.ram.get(DATA)), (failed, after));
    }
}
