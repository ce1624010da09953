//! vCPUs that borrow TLBs, held against the privileged specification.
//!
//! Each mapping of a page leads to a frame of its own, so a load tells which translation it used. The model knows
//! when each vCPU could last have cached each one, and when it last fenced that page. The same pages may be mapped
//! as part of a superpage, and some frames may be served by lines, whose translations a TLB keeps as leaves.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::{Bus, Exit, Hart, Lookup, Runahead, RunaheadOptions, Tlb};
use spanvm_memory::{Frame, LineCache};
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, RAM_BASE, VcpuId};
use spanvm_vcpu::{FenceClock, Fenced, Serial, TlbLedger};

const VCPUS: usize = 4;
const TLBS: usize = 2;
const SPACES: usize = 3;
const PAGES: usize = 3;
const PAGE: u64 = PAGE_BYTES as u64;

/// RAM has a page of code, three levels of page table for each space, two for the code, and the frames that pages are mapped to.
const FIRST_TABLE: usize = 1;
const CODE_TABLE: usize = FIRST_TABLE + 3 * SPACES;
const FIRST_DATA: usize = CODE_TABLE + 2;
const INDEX_BITS: usize = 9;
const POINTER: u64 = 0b1;
/// Valid, accessed and dirty, with every permission.
const LEAF: u64 = 0b1100_1111;

/// `ld a0, 0(a0)`
const LOAD: u32 = 0x0005_3503;
/// `csrw satp, a0`
const WRITE_SATP: u32 = 0x1805_1073;
/// `sfence.vma zero, zero`, and the bits that make its operands `a0` and `a1`.
const SFENCE: u32 = 0x1200_0073;
const SFENCE_ADDRESS: u32 = 10 << 15;
const SFENCE_ASID: u32 = 11 << 20;

thread_local!(static RAM: RefCell<HashMap<usize, Frame>> = RefCell::default());

/// A frame starts with its own number.
fn frame(number: usize) -> Frame {
    let new = || Some(Frame::leak()).inspect(|frame| frame.store::<8>(0, number as u64)).unwrap();
    RAM.with_borrow_mut(|ram| *ram.entry(number).or_insert_with(new))
}

fn is_in_superpage(frame: usize) -> bool {
    frame >> INDEX_BITS != 0
}

fn set_entry(table: usize, index: usize, target: usize, flags: u64) {
    frame(table).store::<8>(8 * index, (RAM_BASE / PAGE + target as u64) << 10 | flags);
}

/// A space's number is its ASID too.
fn satp(space: usize) -> u64 {
    8 << 60 | (space as u64) << 44 | (RAM_BASE / PAGE + (FIRST_TABLE + 3 * space) as u64)
}

struct Borrowing<'a> {
    fenced: &'a mut Fenced,
    tlb: usize,
    lookups: &'a mut usize,
    lines: Option<&'a LineCache>,
}

impl Bus for Borrowing<'_> {
    fn frame(&mut self, page: PageNumber, _: Access) -> Lookup {
        *self.lookups += 1;
        if self.is_rented(page) { Lookup::Missing } else { Lookup::Present(frame(page.index())) }
    }

    fn lines(&self) -> Option<&LineCache> {
        self.lines
    }

    /// Of a superpage, the middle page comes whole and the others by the line.
    fn is_rented(&self, page: PageNumber) -> bool {
        self.lines.is_some() && page.index() >= FIRST_DATA && page.index().is_multiple_of(2)
    }

    fn note_fence(&mut self, range: Option<Range<u64>>, asid: Option<u16>) {
        self.fenced.add_done(self.tlb, range, asid);
    }

    fn now(&self) -> GuestTime {
        GuestTime(0)
    }
}

/// What a fence covers: one page or all, in one space or all.
#[derive(Clone, Copy)]
struct Cover {
    page: Option<usize>,
    space: Option<usize>,
}

const EVERYTHING: Cover = Cover { page: None, space: None };

#[derive(Clone, Copy)]
struct RemoteFence {
    cover: Cover,
    serial: Serial,
    began_at: u64,
}

/// What the specification lets one vCPU see. Times count the steps of the test.
#[derive(Default)]
struct Model {
    space: usize,
    ran_at: u64,
    fenced_at: [[u64; PAGES]; SPACES],
    /// When each space and page last led to each frame, while the vCPU was in that space.
    cacheable_at: HashMap<(usize, usize, usize), u64>,
}

impl Model {
    fn fence(&mut self, cover: Cover, at: u64) {
        for space in cover.space.map_or(0..SPACES, |space| space..space + 1) {
            for page in cover.page.map_or(0..PAGES, |page| page..page + 1) {
                self.fenced_at[space][page] = at.max(self.fenced_at[space][page]);
            }
        }
    }

    /// A fence of any page in a superpage ends all of that.
    fn allows(&self, page: usize, frame: usize) -> bool {
        let fenced_at = &self.fenced_at[self.space];
        let fenced_at = if is_in_superpage(frame) { fenced_at.iter().max() } else { fenced_at.get(page) };
        self.cacheable_at.get(&(self.space, page, frame)) >= fenced_at
    }
}

struct Node {
    vcpus: Vec<(Hart, Fenced, Model)>,
    tlbs: Vec<(Tlb, TlbLedger)>,
    clock: FenceClock,
    lines: Option<LineCache>,
    runahead: Box<Runahead>,
    /// What each page leads to, and what it would if it were in no superpage.
    mapped: [[usize; PAGES]; SPACES],
    mapped_singly: [[usize; PAGES]; SPACES],
    next_frame: usize,
    now: u64,
    lookups: usize,
}

impl Node {
    /// Every vCPU is in space 0.
    fn new() -> Self {
        let mut node = Self {
            vcpus: (0..VCPUS as u16)
                .map(|id| (Hart::new(VcpuId(id)), Fenced::default(), Model::default()))
                .collect(),
            tlbs: (0..TLBS).map(|number| (Tlb::new(), TlbLedger::new(number))).collect(),
            clock: FenceClock::default(),
            lines: None,
            runahead: Runahead::new(RunaheadOptions::default()).into(),
            mapped: Default::default(),
            mapped_singly: Default::default(),
            next_frame: FIRST_DATA,
            now: 0,
            lookups: 0,
        };
        for (space, root) in (FIRST_TABLE..CODE_TABLE).step_by(3).enumerate() {
            set_entry(root, (RAM_BASE >> 30) as usize, 0, LEAF);
            (0..PAGES).for_each(|page| node.remap(space, page));
        }
        (0..VCPUS).for_each(|vcpu| node.enter(vcpu, 0, 0));
        node
    }

    /// Its code is in no superpage. Undoing a walk to one that large would empty the TLB, and so hide any mistake.
    fn with_lines() -> Self {
        let node = Self { lines: Some(LineCache::new(1 << 13).unwrap()), ..Self::new() };
        set_entry(CODE_TABLE, 0, CODE_TABLE + 1, POINTER);
        set_entry(CODE_TABLE + 1, 0, 0, LEAF);
        for root in (FIRST_TABLE..CODE_TABLE).step_by(3) {
            set_entry(root, (RAM_BASE >> 30) as usize, CODE_TABLE, POINTER);
        }
        node
    }

    /// Lets time pass, in which each vCPU could cache all that its space has.
    fn step(&mut self) {
        self.now += 1;
        for (_, _, model) in &mut self.vcpus {
            let (space, pages) = (model.space, self.mapped[model.space].into_iter().enumerate());
            model.cacheable_at.extend(pages.map(|(page, frame)| ((space, page, frame), self.now)));
        }
    }

    fn remap(&mut self, space: usize, page: usize) {
        self.mapped_singly[space][page] = self.next_frame;
        self.set_leaf(space, 0, page, self.next_frame);
        self.mapped[space] = self.mapped_singly[space];
        self.step();
    }

    /// Maps all of a space's pages by one leaf, at level 1 or 2.
    fn remap_superpage(&mut self, space: usize, level: usize) {
        let first = self.next_frame << (level * INDEX_BITS);
        self.set_leaf(space, level, 0, first);
        self.mapped[space] = std::array::from_fn(|page| first + page);
        self.step();
    }

    fn set_leaf(&mut self, space: usize, level: usize, index: usize, target: usize) {
        assert!(!is_in_superpage(self.next_frame), "the small frames are used up");
        let (root, table) = (FIRST_TABLE + 3 * space, FIRST_TABLE + 3 * space + 2 - level);
        (root..table).for_each(|above| set_entry(above, 0, above + 1, POINTER));
        set_entry(table, index, target, LEAF);
        self.next_frame += 1;
    }

    /// Lends a TLB for one instruction, which has `a0` and `a1`. Returns `a0`.
    fn lend(
        &mut self,
        (vcpu, tlb): (usize, usize),
        instruction: u32,
        arguments: [u64; 2],
        run: impl FnOnce(&mut Hart, &mut Runahead, &mut Tlb, &mut Borrowing),
    ) -> u64 {
        self.step();
        let (hart, fenced, model) = &mut self.vcpus[vcpu];
        let (lent, ledger) = &mut self.tlbs[tlb];
        frame(0).store::<4>(0, instruction.into());
        hart.pc = RAM_BASE;
        hart.x[10..12].copy_from_slice(&arguments);
        fenced.prepare(hart, lent, ledger, &self.clock);
        let bus = &mut Borrowing { fenced, tlb, lookups: &mut self.lookups, lines: self.lines.as_ref() };
        run(hart, &mut self.runahead, lent, bus);
        fenced.handle_stop(hart, &self.clock);
        model.ran_at = self.now;
        hart.x[10]
    }

    /// A line that is missed comes at once.
    fn execute(&mut self, vcpu: usize, tlb: usize, instruction: u32, arguments: [u64; 2]) -> u64 {
        self.lend((vcpu, tlb), instruction, arguments, |hart, _, tlb, bus| {
            let mut exit = spanvm_cpu::run(hart, tlb, bus, 1, &AtomicBool::new(false));
            if let (Exit::Miss { page, access }, Some(lines)) = (exit, bus.lines) {
                lines.reserve(page.line_at(0)).unwrap();
                lines.grant(page.line_at(0), access, frame(page.index()).to_bytes().first_chunk().unwrap());
                exit = spanvm_cpu::run(hart, tlb, bus, 1, &AtomicBool::new(false));
            }
            assert_eq!(exit, Exit::Limit);
            assert_eq!(hart.pc, RAM_BASE + 4, "the instruction trapped");
        })
    }

    /// Runahead leaves translations behind too.
    fn load_ahead(&mut self, vcpu: usize, tlb: usize, page: usize) {
        self.lend((vcpu, tlb), LOAD, [page as u64 * PAGE, 0], |hart, runahead, tlb, bus| {
            runahead.start(hart);
            spanvm_cpu::run_ahead(runahead, tlb, bus, 1, &AtomicBool::new(false));
        });
    }

    fn enter(&mut self, vcpu: usize, tlb: usize, space: usize) {
        self.execute(vcpu, tlb, WRITE_SATP, [satp(space), 0]);
        self.vcpus[vcpu].2.space = space;
    }

    /// Says whether the load used an old mapping, which the model must allow.
    fn load(&mut self, vcpu: usize, tlb: usize, page: usize) -> bool {
        let frame = self.execute(vcpu, tlb, LOAD, [page as u64 * PAGE, 0]) as usize;
        let model = &self.vcpus[vcpu].2;
        assert!(model.allows(page, frame), "vCPU {vcpu} used a translation that it could not have cached");
        frame != self.mapped[model.space][page]
    }

    fn fence(&mut self, vcpu: usize, tlb: usize, cover @ Cover { page, space }: Cover) {
        let instruction = SFENCE | page.map_or(0, |_| SFENCE_ADDRESS) | space.map_or(0, |_| SFENCE_ASID);
        self.execute(vcpu, tlb, instruction, [page.unwrap_or(0) as u64 * PAGE, space.unwrap_or(0) as u64]);
        self.vcpus[vcpu].2.fence(cover, self.now);
    }

    fn begin_remote_fence(&mut self, cover: Cover) -> RemoteFence {
        self.step();
        RemoteFence { cover, serial: self.clock.next_serial(), began_at: self.now }
    }

    /// The vCPU may be taken to have done the fence at any time since it last ran.
    fn deliver(&mut self, RemoteFence { cover, serial, began_at }: RemoteFence, vcpu: usize) {
        let (_, fenced, model) = &mut self.vcpus[vcpu];
        let range = cover.page.map(|page| page as u64 * PAGE..(page as u64 + 1) * PAGE);
        fenced.add(range, cover.space.map(|space| space as u16), Some(serial));
        model.fence(cover, began_at.max(model.ran_at));
    }
}

#[test]
fn vcpu_that_returns_to_a_space_sees_nothing_that_came_and_went_while_it_was_away() {
    let mut node = Node::new();
    node.load(0, 0, 0);
    node.enter(0, 0, 1);
    node.remap(0, 1);
    node.load(1, 0, 1);
    node.remap(0, 1);
    node.enter(0, 1, 0);
    assert!(!node.load(0, 0, 1));
}

#[test]
fn vcpu_that_returns_to_a_space_costs_the_others_only_what_they_walked_meanwhile() {
    let mut node = Node::new();
    [(0, 0), (1, 0), (1, 2)].into_iter().for_each(|(vcpu, page)| _ = node.load(vcpu, 0, page));
    node.enter(0, 1, 1);
    node.load(1, 0, 1);
    (0..PAGES).for_each(|page| node.remap(0, page));
    node.enter(0, 1, 0);
    assert_eq!([0, 1].map(|page| node.load(0, 0, page)), [true, false]);
}

#[test]
fn vcpu_that_returns_to_a_space_sees_nothing_that_came_from_a_leaf_made_while_it_was_away() {
    for (level, is_ahead, page) in [0, 1, 2].into_iter().flat_map(|level| {
        (0..PAGES).flat_map(move |page| [false, true].map(|is_ahead| (level, is_ahead, page)))
    }) {
        let mut node = Node::with_lines();
        let remap = |node: &mut Node| match level {
            0 => (0..PAGES).for_each(|page| node.remap(0, page)),
            _ => node.remap_superpage(0, level),
        };
        node.enter(1, 0, 0);
        node.enter(0, 0, 1);
        remap(&mut node);
        (0..PAGES)
            .for_each(|page| if is_ahead { node.load_ahead(1, 0, page) } else { _ = node.load(1, 0, page) });
        remap(&mut node);
        node.enter(0, 1, 0);
        assert!(!node.load(0, 0, page));
    }
}

#[test]
fn vcpu_that_returns_to_a_space_sees_nothing_of_a_row_that_was_filled_while_it_was_away() {
    const SUPERPAGES: usize = 8;
    const LAST: u64 = (SUPERPAGES as u64 - 1) * (PAGE << INDEX_BITS);
    for address in [LAST, LAST + PAGE] {
        let mut node = Node::with_lines();
        let remap = |node: &mut Node| {
            (0..SUPERPAGES).for_each(|index| node.set_leaf(0, 1, index, node.next_frame << INDEX_BITS))
        };
        node.enter(1, 0, 0);
        node.enter(0, 0, 1);
        remap(&mut node);
        (0..SUPERPAGES as u64 - 1)
            .for_each(|index| _ = node.execute(1, 0, LOAD, [index * (PAGE << INDEX_BITS), 0]));
        let walks = node.tlbs[0].0.walks();
        let old = node.execute(1, 0, LOAD, [address, 0]);
        assert_eq!(node.tlbs[0].0.walks(), walks, "the row has not been filled");
        remap(&mut node);
        node.enter(0, 1, 0);
        assert_ne!(node.execute(0, 0, LOAD, [address, 0]), old);
    }
}

#[test]
fn fence_of_any_address_in_a_superpage_ends_the_leaf_that_runahead_made_of_it() {
    for level in [1, 2] {
        let mut node = Node::with_lines();
        node.remap_superpage(0, level);
        node.load_ahead(0, 0, 0);
        node.remap_superpage(0, level);
        node.execute(0, 0, SFENCE | SFENCE_ADDRESS, [(PAGE << (level * INDEX_BITS)) - PAGE, 0]);
        assert!(!node.load(0, 0, 0));
    }
}

#[test]
fn remote_fence_counts_from_when_its_target_last_ran() {
    let mut node = Node::new();
    node.load(0, 1, 0);
    node.load(1, 0, 0);
    let fence = node.begin_remote_fence(EVERYTHING);
    node.deliver(fence, 0);
    node.load(0, 0, 1);
    node.remap(0, 1);
    node.load(1, 1, 0);
    node.deliver(fence, 1);
    assert!(!node.load(1, 0, 1));
}

#[test]
fn vcpus_in_one_space_share_translations_and_a_remote_fence_ends_them_once() {
    let mut node = Node::new();
    (0..VCPUS).for_each(|vcpu| _ = node.load(vcpu, 0, 0));
    let fence = node.begin_remote_fence(EVERYTHING);
    (0..VCPUS).for_each(|vcpu| node.deliver(fence, vcpu));
    node.load(0, 0, 0);
    node.remap(0, 0);
    let lookups = node.lookups;
    assert!((0..VCPUS).all(|vcpu| node.load(vcpu, 0, 0)), "a vCPU has walked the page tables again");
    assert_eq!(node.lookups, lookups);
}

#[test]
fn vcpu_keeps_a_space_that_it_has_to_itself_across_a_switch() {
    let mut node = Node::new();
    node.enter(0, 0, 1);
    node.load(0, 1, 0);
    node.enter(0, 1, 2);
    node.remap(1, 0);
    node.enter(0, 0, 1);
    assert!(node.load(0, 1, 0), "the vCPU has walked the page tables again");
}

#[test]
fn random_histories_use_only_translations_that_the_specification_allows() {
    try_random_histories(Node::new, 0);
}

#[test]
fn so_do_those_with_superpages_and_runahead() {
    try_random_histories(Node::new, 8);
}

#[test]
fn so_do_those_with_leaves_too() {
    try_random_histories(Node::with_lines, 8);
}

/// To every 40 plain steps come so many `others`, which map a superpage or run ahead.
fn try_random_histories(new_node: fn() -> Node, others: i32) {
    let mut old_mappings_used = 0;
    for seed in 0..300 {
        let (mut node, mut random, mut undelivered) =
            (new_node(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for _ in 0..1000 {
            let [vcpu, tlb, space, page] =
                [VCPUS, TLBS, SPACES, PAGES].map(|count| random.random_range(0..count));
            let cover = Cover {
                page: random.random_bool(0.5).then_some(page),
                space: random.random_bool(0.5).then_some(space),
            };
            match random.random_range(0..40 + others) {
                0..2 => node.enter(vcpu, tlb, space),
                2..10 => node.remap(space, page),
                10 => node.fence(vcpu, tlb, cover),
                11 => {
                    let fence = node.begin_remote_fence(cover);
                    undelivered
                        .extend((0..VCPUS).filter(|_| random.random_bool(0.7)).map(|vcpu| (fence, vcpu)));
                }
                12..17 if !undelivered.is_empty() => {
                    let (fence, vcpu) = undelivered.swap_remove(random.random_range(0..undelivered.len()));
                    node.deliver(fence, vcpu);
                }
                40..44 => node.remap_superpage(space, 1),
                44 => node.remap_superpage(space, 2),
                45.. => node.load_ahead(vcpu, tlb, page),
                _ => old_mappings_used += usize::from(node.load(vcpu, tlb, page)),
            }
        }
    }
    assert!(old_mappings_used > 10_000, "only {old_mappings_used} loads put the rule to the test");
}
