//! The seam between the engine and its heuristics. Methods that begin with `on_` observe an event, and some answer it
//! with advice. The others only advise.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use spanvm_sync::Mutex;
use spanvm_units::{Access, Epoch, GuestTime, LineNumber, PageNumber, Words};

use crate::backoff::Backoff;
use crate::boost::Boost;
use crate::delegation::Scores;
use crate::dirty_limit::Dirtying;
use crate::dozing::Doze;
use crate::fill_steering::Scanner;
use crate::filler::Filler;
use crate::recent_pages::{RecentPages, RecentRequests};
use crate::runahead::Accounts;
use crate::seniority::{FEW_VCPUS, Polling};
use crate::slices::SPINNERS_SLICE_INSTRUCTIONS;
use crate::streamers::Streamers;
use crate::time_slicing::{HotPages, WriteStreak};
use crate::timesheet::{Between, Timesheet};
use crate::write_predictor::{RecentLoads, WritePredictor};
use crate::{
    Account, Arrangement, Cpu, Ending, Grain, Grains, Guess, Heuristic, Lending, Offer, Outings, PinHold,
    Placer, Quantum, RecoveryGrace, SliceAdvice, Streams, Switches, Tally, TimerHold, WorkingSet, WriteShare,
};

/// An instruction may need two lines, and only one is kept for it. So one that has missed so often asks for pages.
const MOST_LINE_MISSES: u8 = 3;
/// A thread that misses one page again and again must run so many between, for a vote to cost less than a time slice.
const LEAST_INSTRUCTIONS_PER_LONE_BOUNCE: u64 = 50_000;
/// Threads that take an array's items in turn all write its pages, one after another. A wider window would only take them from each other.
const WIDEST_SHARED_WINDOW: u32 = 6;
const BOUNCE_MEMORY_INSTRUCTIONS: u64 = 1_000_000;
/// What a wait for a line costs, in instructions: only its messages if other vCPUs have work for the core, or else all of its time.
const BUSY_MISS_INSTRUCTIONS: u64 = 40_000;
const IDLE_MISS_INSTRUCTIONS: u64 = 120_000;
/// Ticks are spaced by instructions, so a program that misses all the time would keep its vCPU from the guest's other tasks
/// for seconds. A tick of a gathered vCPU seldom misses, and so costs little beside fifty misses.
const INSTRUCTIONS_PER_MISS: u64 = 1_000;

/// What a node has learned.
#[derive(Default)]
pub struct Policy {
    switches: Switches,
    /// Where the vCPUs should run.
    pub placer: Placer,
    /// What they should find there.
    pub working_set: WorkingSet,
    /// What should wait after a failover.
    pub grace: RecoveryGrace,
    /// Which pages should be served by the line.
    pub grains: Grains,
    write_predictor: WritePredictor,
    delegation: Scores,
    hot_pages: HotPages,
    /// Pages that another node has taken away lately.
    contested: RecentPages<4096>,
    /// Pages that boosted vCPUs have missed lately, here or on a node that asked this home.
    urgent: RecentPages<251>,
    requested: RecentRequests,
    streamers: Streamers,
    runahead: Accounts,
    /// The pages of a share, while the [dirty limit](crate::dirty_limit) is in force, and else zero.
    dirty_limit: AtomicU32,
    /// Whether any vCPU is known to have run a program.
    has_booted: AtomicBool,
    /// Whether the vCPUs are spread, or are about to be, since their booting kernel fills memory.
    is_filling: AtomicBool,
    /// Whether programs use a table that [outgrows](Tally::outgrows_one_node) every node.
    is_outgrown: AtomicBool,
    /// Whether the vCPUs are gathered, and one was stalled in the last epoch.
    has_gathered_stall: AtomicBool,
    devices_share: Mutex<WriteShare>,
}

/// What one vCPU has done lately. It starts afresh when the vCPU moves.
#[derive(Default)]
pub struct History {
    /// Its share of the present round.
    pub quantum: Quantum,
    recent_loads: RecentLoads,
    streams: Streams,
    /// Whether it is in a chunk for the sake of a page that [bounces](crate::bounces). Its streams then go through contested pages too.
    shares_streams: bool,
    /// The count of retired instructions until which it counts as fighting for such a page.
    bounces_until: u64,
    streamed_in: Epoch,
    filler: Filler,
    scanner: Scanner,
    write_streak: WriteStreak,
    boost: Boost,
    backoff: Backoff,
    doze: Doze,
    polling: Polling,
    dirtying: Dirtying,
    /// Its kernel's, and its programs'.
    shares: [WriteShare; 2],
    timesheet: Timesheet,
    was_spinning: bool,
    /// Whether its slice began at a high address, in a kernel that leaves the low ones to programs.
    is_in_high_kernel: bool,
    /// Whether its kernel resumes before programs, where it runs now.
    is_kernel_first: bool,
    /// Counts its hits on lines that have been reported.
    pub line_hits: u8,
    /// The count of retired instructions at its last miss, and how often it has missed there.
    misses_at: (u64, u8),
    /// The last page that its programs lacked, and the same count then.
    program_miss: (PageNumber, u64),
    /// The same count when it last missed a page that had been lost.
    refetched_at: u64,
    /// Its last delegation did nothing, so it should fetch the page, to be sure of progress.
    was_delegated_in_vain: bool,
}

/// The state of a node, as far as advice depends on it.
#[derive(Clone, Copy, Debug)]
pub struct Situation {
    /// The running epoch.
    pub epoch: Epoch,
    /// The guest's clock.
    pub now: GuestTime,
    /// How many vCPUs the node runs.
    pub vcpus: usize,
    /// Whether all vCPUs are on one node.
    pub is_gathered: bool,
    /// How many of a home's pages the epoch may change, if there is a limit.
    pub write_limit_pages: Option<usize>,
}

/// An access that could not be made.
#[derive(Clone, Copy, Debug)]
pub struct Miss {
    /// The page.
    pub page: PageNumber,
    /// What the instruction needs to do with it.
    pub access: Access,
    /// Whether the instruction is an ordinary load.
    pub is_load: bool,
    /// The words of a line that would satisfy it, if any would.
    pub line: Option<(LineNumber, Words)>,
    /// The state of the processor.
    pub cpu: Cpu,
}

/// How to serve a miss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Request the page.
    FetchPage(Access),
    /// Request the line, for the sake of these words.
    FetchLine(LineNumber, Words),
    /// Run the program in a chunk, since the page is far.
    Chunk,
    /// Request the page for writing, and then wait for a time slice on it.
    TimeSlice,
    /// Run the next few instructions at the page's home. If they cannot travel, request the page.
    Delegate(Access),
    /// Wait to hear whether the page is blank, since the instruction only clears it.
    AwaitLease,
    /// Wait until the page's home has room for more of a fill.
    AwaitCredit,
    /// Nothing is missing. The slice ends, and the next will go on.
    Retry,
}

/// How to find the misses that come after one that is being waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookahead {
    /// Follow [`Policy::prefetches`].
    Stride,
    /// Run ahead, if a core is free and [`Policy::approve_runahead`] agrees.
    Runahead,
}

/// Views and moves.
impl Policy {
    /// A node that has learned nothing.
    pub fn new(switches: Switches) -> Self {
        Self { switches, ..Self::default() }
    }

    /// Whether a heuristic is in use.
    pub fn uses(&self, heuristic: Heuristic) -> bool {
        self.switches.is_on(heuristic)
    }

    /// A view begins, after a failover at that host time if `failed_over_at` says so.
    pub fn on_view(&mut self, time: GuestTime, offer: Option<Offer>, failed_over_at: Option<Duration>) {
        let offer = offer.filter(|_| self.uses(Heuristic::Gathering));
        self.placer.enter_view(time, offer, self.switches);
        self.working_set.enter_view();
        let graced_since = failed_over_at.filter(|_| self.uses(Heuristic::RecoveryGrace));
        self.grace = graced_since.map(RecoveryGrace::after_failover).unwrap_or_default();
        (self.urgent, self.requested, self.runahead, self.dirty_limit, self.is_filling) = Default::default();
        (self.contested, self.hot_pages) = Default::default();
    }

    /// An epoch is about to be cut, at this host time. Says whether a grace begins.
    pub fn renews_grace(&mut self, now: Duration) -> bool {
        self.uses(Heuristic::RecoveryGrace) && self.grace.handle_tally(&self.placer.last_tally(), now)
    }

    /// All nodes' tally of an epoch is known. Rebuilding and seeding make commits slow whatever the guest writes.
    pub fn on_tally(&self, tally: &Tally) {
        self.dirty_limit.store(Dirtying::share_pages(tally).unwrap_or(0), Relaxed);
        self.has_booted.fetch_or(tally.has_booted, Relaxed);
        self.has_gathered_stall.store(tally.has_stall() && self.grains.is_gathered, Relaxed);
        self.is_filling.store(self.placer.is_filling(), Relaxed);
        self.grains.has_programs.store(tally.has_booted, Relaxed);
        // A large node needs many seconds of misses to see that, so it stands while the table is in use.
        let was_outgrown = self.is_outgrown.load(Relaxed);
        let needs_lines = tally.outgrows_one_node() || was_outgrown && tally.scattered_pages > 0;
        self.is_outgrown.store(needs_lines || was_outgrown && tally.relies_on_lines, Relaxed);
        if needs_lines && self.grains.is_gathered && self.working_set.is_link_slow() {
            self.grains.renting.join();
        }
        self.grains.on_tally(tally, self.placer.load());
    }

    /// Whether any vCPU is known to have run a program.
    pub fn has_booted(&self) -> bool {
        self.has_booted.load(Relaxed)
    }

    /// The vCPUs have moved between nodes.
    pub fn on_move(&mut self, now: Duration, was_gathered: bool, to: &Arrangement) {
        self.grains.on_move(to.gathered_on.is_some());
        match to.gathered_on {
            Some(_) => self.grains.renting.on_gathering(self.placer.calls_for_pages()),
            None if !was_gathered => {}
            None => {
                let tally = self.placer.last_tally();
                self.grains.renting.on_spreading(tally.relies_on_lines || tally.is_busy_with_lines, now)
            }
        }
        if was_gathered || to.gathered_on.is_some() {
            (self.contested, self.hot_pages) = Default::default();
        }
    }

    /// An epoch ends for a vCPU.
    pub fn on_cut(&self, history: &mut History, now: GuestTime) {
        let (sheet, activity) = history.timesheet.close(now);
        self.placer.on_timesheet(sheet);
        if activity.active > 0 {
            self.placer.on_activity(activity);
        }
        self.placer.on_scan(history.scanner.take_pages());
        if let pages @ 1.. = history.filler.take_pages() {
            self.placer.on_fill(pages);
        }
    }
}

/// Slices.
impl Policy {
    /// A vCPU is about to run. Its pins last for `pinned_instructions` more, if it has any.
    pub fn on_slice_start(
        &self,
        history: &mut History,
        cpu: Cpu,
        now: GuestTime,
        pinned_instructions: Option<u64>,
        is_gathered: bool,
    ) -> SliceAdvice {
        history.is_kernel_first = is_gathered && self.uses(Heuristic::KernelFirst);
        history.timesheet.vote(cpu.space);
        (history.timesheet.is_in_kernel, history.shares_streams) = (!cpu.is_user, false);
        history.is_in_high_kernel = cpu.pc.cast_signed() < 0;
        let contested_ticks = history.timesheet.begin_slice(now);
        let holds_timer = contested_ticks > 0 && !cpu.is_user && self.uses(Heuristic::TimerHold);
        // No other node waits for the pins of gathered vCPUs.
        let pinned = pinned_instructions.filter(|_| !is_gathered);
        let spinning = history.was_spinning.then_some(SPINNERS_SLICE_INSTRUCTIONS);
        let resumes_program = is_gathered && cpu.is_user && history.misses_at.0 == cpu.retired;
        let usual = spinning.or(pinned).or_else(|| history.boost.instructions_left(cpu));
        if cpu.is_user && !self.has_booted() {
            self.has_booted.store(true, Relaxed);
        }
        let backs_off = !self.has_booted()
            && !is_gathered
            && self.uses(Heuristic::Backoff)
            && Backoff::applies(cpu.id, now);
        let before_rest = backs_off.then(|| history.backoff.begin_slice(cpu, now)).flatten();
        SliceAdvice {
            limit: usual.into_iter().chain(before_rest).min(),
            // Looking runs a few more instructions, which may take it from where it may rest.
            looks_for_spin: self.uses(Heuristic::SpinDetection)
                && history.backs_off_until(cpu).is_none_or(|until| until <= now),
            leaves_lock: cpu.is_user && (usual.is_some() || history.quantum.is_ending()),
            thins_ticks: backs_off,
            timer_hold: holds_timer.then(|| TimerHold::after(contested_ticks)),
            waited_instructions: if resumes_program { INSTRUCTIONS_PER_MISS } else { 0 },
        }
    }

    /// A vCPU's open chunk is about to run.
    pub fn on_chunk_slice(&self, history: &mut History, cpu: Cpu, now: GuestTime) {
        history.shares_streams = !self.grains.are_far();
        history.bounces_until =
            if history.shares_streams { cpu.retired + BOUNCE_MEMORY_INSTRUCTIONS } else { 0 };
        history.timesheet.vote(cpu.space);
        history.timesheet.begin_slice(now);
    }

    /// Whether the kernel's node may lend a hart. Gathered vCPUs own their lines, and so all stay for as long as the node rents.
    /// And they lend only threads, since separate programs do better spread, with their own parts of the kernel beside them.
    pub fn may_lend(&self, outings: &Outings, is_gathered: bool) -> bool {
        let suits = !self.grains.renting.is_on() && (outings.is_thread() || outings.is_out());
        !is_gathered || suits || self.switches.lending == Lending::Random
    }

    /// A hart leaves for another node, instead of running.
    pub fn on_departure(&self, history: &mut History, now: GuestTime) {
        history.timesheet.begin_slice(now);
        self.on_slice_end(history, now, 0, Ending::Other);
    }

    /// How many instructions a wait for a line is worth, if a vCPU may run ahead to avoid some.
    pub fn miss_instructions(&self, is_core_wanted: bool) -> Option<u64> {
        let instructions = if is_core_wanted { BUSY_MISS_INSTRUCTIONS } else { IDLE_MISS_INSTRUCTIONS };
        self.uses(Heuristic::DeepRunahead).then_some(instructions)
    }

    /// A vCPU has stopped, after so many instructions.
    pub fn on_slice_end(&self, history: &mut History, now: GuestTime, instructions: u64, ending: Ending) {
        let between = match ending {
            Ending::Preempted => Between::Core,
            Ending::Missed(page) if self.is_contested(page) => Between::ContestedPage,
            Ending::Homes if !self.grains.are_far() => Between::ContestedPage,
            Ending::Missed(_) | Ending::Homes => Between::Page,
            Ending::Device => Between::Device,
            Ending::Spinning | Ending::Other => Between::Other,
        };
        history.was_spinning = ending == Ending::Spinning;
        history.backoff.has_spun = history.was_spinning;
        history.timesheet.end_slice(now, (!history.was_spinning).then_some(instructions), between);
        if let Some(sheet) = history.timesheet.poll_full() {
            self.placer.on_timesheet(sheet);
        }
    }

    /// A slice that began and ended in a program has made so many pages writable.
    pub fn on_program_writes(&self, history: &mut History, epoch: Epoch, pages: u32, now: GuestTime) {
        history.dirtying.handle_slice(epoch, pages, self.dirty_limit.load(Relaxed), now);
    }

    /// A vCPU is interrupted. Sending an interrupt or a fence counts as being woken from idleness.
    pub fn on_interrupt(&self, history: &mut History, cpu: Cpu, was_idle: bool) {
        history.doze.handle_interrupt();
        if self.uses(Heuristic::Boost) {
            history.boost.handle_interrupt(cpu, was_idle);
        }
    }

    /// A vCPU, one of so many in the guest, has nothing to do.
    pub fn on_idle(&self, history: &mut History, cpu: Cpu, vcpus: u16, now: GuestTime) {
        let is_booting = !self.has_booted() && history.is_in_high_kernel && self.uses(Heuristic::Backoff);
        history.doze.handle_idle(cpu, vcpus, is_booting, now);
    }

    /// Whether copies should be compressed before they are evicted. Once even that has not made them fit, a hit on a
    /// compressed copy costs more than a line that runahead has found.
    pub fn compresses(&self) -> bool {
        self.uses(Heuristic::Compression) && !self.grains.renting.is_on()
    }

    /// How long a vCPU should keep a page that it was granted for writing.
    pub fn pin_hold(&self) -> PinHold {
        match self.uses(Heuristic::PinHold) {
            true if self.is_filling.load(Relaxed) && !self.placer.has_many_nodes() => PinHold::FILLING,
            true => PinHold::USUAL,
            false => PinHold::LEAST,
        }
    }
}

/// Misses.
impl Policy {
    /// A vCPU's access has missed a page, whose home `is_remote` or is this node.
    pub fn on_miss(
        &self,
        history: &mut History,
        miss: Miss,
        is_remote: bool,
        situation: Situation,
    ) -> Advice {
        let Miss { page, cpu, .. } = miss;
        let (retired, repeats) = history.misses_at;
        history.misses_at = (cpu.retired, if retired == cpu.retired { repeats.saturating_add(1) } else { 1 });
        if cpu.is_user && miss.line.is_some() {
            self.on_program_miss(history, page, cpu, situation);
        }
        if !self.grains.renting.is_on() && self.grains.was_lost(page) {
            let last = std::mem::replace(&mut history.refetched_at, cpu.retired);
            self.grains.renting.on_refetch(page, cpu.retired.wrapping_sub(last));
        }
        let is_better_whole = history.is_boosted(cpu) || !situation.is_gathered && self.hot_pages.has(page);
        // Only pages are pinned, and served in turn. But behind a slow link pages would keep a stalled vCPU stalled.
        let may_rent = history.misses_at.1 <= MOST_LINE_MISSES
            && !is_better_whole
            && (!history.timesheet.is_stalled() || self.working_set.is_link_slow())
            && self.has_lines(cpu);
        if self.grains.allows_far() {
            if miss.line.is_some() && self.is_far(page) {
                return Advice::Chunk;
            }
        } else if let Some((line, words)) = miss.line.filter(|_| may_rent) {
            self.grains.on_miss(line);
            if self.grains.of(page) == Grain::Line {
                return Advice::FetchLine(line, words);
            }
        }
        let access = if miss.is_load { self.access_for_load(history, page, cpu) } else { miss.access };
        let is_starving = miss.is_load
            && self.heeds_seniority(situation.vcpus, situation.is_gathered)
            && self.is_contested(page)
            && history.polling.handle_miss(cpu, page, situation.now);
        let access = if is_starving { Access::Write } else { access };
        if history.was_spinning {
            self.delegation.handle_wait(page);
        }
        let may_be_counter = access == Access::Write && is_remote && self.is_filling.load(Relaxed);
        if may_be_counter
            && self.is_contested(page)
            && history.filler.delegates(cpu, self.placer.has_many_nodes())
        {
            return Advice::Delegate(access);
        }
        if self.uses(Heuristic::TimeSlicing)
            && self.hot_pages.handle_miss(&mut history.write_streak, page, access, situation.vcpus)
        {
            return Advice::TimeSlice;
        }
        let delegates = !std::mem::take(&mut history.was_delegated_in_vain)
            && self.uses(Heuristic::Delegation)
            && self.delegation.is_worthwhile(page)
            && !situation.is_gathered
            && is_remote;
        if delegates { Advice::Delegate(access) } else { Advice::FetchPage(access) }
    }

    /// Behind a slow link a line takes as long as its page. So gathered vCPUs fetch pages there, unless they run a program whose
    /// table the cache could never hold. Only lines can be fetched by the hundred.
    ///
    /// On a quick link all fetch pages while one is stalled. Its pages would recall the others' lines, and their passes would keep it from a core.
    fn has_lines(&self, cpu: Cpu) -> bool {
        match self.working_set.is_link_slow() {
            true => cpu.is_user && self.is_outgrown.load(Relaxed),
            false => !(self.has_gathered_stall.load(Relaxed) && self.grains.may_use_chunks()),
        }
    }

    /// A program lacks a page of data, in a chunk or not.
    pub fn on_program_miss(&self, history: &mut History, page: PageNumber, cpu: Cpu, situation: Situation) {
        let (last_page, retired) = std::mem::replace(&mut history.program_miss, (page, cpu.retired));
        let instructions = cpu.retired.saturating_sub(retired);
        // A buffer that is handed over is best had whole. A page that is all that a thread uses is time-sliced.
        let counts = match page.0.abs_diff(last_page.0) {
            0 => instructions >= LEAST_INSTRUCTIONS_PER_LONE_BOUNCE && !self.hot_pages.has(page),
            distance => distance > 1,
        };
        let was_taken = counts && self.grains.was_taken(page);
        // Threads that fight for a table's locks share the table too, though they have yet to come to any of its pages twice.
        let is_shared = was_taken || counts && cpu.retired < history.bounces_until;
        self.grains.on_page_miss(page, instructions, is_shared, self.has_lines(cpu));
        if was_taken && !history.was_spinning && self.uses(Heuristic::Bounces) {
            self.grains.on_bounce(page, situation.now);
        }
    }

    /// What to request for a load that has missed a page.
    pub fn access_for_load(&self, history: &mut History, page: PageNumber, cpu: Cpu) -> Access {
        match self.uses(Heuristic::WritePredictor) {
            true => self.write_predictor.handle_load_miss(&mut history.recent_loads, page, cpu.pc),
            false => Access::Read,
        }
    }

    /// Whether a program that misses a page should use it in a chunk. Gathered vCPUs behind a slow link keep their pages.
    pub fn is_far(&self, page: PageNumber) -> bool {
        self.grains.of(page) == Grain::Line && !(self.grains.is_gathered && self.working_set.is_link_slow())
    }

    /// Whether [seniority](crate::seniority) counts, on a node that runs so many vCPUs.
    pub fn heeds_seniority(&self, vcpus: usize, is_gathered: bool) -> bool {
        vcpus > FEW_VCPUS && !is_gathered && self.uses(Heuristic::Seniority)
    }

    /// The devices have missed a page that they would write. Says whether it is within their [share](WriteShare).
    pub fn devices_take_share(&self, epoch: Epoch) -> bool {
        self.devices_share.lock().take(epoch)
    }

    /// A time slice has ended. It was useful if the vCPU kept writing the page, and another node wanted it.
    pub fn on_time_slice(&self, page: PageNumber, was_useful: bool, situation: Situation) {
        self.hot_pages.handle_time_slice(page, was_useful, situation.vcpus);
    }

    /// A delegation that ran some instructions has come back to this node.
    pub fn on_delegation(&self, page: PageNumber, has_waited: bool) {
        if has_waited { self.delegation.handle_wait(page) } else { self.delegation.handle_short_run(page) }
    }

    /// A page has been recalled from this node.
    pub fn on_recall(&self, page: PageNumber, is_gathered: bool) {
        self.contested.add(page);
        if is_gathered && self.switches.lending != Lending::Never && !self.grains.renting.is_on() {
            self.grains.on_loan(page)
        } else if is_gathered && !self.grains.are_far() {
            self.grains.on_loss(page)
        } else {
            self.grains.on_rivals_recall(page)
        }
    }

    /// A line has been recalled from one of this node's vCPUs. Unless they are gathered, that was likely for another node.
    pub fn on_line_recall(&self, line: LineNumber, is_gathered: bool) {
        if !is_gathered {
            self.grains.on_line_recall(line.page());
        }
    }

    /// Whether another node has taken a page away lately. Such a page should not be prefetched.
    pub fn is_contested(&self, page: PageNumber) -> bool {
        self.contested.has(page)
    }

    /// A boosted vCPU waits for a page, and many others may wait for that vCPU.
    pub fn on_urgent_miss(&self, page: PageNumber) {
        self.urgent.add(page);
    }

    /// Whether messages about a page should leave at once, and not wait for a batch.
    pub fn is_urgent(&self, page: PageNumber) -> bool {
        self.urgent.has(page)
    }
}

/// Prefetching.
impl Policy {
    /// A vCPU wants a page in its TLB. Says whether there may be new [`Policy::prefetches`].
    pub fn on_tlb_fill(
        &self,
        history: &mut History,
        page: PageNumber,
        access: Access,
        is_gathered: bool,
    ) -> bool {
        if access == Access::Write {
            self.write_predictor.handle_store(&mut history.recent_loads, page, !is_gathered);
            if !self.has_booted() && history.is_in_high_kernel {
                history.filler.handle_write(page);
            }
        } else if !history.timesheet.is_in_kernel {
            history.scanner.handle_read(page);
        }
        let is_in_stream = history.streams.handle_use(page, access);
        // Runahead may have hidden the waits that start a stream.
        is_in_stream | (self.runahead.handle_use(page) && self.follows_stride(history, page, access))
    }

    /// A vCPU must wait for a page that has been requested.
    pub fn on_wait(&self, history: &mut History, (page, access): Guess, epoch: Epoch) -> Option<Lookahead> {
        let was_foreseen = self.requested.has(page, access, epoch);
        self.requested.add(page, access, epoch);
        if (history.shares_streams || !self.is_contested(page)) && self.follows_stride(history, page, access)
        {
            return Some(Lookahead::Stride);
        }
        (!was_foreseen && self.uses(Heuristic::Runahead)).then_some(Lookahead::Runahead)
    }

    fn follows_stride(&self, history: &mut History, page: PageNumber, access: Access) -> bool {
        self.uses(Heuristic::StridePrefetch) && history.streams.handle_wait(page, access)
    }

    /// Names the pages that lie ahead of a vCPU's latest stream.
    pub fn prefetches(
        &self,
        history: &mut History,
        situation: Situation,
        prefetch: impl FnMut(Guess) -> bool,
    ) {
        let situation =
            Situation { vcpus: self.streamers.count(&mut history.streamed_in, situation.epoch), ..situation };
        let most = if history.shares_streams { WIDEST_SHARED_WINDOW } else { u32::MAX };
        history.streams.extend(|access| Streams::widest_window(access, situation).min(most), prefetch);
    }

    /// A page is requested ahead of need.
    pub fn on_prefetch(&self, (page, access): Guess, epoch: Epoch) {
        self.requested.add(page, access, epoch);
        self.grains.buy(page);
    }

    /// Whether runahead should report a page that it finds missing.
    pub fn is_worth_finding(&self, (page, access): Guess, epoch: Epoch) -> bool {
        !self.requested.has(page, access, epoch)
            && !self.is_contested(page)
            && self.grains.of(page) == Grain::Page
    }

    /// The account to charge for running ahead from a miss at `pc`, if that is worth it.
    pub fn approve_runahead(&self, pc: u64) -> Option<Account> {
        self.runahead.approve(pc)
    }

    /// Runahead has taken so long.
    pub fn on_runahead(&self, account: Account, took: Duration) {
        self.runahead.handle_episode(account, took);
    }

    /// A page that runahead found has been requested.
    pub fn on_runahead_request(&self, account: Account, page: PageNumber) {
        self.runahead.handle_request(account, page);
    }
}

impl History {
    /// Whether others are likely to be waiting for the vCPU.
    pub fn is_boosted(&self, cpu: Cpu) -> bool {
        self.boost.instructions_left(cpu).is_some()
    }

    /// Whether it should [resume its quantum](Quantum) before any program does.
    pub fn resumes_first(&self, cpu: Cpu) -> bool {
        self.is_kernel_first && !cpu.is_user && self.quantum.was_cut_short() && !self.quantum.is_spent()
    }

    /// It has missed a page that it would write. Says whether that is within its [share](WriteShare).
    pub fn takes_share(&mut self, epoch: Epoch, is_user: bool) -> bool {
        self.shares[usize::from(is_user)].take(epoch)
    }

    /// Until when it should rest for the dirty limit, unless this epoch ends sooner.
    pub fn rests_until(&self, epoch: Epoch, cpu: Cpu) -> Option<GuestTime> {
        self.dirtying.rests_until(epoch).filter(|_| cpu.is_user && !cpu.is_interrupt_due)
    }

    /// Until when it should rest in order to [back off](crate::backoff).
    pub fn backs_off_until(&self, cpu: Cpu) -> Option<GuestTime> {
        self.backoff.rests_until(cpu)
    }

    /// Until when it should [doze](crate::dozing), if it is idle.
    pub fn dozes_until(&self, cpu: Cpu) -> Option<GuestTime> {
        self.doze.until(cpu)
    }

    /// Whether it has been told to rest since it last wrote a page.
    pub fn has_rested(&self) -> bool {
        self.dirtying.has_rested()
    }

    /// Whether its streams should request pages that are contested, unless those are far.
    pub fn shares_streams(&self) -> bool {
        self.shares_streams
    }

    /// Whether its last slice ended in a spin.
    pub fn was_spinning(&self) -> bool {
        self.was_spinning
    }

    /// Its delegation has come back, having run so many instructions.
    pub fn on_return(&mut self, instructions: u64, has_waited: bool) {
        if has_waited {
            self.timesheet.handle_spinning_elsewhere();
            self.backoff.has_spun = true;
        }
        self.was_delegated_in_vain = instructions == 0;
    }
}
