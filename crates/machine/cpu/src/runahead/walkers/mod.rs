//! Walkers: following several chains at once, where each miss depends on a computation with the last.
//!
//! A pass finds nothing in a walk through a hashed graph, since a guess leads nowhere. But a guess does end the walk, and the
//! program then starts its next, which seldom depends on the last. So a *leader* guesses zeros at the instructions where the
//! real hart keeps missing, and each time it leaves a *walker* behind: a copy of the hart with [stores](memory) of its own,
//! which guesses nothing. For any other line the leader waits too, since a guess would wreck an allocator's lists.
//!
//! Whenever the real hart waits for a line there is a *round*. Each walker runs to its next miss, and all of those lines go in
//! one batch. A walker's *leg* ends where the next began, or when the real hart catches up. Its lines are kept until the
//! hart has been there.
//!
//! This is multi-chain prefetching, after Kohout, Choi, Kim and Yeung. Like a pass, it has no effect on the guest.

mod memory;

use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::AtomicBool;

use rustc_hash::FxHashSet;
use spanvm_memory::LineCache;
use spanvm_units::{Access, LineNumber, PageNumber};

pub(super) use self::memory::CrowdMemory;
use self::memory::Stores;
use super::{Findings, Guessed, Speculation, Want, speculation};
use crate::assist::{Assist, Core};
use crate::instruction::{Instruction, Register, System};
use crate::mmu::Mmu;
use crate::{Exit, Hart, Tlb};

const MOST_WALKERS: usize = 48;
const MOST_LEGS: usize = 512;
const MOST_FORKS_PER_ROUND: usize = 24;
/// A walker ends if it runs so long with no miss, and the leader if it runs this long.
const WALKER_INSTRUCTIONS: u64 = 32_000;
const LEADER_INSTRUCTIONS: u64 = 128_000;
/// If a line has not come in so many rounds, a walker ends and the leader guesses it.
const MOST_VAIN_STEPS: u32 = 24;
/// Either also ends at its next system call once it has skipped so many.
const MOST_SKIPPED_CALLS: u32 = 16;
const RESULT_REGISTER: usize = 10;
const CALL_BYTES: u64 = 4;
/// A leader that has ended is replaced by a copy of the last walker, in one round of so many.
const ROUNDS_PER_NEW_LEADER: usize = 8;
/// The real hart and its timer wait for a round, so no walker starts a step after so many.
const ROUND_INSTRUCTIONS: u64 = 256_000;
/// The leader has skipped some of the program's work, so the next of its misses may not be where a walker's way leads.
const MEETING_LEGS: usize = 3;
/// The real hart is looked for in so many legs, by so many lines from the start of each.
const WATCHED_LEGS: usize = 32;
const WATCHED_LINES: usize = 8;

/// A crowd starts after so many misses in a row that came nearly alone.
const LEAST_LONE_MISSES: usize = 48;
/// A crowd that fails adds one for each of its steps, and one for so many of its instructions. It has then cost a twentieth.
const INSTRUCTIONS_PER_PENALTY: u64 = 2_000;
const LINES_IN_COMPANY: usize = 8;
/// An instruction is a *chain site* if it has one in so many of the latest of those misses.
const MISSES_PER_CHAIN_MISS: usize = 8;
/// A crowd has failed unless the hart has used one of its lines for each round, and for so many that it has fetched.
const LINES_PER_USED_LINE: usize = 4;
/// It may keep so many lines, and so many more for each that the hart has used, up to a part of the cache.
const FIRST_BUDGET_LINES: usize = 8192;
const BUDGET_PER_USED_LINE: usize = 4;
const BUDGET_EIGHTHS: usize = 5;
/// The lines that the hart has used must make room whenever one has been fetched for so many ways.
const WAYS_PER_UNSWEPT_LINE: usize = 8;
/// The hart has left a crowd if it comes to no new leg during four misses for each line of the budget. A sweep counts as so many.
const MISSES_PER_SWEEP: usize = 32;
/// A crowd that can do no more is worth no more than so many misses for each line that it keeps.
const MISSES_PER_KEPT_LINE: usize = 2;

/// One vCPU's walkers. It may be replaced by a new one at any time.
#[derive(Default)]
pub struct Walkers {
    crowd: Option<Box<Crowd>>,
    lone_misses: usize,
    /// The instructions of the latest.
    latest_sites: VecDeque<u64>,
    /// How many more of them the next crowd must wait for.
    penalty_misses: usize,
    /// How many lines the hart has used, of this crowd and of those since the last that failed.
    proven_lines: usize,
    /// The real hart and the address that it lacks, while a round is due.
    due: Option<Box<(Hart, u64)>>,
    findings: Findings,
}

struct Crowd {
    /// In the order of the program. The real hart is in the first, or has yet to come to it.
    legs: VecDeque<Leg>,
    leader: Option<Walker>,
    /// Those that it has come to since its last fork.
    leaders_lines: Vec<LineNumber>,
    chain_sites: FxHashSet<u64>,
    /// It is with the TLB during a round.
    memory: Option<Box<CrowdMemory>>,
    satp: u64,
    budget_lines: usize,
    rounds: usize,
    instructions: u64,
    misses_in_leg: usize,
    fetched_lines: usize,
    used_lines: usize,
    unswept_lines: usize,
}

struct Leg {
    /// The leader's miss.
    start: Guessed,
    /// The lines that the real hart has yet to use.
    lines: Vec<LineNumber>,
    /// How many of them the leader came to before the start.
    approach: usize,
    walker: Option<Box<Walker>>,
}

/// A hart that is about to make an access, which has missed.
struct Walker {
    hart: Hart,
    stores: Stores,
    address: u64,
    /// It is not known while a page table or code is absent.
    line: Option<LineNumber>,
    /// How often in a row it has missed there again.
    vain_steps: u32,
    skipped_calls: u32,
}

impl Walkers {
    /// The real hart lacks a line of this page. Says whether a round is due, which the [`Runahead`](super::Runahead) runs next.
    pub fn handle_miss(&mut self, hart: &Hart, tlb: &Tlb, page: PageNumber, cache: &LineCache) -> bool {
        let budget_lines = self.budget_lines(cache);
        if let Some(crowd) = &mut self.crowd {
            self.proven_lines += crowd.follow_hart(cache);
            (crowd.budget_lines, crowd.misses_in_leg) = (budget_lines, crowd.misses_in_leg + 1);
            if crowd.is_over() {
                self.end_crowd(cache);
            }
        } else if !matches!(tlb.next_instruction(hart), Some(Instruction::Atomic(_))) {
            // A lock is not worth a guess, which would also wipe out what it guards.
            self.count_lone_miss(hart, budget_lines);
        }
        // The TLB serves only the address space that the hart is in.
        let has_work =
            self.crowd.as_ref().is_some_and(|crowd| crowd.satp == hart.satp().0 && crowd.has_work());
        let address = has_work.then(|| tlb.address_in(hart, page)).flatten();
        self.due = address.map(|address| (hart.without_interrupts(), address).into());
        self.is_due()
    }

    /// Some other means has found so many lines at a miss.
    pub fn handle_finds(&mut self, lines: usize) {
        if lines >= LINES_IN_COMPANY {
            self.lone_misses /= 2;
        }
    }

    /// The misses of the last round.
    pub fn take_findings(&mut self) -> Findings {
        mem::take(&mut self.findings)
    }

    /// Whether the cache should be swept before those are fetched.
    pub fn needs_room(&self, cache: &LineCache) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| crowd.unswept_lines > cache.ways() / WAYS_PER_UNSWEPT_LINE)
    }

    /// The cache is about to drop the lines that nothing has foreseen.
    pub fn handle_sweep(&mut self, cache: &LineCache) {
        let Some(crowd) = &mut self.crowd else { return };
        self.proven_lines += crowd.follow_hart(cache);
        crowd.unswept_lines = 0;
        // The hart has no miss while it goes through legs that are complete, nor once it has left them for good.
        crowd.misses_in_leg += MISSES_PER_SWEEP;
        if crowd.is_over() {
            return self.end_crowd(cache);
        }
        let lines = crowd.legs.iter().flat_map(|leg| &leg.lines).chain(&crowd.leaders_lines);
        lines.for_each(|&line| _ = cache.foresee(line));
    }

    pub(super) fn is_due(&self) -> bool {
        self.due.is_some()
    }

    /// Returns how many instructions it has taken. The core's own hart is set aside meanwhile.
    pub(super) fn run_round(&mut self, core: &mut impl Core) -> u64 {
        let (hart, address) = *self.due.take().expect("a round is due");
        let own = mem::replace(core.assist().hart, hart);
        let crowd = self.crowd.as_mut().expect("a round is of a crowd");
        let mut round = Round { core, missed: vec![address], guesses: Vec::new(), instructions: 0 };
        round.begin(crowd);
        round.step_walkers(crowd);
        round.fork_walkers(crowd);
        self.findings = round.end(crowd);
        *round.core.assist().hart = own;
        round.instructions
    }

    fn count_lone_miss(&mut self, hart: &Hart, budget_lines: usize) {
        self.latest_sites.truncate(LEAST_LONE_MISSES - 1);
        self.latest_sites.push_front(hart.pc);
        self.lone_misses = self.lone_misses.saturating_add(1);
        if self.lone_misses >= LEAST_LONE_MISSES + self.penalty_misses && self.is_chain_site(hart.pc) {
            let sites = self.latest_sites.iter().copied().filter(|&pc| self.is_chain_site(pc)).collect();
            self.crowd = Some(Crowd::new(hart, sites, budget_lines).into());
        }
    }

    fn is_chain_site(&self, pc: u64) -> bool {
        self.latest_sites.iter().filter(|&&it| it == pc).count() * MISSES_PER_CHAIN_MISS
            >= self.latest_sites.len()
    }

    fn budget_lines(&self, cache: &LineCache) -> usize {
        (FIRST_BUDGET_LINES + BUDGET_PER_USED_LINE * self.proven_lines).min(cache.ways() * BUDGET_EIGHTHS / 8)
    }

    fn end_crowd(&mut self, cache: &LineCache) {
        let Some(mut crowd) = self.crowd.take() else { return };
        crowd.pass_legs(crowd.legs.len(), cache);
        let Crowd { rounds, fetched_lines, used_lines, instructions, .. } = *crowd;
        self.lone_misses = 0;
        if used_lines >= rounds.max(fetched_lines / LINES_PER_USED_LINE) {
            self.penalty_misses = 0;
        } else {
            self.penalty_misses = rounds + fetched_lines + (instructions / INSTRUCTIONS_PER_PENALTY) as usize;
            self.proven_lines = self.proven_lines.min(cache.ways()) / 8;
        }
    }
}

impl Crowd {
    fn new(hart: &Hart, chain_sites: FxHashSet<u64>, budget_lines: usize) -> Self {
        Self {
            legs: VecDeque::new(),
            leader: None,
            leaders_lines: Vec::new(),
            chain_sites,
            memory: Some(CrowdMemory::new(hart.get(Register::SP)).into()),
            satp: hart.satp().0,
            budget_lines,
            rounds: 0,
            instructions: 0,
            misses_in_leg: 0,
            fetched_lines: 0,
            used_lines: 0,
            unswept_lines: 0,
        }
    }

    fn is_over(&self) -> bool {
        let later_lines: usize = self.legs.iter().skip(1).map(|leg| leg.lines.len()).sum();
        let patience = if self.has_work() { usize::MAX } else { MISSES_PER_KEPT_LINE * later_lines };
        self.misses_in_leg >= patience.min(4 * self.budget_lines)
    }

    /// Drops the legs that the real hart has left. Returns how many of their lines it has used.
    fn follow_hart(&mut self, cache: &LineCache) -> usize {
        let before = self.used_lines;
        while let Some(position) =
            (1..self.legs.len().min(WATCHED_LEGS)).find(|&it| self.is_reached(it, cache))
        {
            self.pass_legs(position, cache);
            self.misses_in_leg = 0;
        }
        self.used_lines - before
    }

    /// One line says little, since it may be a lock's, which the hart uses in every leg.
    fn is_reached(&self, position: usize, cache: &LineCache) -> bool {
        let is_used = |line: &&LineNumber| cache.is_used(**line) == Some(true);
        let lines = self.legs.range(position..).flat_map(|leg| &leg.lines[leg.approach..]);
        is_used(&&self.legs[position].start.line)
            && 2 * lines.take(WATCHED_LINES).filter(is_used).count() > WATCHED_LINES
    }

    fn pass_legs(&mut self, count: usize, cache: &LineCache) {
        let memory = self.memory.as_mut().expect("no round is running");
        for Leg { lines, walker, .. } in self.legs.drain(..count) {
            self.used_lines += lines.into_iter().filter(|&line| cache.is_used(line) == Some(true)).count();
            walker.into_iter().for_each(|walker| memory.release(walker.stores));
        }
    }

    fn has_work(&self) -> bool {
        self.rounds == 0
            || self.leader.is_some() && self.room_for_walkers() > 0
            || self.legs.iter().take(self.legs_within_budget()).any(|leg| leg.walker.is_some())
    }

    /// The hart needs the first legs first.
    fn legs_within_budget(&self) -> usize {
        let totals = self.legs.iter().scan(0, |total, leg| {
            *total += leg.lines.len();
            Some(*total)
        });
        totals.take_while(|&total| total < self.budget_lines).count()
    }

    /// A part of the budget is left for those that there are.
    fn room_for_walkers(&self) -> usize {
        let lines = self.legs.iter().map(|leg| leg.lines.len()).sum::<usize>() + self.leaders_lines.len();
        let walkers = self.legs.iter().filter(|leg| leg.walker.is_some()).count();
        if lines < self.budget_lines * 3 / 4 && self.legs.len() < MOST_LEGS {
            MOST_WALKERS - walkers
        } else {
            0
        }
    }
}

struct Round<'a, C> {
    core: &'a mut C,
    /// The addresses at which harts have stopped in it.
    missed: Vec<u64>,
    guesses: Vec<Guessed>,
    instructions: u64,
}

impl<C: Core> Round<'_, C> {
    /// The core has the real hart, which the first leader is a copy of.
    fn begin(&mut self, crowd: &mut Crowd) {
        let Assist { hart, tlb, bus } = self.core.assist();
        let mut speculation = Speculation::begin(Default::default(), Default::default(), true, None);
        speculation.crowd = crowd.memory.take();
        tlb.begin_speculating(speculation);
        let mut mmu = Mmu::new(hart, tlb, bus);
        mmu.hide_crowds_pages();
        if crowd.rounds == 0 {
            crowd.leader = Some(Walker {
                hart: hart.clone(),
                stores: mmu.copy_stack(),
                address: self.missed[0],
                line: None,
                vain_steps: 0,
                skipped_calls: 0,
            });
        }
        crowd.rounds += 1;
    }

    fn step_walkers(&mut self, crowd: &mut Crowd) {
        for position in 0..crowd.legs_within_budget() {
            let has_time = self.instructions < ROUND_INSTRUCTIONS;
            let Some(mut walker) = crowd.legs[position].walker.take_if(|_| has_time) else { continue };
            let meetings = crowd.legs.iter().skip(position + 1).take(MEETING_LEGS);
            self.memory().meetings.extend(meetings.map(|leg| leg.start.address));
            let leg = &mut crowd.legs[position];
            if self.step(&mut walker, WALKER_INSTRUCTIONS, &mut leg.lines)
                && walker.vain_steps < MOST_VAIN_STEPS
                && (!crowd.chain_sites.contains(&walker.hart.pc) || !self.missed.contains(&walker.address))
            {
                self.want(&walker);
                leg.walker = Some(walker);
            } else {
                self.memory().release(walker.stores);
            }
        }
    }

    fn fork_walkers(&mut self, crowd: &mut Crowd) {
        if crowd.leader.is_none() && crowd.rounds.is_multiple_of(ROUNDS_PER_NEW_LEADER) {
            crowd.leader =
                crowd.legs.back().and_then(|leg| leg.walker.as_deref()).map(|last| self.fork(last));
        }
        for _ in 0..crowd.room_for_walkers().min(MOST_FORKS_PER_ROUND) {
            let Some(mut leader) = crowd.leader.take_if(|_| self.instructions < ROUND_INSTRUCTIONS) else {
                return;
            };
            let guesses = crowd.chain_sites.contains(&leader.hart.pc) || leader.vain_steps >= MOST_VAIN_STEPS;
            let may_go_on = !guesses || self.memory().guess_zeros(&mut leader.stores, leader.address);
            if !(may_go_on && self.step(&mut leader, LEADER_INSTRUCTIONS, &mut crowd.leaders_lines)) {
                return self.memory().release(leader.stores);
            }
            let leader = crowd.leader.insert(leader);
            let Some(start) = self.want(leader).filter(|miss| crowd.chain_sites.contains(&miss.pc)) else {
                return;
            };
            let approach = crowd.leaders_lines.len();
            crowd.leaders_lines.push(start.line);
            let (lines, walker) = (mem::take(&mut crowd.leaders_lines), self.fork(leader));
            crowd.legs.push_back(Leg { start, lines, approach, walker: Some(walker.into()) });
        }
    }

    fn fork(&mut self, walker: &Walker) -> Walker {
        Walker { hart: walker.hart.clone(), stores: self.memory().share(&walker.stores), ..*walker }
    }

    /// Runs a walker, and adds the new lines that it comes to. Says whether it may be able to go on.
    fn step(&mut self, walker: &mut Walker, instructions: u64, lines: &mut Vec<LineNumber>) -> bool {
        static NEVER: AtomicBool = AtomicBool::new(false);
        let before = walker.hart.retired();
        self.switch(walker, lines);
        let exit = self.core.run(instructions, &NEVER);
        self.switch(walker, lines);
        self.instructions += walker.hart.retired() - before;
        self.skip_call(walker);
        let memory = self.memory();
        memory.meetings.clear();
        // A dead end may only be a page of code that is on its way.
        let (address, line) = memory.miss.take().unwrap_or((walker.hart.pc, None));
        if mem::take(&mut memory.has_met) || exit == Exit::Limit {
            return false;
        }
        walker.vain_steps = if address == walker.address { walker.vain_steps + 1 } else { 0 };
        (walker.address, walker.line) = (address, line);
        address != walker.hart.pc || walker.vain_steps < MOST_VAIN_STEPS
    }

    /// A system call is taken to succeed, as when an allocator grows its heap. What that would map reads as zeros.
    fn skip_call(&mut self, Walker { hart, skipped_calls, .. }: &mut Walker) {
        let is_call =
            matches!(self.core.assist().tlb.next_instruction(hart), Some(Instruction::System(System::Ecall)));
        if is_call && *skipped_calls < MOST_SKIPPED_CALLS {
            (hart.x[RESULT_REGISTER], hart.pc) = (0, hart.pc.wrapping_add(CALL_BYTES));
            *skipped_calls += 1;
        }
    }

    fn switch(&mut self, walker: &mut Walker, lines: &mut Vec<LineNumber>) {
        mem::swap(self.core.assist().hart, &mut walker.hart);
        let memory = self.memory();
        mem::swap(&mut memory.stores, &mut walker.stores);
        mem::swap(&mut memory.unused_lines, lines);
        let stack = memory.stack_pages();
        stack.into_iter().for_each(|page| self.core.assist().tlb.hide_from_runahead(page));
    }

    fn want(&mut self, &Walker { ref hart, address, line, .. }: &Walker) -> Option<Guessed> {
        let miss = line.map(|line| Guessed { pc: hart.pc, address, retired: hart.retired(), line });
        self.missed.push(address);
        self.guesses.extend(miss);
        miss
    }

    fn end(&mut self, crowd: &mut Crowd) -> Findings {
        let mut speculation = self.core.assist().tlb.end_speculating();
        let (mut wanted, guesses) = (mem::take(&mut speculation.wanted), mem::take(&mut self.guesses));
        wanted.extend(guesses.iter().map(|miss| Want::Line(miss.line, Access::Read)));
        crowd.memory = speculation.crowd.take();
        speculation.end();
        crowd.instructions += self.instructions;
        crowd.fetched_lines += guesses.len();
        crowd.unswept_lines += guesses.len();
        Findings { wanted, guesses, ..Findings::default() }
    }

    fn memory(&mut self) -> &mut CrowdMemory {
        speculation(self.core.assist().tlb).crowd.as_mut().expect("a round is running")
    }
}
