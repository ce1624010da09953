//! Tables that are far larger than a TLB, under superpages: in the node's table of frames, and by the line.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb};
use spanvm_jit::{Options, Translator};
use spanvm_memory::{Frame, FrameTable, LineCache};
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, RAM_BASE, VcpuId};

use crate::machine::{Ram, assemble, page};
use crate::same_state::seeds;
use crate::trial;

const PAGE: u64 = PAGE_BYTES as u64;
const SUPERPAGE: u64 = 2 << 20;
/// The root, and after it the tables that it leads to.
const ROOT: u64 = RAM_BASE + PAGE;
/// Where the table is for the program, and in RAM.
const TABLE: u64 = 1 << 39;
const TABLE_IN_RAM: u64 = RAM_BASE + 4 * SUPERPAGE;
/// How many superpages a table in frames has.
const NEAR: u64 = 32;
/// The size of the TLB. The pages that it had before it was wide are not in the node's table.
const ENTRIES: u64 = 128;
/// Valid, readable, writable, the user's, accessed and dirty.
const DATA: u64 = 0xd7;

/// A program that adds `a2` to `a1` words at random, in the first `a0` superpages of the table, and then makes a call. `a3` masks
/// the offset within each, and `a4` becomes the sum of what was there. A supervisor that is called with `a1` zero fences `a0` instead.
const PROGRAM: &str = "
    call: li t0, 1 << 18; csrs sstatus, t0; li a4, 0; bnez a1, 1f; sfence.vma a0; j 2f
    1: li t0, 6364136223846793005; mul s0, s0, t0; addi s0, s0, 1; mulhu t1, s0, a0; slli t1, t1, 21
       srli t2, s0, 20; and t2, t2, a3; add t1, t1, t2; li t0, 1 << 39; add t1, t1, t0
       ld t2, 0(t1); add a4, a4, t2; amoadd.d zero, a2, (t1); addi a1, a1, -1; bnez a1, 1b
    2: ecall; j call";

struct Node {
    ram: Ram,
    frames: Arc<FrameTable>,
    /// With these, the table has no frames.
    lines: Option<LineCache>,
    /// How often the interpreter has loaded from a page that the window did not show.
    slow_loads: u64,
}

impl Bus for Node {
    fn frame(&mut self, number: PageNumber, access: Access) -> Lookup {
        let is_far = self.lines.is_some() && number >= page(TABLE_IN_RAM);
        if is_far { Lookup::Missing } else { self.ram.frame(number, access) }
    }

    fn frame_table(&mut self) -> Option<Arc<FrameTable>> {
        Some(self.frames.clone())
    }

    fn share_frame(&mut self, page: PageNumber, access: Access) -> bool {
        self.frames.insert(page, self.ram.frame_of(page), access).is_ok()
    }

    fn lines(&self) -> Option<&LineCache> {
        self.lines.as_ref()
    }

    fn note_slow_access(&mut self) {
        self.slow_loads += 1;
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        let Lookup::Present(frame) = self.ram.frame(page, Access::Read) else { return None };
        Some(frame)
    }

    fn now(&self) -> GuestTime {
        self.ram.now()
    }
}

struct Rig {
    node: Node,
    hart: Hart,
    tlb: Tlb,
    translator: Translator,
    superpages: u64,
    offsets: u64,
}

impl Rig {
    /// Superpage `n` of the table leads to superpage `n % distinct` in RAM.
    fn new(superpages: u64, distinct: u64, lines: Option<LineCache>) -> Self {
        let bytes =
            (TABLE_IN_RAM - RAM_BASE + if lines.is_some() { 0 } else { (distinct + 1) * SUPERPAGE }) as usize;
        let ram = Ram::new(bytes);
        let start = format!("li t0, 9 << 60 | {ROOT} >> 12; csrw satp, t0; ecall");
        ram.write(RAM_BASE, &assemble(&format!("{start}; {PROGRAM}")));
        (0..4).for_each(|index| ram.set(ROOT + 8 * index, (ROOT + (1 + index) * PAGE) >> 2 | 1));
        ram.set(ROOT + PAGE + 8 * (RAM_BASE >> 30), RAM_BASE >> 2 | 0xcf);
        for number in 0..superpages {
            ram.set(ROOT + 2 * PAGE + 8 * (number / 512), (ROOT + (5 + number / 512) * PAGE) >> 2 | 1);
            ram.set(leaf_of(number), (TABLE_IN_RAM + number % distinct * SUPERPAGE) >> 2 | DATA);
        }
        let mut hart = Hart::new(VcpuId(0));
        hart.start(RAM_BASE, 0);
        let offsets = if lines.is_some() { 0 } else { SUPERPAGE - 8 };
        let frames = Arc::new(FrameTable::new(bytes / PAGE_BYTES, ram.frame_of(page(RAM_BASE)), 0).unwrap());
        let translator = Translator::new(Options { hot_after: 0, ..Options::default() }).unwrap();
        let (node, tlb) =
            (Node { ram, frames, lines, slow_loads: 0 }, Tlb::with_most_entries(ENTRIES as usize));
        let mut rig = Self { node, hart, tlb, translator, superpages, offsets };
        assert_eq!(rig.run(), Exit::Sbi);
        rig
    }

    /// Each page of its table has been visited, and each visit has added 1 to a word. Also returns how many there were.
    fn warm() -> (Self, u64) {
        let mut rig = Self::new(NEAR, NEAR, None);
        assert_eq!(rig.call(1_000_000, 1), Exit::Sbi);
        (rig, 1_000_000)
    }

    fn run(&mut self) -> Exit {
        loop {
            match self.translator.run(
                &mut self.hart,
                &mut self.tlb,
                &mut self.node,
                u64::MAX,
                &AtomicBool::new(false),
            ) {
                Exit::Limit => {}
                exit => return exit,
            }
        }
    }

    fn call(&mut self, accesses: u64, addend: u64) -> Exit {
        self.hart.complete_sbi(self.superpages as i64, accesses);
        (self.hart.x[12], self.hart.x[13]) = (addend, self.offsets);
        self.run()
    }

    fn fence(&mut self, address: u64) {
        self.hart.complete_sbi(address as i64, 0);
        assert_eq!(self.run(), Exit::Sbi);
    }

    /// As a node does.
    fn revoke(&mut self, page: PageNumber, keep: Option<Access>) {
        self.node.ram.limits.insert(page, keep);
        self.node.frames.restrict(page, keep);
        self.tlb.forget(page, keep);
    }

    fn sum(&self, superpages: std::ops::Range<u64>) -> u64 {
        let [start, end] = [superpages.start, superpages.end].map(|number| TABLE_IN_RAM + number * SUPERPAGE);
        (start..end).step_by(8).map(|address| self.node.ram.get(address)).sum()
    }
}

fn leaf_of(superpage: u64) -> u64 {
    ROOT + 5 * PAGE + 8 * superpage
}

#[test]
fn random_programs_agree_while_their_frames_are_in_the_nodes_table() {
    for seed in seeds(0).take(120) {
        let run = || {
            trial::run_with(&trial::translator(seed), seed, 200_000, |pair| {
                pair.share_frames();
                (seed % 3 == 0).then(|| pair.serve_by_lines(1000));
            })
        };
        std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("the program of seed {seed} went wrong"));
    }
}

#[test]
fn a_tlb_that_thrashes_stops_asking_the_bus_and_all_but_a_sample_stay_in_translated_code() {
    let (mut rig, before) = Rig::warm();
    (rig.node.ram.lookups, rig.node.slow_loads) = (0, 0);
    assert_eq!(rig.call(100_000, 1), Exit::Sbi);
    assert_eq!(rig.sum(0..NEAR), before + 100_000);
    assert!(rig.node.ram.lookups <= ENTRIES, "the bus was asked {} times", rig.node.ram.lookups);
    assert!(rig.node.slow_loads < 2000, "{} of 200,000 accesses were interpreted", rig.node.slow_loads);
}

#[test]
fn one_page_of_a_superpage_can_be_revoked_and_the_others_stay() {
    for keep in [None, Some(Access::Read)] {
        let ((mut rig, before), taken) = (Rig::warm(), page(TABLE_IN_RAM + 3 * SUPERPAGE + 77 * PAGE));
        rig.revoke(taken, keep);
        rig.node.ram.lookups = 0;
        let access = if keep.is_none() { Access::Read } else { Access::Write };
        assert_eq!(rig.call(300_000, 1), Exit::Miss { page: taken, access });
        assert!(rig.node.ram.lookups <= 1 + ENTRIES, "the bus was asked {} times", rig.node.ram.lookups);
        rig.revoke(taken, None);
        let old = rig.node.ram.move_page(taken, Frame::leak());
        rig.node.ram.limits.clear();
        assert_eq!((rig.run(), rig.sum(0..NEAR)), (Exit::Sbi, before + 300_000));
        assert_eq!(old.to_bytes(), [0xa5; PAGE_BYTES]);
    }
}

#[test]
fn a_fence_of_one_address_moves_its_whole_superpage() {
    let (mut rig, before) = Rig::warm();
    let left_behind = rig.sum(5..6);
    rig.node.ram.set(leaf_of(5), (TABLE_IN_RAM + NEAR * SUPERPAGE) >> 2 | DATA);
    rig.fence(TABLE + 5 * SUPERPAGE + 300 * PAGE);
    assert_eq!(rig.call(100_000, 1), Exit::Sbi);
    assert_eq!((rig.sum(5..6), rig.sum(0..NEAR + 1)), (left_behind, before + 100_000));
}

#[test]
fn a_far_terabyte_takes_a_few_walks_for_each_gigabyte_and_a_fence_ends_only_its_superpage() {
    const GIGABYTES: u64 = 1200;
    let (lines, line) =
        (LineCache::new(1 << 12).unwrap(), |number| page(TABLE_IN_RAM + number * SUPERPAGE).line_at(0));
    for number in 0..8 {
        lines.reserve(line(number)).unwrap();
        lines.grant(line(number), Access::Write, &[number as u8; _]);
    }
    let mut rig = Rig::new(512 * GIGABYTES, 7, Some(lines));
    assert_eq!(rig.call(100_000, 0), Exit::Sbi);
    let walks = rig.tlb.walks();
    assert!(walks < 6 * GIGABYTES, "it has made {walks} walks");
    assert!(
        (0..rig.superpages)
            .all(|number| rig.tlb.far_line_at(TABLE + number * SUPERPAGE) == Some(line(number % 7)))
    );

    rig.node.ram.set(leaf_of(0), (TABLE_IN_RAM + 7 * SUPERPAGE) >> 2 | DATA);
    rig.fence(TABLE + PAGE);
    assert_eq!(rig.call(100_000, 0), Exit::Sbi);
    assert!(rig.tlb.walks() <= walks + 2, "it has made {} more walks", rig.tlb.walks() - walks);
    rig.superpages = 1;
    assert_eq!((rig.call(1, 0), rig.hart.x[14]), (Exit::Sbi, u64::from_le_bytes([7; 8])));
}
