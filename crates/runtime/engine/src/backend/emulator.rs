//! The emulator as a backend: a hart runs in the translator or the interpreter, with a TLB that it borrows for the run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spanvm_coherence::{TlbId, TlbSet};
use spanvm_cpu::{Bus, Delegation, Exit, Hart, Lookup, Privilege, Runahead, Satp, Tlb};
use spanvm_jit::Translator;
use spanvm_membership::View;
use spanvm_memory::{Frame, FrameTable, LineCache};
use spanvm_policy::{Advice, Guess, LONGEST_SLICE_INSTRUCTIONS, Miss, SliceAdvice};
use spanvm_profile::CodePage;
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber, Words};
use spanvm_vcpu::{Forgotten, Vcpu};

use super::page_runahead::PageRunahead;
use super::runahead::{Lookout, Phase};
use super::shared_frames::SharedFrames;
use super::tlbs::{Fenced, Rival, Tlbs};
use super::{Ahead, Backend, GuestMemory, Run, Serial, Stop, Survey, observe_hart, time_slice};
use crate::context::Context;
use crate::probe::Clues;

const INTERPRETED_SLICE_INSTRUCTIONS: u64 = LONGEST_SLICE_INSTRUCTIONS / 10;
/// A slice looks for a spin after these too, since a parked vCPU often holds the lock that another wants.
const EARLY_PIECES_INSTRUCTIONS: [u64; 2] = [8_000, 32_000];
/// How far a hart goes on to leave a lock, before it waits for a runahead's lines, and before it gives up its core or a page.
const TO_LOCK_BEFORE_RUNAHEAD: u32 = 2000;
const TO_LOCK_BEFORE_YIELDING: u32 = 48;

pub(crate) struct Emulator {
    translator: Option<Arc<Translator>>,
    tlbs: Tlbs,
    /// One for each slot.
    kicks: Box<[Kick]>,
}

#[derive(Default)]
#[repr(align(64))]
struct Kick(AtomicBool);

#[derive(Default)]
pub(crate) struct EmulatorVcpu {
    fenced: Fenced,
    lookout: Lookout,
}

#[derive(Default)]
pub(crate) struct EmulatorWorker {
    /// The TLB that is in this thread's caches.
    tlb: TlbId,
    runahead: PageRunahead,
}

/// A hart with all that it needs to run.
pub(super) struct Core<'a, M> {
    pub hart: &'a mut Hart,
    pub tlb: &'a mut Tlb,
    bus: MemoryBus<'a, M>,
    executor: Executor<'a>,
    /// The address space for which the TLB was lent.
    satp: Satp,
}

/// The translator or the interpreter, for one slot.
#[derive(Clone, Copy)]
pub(crate) struct Executor<'a> {
    translator: Option<&'a Translator>,
    kick: &'a AtomicBool,
}

impl Executor<'_> {
    pub fn execute(self, hart: &mut Hart, tlb: &mut Tlb, bus: &mut impl Bus, limit: u64) -> Exit {
        match self.translator {
            Some(translator) => translator.run(hart, tlb, bus, limit, self.kick),
            None => spanvm_cpu::run(hart, tlb, bus, limit, self.kick),
        }
    }

    /// Gives a runahead a slice, and says whether its pass or round is over.
    pub fn run_ahead(self, runahead: &mut Runahead, tlb: &mut Tlb, bus: &mut impl Bus) -> bool {
        match self.translator {
            Some(translator) => {
                translator.run_ahead(runahead, tlb, bus, self.slice_instructions(), self.kick)
            }
            None => spanvm_cpu::run_ahead(runahead, tlb, bus, self.slice_instructions(), self.kick),
        }
    }

    pub fn slice_instructions(self) -> u64 {
        if self.translator.is_some() { LONGEST_SLICE_INSTRUCTIONS } else { INTERPRETED_SLICE_INSTRUCTIONS }
    }
}

struct MemoryBus<'a, M> {
    memory: &'a mut M,
    tlb: TlbId,
    frames: &'a SharedFrames,
    fenced: &'a mut Fenced,
    lines: Option<&'a LineCache>,
    is_ahead: bool,
    /// Whether the hart has stopped in order to be lent.
    is_leaving: bool,
    has_missed_load: bool,
    missed_line: Option<(LineNumber, Words)>,
}

impl Emulator {
    /// For a node that is about to run so many vCPUs.
    pub fn new(cx: &Context, view: &View, vcpus: usize, are_gathered: bool) -> Self {
        Self {
            translator: cx.translator.clone().filter(|_| !view.shape.interpret),
            tlbs: Tlbs::new(vcpus, are_gathered, cx, view),
            kicks: (0..vcpus).map(|_| Kick::default()).collect(),
        }
    }

    pub fn tlbs(&self) -> &Tlbs {
        &self.tlbs
    }

    /// Lends what a vCPU's open chunk runs with. `revoked` then hears of the pages that its TLB has had to forget.
    pub fn run_chunk<R>(
        &self,
        slot: usize,
        hart: &Hart,
        EmulatorVcpu { fenced, .. }: &mut EmulatorVcpu,
        revoked: impl FnMut(PageNumber),
        run: impl FnOnce(Executor, TlbId, &mut Tlb) -> R,
    ) -> R {
        let (id, mut tlb) = self.tlbs.lend_to_chunk(slot, hart, fenced);
        let result = run(self.executor(slot), id, &mut tlb);
        self.tlbs.take_back(id, tlb, hart, fenced, revoked);
        result
    }

    /// A hart leaves this node. Returns the fences that its borrower has yet to hear of.
    pub fn depart(&self, vcpu: &mut EmulatorVcpu, was_borrowed: bool) -> Vec<Forgotten> {
        vcpu.lookout.phase = Phase::Real;
        if was_borrowed {
            vcpu.fenced.leave(self.tlbs.clock());
            return Vec::new();
        }
        vcpu.fenced.take_untold()
    }

    /// A hart has come from another node, where it has run until now and has done these fences.
    pub fn arrive(&self, vcpu: &mut EmulatorVcpu, hart: &Hart, fences: Vec<Forgotten>) {
        vcpu.fenced.handle_stop(hart, self.tlbs.clock());
        fences.into_iter().for_each(|(range, asid)| vcpu.fenced.add(range, asid, None));
    }

    fn executor(&self, slot: usize) -> Executor<'_> {
        Executor { translator: self.translator.as_deref(), kick: &self.kicks[slot].0 }
    }
}

impl Backend for Emulator {
    type VcpuContext = EmulatorVcpu;
    type WorkerContext = EmulatorWorker;

    fn run(&self, run: Run, memory: &mut impl GuestMemory) -> Stop {
        let Run { slot, vcpu, context: EmulatorVcpu { fenced, lookout }, worker, advice, .. } = run;
        if let Some(hold) = advice.timer_hold {
            vcpu.hart.hold_timer(hold.instructions, hold.most_instructions, hold.ticks);
        }
        vcpu.hart.thin_ticks(advice.thins_ticks);
        vcpu.hart.count_wait(advice.waited_instructions);
        let (id, mut tlb) = self.tlbs.lend(slot, &vcpu.hart, fenced, worker.tlb);
        let mut core = Core {
            satp: vcpu.hart.satp(),
            hart: &mut vcpu.hart,
            tlb: &mut tlb,
            bus: MemoryBus {
                memory,
                tlb: id,
                frames: self.tlbs.frames(),
                fenced,
                lines: run.lines,
                is_ahead: false,
                is_leaving: false,
                has_missed_load: false,
                missed_line: None,
            },
            executor: self.executor(slot),
        };
        let (mut exit, mut ahead) = match lookout.begin_slice(core.hart, run.lines) {
            Phase::Real => (core.run_slice(advice, run.time_slice, self.kicks.len()), None),
            Phase::Due => {
                match spanvm_cpu::run_to_lock(core.hart, core.tlb, &mut core.bus, TO_LOCK_BEFORE_RUNAHEAD) {
                    Ok(()) => {
                        lookout.start(core.hart);
                        (Exit::Limit, Some(core.run_ahead(lookout)))
                    }
                    Err(exit) => (exit, None),
                }
            }
            Phase::Ahead | Phase::Fetching => (Exit::Limit, Some(core.run_ahead(lookout))),
        };
        if let Exit::Miss { page, access } = &mut exit {
            *access = core.handle_miss(*page, *access, lookout, run.miss_instructions);
            ahead = (lookout.phase == Phase::Ahead).then(|| core.run_ahead(lookout));
        }
        let full_slice = core.slice_instructions();
        let clues = if run.wants_clues { gather_clues(&vcpu.hart, &tlb, exit) } else { Clues::default() };
        memory.take_leased_pages().into_iter().for_each(|page| tlb.forget(page, None));
        self.tlbs.take_back(id, tlb, &vcpu.hart, fenced, |page| memory.handle_revoked(page));
        worker.tlb = id;
        Stop { exit, clues, full_slice, ahead }
    }

    fn set_kicked(&self, slot: usize, is_kicked: bool) {
        self.kicks[slot].0.store(is_kicked, Relaxed);
    }

    fn is_kicked(&self, slot: usize) -> bool {
        self.kicks[slot].0.load(Relaxed)
    }

    fn revoke(
        &self,
        page: PageNumber,
        keep: Option<Access>,
        tlbs: TlbSet,
        is_awaited: bool,
        mut end_chunk: impl FnMut(usize),
    ) -> usize {
        let kick = |slot: usize| {
            if is_awaited {
                self.set_kicked(slot, true)
            }
        };
        let tlbs = tlbs | self.tlbs.frames().restrict(page, keep);
        let in_use =
            tlbs.below(self.tlbs.len()).filter_map(|tlb| self.tlbs.forget(tlb, page, keep, kick).err());
        in_use
            .inspect(|&(slot, rival)| {
                if rival == Rival::Chunk {
                    end_chunk(slot)
                }
            })
            .count()
    }

    fn revoke_writes(&mut self, now: Duration) {
        self.tlbs.forget_writes(now);
    }

    fn next_fence(&self) -> Serial {
        self.tlbs.next_serial()
    }

    fn fence(
        &self,
        vcpu: &mut EmulatorVcpu,
        range: Option<Range<u64>>,
        asid: Option<u16>,
        fence: Option<Serial>,
    ) {
        vcpu.fenced.add(range, asid, fence);
    }

    fn fork(&self, vcpu: &Vcpu, worker: &mut EmulatorWorker) {
        worker.runahead.fork(&vcpu.hart);
    }

    fn run_ahead(&self, worker: &mut EmulatorWorker, memory: &impl Survey, now: GuestTime) -> Vec<Guess> {
        worker.runahead.run(memory, self.translator.as_deref(), now)
    }
}

fn gather_clues(hart: &Hart, tlb: &Tlb, exit: Exit) -> Clues {
    let frame = (hart.privilege() == Privilege::User).then(|| tlb.code_frame(hart)).flatten();
    Clues {
        code_page: frame.map(|frame| CodePage::of(|offset| frame.load::<8>(offset))),
        address: if let Exit::Miss { page, .. } = exit { tlb.address_in(hart, page) } else { None },
    }
}

impl<M: GuestMemory> Core<'_, M> {
    /// Follows the advice for a miss, and returns the access to request.
    fn handle_miss(
        &mut self,
        page: PageNumber,
        access: Access,
        lookout: &mut Lookout,
        miss_instructions: Option<u64>,
    ) -> Access {
        let may_use_line = self.bus.memory.may_use_lines(self.hart);
        let line = self.bus.missed_line.filter(|(line, _)| line.page() == page && may_use_line);
        let cpu = observe_hart(self.hart);
        let MemoryBus { memory, tlb, has_missed_load, .. } = &mut self.bus;
        let advice = memory.handle_miss(Miss { page, access, is_load: *has_missed_load, line, cpu });
        match advice {
            Advice::FetchLine(..) => {
                if let Some(cost) = miss_instructions {
                    lookout.handle_miss(self.hart, &self.bus, cost);
                }
                return access;
            }
            Advice::Delegate(_) => {
                let pin_code = |code| memory.pin_code(code, *tlb, cpu.retired);
                if let Some(delegation) = Delegation::begin(self.hart, self.tlb, page, pin_code) {
                    memory.delegate(page, delegation, cpu);
                }
            }
            Advice::Chunk | Advice::AwaitLease | Advice::AwaitCredit | Advice::Retry => {
                return access;
            }
            Advice::FetchPage(_) | Advice::TimeSlice => {}
        }
        // The page will be pinned, and the instruction must be the next to run.
        lookout.phase = Phase::Real;
        if let Advice::FetchPage(access) | Advice::Delegate(access) = advice { access } else { Access::Write }
    }

    fn run_ahead(&mut self, lookout: &mut Lookout) -> Ahead {
        let runahead = lookout.runahead();
        let before = runahead.instructions();
        self.bus.is_ahead = true;
        let is_over = self.executor.run_ahead(runahead, self.tlb, &mut self.bus);
        let instructions = runahead.instructions() - before;
        lookout.end_slice(instructions, is_over)
    }

    fn run_slice(&mut self, advice: SliceAdvice, time_slice: Option<PageNumber>, vcpus: usize) -> Exit {
        let limit = advice.limit.unwrap_or(self.slice_instructions());
        let exit = match time_slice {
            Some(page) => time_slice::run(self, page, vcpus),
            None if advice.looks_for_spin => self.execute_in_pieces(limit),
            None => self.execute(limit),
        };
        if !advice.looks_for_spin {
            return exit;
        }
        match self.look_for_spin(exit) {
            // That look stops at the first store, which is often just inside a lock.
            Exit::Limit if self.may_go_on() && (advice.leaves_lock || time_slice.is_some()) => {
                spanvm_cpu::run_to_lock(self.hart, self.tlb, &mut self.bus, TO_LOCK_BEFORE_YIELDING)
                    .err()
                    .unwrap_or(Exit::Limit)
            }
            exit => exit,
        }
    }

    fn execute_in_pieces(&mut self, mut left: u64) -> Exit {
        for piece in EARLY_PIECES_INSTRUCTIONS {
            if left < 2 * piece {
                break;
            }
            let exit = self.execute(piece);
            let exit = self.look_for_spin(exit);
            if exit != Exit::Limit || !self.may_go_on() || self.executor.kick.load(Relaxed) {
                return exit;
            }
            left -= piece;
        }
        self.execute(left)
    }

    fn look_for_spin(&mut self, exit: Exit) -> Exit {
        match exit {
            Exit::Limit if self.may_go_on() => {
                spanvm_cpu::run_looking_for_spin(self.hart, self.tlb, &mut self.bus)
            }
            exit => exit,
        }
    }

    pub fn execute(&mut self, limit: u64) -> Exit {
        assert!(self.may_go_on(), "a slice ends with its address space");
        self.executor.execute(self.hart, self.tlb, &mut self.bus, limit)
    }

    /// Only the interpreter can stop after exactly one instruction.
    pub fn step(&mut self) -> Exit {
        assert!(self.may_go_on(), "a slice ends with its address space");
        spanvm_cpu::run(self.hart, self.tlb, &mut self.bus, 1, self.executor.kick)
    }

    /// Whether the hart may still use its TLB. For any other address space, that may have another vCPU's old translations.
    pub fn may_go_on(&self) -> bool {
        self.hart.satp() == self.satp && !self.bus.is_leaving
    }

    pub fn slice_instructions(&self) -> u64 {
        self.executor.slice_instructions()
    }

    pub fn memory(&mut self) -> &mut M {
        self.bus.memory
    }
}

impl<M: GuestMemory> Bus for MemoryBus<'_, M> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if self.is_ahead {
            self.memory.map_ahead(page, self.tlb)
        } else {
            self.memory.map(page, access, self.tlb)
        }
    }

    fn frame_table(&mut self) -> Option<Arc<FrameTable>> {
        self.frames.join(self.tlb)
    }

    fn share_frame(&mut self, page: PageNumber, access: Access) -> bool {
        self.memory.share(page, access, self.tlb)
    }

    fn is_rented(&self, page: PageNumber) -> bool {
        self.memory.is_rented(page)
    }

    fn is_blank(&mut self, page: PageNumber) -> Option<bool> {
        self.memory.is_blank(page)
    }

    fn may_write(&self, page: PageNumber) -> bool {
        self.memory.may_write(page)
    }

    fn note_line_hit(&mut self, line: LineNumber) -> bool {
        self.memory.handle_sampled_hit(line)
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.memory.seal(page, self.tlb)
    }

    fn lines(&self) -> Option<&LineCache> {
        self.lines
    }

    fn note_missed_line(&mut self, line: LineNumber, words: Words) {
        self.missed_line = Some((line, words));
    }

    fn note_missed_load(&mut self) {
        self.has_missed_load = true;
    }

    fn note_fence(&mut self, range: Option<Range<u64>>, asid: Option<u16>) {
        self.fenced.add_done(self.tlb.0.into(), range, asid);
    }

    fn note_return_to_program(&mut self, was_interrupt: bool) -> bool {
        self.is_leaving = self.memory.handle_return_to_program(was_interrupt);
        self.is_leaving
    }

    fn is_tentative(&self) -> bool {
        self.memory.is_borrowed()
    }

    fn now(&self) -> GuestTime {
        self.memory.now()
    }
}
