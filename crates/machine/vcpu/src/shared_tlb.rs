//! The rule by which vCPUs may share a TLB (privileged specification, sections 10.1.11 and 10.2.1).
//!
//! A vCPU may use only a translation that it could have cached itself: one that was valid at some moment after
//! its last fence of that address, while its `satp` named that space. A TLB has one borrower at a time, and
//! [`Fenced::prepare`] makes the rule hold for the next one:
//!
//! - The TLB does each fence that the vCPU has done since it last had that TLB.
//! - It drops the vCPU's address space if another vCPU may have added to it before this one entered that space.
//!
//! Either is left out only if the TLB has done the same already, late enough. A [`FenceClock`] tells that.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, fence};

use spanvm_cpu::{Hart, Satp, Tlb};
use spanvm_planted::{planted, strikes};
use spanvm_units::VcpuId;

/// A TLB that has missed more of a vCPU's fences is emptied.
const KEPT_FENCES: usize = 256;
const KEPT_SPACES: usize = 16;
const KEPT_SERIALS: usize = 64;

/// Orders what the vCPUs and the TLBs of one node do.
#[derive(Default)]
#[repr(align(128))]
pub struct FenceClock(AtomicU64);

/// A reading of a [`FenceClock`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Moment(u64);

/// Tells one remote fence from another, so that a TLB need not do it again for each borrower that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Serial(Moment);

/// What one TLB has done for its borrowers. Only whoever has the TLB uses it.
pub struct TlbLedger {
    /// The TLB's number on its node.
    number: usize,
    /// The spaces for which it was lent, the most recent first.
    spaces: VecDeque<LentSpace>,
    /// Remote fences, and when it last did each.
    fences: [(Serial, Moment); KEPT_SERIALS],
}

struct LentSpace {
    satp: Satp,
    /// Each of the TLB's translations in this space was made later.
    emptied_at: Moment,
    last_borrower: VcpuId,
}

/// What one vCPU has fenced, and how much of that each TLB has heard.
#[derive(Default)]
pub struct Fenced {
    recent: VecDeque<Fence>,
    count: u64,
    heard: Vec<u64>,
    /// The vCPU's `satp` has had this value ever since `entered_at`.
    satp: Satp,
    entered_at: Moment,
    /// When it last gave a TLB back.
    stopped_at: Moment,
}

struct Fence {
    range: Option<Range<u64>>,
    asid: Option<u16>,
    /// A remote fence, and when the vCPU last ran before it.
    remote: Option<(Serial, Moment)>,
}

impl FenceClock {
    /// Names a remote fence, before any of its targets hears of it.
    pub fn next_serial(&self) -> Serial {
        Serial(self.tick())
    }

    /// A moment that is later than every reading so far.
    fn tick(&self) -> Moment {
        Moment(self.0.fetch_add(1, SeqCst) + 1)
    }

    /// The walks that follow a later tick see every store that this thread has made.
    fn now(&self) -> Moment {
        fence(SeqCst);
        Moment(self.0.load(SeqCst))
    }
}

impl TlbLedger {
    /// For an empty TLB with this number.
    pub fn new(number: usize) -> Self {
        Self { number, spaces: VecDeque::new(), fences: [Default::default(); KEPT_SERIALS] }
    }

    /// Drops the translations of a hart's space, unless it could have made all of them since it `entered_at`, or
    /// they are as it left them.
    fn admit(&mut self, hart: &Hart, entered_at: Moment, tlb: &mut Tlb, clock: &FenceClock) {
        let (satp, last_borrower) = (hart.satp(), hart.id());
        let known = self.spaces.iter().position(|space| space.satp == satp);
        let usable = known.and_then(|position| self.spaces.remove(position)).filter(|space| {
            space.emptied_at > entered_at
                || space.last_borrower == last_borrower
                || planted("foreign-translation")
        });
        let emptied_at = usable.map(|space| space.emptied_at).unwrap_or_else(|| {
            tlb.fence(None, Some(satp.asid()));
            clock.tick()
        });
        self.spaces.truncate(KEPT_SPACES - 1);
        self.spaces.push_front(LentSpace { satp, emptied_at, last_borrower });
    }

    /// Does a fence, unless the TLB has done the same one for another target since this one last ran.
    fn catch_up(&mut self, fence: &Fence, tlb: &mut Tlb, clock: &FenceClock) {
        if let Some((serial, stopped_at)) = fence.remote {
            let (known, done_at) = &mut self.fences[serial.0.0 as usize % KEPT_SERIALS];
            if *known == serial && *done_at > stopped_at || strikes("unheard-fence", 10) {
                return;
            }
            (*known, *done_at) = (serial, clock.tick());
        }
        tlb.fence(fence.range.clone(), fence.asid);
    }
}

impl Fenced {
    /// Makes a TLB fit for the hart, until the hart's `satp` changes or it hears of a remote fence.
    pub fn prepare(&mut self, hart: &Hart, tlb: &mut Tlb, ledger: &mut TlbLedger, clock: &FenceClock) {
        if self.satp != hart.satp() {
            (self.satp, self.entered_at) = (hart.satp(), clock.now());
        }
        ledger.admit(hart, self.entered_at, tlb, clock);
        self.heard.resize(self.heard.len().max(ledger.number + 1), 0);
        let news = (self.count - std::mem::replace(&mut self.heard[ledger.number], self.count)) as usize;
        if news > KEPT_FENCES {
            return tlb.fence(None, None);
        }
        self.recent.range(..news).for_each(|fence| ledger.catch_up(fence, tlb, clock));
    }

    /// The vCPU has stopped running, and is about to give its TLB back.
    pub fn handle_stop(&mut self, clock: &FenceClock) {
        self.stopped_at = clock.now();
    }

    /// The vCPU, which has no TLB now, must no longer see these translations.
    ///
    /// With a `serial`, the fence counts from when it was named or the vCPU stopped, whichever is later. So there
    /// must be none if the vCPU has used a translation since it stopped, as in a device access.
    pub fn add(&mut self, range: Option<Range<u64>>, asid: Option<u16>, serial: Option<Serial>) {
        self.recent.truncate(KEPT_FENCES - 1);
        self.recent.push_front(Fence { range, asid, remote: serial.map(|serial| (serial, self.stopped_at)) });
        self.count += 1;
    }

    /// The vCPU has itself done a fence, in the TLB with this number.
    pub fn add_done(&mut self, tlb: usize, range: Option<Range<u64>>, asid: Option<u16>) {
        self.add(range, asid, None);
        self.heard[tlb] = self.count;
    }
}
