//! A seat: where a vCPU is kept on its node, and how others reach it.
//!
//! A worker takes the vCPU out of its seat to run it. A note for a vCPU that is in its seat is applied on
//! the spot, by the sender. A note for one that is out waits in the seat, and the worker is told to come
//! back; it applies every note before it puts the vCPU down. So an idle or parked vCPU delays nobody.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use spanvm_board::sbi::Fence;
use spanvm_cpu::Tlb;
use spanvm_interrupts::{Action, Post, Vcpu};
use spanvm_membership::View;
use spanvm_planted::strikes;
use spanvm_units::{Access, Block, GuestTime, NodeId, PAGE_BYTES, VcpuId};

use crate::foresight::RecentLoads;
use crate::line_tlb::LineTlb;
use crate::pins::Pins;

/// A TLB that thrashes may grow to so many entries, or until all of them take this part of the node's RAM.
const LEAST_TLB_ENTRIES: usize = 16_384;
const RAM_PER_TLB_BYTE: usize = 8;
/// TLBs are not in the pool, and one node may have to run every vCPU, so a node's own are bounded too.
const MOST_TLB_BYTES_PER_NODE: usize = 2 << 30;

pub(crate) struct Seat {
    pub id: VcpuId,
    /// Set while notes are waiting, or the gate is about to shut.
    pub attention: AtomicBool,
    state: Mutex<SeatState>,
}

pub(crate) struct SeatState {
    pub occupant: Option<Box<Occupant>>,
    pub notes: Vec<Note>,
    /// Whether the schedule, or a worker, has this seat's task.
    pub scheduled: bool,
}

/// A vCPU, with all that a new view starts without.
pub(crate) struct Occupant {
    pub vcpu: Vcpu,
    pub tlb: Tlb,
    pub lines: LineTlb,
    /// It waits for a page or for its fence.
    pub parked: bool,
    pub pins: Pins,
    /// The count of retired instructions when it last missed a page that it would write.
    pub write_missed_at: Option<u64>,
    pub recent_loads: RecentLoads,
    /// When it parked, if that was for a page that its node had missed not long before.
    pub wasting_since: Option<GuestTime>,
    pub alarm: Option<GuestTime>,
    /// Senders of fences that wait for its device access to end.
    fences_owed: Vec<VcpuId>,
}

#[derive(Clone, Debug)]
pub(crate) enum Note {
    Post(Post),
    /// The page that it missed is here, and pinned.
    Granted,
    Unmap(Block, Option<Access>),
    Fence(VcpuId, Fence),
    FenceDone,
    Alarm,
}

/// What applying notes leaves to be done, once the seat is unlocked.
#[derive(Default)]
pub(crate) struct Sequel {
    pub actions: Vec<Action>,
    pub unmapped: Vec<Block>,
    pub fenced: Vec<VcpuId>,
}

impl Seat {
    /// The seats for all of a node's vCPUs.
    pub fn for_all(vcpus: impl Iterator<Item = VcpuId>, view: &View, me: NodeId) -> Box<[Self]> {
        let vcpus: Vec<VcpuId> = vcpus.collect();
        let budget_pages = view.members.iter().find(|member| member.id == me).map_or(0, |me| me.budget_pages);
        let bytes = MOST_TLB_BYTES_PER_NODE.min(budget_pages as usize * PAGE_BYTES / RAM_PER_TLB_BYTE);
        vcpus.iter().map(|&id| Self::new(id, bytes / vcpus.len())).collect()
    }

    fn new(id: VcpuId, tlb_bytes: usize) -> Self {
        let occupant = Occupant {
            vcpu: Vcpu::new(id),
            tlb: Tlb::with_most_entries(LEAST_TLB_ENTRIES.max(tlb_bytes / Tlb::ENTRY_BYTES)),
            lines: LineTlb::default(),
            parked: false,
            pins: Pins::default(),
            write_missed_at: None,
            wasting_since: None,
            recent_loads: RecentLoads::default(),
            alarm: None,
            fences_owed: Vec::new(),
        };
        let state = SeatState { occupant: Some(Box::new(occupant)), notes: Vec::new(), scheduled: false };
        Self { id, attention: AtomicBool::new(false), state: Mutex::new(state) }
    }

    pub fn lock(&self) -> MutexGuard<'_, SeatState> {
        self.state.lock()
    }

    /// The vCPU, while the node is stopped.
    pub fn vcpu_mut(&mut self) -> &mut Vcpu {
        &mut self.state.get_mut().occupant.as_mut().expect("no vCPU runs while the gate is shut").vcpu
    }

    /// The pages that the vCPU has pinned, while the node is stopped.
    pub fn take_pins(&mut self, unpin: impl FnMut(Block)) {
        self.state
            .get_mut()
            .occupant
            .as_mut()
            .expect("no vCPU runs while the gate is shut")
            .pins
            .clear(unpin);
    }

    /// Leaves a note for a vCPU that is out.
    pub fn leave(&self, state: &mut SeatState, note: Note) {
        state.notes.push(note);
        self.attention.store(true, Ordering::Relaxed);
    }

    /// Takes a page out of the TLB, and says whether that is done. If not, it will be in a [`Sequel`].
    pub fn unmap(&self, page: Block, keep: Option<Access>) -> bool {
        let mut state = self.lock();
        match &mut state.occupant {
            Some(occupant) => occupant.forget(page, keep),
            None => self.leave(&mut state, Note::Unmap(page, keep)),
        }
        state.occupant.is_some()
    }
}

impl Occupant {
    fn forget(&mut self, block: Block, keep: Option<Access>) {
        match block.line {
            Some(_) => self.lines.forget(block, keep),
            None => self.tlb.forget(block.page, keep),
        }
    }

    pub fn apply(&mut self, note: Note, sequel: &mut Sequel) {
        match note {
            Note::Post(post) => self.vcpu.handle_post(post, &mut sequel.actions),
            Note::Granted => {
                self.parked = false;
                self.pins.handle_grant();
            }
            Note::Unmap(page, keep) => {
                self.forget(page, keep);
                sequel.unmapped.push(page);
            }
            Note::Fence(sender, fence) => {
                // Every fetch goes to coherent memory, so a fence of instructions has nothing to forget.
                if let Fence::Translations { range, asid } = fence
                    && !strikes("stale-tlb-entry", 20)
                {
                    self.tlb.fence(range, asid);
                }
                self.fences_owed.push(sender);
            }
            Note::FenceDone => self.parked = false,
            Note::Alarm => self.alarm = None,
        }
        if !self.vcpu.is_accessing_device() {
            sequel.fenced.append(&mut self.fences_owed);
        }
    }
}
