//! One scout: a copy of a thread, which runs on a [`Snapshot`] and reports what it uses.
//!
//! It hides its own misses as a real vCPU would, by [`Runahead`]. So it runs on true values and not on guesses, and stays on the
//! real thread's path for as long as that does not depend on other threads. To it every lock is free. Its trip ends where the
//! thread would enter the kernel.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Exit, Hart, Privilege, Runahead, RunaheadOptions, Tlb, Want};
use spanvm_jit::Translator;
use spanvm_profile::Count;
use spanvm_units::{Access, LineNumber, NodeId, PageNumber, VcpuId};

use super::message::{MOST_ITEMS, Report, ScoutMessage, Sight, page_of};
use super::peeks::{Hints, Peeks};
use super::snapshot::{BLOCKING_RENT, OPENING_PAGES, PRICE, Snapshot, SnapshotBus};
use crate::node::LocalNode;

/// A scout waits when it is so many reports ahead of the real thread.
pub(super) const MOST_REPORTS_AHEAD: usize = 6;
/// Its node is a home too, which must not stay away from the lanes for long.
const SLICE_INSTRUCTIONS: u64 = 20_000;
/// A report covers a *stretch* of the trip.
const LEAST_STRETCH_INSTRUCTIONS: u64 = 16_000;
const MOST_STRETCH_INSTRUCTIONS: u64 = 1_000_000;
/// A trip ends if the longest stretch uses fewer lines and pages. The scout may be spinning on a stale word.
const LEAST_USED: usize = 16;
/// What a wait for a peek is taken to cost. A scout has cores to spare, and no time.
const MISS_INSTRUCTIONS: u64 = 200_000;
/// A page that has paid no more rent than this is taken to be part of a table.
const SCATTERED_RENT: u8 = 2;
/// Fewer lines than this are not worth a wait, nor the further rounds that they might lead to.
const LEAST_AWAITED: usize = 6;
const MOST_PAGES_PER_PASS: usize = 64;
const TLB_ENTRIES: usize = 2048;

static NEVER: AtomicBool = AtomicBool::new(false);

pub(super) struct Scout {
    hart: Hart,
    tlb: Tlb,
    snapshot: Snapshot,
    runahead: Runahead,
    /// How many deep passes this trip has begun.
    deep_passes: u32,
    phase: Phase,
    peeks: Peeks,
    /// How many peeks have not been answered, and how many reports the real thread has not reached.
    unanswered: usize,
    unreached: usize,
    /// The hart's count of instructions when the stretch of the next report began, and how long that is to be.
    stretch_began: u64,
    stretch_instructions: u64,
    lines_per_report: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The hart runs.
    Exact,
    /// A pass or a round of its runahead does.
    Ahead,
    /// What that has found is on its way.
    Fetching,
    /// The hart has missed.
    Blocked,
    Over,
}

/// What a scout needs of its node, and the messages that it leaves for it to send.
pub(super) struct Camp<'a> {
    pub node: &'a LocalNode,
    pub hints: &'a Hints,
    pub outbox: &'a mut Vec<(NodeId, ScoutMessage)>,
}

impl Scout {
    pub fn new() -> Self {
        let mut tlb = Tlb::with_most_entries(TLB_ENTRIES);
        tlb.free_locks();
        Self {
            hart: Hart::new(VcpuId(0)),
            tlb,
            snapshot: Snapshot::new(),
            runahead: Runahead::new(RunaheadOptions::default()),
            deep_passes: 0,
            phase: Phase::Over,
            peeks: Peeks::default(),
            unanswered: 0,
            unreached: 0,
            stretch_began: 0,
            stretch_instructions: LEAST_STRETCH_INSTRUCTIONS,
            lines_per_report: 0,
        }
    }

    pub fn can_run(&self) -> bool {
        let is_unblocked = match self.phase {
            Phase::Exact | Phase::Ahead => true,
            Phase::Fetching | Phase::Blocked => self.unanswered == 0 && self.peeks.is_empty(),
            Phase::Over => false,
        };
        is_unblocked && self.unreached < MOST_REPORTS_AHEAD
    }

    /// Begins a trip. It keeps what its runahead has learned.
    pub fn start(&mut self, camp: &mut Camp, hart: &Hart, lines_per_report: u16) {
        self.tlb.fence(None, None);
        self.tlb.forget_all(None);
        (self.hart, self.phase, self.peeks) = (hart.without_interrupts(), Phase::Blocked, Peeks::default());
        (self.unanswered, self.unreached, self.deep_passes) = (0, 0, 0);
        (self.stretch_began, self.lines_per_report) = (hart.retired(), lines_per_report.into());
        for (position, page) in self.snapshot.clear().into_iter().enumerate() {
            let want = Want::Page(page, Access::Read);
            match position {
                ..OPENING_PAGES => self.peeks.add(camp.node, camp.hints, want),
                // A large table has hundreds of page tables, which seldom change.
                _ => self.peeks.add_for_home(camp.node, want),
            }
        }
    }

    pub fn handle_reached(&mut self, reports: u8) {
        self.unreached = self.unreached.saturating_sub(reports.into());
    }

    pub fn handle_sights(&mut self, camp: &mut Camp, sights: Vec<Sight>) {
        self.unanswered = self.unanswered.saturating_sub(1);
        for sight in sights {
            match sight {
                Sight::Line(line, bytes) => self.snapshot.add_line(line, &bytes),
                Sight::Page(page, bytes) => self.snapshot.add_page(page, &bytes, &mut self.tlb),
                // The scout's own copy is newer still.
                Sight::Lent(Want::Line(line, _), _) if self.snapshot.has_written(line) => {}
                Sight::Lent(want, is_whole) => {
                    camp.hints.set(page_of(want), is_whole);
                    self.peeks.add_for_gathered(camp.node, want);
                }
                Sight::AtHome(want) => {
                    camp.hints.set(page_of(want), false);
                    self.peeks.add_for_home(camp.node, want);
                }
            }
        }
    }

    /// Runs for a slice, if it can, and asks for what it lacks.
    pub fn run(&mut self, camp: &mut Camp) {
        self.send_peeks(camp);
        if self.can_run() {
            self.phase = match self.phase {
                Phase::Fetching if self.runahead.resume() => Phase::Ahead,
                Phase::Fetching | Phase::Blocked => Phase::Exact,
                phase => phase,
            };
            if self.phase == Phase::Ahead {
                self.run_pass(camp)
            } else {
                self.run_exactly(camp)
            }
            self.send_peeks(camp);
        }
    }

    fn run_exactly(&mut self, camp: &mut Camp) {
        let (node, before) = (camp.node, self.hart.retired());
        let stretch_ends = self.stretch_began + self.stretch_instructions;
        let (limit, bus) =
            (SLICE_INSTRUCTIONS.min(stretch_ends - before), &mut bus(node, &mut self.snapshot));
        let exit = match translator(node) {
            Some(translator) => translator.run(&mut self.hart, &mut self.tlb, bus, limit, &NEVER),
            None => spanvm_cpu::run(&mut self.hart, &mut self.tlb, bus, limit, &NEVER),
        };
        let missed_line = bus.missed_line;
        node.count(Count::ScoutInstructions, self.hart.retired() - before);
        match exit {
            _ if self.hart.privilege() != Privilege::User => self.phase = Phase::Over,
            Exit::Limit | Exit::Spin => {}
            Exit::Miss { .. } if self.unanswered > 0 => self.phase = Phase::Blocked,
            Exit::Miss { page, .. } => {
                self.handle_miss(camp, page, missed_line.filter(|line| line.page() == page))
            }
            Exit::Device(_) | Exit::Sbi | Exit::Idle => self.phase = Phase::Over,
        }
        if self.phase == Phase::Over || self.hart.retired() >= stretch_ends {
            self.report(camp);
        }
    }

    fn handle_miss(&mut self, camp: &mut Camp, page: PageNumber, line: Option<LineNumber>) {
        let node = camp.node;
        node.count(Count::ScoutMisses, 1);
        let want = match line {
            Some(line) if !self.snapshot.pay(page, BLOCKING_RENT) => Want::Line(line, Access::Read),
            _ => Want::Page(page, Access::Read),
        };
        for want in self.snapshot.take_bought().into_iter().filter(|&bought| bought != want).chain([want]) {
            if !self.snapshot.has_page(page_of(want)) {
                self.peeks.add(node, camp.hints, want);
            }
        }
        if line.is_none() {
            self.snapshot.expect_at_start(page);
        }
        self.phase = Phase::Blocked;
        let bus = bus(node, &mut self.snapshot);
        if let Some(plan) = self.runahead.handle_miss(&self.hart, &bus, MISS_INSTRUCTIONS) {
            self.runahead.start(&self.hart);
            self.phase = Phase::Ahead;
            self.deep_passes += u32::from(plan.is_deep());
        }
    }

    fn run_pass(&mut self, camp: &mut Camp) {
        if run_ahead(camp.node, &mut self.runahead, &mut self.tlb, &mut self.snapshot) {
            let wanted = self.runahead.take_wanted();
            self.phase = if wanted.len() < LEAST_AWAITED { Phase::Exact } else { Phase::Fetching };
            self.fetch(camp, wanted);
        }
    }

    /// Peeks at what a pass or a round has found, by the line or by the page.
    fn fetch(&mut self, camp: &mut Camp, mut wanted: Vec<Want>) {
        wanted.retain(|&want| camp.node.is_ram(page_of(want)) && !self.snapshot.has_page(page_of(want)));
        wanted.iter().for_each(|&want| _ = self.snapshot.pay(page_of(want), 1));
        let mut pages = Vec::new();
        for want in wanted {
            let page = page_of(want);
            match (want, self.snapshot.rent_of(page)) {
                // The thread's own data is met early, or is read in order. This is a table's, where staleness is rare.
                (Want::Line(..), ..=SCATTERED_RENT) if self.deep_passes > 1 => {
                    self.peeks.add_for_home(camp.node, want)
                }
                (Want::Line(..), ..PRICE) => self.peeks.add(camp.node, camp.hints, want),
                _ if pages.len() == MOST_PAGES_PER_PASS || pages.contains(&page) => {}
                _ => {
                    pages.push(page);
                    self.peeks.add(camp.node, camp.hints, Want::Page(page, Access::Read));
                }
            }
            if let Want::Page(..) = want {
                self.snapshot.expect_at_start(page);
            }
        }
    }

    /// Ends a stretch, and sizes the next so that it uses about as many lines as the gathered node asked for.
    fn report(&mut self, camp: &mut Camp) {
        let (mut used, instructions) = (self.snapshot.take_used(), self.hart.retired() - self.stretch_began);
        used.truncate(MOST_ITEMS);
        // The gathered node then fills one home's batch at a time.
        used.sort_by_cached_key(|&want| camp.node.view.home_of(page_of(want)));
        if instructions >= MOST_STRETCH_INSTRUCTIONS && used.len() < LEAST_USED {
            self.phase = Phase::Over;
        }
        let is_last = self.phase == Phase::Over;
        if !is_last {
            let fitting = instructions * self.lines_per_report / used.len().max(1) as u64;
            self.stretch_instructions =
                fitting.min(2 * instructions).clamp(LEAST_STRETCH_INSTRUCTIONS, MOST_STRETCH_INSTRUCTIONS);
        }
        (self.stretch_began, self.unreached) = (self.hart.retired(), self.unreached + 1);
        let gathered = camp.node.placement().expect("there are scouts only while the vCPUs are gathered");
        let report = Report { instructions: instructions as u32, used, is_last };
        camp.outbox.push((gathered, ScoutMessage::Report(report)));
    }

    /// Those that wait for a pass leave with what it finds.
    fn send_peeks(&mut self, camp: &mut Camp) {
        if self.phase == Phase::Ahead {
            return;
        }
        self.peeks.drain(camp.node, |to, peek| {
            self.unanswered += 1;
            camp.outbox.push((to, ScoutMessage::Peek(peek)));
        });
    }
}

/// Runs a slice of a pass or a round, and says whether that is over.
fn run_ahead(node: &LocalNode, runahead: &mut Runahead, tlb: &mut Tlb, snapshot: &mut Snapshot) -> bool {
    let (before, bus) = (runahead.instructions(), &mut bus(node, snapshot));
    let is_over = match translator(node) {
        Some(translator) => translator.run_ahead(runahead, tlb, bus, SLICE_INSTRUCTIONS, &NEVER),
        None => spanvm_cpu::run_ahead(runahead, tlb, bus, SLICE_INSTRUCTIONS, &NEVER),
    };
    node.count(Count::ScoutRunaheadInstructions, runahead.instructions() - before);
    is_over
}

fn translator(node: &LocalNode) -> Option<&Translator> {
    node.cx.translator.as_deref().filter(|_| !node.view.shape.interpret)
}

fn bus<'a>(node: &LocalNode, snapshot: &'a mut Snapshot) -> SnapshotBus<'a> {
    SnapshotBus { snapshot, ram_pages: node.view.shape.ram_pages.into(), now: node.now(), missed_line: None }
}
