//! A slice: a worker takes a vCPU out of its slot, runs it until it must wait or has had its share, and puts it back.

use spanvm_coherence::TlbId;
use spanvm_cpu::{Delegation, Exit, Hart, Lookup, Want};
use spanvm_memory::Frame;
use spanvm_policy::lease_ahead::credit_wait_ends;
use spanvm_policy::{Advice, Cpu, Ending, HEADWAY_INSTRUCTIONS, Heuristic, History, Miss};
use spanvm_profile::Count;
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber, Words};

use super::chunk::{Chunks, Pause};
use super::{Dispatcher, Worked, Worker, chunk_loop, lending, prefetch};
use crate::backend::{Backend, GuestMemory, Run, Stop};
use crate::chunker::Chunker;
use crate::memory::{Requester, SliceLeases, TemporaryFrames, WantedLines};
use crate::probe::Clues;
use crate::scheduler::Rank;
use crate::vcpus::{Loans, Pins, Request, VcpuState, Wait};
use crate::wire::{Message, Step};

/// A page that a node grants itself takes as long as thousands of instructions, so a slice ends after this many.
const MOST_OWN_GRANTS: u32 = 64;

pub(super) fn run(guest: &Dispatcher, slot: usize, worker: &mut Worker) -> Worked {
    let Some(mut state) = guest.vcpus.take(slot) else { return Worked::Yes };
    state.credit_wait_ends = None;
    let exit = if state.time_slice.is_some_and(|page| !guest.vcpus.begin_time_slice(slot, page)) {
        state.park(Wait::TimeSlice);
        None
    } else if state.begin_slice_or_hop(&guest.node) {
        Chunks { guest, slot, state: &mut state }.release();
        lending::hop(guest, &mut state);
        None
    } else {
        Some(Slice { guest, slot, state: &mut state, worker }.run())
    };
    guest.route(slot, guest.vcpus.put_back(&guest.node, slot, state, &mut worker.runner));
    if exit.is_some() {
        guest.memory(|memory| memory.serve_delegations_if_due());
    }
    if exit == Some(Exit::Spin) { Worked::Spun } else { Worked::Yes }
}

struct Slice<'a> {
    guest: &'a Dispatcher,
    slot: usize,
    state: &'a mut VcpuState,
    worker: &'a mut Worker,
}

impl Slice<'_> {
    fn run(mut self) -> Exit {
        let (guest, slot, before) = (self.guest, self.slot, self.state.cpu());
        if self.state.rank() == Rank::Ordinary {
            self.state.history.quantum = guest.node.scheduler.new_quantum(&self.worker.runner);
        }
        let uses_chunks = self.state.chunker.is_some() && guest.node.policy.grains.are_far();
        guest.node.scheduler.mind(&mut self.worker.runner, uses_chunks.then_some(slot));
        if self.state.is_in_chunk() {
            return self.run_chunk(before);
        }
        let (mut stop, advice) = self.execute(before);
        let missed_line =
            if let Some(Advice::FetchLine(line, words)) = advice { Some((line, words)) } else { None };
        if advice == Some(Advice::Retry) {
            stop.exit = Exit::Limit;
        } else if advice == Some(Advice::Chunk) {
            stop.exit = Exit::Limit;
            if self.state.vcpu.hart.may_be_tentative() {
                Chunks { guest, slot, state: self.state }.begin();
            }
        }
        if let Some(loans) = self.state.loans.as_mut().filter(|it| it.is_borrower && stop.exit == Exit::Idle)
        {
            (loans.has_trapped, stop.exit) = (true, Exit::Limit);
        }
        if !self.state.is_in_chunk() {
            Chunks { guest, slot, state: self.state }.release();
        }
        let (exit, cpu) = (stop.exit, self.state.cpu());
        chunk_loop::end_turn_if_due(guest, self.state, exit);
        let (retired, ahead) =
            (cpu.retired.wrapping_sub(before.retired), stop.ahead.as_ref().map_or(0, |it| it.instructions));
        guest.node.count(Count::RunaheadInstructions, ahead);
        self.account(&stop, cpu, retired, retired + ahead, advice == Some(Advice::AwaitCredit));
        if advice == Some(Advice::AwaitCredit) {
            self.state.credit_wait_ends = credit_wait_ends(cpu, guest.node.now());
        }
        let awaits_lease = matches!(advice, Some(Advice::AwaitLease | Advice::AwaitCredit));
        self.update_pins(exit, cpu, missed_line.is_some() || stop.ahead.is_some() || awaits_lease);
        let awaited = match (exit, missed_line) {
            _ if awaits_lease => {
                self.state.park(Wait::Lines);
                None
            }
            (Exit::Miss { page, access }, None) => {
                self.handle_miss(page, access, cpu).then_some((page, access))
            }
            (Exit::Miss { access, .. }, Some((line, words))) => {
                self.fetch_lines(Some((line, access, words)), &mut stop);
                None
            }
            _ => {
                self.fetch_lines(None, &mut stop);
                None
            }
        };
        // Before the vCPU can run again, so that what it sends stays in order.
        guest.route(slot, self.state.handle_stop(&guest.node, stop));
        if let Some(missed) = awaited {
            prefetch::look_ahead(guest, self.state, missed, self.worker);
        }
        exit
    }

    /// Gives the slice to the vCPU's open chunk. That keeps no pin, since it may be undone.
    fn run_chunk(mut self, before: Cpu) -> Exit {
        let (guest, slot, node) = (self.guest, self.slot, &self.guest.node);
        node.policy.on_chunk_slice(&mut self.state.history, before, node.now());
        let Pause { instructions, missed, has_spun } = Chunks { guest, slot, state: self.state }.step();
        let exit = match missed {
            Some((page, access)) => Exit::Miss { page, access },
            None if has_spun => Exit::Spin,
            None => Exit::Limit,
        };
        let (stop, cpu) =
            (Stop { exit, clues: Clues::default(), full_slice: 0, ahead: None }, self.state.cpu());
        if self.state.awaits_homes() {
            self.state.park(Wait::Homes);
        }
        self.account(&stop, cpu, cpu.retired - before.retired, instructions, false);
        self.state.pins.clear(|page| guest.memory(|memory| memory.unpin(page)));
        if let Some((page, access)) = missed {
            self.update_pins(exit, cpu, false);
            if self.handle_miss(page, access, cpu) {
                prefetch::look_ahead(guest, self.state, (page, access), self.worker);
            }
        }
        guest.route(slot, self.state.handle_stop(node, stop));
        exit
    }

    /// Also returns the advice for a miss that ends the slice.
    fn execute(&mut self, cpu: Cpu) -> (Stop, Option<Advice>) {
        let (guest, slot, node) = (self.guest, self.slot, &self.guest.node);
        let VcpuState { vcpu, context, history, pins, time_slice, chunker, loans, .. } = self.state;
        let pinned = pins.instructions_left(cpu.retired);
        let (id, lines) = (vcpu.id(), guest.memory.lend_lines(vcpu.id()));
        let run = Run {
            slot,
            vcpu,
            context,
            worker: &mut self.worker.context,
            advice: node.policy.on_slice_start(history, cpu, node.now(), pinned, node.runs_alone()),
            time_slice: time_slice.take(),
            lines,
            miss_instructions: node.policy.miss_instructions(lines.is_some() && !node.scheduler.is_slack()),
            wants_clues: node.cx.recordings.are_any(),
        };
        let temporary_frames = &mut self.worker.temporary_frames;
        let mut memory = SliceMemory {
            guest,
            slot,
            history,
            pins,
            temporary_frames,
            time_slice,
            loans: loans.as_mut(),
            delegated_to: None,
            chunker: chunker.as_deref_mut(),
            advice: None,
            written_pages: 0,
            own_grants: 0,
            leases: SliceLeases::default(),
        };
        let stop = node.cpus.run(run, &mut memory);
        let SliceMemory { advice, written_pages, leases, .. } = memory;
        if let Some(page) = memory.delegated_to {
            self.state.park(Wait::Delegation { page, is_recalled: false });
        }
        if written_pages > 0 && cpu.is_user && self.state.cpu().is_user {
            node.policy.on_program_writes(&mut self.state.history, node.epoch, written_pages, node.now());
        }
        guest.memory(|memory| {
            lines.inspect(|_| memory.return_lines(id));
            memory.end_leases(leases);
            memory.return_temporary_frames(&mut self.worker.temporary_frames);
        });
        (stop, advice)
    }

    /// Tells all who keep accounts.
    fn account(&mut self, stop: &Stop, cpu: Cpu, retired: u64, instructions: u64, awaits_credit: bool) {
        let (node, &Stop { exit, full_slice, .. }) = (&self.guest.node, stop);
        let awaits_homes = self.state.is_parked_for_homes();
        node.count(Count::Instructions, retired);
        self.state.unsampled_instructions += retired;
        self.state
            .history
            .quantum
            .handle_slice(instructions, exit != Exit::Limit || awaits_homes || instructions < full_slice / 2);
        node.scheduler.handle_slice(&mut self.worker.runner, instructions, cpu.is_user);
        let ending = match exit {
            _ if awaits_homes => Ending::Homes,
            Exit::Limit => Ending::Preempted,
            // It only waits its turn, and would wait longer if epochs were hurried for it.
            _ if awaits_credit => Ending::Preempted,
            Exit::Spin => Ending::Spinning,
            // Time slices already give the page one node's speed, so gathering would gain nothing.
            Exit::Miss { page, .. } if self.state.time_slice.is_none() => Ending::Missed(page),
            Exit::Device(_) => Ending::Device,
            _ => Ending::Other,
        };
        let now = node.now();
        node.policy.on_slice_end(&mut self.state.history, now, retired, ending);
        if let Some(loans) = &mut self.state.loans {
            loans
                .outings
                .end_slice(now, retired, cpu.is_user, ending, |page| lending::is_taken(self.guest, page));
            if let Exit::Miss { page, access: Access::Write } = exit
                && cpu.is_user
                && !loans.is_borrower
            {
                loans.outings.handle_write_miss(page, || node.policy.placer.has_fill());
            }
        }
        if retired >= HEADWAY_INSTRUCTIONS {
            self.state.vcpu.hart.headway_at = now;
        }
    }

    fn update_pins(&mut self, exit: Exit, cpu: Cpu, awaits_line: bool) {
        let unpin = |page| self.guest.memory(|memory| memory.unpin(page));
        match exit {
            _ if self.state.is_delegated() => {}
            // Its line may be waiting for a page that another vCPU has pinned, which may be waiting for one of these.
            _ if awaits_line => self.state.pins.clear(unpin),
            Exit::Miss { page, access } => self.state.pins.handle_miss(page, access, cpu.retired, unpin),
            Exit::Limit if self.guest.node.cpus.is_kicked(self.slot) => {
                self.state.pins.handle_pause(cpu.retired, unpin)
            }
            _ => self.state.pins.clear(unpin),
        }
    }

    /// Requests a line that the vCPU has missed and those that runahead has found, and parks it until they have come.
    fn fetch_lines(&mut self, missed: Option<(LineNumber, Access, Words)>, stop: &mut Stop) {
        let (guest, node) = (self.guest, &self.guest.node);
        let ahead = stop.ahead.take();
        ahead.iter().for_each(|it| node.policy.grains.on_finds(it.wanted.iter().filter_map(Want::line)));
        let found =
            ahead.as_ref().map(|ahead| prefetch::sort_by_grain(guest, &ahead.wanted)).unwrap_or_default();
        if missed.is_none() && found.is_empty() {
            return;
        }
        assert!(self.state.pins.is_empty(), "a vCPU that waits for lines pins no page");
        node.count(Count::Misses, missed.is_some().into());
        node.count(Count::LineMisses, missed.is_some().into());
        let alone = missed.map(|(line, access, _)| (line, access));
        let largest = [alone.as_slice(), &found].into_iter().max_by_key(|lines| lines.len());
        node.policy.grains.on_fetches(largest.unwrap_or_default());
        self.state.park(Wait::Lines);
        let wanted = WantedLines { missed, found: &found, live_passes: ahead.map(|ahead| ahead.live_passes) };
        guest.memory(|memory| memory.request_lines(self.state.vcpu.id(), wanted));
    }

    /// Parks the vCPU and requests the page, unless it has been delegated. Says whether it waits for the page.
    fn handle_miss(&mut self, page: PageNumber, access: Access, cpu: Cpu) -> bool {
        let (guest, policy) = (self.guest, &self.guest.node.policy);
        if self.state.is_boosted() && policy.is_contested(page) {
            policy.on_urgent_miss(page);
        }
        if let Some(chunker) = self.state.chunker.as_mut().filter(|_| !cpu.is_user) {
            chunk_loop::handle_kernel_miss(&guest.node, chunker, page, access);
        }
        let claim = self.state.claim_for(access, guest.node.epoch);
        let must_wait = if self.state.is_delegated() {
            guest.memory(|memory| memory.raise_claim(page, claim));
            false
        } else {
            self.state.park(Wait::Page(page));
            guest.memory(|memory| memory.request(page, access, claim, Requester::Slot(self.slot)))
        };
        // After any immediate grant, so that a probe can tell whether the miss had to wait.
        for probe in guest.node.cx.recordings.probes_for_miss(cpu.retired) {
            guest.request(self.slot, Request::Probe(probe));
        }
        must_wait
    }
}

/// Guest memory, for the vCPU that a slice runs.
struct SliceMemory<'a> {
    guest: &'a Dispatcher,
    slot: usize,
    history: &'a mut History,
    pins: &'a mut Pins,
    temporary_frames: &'a mut TemporaryFrames,
    time_slice: &'a mut Option<PageNumber>,
    loans: Option<&'a mut Loans>,
    delegated_to: Option<PageNumber>,
    chunker: Option<&'a mut Chunker>,
    advice: Option<Advice>,
    written_pages: u32,
    own_grants: u32,
    leases: SliceLeases,
}

impl GuestMemory for SliceMemory<'_> {
    fn map(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> Lookup {
        let (guest, node) = (self.guest, &self.guest.node);
        if !node.is_ram(page) {
            return Lookup::NotRam;
        }
        if node.policy.on_tlb_fill(self.history, page, access, node.runs_alone()) {
            prefetch::follow_stride(guest, self.history);
        }
        if access == Access::Write && self.is_borrowed() {
            guest.memory(|memory| memory.take_over_lease(page));
        }
        if guest.memory.is_leased(node, (page, access))
            && let Some(lookup) = guest.memory(|memory| memory.map_leased(page, access, &mut self.leases))
        {
            return lookup;
        }
        let lookup = self.map_now(page, access, tlb);
        self.written_pages += u32::from(access == Access::Write && matches!(lookup, Lookup::Writable(_)));
        if let (Lookup::Writable(_), Some(Chunker { calls, .. })) = (lookup, &mut self.chunker)
            && calls.has_turn()
        {
            chunk_loop::handle_whole_write(guest, self.slot, calls, page);
        }
        lookup
    }

    fn share(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> bool {
        self.guest.memory(|memory| memory.share(page, access, tlb))
    }

    fn seal(&mut self, page: PageNumber, tlb: TlbId) -> Option<Frame> {
        self.guest.memory(|memory| memory.seal(page, tlb))
    }

    fn is_blank(&mut self, page: PageNumber) -> Option<bool> {
        let (guest, node) = (self.guest, &self.guest.node);
        if !node.is_ram(page) || !node.policy.uses(Heuristic::Leases) {
            return Some(false);
        }
        let is_blank = guest.memory(|memory| memory.is_blank(page, &mut self.leases));
        self.loans
            .iter_mut()
            .filter(|_| is_blank == Some(true))
            .for_each(|loans| loans.outings.handle_clear());
        is_blank
    }

    fn take_leased_pages(&mut self) -> Vec<PageNumber> {
        std::mem::take(&mut self.leases.mapped)
    }

    fn handle_revoked(&mut self, page: PageNumber) {
        self.guest.memory(|memory| memory.handle_revoked(page));
    }

    fn may_use_lines(&self, hart: &Hart) -> bool {
        hart.may_be_tentative() || !self.guest.node.policy.grains.allows_far()
    }

    fn handle_miss(&mut self, mut miss: Miss) -> Advice {
        if self.leases.blocked == Some(miss.page) {
            let vcpu = self.guest.vcpus.id_in(self.slot);
            let must_wait = self.guest.memory(|memory| memory.await_lease(miss.page, &self.leases, vcpu));
            let wait = if self.leases.lacks_credit { Advice::AwaitCredit } else { Advice::AwaitLease };
            return *self.advice.insert(if must_wait { wait } else { Advice::Retry });
        }
        let (node, page) = (&self.guest.node, miss.page);
        if miss.access == Access::Write {
            node.rents_to_write(page);
        }
        if let Some(Chunker { conflicts, calls, .. }) = &mut self.chunker {
            miss.line.take_if(|_| {
                conflicts.falls_back(miss.cpu.retired)
                    || calls.has_turn() && node.policy.is_far(page) && calls.handle_far_miss(node.host_time())
            });
        }
        let mut situation = self.guest.situation();
        situation.is_gathered |= self.loans.as_ref().is_some_and(|loans| loans.outings.is_grounded());
        let advice = match node.policy.on_miss(self.history, miss, !node.is_home_of(page), situation) {
            // A borrower has no checkpoint to add a delegation to.
            Advice::Delegate(access) if self.loans.is_some() => Advice::FetchPage(access),
            advice => advice,
        };
        *self.time_slice = (advice == Advice::TimeSlice).then_some(page);
        self.advice = Some(advice);
        advice
    }

    fn handle_sampled_hit(&mut self, line: LineNumber) -> bool {
        prefetch::handle_sampled_hit(self.guest, self.history, line)
    }

    fn map_ahead(&mut self, page: PageNumber, tlb: TlbId) -> Lookup {
        if self.guest.node.is_ram(page) { self.map_now(page, Access::Read, tlb) } else { Lookup::NotRam }
    }

    fn is_rented(&self, page: PageNumber) -> bool {
        prefetch::is_rented(self.guest, page)
    }

    fn may_write(&self, page: PageNumber) -> bool {
        !self.guest.memory(|memory| memory.peek(page, Access::Write)).1
    }

    fn pin_code(&mut self, page: PageNumber, tlb: TlbId, retired: u64) -> Option<Frame> {
        let frame = self.guest.memory(|memory| memory.seal_and_pin(page, tlb))?;
        self.pins.replace_with(page, retired, |page| self.guest.memory(|memory| memory.unpin(page)));
        Some(frame)
    }

    fn delegate(&mut self, page: PageNumber, delegation: Delegation, cpu: Cpu) {
        let (node, id) = (&self.guest.node, self.guest.vcpus.id_in(self.slot));
        node.count(Count::Delegations, 1);
        node.count(Count::Misses, 1);
        let step = if self.history.is_boosted(cpu) { Step::RunBoosted } else { Step::Run };
        node.send(node.view.home_of(page), Message::Delegation(id, page, step(Box::new(delegation))));
        self.delegated_to = Some(page);
    }

    fn end_time_slice(&mut self, page: PageNumber, kept_writing: bool) -> bool {
        let guest = self.guest;
        let is_wanted = guest.memory(|memory| memory.is_recalled(page));
        guest.node.policy.on_time_slice(page, kept_writing && is_wanted, guest.situation());
        guest.node.count(Count::TimeSlices, (kept_writing && is_wanted).into());
        if let Some(next) = guest.vcpus.end_time_slice(page) {
            guest.request(next, Request::TimeSlice);
        }
        is_wanted
    }

    fn handle_return_to_program(&mut self, was_interrupt: bool) -> bool {
        self.loans.as_mut().is_some_and(|loans| loans.outings.handle_return(was_interrupt))
    }

    fn is_borrowed(&self) -> bool {
        self.loans.as_ref().is_some_and(|loans| loans.is_borrower)
    }

    fn now(&self) -> GuestTime {
        self.guest.node.now()
    }
}

impl SliceMemory<'_> {
    fn map_now(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> Lookup {
        let (guest, node) = (self.guest, &self.guest.node);
        let mapped = guest.memory(|memory| {
            memory
                .map(page, access, tlb, node.policy.compresses().then_some(self.temporary_frames))
                .inspect(|_| self.own_grants += memory.own_grants())
        });
        if self.temporary_frames.are_many() || self.own_grants >= MOST_OWN_GRANTS {
            node.cpus.set_kicked(self.slot, true);
        }
        match mapped {
            Some((frame, Access::Read)) => Lookup::Present(frame),
            Some((frame, Access::Write)) => Lookup::Writable(frame),
            None => Lookup::Missing,
        }
    }
}
