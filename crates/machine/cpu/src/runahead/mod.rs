//! Runahead: running a copy of a hart, only to learn which lines it will miss.
//!
//! A *pass* runs the copy for hundreds of thousands of instructions, on guesses for whatever is absent. When the lines
//! that it wanted have come, each *round* of [resumptions](resumption) finds those that they lead to. Then the real
//! hart runs, and seldom misses. Chunks have no rounds: they follow [links], and their [planner] has a pass run again.
//!
//! Nothing that the copy does counts. Its stores stay in a [buffer], it sets no bit in a page table, and it takes no
//! interrupt. It ends at an exception, at a device, and at any instruction that would change its privilege or its
//! translations. It does use its vCPU's TLB, and so reads only frames that are on loan, and leaves the TLB warm.

mod buffer;
mod links;
pub(crate) mod locks;
mod memory;
mod planner;
mod policy;
mod resumption;
mod sites;
mod speculation;
mod stride;

use std::mem;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{Access, LineNumber, PageNumber, VcpuId};

use crate::assist::{Assist, Core};
use crate::instruction::Register;
use crate::mmu::Mmu;
use crate::{Bus, Exit, Hart, Tlb};
pub use links::{Company, Links};
pub(crate) use memory::Found;
pub use planner::Planner;
pub use policy::Plan;
use policy::Policy;
use resumption::STACK_BYTES;
use sites::{Exploration, Sites};
pub(crate) use speculation::Speculation;
use stride::Stride;
pub use stride::{Findings, Limits};

/// A pass ends when it has run so long without touching a new line of a page that the node lacks.
const DRY_INSTRUCTIONS: u64 = 48_000;
const MOST_ROUNDS: u32 = 8;
/// A round takes a round trip, as a miss does, so it needs so many resumptions. It is dearer beside a short pass.
const LEAST_RESUMPTIONS: usize = 4;
const LEAST_RESUMPTIONS_IF_SHORT: usize = 12;
const RESUMPTIONS_AT_ONCE: usize = 16;
/// Before so many, the store buffer is emptied unless it has room for so many lines.
const BATCH_LINES: usize = 512;

/// What may be chosen about runahead.
#[derive(Clone, Copy, Debug)]
pub struct RunaheadOptions {
    /// The most instructions in a pass.
    pub depth_instructions: u64,
    /// Whether locks read as free.
    pub frees_locks: bool,
}

impl Default for RunaheadOptions {
    fn default() -> Self {
        Self { depth_instructions: 512_000, frees_locks: true }
    }
}

/// Something that the real hart is likely to miss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Data, which the line or its whole page would serve.
    Line(LineNumber, Access),
    /// Code or a page table.
    Page(PageNumber, Access),
}

impl Want {
    /// The line, if one would serve.
    pub fn line(&self) -> Option<LineNumber> {
        if let Self::Line(line, _) = *self { Some(line) } else { None }
    }
}

/// An access for which a line has been guessed.
#[derive(Clone, Copy, Debug)]
pub struct Guessed {
    pc: u64,
    address: u64,
    /// The copy's count of instructions.
    retired: u64,
    /// The line.
    pub line: LineNumber,
}

/// One vCPU's runahead. It may be replaced by a new one at any time.
///
/// From the start of a pass to the end of its last round it takes up to 1.3 MiB, and otherwise a few kilobytes.
pub struct Runahead {
    options: RunaheadOptions,
    policy: Policy,
    sites: Sites,
    hart: Hart,
    speculation: Option<Box<Speculation>>,
    stage: Stage,
    /// The copy's count of instructions when the stage began.
    began: u64,
    instructions: u64,
}

/// The numbers are of the copy's instructions, and of resumptions.
enum Stage {
    Pass { ends_at: u64, is_dry_at: u64 },
    Limited(Stride),
    Round { left: usize },
    Over,
}

impl Runahead {
    /// One that has nothing to do.
    pub fn new(options: RunaheadOptions) -> Self {
        let (policy, sites, hart) = (Policy::default(), Sites::default(), Hart::new(VcpuId(0)));
        let (speculation, began, instructions) = Default::default();
        Self { options, policy, sites, hart, speculation, stage: Stage::Over, began, instructions }
    }

    /// The real hart must wait for a line, which costs as much as so many instructions. Returns a plan for the next pass, if
    /// one is likely to pay. It learns only from these calls.
    pub fn handle_miss(&mut self, hart: &Hart, bus: &impl Bus, miss_instructions: u64) -> Option<Plan> {
        let is_used = |line| bus.lines()?.is_used(line);
        self.stop();
        let explorations = self.policy.judge(hart.retired(), |line| is_used(line) == Some(true));
        self.sites.learn(explorations, is_used);
        self.policy.advise(hart.pc, hart.get(Register::SP), miss_instructions)
    }

    /// Begins a pass from where a hart is, and drops whatever is left of the last. With no plan, it guesses zeros and goes as
    /// far as it may.
    pub fn start(&mut self, hart: &Hart) {
        self.stop();
        let unproven = mem::take(&mut self.sites.unproven);
        self.sites.learn(unproven, |_| None);
        let plan = self.policy.begin(hart.retired());
        let guess = plan.map(Plan::guess).unwrap_or_default();
        let depth = plan.map_or(u64::MAX, Plan::depth_instructions).min(self.options.depth_instructions);
        let speculation =
            Speculation::begin(mem::take(&mut self.sites), guess, self.options.frees_locks, None);
        (self.hart, self.began) = (hart.without_interrupts(), hart.retired());
        self.speculation = Some(speculation);
        self.stage = Stage::Pass { ends_at: self.began + depth, is_dry_at: self.began + DRY_INSTRUCTIONS };
    }

    /// Begins a pass that a [`Planner`] has advised. It also ends when it guesses a virtual line of the `border`, which are given by
    /// their numbers, and before it uses the `end_of_trail`.
    pub fn start_within(
        &mut self,
        hart: &Hart,
        limits: Limits,
        border: &[u64],
        end_of_trail: Option<LineNumber>,
    ) {
        self.stop();
        let mut speculation = Speculation::begin(
            mem::take(&mut self.sites),
            limits.guess,
            self.options.frees_locks,
            Some(limits.most_lines),
        );
        speculation.border.extend_from_slice(border);
        speculation.end_of_trail = end_of_trail;
        (self.hart, self.began) = (hart.without_interrupts(), hart.retired());
        (self.speculation, self.stage) = (Some(speculation), Stage::Limited(Stride::new(self.began, limits)));
    }

    /// Ends such a pass.
    pub fn take_findings(&mut self) -> Findings {
        let (Stage::Limited(stride), Some(speculation)) = (&mut self.stage, &mut self.speculation) else {
            return Findings::default();
        };
        speculation.drain();
        let findings = stride.end(self.hart.retired(), speculation);
        self.stop();
        findings
    }

    /// The numbers of the passes whose lines the hart may yet use, of which the last is the latest.
    pub fn live_passes(&self) -> RangeInclusive<u64> {
        self.policy.live_passes()
    }

    /// Begins a round, now that what was wanted has come. Says no if there is nothing more to look for.
    pub fn resume(&mut self) -> bool {
        self.end_stage();
        let least = if self.policy.is_short() { LEAST_RESUMPTIONS_IF_SHORT } else { LEAST_RESUMPTIONS };
        let goes_on =
            |last: &&mut Speculation| last.resumptions.queue.len() >= least && last.rounds < MOST_ROUNDS;
        let Some(speculation) = self.speculation.as_deref_mut().filter(goes_on) else {
            self.stop();
            return false;
        };
        speculation.rounds += 1;
        (self.stage, self.began) =
            (Stage::Round { left: speculation.resumptions.queue.len() }, self.hart.retired());
        true
    }

    /// What the pass or round that has just ended would have missed. Some of it may be listed twice.
    pub fn take_wanted(&mut self) -> Vec<Want> {
        self.speculation.as_mut().map(|speculation| mem::take(&mut speculation.wanted)).unwrap_or_default()
    }

    /// How many instructions its passes and rounds have run, once they have ended.
    pub fn instructions(&self) -> u64 {
        self.instructions
    }

    /// The copy, as it is now.
    pub fn hart(&self) -> &Hart {
        &self.hart
    }

    /// As [`run_ahead`], on any core. The core's own hart is set aside meanwhile.
    pub fn run_on(&mut self, core: &mut impl Core, limit_instructions: u64, attention: &AtomicBool) -> bool {
        let Some(speculation) = self.speculation.take() else { return true };
        let Assist { hart, tlb, .. } = core.assist();
        mem::swap(hart, &mut self.hart);
        tlb.begin_speculating(speculation);
        let stop = hart.retired().saturating_add(limit_instructions);
        let is_over = match &mut self.stage {
            Stage::Pass { ends_at, is_dry_at } => run_pass(core, *ends_at, is_dry_at, stop, attention),
            Stage::Limited(stride) => run_limited(core, stride, stop, attention),
            Stage::Round { left } => run_round(core, left, stop, attention),
            Stage::Over => true,
        };
        let Assist { hart, tlb, .. } = core.assist();
        mem::swap(hart, &mut self.hart);
        self.speculation = Some(tlb.end_speculating());
        if is_over && !matches!(self.stage, Stage::Limited(_)) {
            self.end_stage();
        }
        is_over
    }

    fn end_stage(&mut self) {
        if let Some(speculation) = &mut self.speculation
            && !matches!(mem::replace(&mut self.stage, Stage::Over), Stage::Over)
        {
            speculation.drain();
            self.instructions += self.hart.retired() - self.began;
            let Speculation { wanted, sites, .. } = &mut **speculation;
            self.policy.handle_batch(self.hart.retired() - self.began, wanted, sites);
        }
    }

    /// Keeps only what has been learned.
    pub fn stop(&mut self) {
        self.end_stage();
        if let Some(speculation) = self.speculation.take() {
            self.sites = speculation.end();
        }
    }
}

impl Drop for Runahead {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Goes on with a pass or a round, in the interpreter. The TLB must be one that the real hart could run with.
///
/// Says whether that is over. If it has stopped for the limit or for `attention`, it can go on later with another TLB.
pub fn run_ahead(
    runahead: &mut Runahead,
    tlb: &mut Tlb,
    bus: &mut impl Bus,
    limit_instructions: u64,
    attention: &AtomicBool,
) -> bool {
    runahead.run_on(&mut Assist { hart: &mut Hart::new(VcpuId(0)), tlb, bus }, limit_instructions, attention)
}

/// Runs a pass until the copy's count of instructions is at `stop`, and says whether it is over.
fn run_pass(
    core: &mut impl Core,
    ends_at: u64,
    is_dry_at: &mut u64,
    stop: u64,
    attention: &AtomicBool,
) -> bool {
    loop {
        let Assist { hart, tlb, bus } = core.assist();
        let (retired, mut mmu) = (hart.retired(), Mmu::new(hart, tlb, bus));
        if mem::take(&mut mmu.speculation().has_touched_lines) {
            *is_dry_at = retired + DRY_INSTRUCTIONS;
        }
        let ends_at = ends_at.min(*is_dry_at);
        if retired >= ends_at || retired >= stop || attention.load(Relaxed) {
            return retired >= ends_at;
        }
        // A resumption takes its stack from there.
        mmu.copy_page(hart.get(Register::SP));
        mmu.copy_page(hart.get(Register::SP).wrapping_add(STACK_BYTES as u64 - 1));
        let exit = core.run(ends_at.min(stop) - retired, attention);
        if exit != Exit::Limit {
            return true;
        }
    }
}

/// The same for a pass that has [`Limits`].
fn run_limited(core: &mut impl Core, stride: &mut Stride, stop: u64, attention: &AtomicBool) -> bool {
    let Assist { hart, tlb, bus } = core.assist();
    Mmu::new(hart, tlb, bus).copy_page(hart.get(Register::SP));
    let mut is_warm = false;
    loop {
        let Assist { hart, tlb, bus } = core.assist();
        if !is_warm && speculation(tlb).buffer.has_many_lines() {
            is_warm = true;
            speculation(tlb).expect_many();
            bus.lines().inspect(|cache| cache.expect_many());
        }
        let (retired, piece) = (hart.retired(), stride.next_piece(hart.retired(), speculation(tlb)));
        if piece == 0 || retired >= stop || attention.load(Relaxed) {
            return piece == 0;
        } else if core.run(piece.min(stop - retired), attention) != Exit::Limit {
            return true;
        }
    }
}

/// The same for a round. It stops only between batches of resumptions, which are short.
fn run_round(core: &mut impl Core, left: &mut usize, stop: u64, attention: &AtomicBool) -> bool {
    while *left > 0 && core.assist().hart.retired() < stop && !attention.load(Relaxed) {
        let batch = RESUMPTIONS_AT_ONCE.min(*left);
        take_in_lines(core.assist(), batch);
        (0..batch).for_each(|_| run_resumption(core));
        *left -= batch;
    }
    *left == 0
}

/// Buffers the lines that the next resumptions start with. In one loop, the host overlaps its own misses.
fn take_in_lines(Assist { hart, tlb, bus }: Assist, resumptions: usize) {
    let mut mmu = Mmu::new(hart, tlb, bus);
    if mmu.speculation().buffer.room() < BATCH_LINES {
        mmu.speculation().drain();
    }
    for number in 0..resumptions {
        let address = mmu.speculation().resumptions.queue[number].miss.address;
        mmu.take_in(address);
    }
}

fn run_resumption<C: Core>(core: &mut C) {
    static NEVER: AtomicBool = AtomicBool::new(false);
    let Assist { hart, tlb, .. } = core.assist();
    let (before, Speculation { resumptions, buffer, .. }) = (hart.retired(), speculation(tlb));
    let from = resumptions.restore_next(hart, buffer).expect("the round has one left");
    let has_found = core.run(from.reach.instructions - C::OVERRUN, &NEVER) == Speculation::FOUND;
    if from.reach.explores {
        let Assist { hart, tlb, .. } = core.assist();
        let Speculation { sites, last_miss, .. } = speculation(tlb);
        let find = has_found.then_some((hart.retired() - before, last_miss.line));
        sites.handle_exploration(Exploration { pc: from.pc, line: from.miss.line, find });
    }
}

/// Looks at memory as a pass does, and returns what that has wanted.
fn speculate(hart: &Hart, tlb: &mut Tlb, bus: &mut impl Bus, look: impl FnOnce(&mut Mmu)) -> Vec<Want> {
    tlb.begin_speculating(Speculation::begin(Default::default(), Default::default(), false, None));
    look(&mut Mmu::new(hart, tlb, bus));
    let mut speculation = tlb.end_speculating();
    let wanted = mem::take(&mut speculation.wanted);
    speculation.end();
    wanted
}

fn speculation(tlb: &mut Tlb) -> &mut Speculation {
    tlb.speculation().expect("the hart is running ahead")
}
