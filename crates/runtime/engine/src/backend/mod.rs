//! The seam between the engine and whatever executes guest instructions.
//!
//! A [`Backend`] runs a vCPU until it exits, and gives up the mappings that coherence revokes. How it caches translations
//! is its own affair. It reaches memory only through [`GuestMemory`]. Today's backend is an emulator; one that used a
//! processor's virtualization would keep second-level page tables where this keeps TLBs.

mod emulator;
mod guards;
mod page_runahead;
mod runahead;
mod shared_frames;
mod time_slice;
mod tlbs;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use spanvm_coherence::{TlbId, TlbSet};
use spanvm_cpu::{Delegation, Exit, Hart, Lookup, Privilege, Want};
use spanvm_memory::{Frame, LineCache};
use spanvm_policy::{Advice, Cpu, Guess, Miss, SliceAdvice, Space};
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber};
use spanvm_vcpu::Vcpu;

pub(crate) use self::emulator::Executor;
pub(crate) use self::page_runahead::{Presence, Survey};
pub(crate) use self::tlbs::{Rival, Serial};
use crate::probe::Clues;

/// The backend in use, and what it keeps with each vCPU and each worker.
pub(crate) type Cpus = emulator::Emulator;
pub(crate) type VcpuContext = <Cpus as Backend>::VcpuContext;
pub(crate) type WorkerContext = <Cpus as Backend>::WorkerContext;

/// A node's processors. A vCPU is named by the number of its slot.
pub(crate) trait Backend {
    type VcpuContext: Default;
    type WorkerContext: Default;

    /// Runs a vCPU on this thread until it exits.
    fn run(&self, run: Run, memory: &mut impl GuestMemory) -> Stop;

    /// Makes a vCPU exit within a few instructions, now or when it next runs, for as long as the flag stays set.
    fn set_kicked(&self, slot: usize, is_kicked: bool);
    fn is_kicked(&self, slot: usize) -> bool;

    /// Cuts the mappings of a page down to `keep`. Returns how many of the TLBs are in use, each of which will
    /// call [`GuestMemory::handle_revoked`] when its vCPU exits. If `is_awaited`, those vCPUs are kicked. A TLB that has an
    /// open chunk stays in use until that ends, and `end_chunk` hears its slot.
    fn revoke(
        &self,
        page: PageNumber,
        keep: Option<Access>,
        tlbs: TlbSet,
        is_awaited: bool,
        end_chunk: impl FnMut(usize),
    ) -> usize;

    /// Takes the right to write out of every mapping, while no vCPU runs.
    fn revoke_writes(&mut self, now: Duration);

    /// Names a remote fence, so that what its targets share is fenced only once.
    fn next_fence(&self) -> Serial;

    /// A vCPU that is not running must no longer use these translations. A fence with no name is done for it alone.
    fn fence(
        &self,
        vcpu: &mut Self::VcpuContext,
        range: Option<Range<u64>>,
        asid: Option<u16>,
        fence: Option<Serial>,
    );

    /// Keeps a copy of a vCPU that waits, for this worker to run ahead.
    fn fork(&self, vcpu: &Vcpu, worker: &mut Self::WorkerContext);

    /// Runs that copy, with no effect on the guest, and returns the pages that it would have missed.
    fn run_ahead(&self, worker: &mut Self::WorkerContext, memory: &impl Survey, now: GuestTime)
    -> Vec<Guess>;
}

/// One run of a vCPU.
pub(crate) struct Run<'a> {
    pub slot: usize,
    pub vcpu: &'a mut Vcpu,
    pub context: &'a mut VcpuContext,
    pub worker: &'a mut WorkerContext,
    pub advice: SliceAdvice,
    /// The hot page on which the vCPU is to have a time slice.
    pub time_slice: Option<PageNumber>,
    /// The lines that it may use, beside the pages that it maps.
    pub lines: Option<&'a LineCache>,
    /// How many instructions a wait for a line is worth, if it may run ahead to avoid some.
    pub miss_instructions: Option<u64>,
    /// Whether a profile is being taken.
    pub wants_clues: bool,
}

/// How a run has ended.
pub(crate) struct Stop {
    /// The access of a miss is the one to request, which may be more than the instruction needs.
    pub exit: Exit,
    pub clues: Clues,
    /// How many instructions a slice runs if nothing ends it early.
    pub full_slice: u64,
    /// What runahead has done, if it has had the slice or the end of it.
    pub ahead: Option<Ahead>,
}

/// A slice of runahead.
pub(crate) struct Ahead {
    pub instructions: u64,
    /// What the vCPU should have before its next slice.
    pub wanted: Vec<Want>,
    /// The numbers of the passes whose lines the vCPU may yet use. The last is that of this one.
    pub live_passes: RangeInclusive<u64>,
}

/// Guest memory, as one running vCPU sees it.
pub(crate) trait GuestMemory {
    /// A page's frame, which a TLB may keep until it is revoked.
    fn map(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> Lookup;

    /// Offers every TLB the frame that this one has just been given for so much, if it may. Says whether it has.
    fn share(&mut self, page: PageNumber, access: Access, tlb: TlbId) -> bool;

    /// The same as [`Self::map`] for a page that code is translated from, which must not change until then.
    fn seal(&mut self, page: PageNumber, tlb: TlbId) -> Option<Frame>;

    /// The run is over, and its TLB must forget the pages that leases have served.
    fn take_leased_pages(&mut self) -> Vec<PageNumber>;

    /// As [`Bus::is_blank`](spanvm_cpu::Bus::is_blank).
    fn is_blank(&mut self, page: PageNumber) -> Option<bool>;

    /// The TLB has given up a page that was revoked while it was in use.
    fn handle_revoked(&mut self, page: PageNumber);

    /// Whether a line could serve a hart's misses.
    fn may_use_lines(&self, hart: &Hart) -> bool;
    /// The run ends with a miss.
    fn handle_miss(&mut self, miss: Miss) -> Advice;

    /// A sample of the vCPU's accesses has found it using a line that is here. Says whether its page may be here too.
    fn handle_sampled_hit(&mut self, line: LineNumber) -> bool;

    /// As [`GuestMemory::map`] for reading, but for runahead, which a wrong answer costs only time.
    fn map_ahead(&mut self, page: PageNumber, tlb: TlbId) -> Lookup;

    /// Whether a page of RAM is to be fetched by the line.
    fn is_rented(&self, page: PageNumber) -> bool;

    /// Whether the vCPU could write a page that is here without waiting.
    fn may_write(&self, page: PageNumber) -> bool;

    /// Seals and pins the code that a delegation takes along, for a vCPU that has retired so many instructions.
    fn pin_code(&mut self, page: PageNumber, tlb: TlbId, retired: u64) -> Option<Frame>;

    /// The vCPU's next instructions are to run at the home of the page that it has missed.
    fn delegate(&mut self, page: PageNumber, delegation: Delegation, cpu: Cpu);

    /// A time slice has ended, in which the vCPU `kept_writing` the page or not. Says whether another node wants it.
    fn end_time_slice(&mut self, page: PageNumber, kept_writing: bool) -> bool;

    /// The kernel has returned to a program. Says whether the run should end there.
    fn handle_return_to_program(&mut self, was_interrupt: bool) -> bool;

    /// Whether the run must end, with [`Exit::Idle`], before anything that needs the kernel's node.
    fn is_borrowed(&self) -> bool;

    fn now(&self) -> GuestTime;
}

/// What the rest of the engine may know of a vCPU's processor.
pub(crate) fn observe(vcpu: &Vcpu) -> Cpu {
    observe_hart(&vcpu.hart)
}

pub(crate) fn observe_hart(hart: &Hart) -> Cpu {
    Cpu {
        id: hart.id(),
        pc: hart.pc,
        retired: hart.retired(),
        space: hart.satp().0 as Space,
        is_user: hart.privilege() == Privilege::User,
        is_interrupt_due: hart.is_interrupt_due(),
        are_interrupts_masked: hart.are_interrupts_masked(),
        is_called: hart.is_called(),
        timer: hart.timer_deadline(),
        headway_at: hart.headway_at,
    }
}
