//! One hart's *outings*. On one, it is lent again after every visit to the kernel.
//!
//! An outing begins when the kernel's node has more work than cores, and the hart has run quietly: for a while, and with few traps.
//! It lasts while it *pays*, which is while the hart gets more done than it would with its share of the kernel's node.
//!
//! Running adds to two balances, and waiting takes from them. The small one pays for traps and the misses that they cause, so those
//! end an outing within milliseconds. The large one pays for all waits, and lets a working set move. Each outing in a row that
//! fails doubles the quiet run that the next one needs.
//!
//! A hart whose kernel has just cleared a huge page for it leaves at once, and stays out for as long as [filling](crate::FillSteering) that could take,
//! or until its program calls the kernel. Meanwhile its other programs stay with the kernel, where their pages are.
//! A view or a move finds each filler in the middle of a huge page. It leaves in the same way once it has missed a few pages in order.
//!
//! A miss is a *fight* if a page that the hart missed earlier has been taken away again. Fights are for the [`Crowd`] to judge.

use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, PageNumber};

use super::crowd::Standing;
use super::{Crowd, Lending, MILLISECOND};
use crate::fill_steering::MOST_INSTRUCTIONS_PER_PAGE;
use crate::{Cpu, Ending, Space};

const MOST_FOR_TRAPS: i32 = 20 * MILLISECOND as i32;
const MOST_FOR_WAITS: i32 = 1000 * MILLISECOND as i32;
/// A longer wait is for a commit or a host's core, and would have been as long on any node.
const LONGEST_CHARGE: u64 = 3 * MILLISECOND;
/// A slice that was slower than this spent the rest of its time on a miss.
const LEAST_INSTRUCTIONS_PER_TICK: u64 = 25;
/// How much waiting a tick of running pays for, in quarters: if the kernel's node has a core free, and at most.
const LEAST_RATE: usize = 4;
const MOST_RATE: usize = 16;
const QUIET_INSTRUCTIONS: u64 = 2_000_000;
/// What a trap takes from a quiet run.
const TRAP_INSTRUCTIONS: u64 = 500_000;
/// For so long after the kernel, a program misses what that has touched.
const AFTERMATH_INSTRUCTIONS: u64 = 200;
const MOST_FAILURES: u8 = 5;
/// An outing that has run so many instructions has not failed.
const WORTHWHILE_INSTRUCTIONS: u64 = 50_000_000;
const REMEMBERED_MISSES: usize = 127;
/// Half of a huge page.
const LEAST_CLEARED_PAGES: u64 = 256;
const MISSES_IN_ORDER: u8 = 3;
/// Prefetching may have brought the pages between two of them.
const LONGEST_STEP_PAGES: u32 = 16;

/// The accounts of an outing, in ticks. They travel with the hart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outing {
    for_traps: i32,
    for_waits: i32,
    rate: u8,
    unreported: Spent,
    /// The count of retired instructions at which it began.
    began_at: u64,
    /// The program that it is for, and until what count that needs no balance, if it is for a fill.
    fill: Option<(Space, u64)>,
}

/// What one node knows of one hart's outings.
#[derive(Default)]
pub struct Outings {
    current: Option<Outing>,
    failures: u8,
    quiet_instructions: u64,
    instructions_since_kernel: u64,
    /// In this visit to the kernel, and in the last that was no interrupt, unless that has been acted on.
    cleared_pages: u64,
    pages_to_fill: Option<u64>,
    /// The last page that a program has missed for writing, and how many it has missed in order.
    write_misses: (u32, u8),
    standing: Standing,
    unreported: Spent,
    wait: Wait,
    since: GuestTime,
    missed: Vec<Option<PageNumber>>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Spent {
    ran: u32,
    fought: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    /// For something that is no nearer on the kernel's node.
    #[default]
    Free,
    Page,
    Fight,
    Trap,
}

impl Outings {
    /// A slice begins.
    pub fn begin_slice(&mut self, now: GuestTime) {
        let (waited, wait) = (self.advance(now), std::mem::take(&mut self.wait));
        let charge = |least| if wait >= least { waited } else { 0 };
        self.unreported.add(Spent { ran: 0, fought: if wait == Wait::Fight { waited } else { 0 } });
        if let Some(outing) = &mut self.current {
            outing.for_traps = outing.for_traps.saturating_sub_unsigned(charge(Wait::Trap));
            outing.for_waits = outing.for_waits.saturating_sub_unsigned(charge(Wait::Page));
        }
    }

    /// A slice has ended after so many instructions. `is_taken` says whether a page has lately gone to another node.
    pub fn end_slice(
        &mut self,
        now: GuestTime,
        instructions: u64,
        is_user: bool,
        ending: Ending,
        is_taken: impl FnOnce(PageNumber) -> bool,
    ) {
        if ending == Ending::Spinning {
            return self.wait = Wait::Page;
        }
        let ran = self.advance(now).min((instructions / LEAST_INSTRUCTIONS_PER_TICK) as u32);
        self.unreported.add(Spent { ran, fought: 0 });
        self.instructions_since_kernel =
            if is_user { self.instructions_since_kernel + instructions } else { 0 };
        self.quiet_instructions += if is_user { instructions } else { 0 };
        if let Some(outing) = &mut self.current {
            let earned = ran * u32::from(outing.rate) / 4;
            outing.for_traps = MOST_FOR_TRAPS.min(outing.for_traps.saturating_add_unsigned(earned));
            outing.for_waits = MOST_FOR_WAITS.min(outing.for_waits.saturating_add_unsigned(earned));
        }
        if let Ending::Missed(page) = ending {
            self.missed.resize(REMEMBERED_MISSES, None);
            let earlier = self.missed[page.index() % REMEMBERED_MISSES].replace(page);
            let fights = earlier.is_some_and(|earlier| earlier == page || is_taken(earlier));
            self.wait = match self.instructions_since_kernel {
                ..AFTERMATH_INSTRUCTIONS => Wait::Trap,
                _ if fights => Wait::Fight,
                _ => Wait::Page,
            };
        }
    }

    /// The hart has skipped the clearing of a page.
    pub fn handle_clear(&mut self) {
        self.cleared_pages += 1;
    }

    /// The hart's program has missed a page for writing on the kernel's node. `has_fill` says whether the guest fills memory.
    pub fn handle_write_miss(&mut self, page: PageNumber, has_fill: impl FnOnce() -> bool) {
        let (last, in_order) = self.write_misses;
        let follows = (1..=LONGEST_STEP_PAGES).contains(&page.0.wrapping_sub(last));
        self.write_misses = (page.0, if follows { in_order.saturating_add(1) } else { 1 });
        if self.write_misses.1 >= MISSES_IN_ORDER && has_fill() {
            self.pages_to_fill = Some(LEAST_CLEARED_PAGES);
        }
    }

    /// The kernel has returned to a program. Says whether the hart should stop, to be lent.
    pub fn handle_return(&mut self, was_interrupt: bool) -> bool {
        if !was_interrupt {
            self.quiet_instructions = self.quiet_instructions.saturating_sub(TRAP_INSTRUCTIONS);
        }
        let cleared = std::mem::take(&mut self.cleared_pages);
        if cleared >= LEAST_CLEARED_PAGES || !was_interrupt {
            self.pages_to_fill = Some(cleared);
        }
        self.is_out() || cleared >= LEAST_CLEARED_PAGES
    }

    /// Whether the hart is on an outing.
    pub fn is_out(&self) -> bool {
        self.current.is_some()
    }

    /// Whether all of its program's threads are on the kernel's node, or on their way there.
    pub fn is_grounded(&self) -> bool {
        self.since < self.standing.grounded_until
    }

    /// Whether its program is known to run on other vCPUs too.
    pub(crate) fn is_thread(&self) -> bool {
        self.standing.has_threads
    }

    /// Whether the kernel's node should lend a hart that is about to run its program.
    pub fn should_leave(&mut self, cpu: Cpu, crowd: &Crowd, may_leave: bool) -> bool {
        let [ran, fought] = [self.unreported.ran, self.unreported.fought].map(u64::from);
        if self.is_out() || ran + fought >= MILLISECOND {
            (self.standing, self.unreported) =
                (crowd.report(cpu, ran, fought, self.since.0), Spent::default());
        }
        match (self.pages_to_fill.take(), &mut self.current) {
            (Some(pages @ LEAST_CLEARED_PAGES..), current) => {
                let until = cpu.retired.saturating_add(pages * MOST_INSTRUCTIONS_PER_PAGE);
                *current = Some(Outing { fill: Some((cpu.space, until)), ..Outing::new(cpu.retired) });
            }
            (Some(_), Some(outing)) => _ = outing.fill.take_if(|&mut (space, _)| space == cpu.space),
            _ => {}
        }
        let filler = self.current.and_then(|outing| outing.filler(cpu));
        if filler.is_some_and(|space| space != cpu.space) {
            return false;
        }
        if self.is_grounded() {
            (self.failures, self.missed) = Default::default();
        } else if let Some(outing) = self.current.take_if(|outing| !outing.pays(cpu)) {
            let has_failed = cpu.retired.wrapping_sub(outing.began_at) < WORTHWHILE_INSTRUCTIONS;
            self.failures = if has_failed { MOST_FAILURES.min(self.failures + 1) } else { 0 };
            self.quiet_instructions = 0;
        }
        let needed = QUIET_INSTRUCTIONS << self.failures;
        self.quiet_instructions = self.quiet_instructions.min(2 * needed);
        let leaves = may_leave
            && match crowd.lending {
                Lending::Random => !one_in(4, cpu),
                _ if self.is_grounded() => filler.is_some(),
                _ => self.is_out() || self.quiet_instructions >= needed && crowd.queueing() > 0,
            };
        let rate = crowd.queueing().clamp(LEAST_RATE, MOST_RATE) as u8;
        self.current = leaves.then(|| Outing { rate, ..self.current.unwrap_or(Outing::new(cpu.retired)) });
        leaves
    }

    /// Whether a borrowed hart should go back, though it could run on.
    pub fn should_return(&self, cpu: Cpu, crowd: &Crowd) -> bool {
        match crowd.lending {
            Lending::Random => one_in(16, cpu),
            _ => !self.current.is_some_and(|outing| outing.pays(cpu)),
        }
    }

    /// What a hart that leaves this node takes along.
    pub fn depart(&mut self) -> Option<Outing> {
        self.current.map(|outing| Outing { unreported: std::mem::take(&mut self.unreported), ..outing })
    }

    /// A hart has come. If that was for a trap, it has waited since it left, and its way back will take as long.
    pub fn arrive(&mut self, outing: Option<Outing>, trapped_at: Option<GuestTime>, now: GuestTime) {
        // The pages of an earlier outing were taken by the hart itself.
        if self.current.map(|it| it.began_at) != outing.map(|it| it.began_at) {
            self.missed.clear();
        }
        (self.current, self.unreported) =
            (outing, outing.map(|outing| outing.unreported).unwrap_or_default());
        self.instructions_since_kernel = 0;
        self.wait = if trapped_at.is_some() { Wait::Trap } else { Wait::Free };
        self.since = trapped_at.map_or(now, |at| GuestTime(at.0.saturating_sub(now.0.saturating_sub(at.0))));
    }

    fn advance(&mut self, now: GuestTime) -> u32 {
        now.0.saturating_sub(std::mem::replace(&mut self.since, now).0).min(LONGEST_CHARGE) as u32
    }
}

impl Outing {
    fn new(began_at: u64) -> Self {
        Self {
            for_traps: MOST_FOR_TRAPS,
            for_waits: MOST_FOR_WAITS / 2,
            rate: 0,
            unreported: Spent::default(),
            began_at,
            fill: None,
        }
    }

    fn filler(&self, cpu: Cpu) -> Option<Space> {
        self.fill.and_then(|(space, until)| (cpu.retired < until).then_some(space))
    }

    fn pays(&self, cpu: Cpu) -> bool {
        self.for_traps >= 0 && self.for_waits >= 0 || self.filler(cpu).is_some()
    }
}

impl Spent {
    fn add(&mut self, Self { ran, fought }: Self) {
        *self = Self { ran: self.ran.saturating_add(ran), fought: self.fought.saturating_add(fought) };
    }
}

fn one_in(times: u64, cpu: Cpu) -> bool {
    ((cpu.retired ^ cpu.pc).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(times)
}
