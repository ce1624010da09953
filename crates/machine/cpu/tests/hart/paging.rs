//! What the TLB keeps and gives up, and what junk page tables can do.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::{AccessFault, Exit};
use spanvm_memory::Frame;
use spanvm_units::{Access, RAM_BASE};

use crate::machine::{Machine, page};

const PAGE: u64 = 4096;
const ROOT: u64 = RAM_BASE + 0x1_0000;
const MIDDLE: u64 = ROOT + PAGE;
/// Eight tables of leaves, for the first 16 MiB.
const LEAVES: u64 = MIDDLE + PAGE;
const OLD: u64 = RAM_BASE + 0x10_0000;
const NEW: u64 = OLD + PAGE;
const LEAF: u64 = 0xc7;

/// A guest that, for each answer to its `ecall`, enters the space `a2` and loads from or stores to `a1`.
struct Guest {
    machine: Machine,
    routine: u64,
    satp: u64,
}

impl Guest {
    fn new() -> Self {
        let mut machine = Machine::with_program(
            "ecall; 1: csrw satp, a2; bnez a0, 2f; ld a0, (a1); ecall; 2: sd a0, (a1); ecall",
        );
        machine.run_to_call();
        let ram = &machine.ram;
        ram.set(ROOT + 8 * (RAM_BASE >> 30), RAM_BASE >> 2 | 0xcf);
        ram.set(ROOT, MIDDLE >> 2 | 1);
        (0..8).for_each(|n| ram.set(MIDDLE + 8 * n, (LEAVES + n * PAGE) >> 2 | 1));
        ram.set(OLD, 1);
        ram.set(NEW, 2);
        Self { routine: machine.hart.pc, machine, satp: satp(1) }
    }

    fn map(&self, address: u64, target: u64) {
        self.machine.ram.set(LEAVES + 8 * (address / PAGE), target >> 2 | LEAF);
    }

    fn begin(&mut self, address: u64, store: u64) {
        let hart = &mut self.machine.hart;
        if hart.unanswered().is_some() {
            hart.complete_sbi(0, 0);
        }
        hart.pc = self.routine;
        hart.x[10..13].copy_from_slice(&[store, address, self.satp]);
    }

    fn load(&mut self, address: u64) -> u64 {
        self.begin(address, 0);
        self.machine.run_to_call()[0]
    }

    fn store(&mut self, address: u64, value: u64) -> Exit {
        self.begin(address, value);
        self.machine.run()
    }

    fn lookups_during(&mut self, work: impl FnOnce(&mut Self)) -> u64 {
        self.machine.ram.lookups = 0;
        work(self);
        self.machine.ram.lookups
    }
}

fn satp(asid: u64) -> u64 {
    8 << 60 | asid << 44 | (ROOT / PAGE)
}

#[test]
fn a_forgotten_page_is_gone_under_every_address_that_it_has() {
    let mut guest = Guest::new();
    let aliases = || (40..80).map(|n| n * PAGE);
    aliases().for_each(|alias| guest.map(alias, OLD));
    for everything in [false, true] {
        guest.machine.limit(page(OLD), Some(Access::Write));
        aliases().for_each(|alias| assert_eq!(guest.store(alias, 7), Exit::Sbi));
        guest.machine.ram.limits.insert(page(OLD), Some(Access::Read));
        match everything {
            true => guest.machine.tlb.forget_all(Some(Access::Read)),
            false => guest.machine.tlb.forget(page(OLD), Some(Access::Read)),
        }
        assert_eq!(
            guest.lookups_during(|guest| aliases().for_each(|alias| assert_eq!(guest.load(alias), 7))),
            0
        );
        let miss = Exit::Miss { page: page(OLD), access: Access::Write };
        aliases().for_each(|alias| assert_eq!(guest.store(alias, 8), miss));
    }
    guest.machine.tlb.forget(page(OLD), None);
    guest.machine.ram.move_page(page(OLD), Frame::leak());
    aliases().for_each(|alias| assert_eq!(guest.load(alias), 7));
}

/// Some are 64 GiB apart, and so share a row of a window. There are more than it may take memory for.
#[test]
fn pages_that_are_scattered_far_and_wide_stay_apart_and_can_be_forgotten() {
    const OTHER_MIDDLE: u64 = LEAVES + 8 * PAGE;
    let mut guest = Guest::new();
    guest.map(0, OLD);
    guest.map(512 * PAGE, NEW);
    let gibibytes = || (4..12).flat_map(|low| [(low, 0), (low + 64, 1)]);
    for (gibibyte, side) in gibibytes() {
        let middle = [MIDDLE, OTHER_MIDDLE][side as usize];
        guest.machine.ram.set(ROOT + 8 * gibibyte, middle >> 2 | 1);
        (0..512).for_each(|n| guest.machine.ram.set(middle + 8 * n, (LEAVES + side * PAGE) >> 2 | 1));
    }
    let addresses =
        || (0..512).flat_map(|n| gibibytes().map(move |(high, side)| (high << 30 | n << 21, side)));
    for round in 0..3 {
        addresses().for_each(|(address, side)| assert_eq!(guest.load(address), 1 + side + round));
        for (target, value) in [(OLD, 2 + round), (NEW, 3 + round)] {
            guest.machine.tlb.forget(page(target), None);
            guest.machine.ram.move_page(page(target), Frame::leak());
            guest.machine.ram.set(target, value);
        }
    }
    for _ in 0..200 {
        guest.machine.tlb.fence(None, None);
        assert_eq!(guest.load(4 << 30), 4);
    }
}

#[test]
fn a_page_that_comes_back_costs_one_lookup_and_no_walk() {
    let mut guest = Guest::new();
    guest.map(40 * PAGE, OLD);
    guest.load(40 * PAGE);
    for taken in [ROOT, MIDDLE, LEAVES, OLD] {
        guest.machine.limit(page(taken), None);
    }
    assert_eq!(guest.store(40 * PAGE, 5), Exit::Miss { page: page(OLD), access: Access::Write });
    guest.machine.limit(page(OLD), Some(Access::Write));
    assert_eq!(guest.lookups_during(|guest| assert_eq!(guest.machine.run(), Exit::Sbi)), 1);
}

#[test]
fn a_fence_ends_the_translations_that_it_names() {
    const AT: u64 = 40 * PAGE;
    let ranges =
        [None, Some(AT + 9..AT + 10), Some(AT - 1..AT + 1), Some(0..1 << 40), Some(AT..AT.wrapping_sub(AT))];
    for (range, asid) in ranges.iter().flat_map(|range| [(range, None), (range, Some(1))]) {
        let mut guest = Guest::new();
        guest.map(AT, OLD);
        guest.load(AT);
        guest.map(AT, NEW);
        guest.machine.tlb.fence(Some(AT + PAGE..AT + 2 * PAGE), None);
        guest.machine.tlb.fence(None, Some(2));
        assert_eq!(guest.load(AT), 1);
        guest.machine.tlb.fence(range.clone(), asid);
        assert_eq!(guest.load(AT), 2, "after a fence of {range:?} in {asid:?}");
    }
}

#[test]
fn a_fence_of_any_address_in_a_superpage_ends_all_of_it() {
    let mut guest = Guest::new();
    let (superpage, inside) = (8 << 21, OLD - RAM_BASE);
    guest.machine.ram.set(MIDDLE + 8 * 8, RAM_BASE >> 2 | LEAF);
    assert_eq!(guest.load(superpage + inside), 1);
    guest.machine.ram.set(MIDDLE + 8 * 8, (RAM_BASE + (2 << 20)) >> 2 | LEAF);
    guest.machine.tlb.fence(Some(superpage..superpage + 1), None);
    assert_eq!(guest.load(superpage + inside), 0);
}

#[test]
fn a_translation_never_returns_however_many_fences_and_spaces_follow() {
    let mut guest = Guest::new();
    guest.map(40 * PAGE, OLD);
    for later_spaces in 2040..2052 {
        guest.map(41 * PAGE, OLD);
        guest.load(41 * PAGE);
        guest.map(41 * PAGE, NEW);
        for space in 0..later_spaces {
            guest.machine.tlb.fence(None, None);
            guest.satp = satp(space);
            guest.load(40 * PAGE);
        }
        assert_eq!(guest.load(41 * PAGE), 2);
        guest.machine.tlb.fence(None, None);
    }
}

#[test]
fn the_tlb_grows_to_hold_a_large_working_set() {
    let mut guest = Guest::new();
    let pages = || (0..4096).map(|n| n * PAGE);
    pages().for_each(|address| guest.map(address, OLD + address % (512 * PAGE)));
    let mut sweep = || guest.lookups_during(|guest| pages().for_each(|address| _ = guest.load(address)));
    let lookups: Vec<u64> = (0..8).map(|_| sweep()).collect();
    assert!(lookups[7] < 4096 / 16, "{lookups:?}");
}

#[test]
fn a_walk_that_must_set_the_dirty_bit_waits_for_write_access_to_the_table() {
    let mut guest = Guest::new();
    let leaf = LEAVES + 8 * 40;
    guest.machine.ram.set(leaf, OLD >> 2 | 0x47);
    guest.machine.limit(page(LEAVES), Some(Access::Read));
    assert_eq!(guest.load(40 * PAGE), 1);
    assert_eq!(guest.store(40 * PAGE, 5), Exit::Miss { page: page(LEAVES), access: Access::Write });
    assert_eq!(guest.machine.ram.get(OLD), 1);
    guest.machine.limit(page(LEAVES), Some(Access::Write));
    guest.machine.run_to_call();
    assert_eq!((guest.machine.ram.get(OLD), guest.machine.ram.get(leaf)), (5, OLD >> 2 | LEAF));
}

/// The tables point at each other, at themselves, outside RAM and past the last possible page.
#[test]
fn a_load_through_junk_page_tables_completes_or_traps_and_only_sets_accessed_bits() {
    let (mut guest, mut random) = (Guest::new(), ChaCha8Rng::seed_from_u64(0));
    for address in (ROOT..ROOT + 16 * PAGE).step_by(8).filter(|&address| address != ROOT + 16) {
        let target = match random.random_range(0..8) {
            0 => random.random::<u64>() >> random.random_range(0..34),
            1 => RAM_BASE >> 2,
            _ => (ROOT + PAGE * random.random_range(0..16)) >> 2,
        };
        let flags = if random.random_bool(0.6) { 1 } else { random.random_range(0..0x400) };
        guest.machine.ram.set(address, target & !0x3ff | flags);
    }
    let before = guest.machine.ram.contents();
    let mut outcomes = std::collections::BTreeSet::new();
    for _ in 0..200_000 {
        guest.begin((random.random::<i64>() >> random.random_range(24..27)) as u64, 0);
        guest.machine.hart.x[26] = 0;
        while let Exit::Device(_) = guest.machine.run() {
            guest.machine.hart.complete_device(Err(AccessFault));
        }
        assert_eq!(guest.machine.hart.unanswered(), Some(Exit::Sbi));
        outcomes.insert(guest.machine.hart.x[26]);
    }
    assert_eq!(outcomes, [0, 5, 13].into());
    let mut bytes = before.into_iter().zip(guest.machine.ram.contents()).enumerate();
    assert!(bytes.all(|(at, (old, new))| new == old || (at % 8 == 0 && new == old | 0x40)));
}
