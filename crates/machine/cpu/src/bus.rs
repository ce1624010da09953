//! The seam between a hart and the rest of the machine: what it asks for, and why it stops.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_memory::{Frame, FrameTable, LineCache};
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber, Words};

/// Where a hart gets memory and the time.
pub trait Bus {
    /// Asks for a page, when the TLB does not have it.
    ///
    /// The hart uses the frame for `access` only, and until its TLB is told to forget the page.
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup;

    /// The same for a page table that is being walked.
    fn table_frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.frame(page, access)
    }

    /// The same for a load or a store, which a line could serve too.
    fn data_frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.frame(page, access)
    }

    /// Asks for the node's table of frames, for a TLB that thrashes. The TLB keeps it for good.
    ///
    /// A frame that the hart finds there is on loan as if it had asked for it. So whenever an entry loses a right, the TLB must
    /// be told to forget the page, between two runs, before that counts as done.
    fn frame_table(&mut self) -> Option<Arc<FrameTable>> {
        None
    }

    /// The frame that has just been lent for so much is missing from that table. Says whether it has been added.
    fn share_frame(&mut self, _page: PageNumber, _access: Access) -> bool {
        false
    }

    /// The lines that the hart has of pages that its node does not hold. It is the same cache for a whole run.
    ///
    /// Loads, stores and atomics look there before they ask for a frame. So a line may have rights while a frame of its
    /// page is on loan only if both are just for reading. Fetches and page walks need the whole page.
    fn lines(&self) -> Option<&LineCache> {
        None
    }

    /// Whether a page is known to be served by lines, which is cheaper to ask than for its frame.
    fn is_rented(&self, _page: PageNumber) -> bool {
        false
    }

    /// Whether a store to a page that is here would go ahead without a miss. A [`Runahead`](crate::Runahead) asks this,
    /// and never asks for a frame to write.
    fn may_write(&self, _page: PageNumber) -> bool {
        true
    }

    /// Whether a page that is about to be cleared holds only zeros, and cannot be written until this is next asked or the run ends.
    /// The hart then skips its stores of zeros there. With no answer, it misses the page.
    fn is_blank(&mut self, _page: PageNumber) -> Option<bool> {
        Some(false)
    }

    /// Asks to run translated code from a page that the hart may read. Nothing may write the page from then
    /// on, until the hart's TLB has been told to forget it wholly. A bus that cannot promise that yet says
    /// no, and the page is interpreted.
    fn seal(&mut self, _page: PageNumber) -> Option<Frame> {
        None
    }

    /// The page that was just called missing is for an ordinary load, and not a fetch or a page walk.
    fn note_missed_load(&mut self) {}

    /// Of the page that was just called missing, the hart has missed only these words of this line.
    fn note_missed_line(&mut self, _line: LineNumber, _words: Words) {}

    /// The hart has had to look a frame up outside translated code. Tests count these.
    fn note_slow_access(&mut self) {}

    /// The hart has hit a line. Translated code reports only a sample, of about one hit in 500.
    ///
    /// A hit on a line costs several times one on a frame, so a page that keeps being reported is better held whole.
    /// Says whether it is, by now.
    fn note_line_hit(&mut self, _line: LineNumber) -> bool {
        false
    }

    /// Whether a load of words that the hart may only write is to be [followed](crate::follow_load) with no exit.
    fn follows_loads(&self) -> bool {
        false
    }

    /// A load has been followed.
    fn note_followed(&mut self, _load: crate::Followed) {
        unreachable!("only a bus that keeps what followed loads have assumed may have them")
    }

    /// The hart has fenced these translations in the TLB that it runs with, which may not be its only one.
    fn note_fence(&mut self, _range: Option<Range<u64>>, _asid: Option<u16>) {}

    /// A handler has returned to user mode. Says whether the run should end there, with [`Exit::Limit`].
    fn note_return_to_program(&mut self, _was_interrupt: bool) -> bool {
        false
    }

    /// Whether frames may be stand-ins, because nothing that the hart does will count. It then ends its run at an
    /// exception, with [`Exit::Idle`].
    fn is_rehearsal(&self) -> bool {
        false
    }

    /// Whether what a hart does in user mode may be undone, or is done away from its kernel. Its run then ends with
    /// [`Exit::Idle`] before any instruction that would trap, reach a device or read a counter.
    fn is_tentative(&self) -> bool {
        false
    }

    /// The guest's clock, which never runs backwards.
    fn now(&self) -> GuestTime;
}

/// The answer to [`Bus::frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The page is here, with the access that was asked for.
    Present(Frame),
    /// The page is here, and may be written too, whatever was asked for.
    Writable(Frame),
    /// The page is RAM, but the hart must wait for it.
    Missing,
    /// The guest has no RAM there.
    NotRam,
}

/// Why [`run`](crate::run) returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    /// The instruction limit was reached, attention was called for, or `satp` has changed.
    Limit,
    /// The next instruction needs a page that the bus has just called missing, or
    /// [a line of it](Bus::note_missed_line). It has not been begun.
    Miss {
        /// The page.
        page: PageNumber,
        /// What the instruction needs to do with it.
        access: Access,
    },
    /// A load or store outside RAM awaits [`Hart::complete_device`](crate::Hart::complete_device).
    Device(DeviceAccess),
    /// A supervisor's `ecall` awaits [`Hart::complete_sbi`](crate::Hart::complete_sbi).
    Sbi,
    /// A `wfi` has retired, with no wakeup pending.
    Idle,
    /// A `pause`, `wrs.nto` or `wrs.sto` has retired, or the hart was seen to spin without one.
    Spin,
}

/// A load or store outside RAM. It lies within one page, but may be misaligned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceAccess {
    /// The guest-physical address.
    pub address: u64,
    /// 1, 2, 4 or 8.
    pub bytes: u8,
    /// What a store writes, zero-extended. `None` for a load.
    pub store: Option<u64>,
}

/// No device accepted the access, so the guest gets an access fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessFault;
