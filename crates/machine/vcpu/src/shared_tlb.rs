//! The rule by which vCPUs may share a TLB (privileged specification, sections 10.1.11 and 10.2.1).
//!
//! A vCPU may use only a translation that it could have cached itself: one that was valid at some moment after
//! its last fence of that address, while its `satp` named that space. A TLB has one borrower at a time, and
//! [`Fenced::prepare`] makes the rule hold for the next one:
//!
//! - The TLB does each fence that the vCPU has done since it last had that TLB.
//! - It drops what other vCPUs may have added to the vCPU's address space while this one was *absent* from that. Mostly those
//!   are the few page walks of some milliseconds. If they are too many, or too long ago, it drops the whole space.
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
const KEPT_ABSENCES: usize = 32;
const KEPT_LOANS: usize = 256;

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
    /// The oldest come first.
    loans: VecDeque<Loans>,
}

/// All the times that a TLB was lent at one reading of the clock, with its count of walks as the first and the last began.
struct Loans {
    at: Moment,
    first_walk: u64,
    last_walk: u64,
}

/// A vCPU's dealings with one address space.
struct Visits {
    satp: Satp,
    /// The times for which its `satp` named another, the oldest first. The first begins with the clock.
    absences: VecDeque<Range<Moment>>,
    /// When it last left.
    left_at: Moment,
    /// For each TLB, the end of the last absence that it has allowed for.
    admitted: Vec<Moment>,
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
    /// The same for the node that borrows its hart.
    told: u64,
    /// The spaces that it has been in, the most recent first, and whether it is still in that.
    visits: VecDeque<Visits>,
    is_in_first: bool,
    /// When it last gave a TLB back.
    stopped_at: Moment,
}

/// The addresses and the address space of a fence. `None` stands for all.
pub type Forgotten = (Option<Range<u64>>, Option<u16>);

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
        Self {
            number,
            spaces: VecDeque::new(),
            fences: [Default::default(); KEPT_SERIALS],
            loans: VecDeque::new(),
        }
    }

    /// The TLB is lent, and has made so many walks.
    fn note_loan(&mut self, at: Moment, walks: u64) {
        match self.loans.back_mut().filter(|loans| loans.at == at) {
            Some(loans) => loans.last_walk = walks,
            None => self.loans.push_back(Loans { at, first_walk: walks, last_walk: walks }),
        }
        if self.loans.len() > KEPT_LOANS {
            self.loans.pop_front();
        }
    }

    /// The walks that may have been made in a stretch of time that is over, if it still knows.
    fn walks_during(&self, time: &Range<Moment>) -> Option<Range<u64>> {
        let first_since = |moment| self.loans.partition_point(|loans| loans.at < moment);
        let before = &self.loans[first_since(time.start).checked_sub(1)?];
        Some(before.last_walk..self.loans[first_since(time.end)].first_walk)
    }

    /// Drops the translations of a hart's space that may have been made in its absence, unless they are as it left them.
    fn admit(&mut self, hart: &Hart, visits: &mut Visits, tlb: &mut Tlb, clock: &FenceClock) {
        let (satp, last_borrower) = (hart.satp(), hart.id());
        visits.admitted.resize(visits.admitted.len().max(self.number + 1), Moment::default());
        let entered_at = visits.absences.back().expect("it was absent at first").end;
        let admitted = std::mem::replace(&mut visits.admitted[self.number], entered_at);
        let known = self.spaces.iter().position(|space| space.satp == satp);
        let usable = known.and_then(|position| self.spaces.remove(position)).filter(|space| {
            let mut new =
                visits.absences.iter().rev().take_while(|time| time.end > admitted.max(space.emptied_at));
            space.last_borrower == last_borrower
                || planted("foreign-translation")
                || new.all(|time| self.walks_during(time).is_some_and(|walks| tlb.undo_walks(walks, satp)))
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
        self.leave_unless_in(hart.satp(), clock);
        if !std::mem::replace(&mut self.is_in_first, true) {
            self.enter(hart.satp(), clock.tick());
        }
        ledger.note_loan(clock.now(), tlb.walks());
        ledger.admit(hart, &mut self.visits[0], tlb, clock);
        self.heard.resize(self.heard.len().max(ledger.number + 1), 0);
        let news = (self.count - std::mem::replace(&mut self.heard[ledger.number], self.count)) as usize;
        if news > KEPT_FENCES {
            return tlb.fence(None, None);
        }
        self.recent.range(..news).for_each(|fence| ledger.catch_up(fence, tlb, clock));
    }

    /// The vCPU has stopped running, and is about to give its TLB back. If it has written `satp`, it has done nothing since.
    pub fn handle_stop(&mut self, hart: &Hart, clock: &FenceClock) {
        self.stopped_at = clock.now();
        self.leave_unless_in(hart.satp(), clock);
    }

    /// A vCPU that has not run since its `satp` changed may be taken to have changed it only now.
    fn leave_unless_in(&mut self, satp: Satp, clock: &FenceClock) {
        if self.is_in_first && self.visits[0].satp != satp {
            self.leave(clock);
        }
    }

    /// The vCPU may be in any address space, until it next has a TLB of this node.
    pub fn leave(&mut self, clock: &FenceClock) {
        if std::mem::take(&mut self.is_in_first) {
            self.visits[0].left_at = clock.tick();
        }
    }

    /// What the vCPU has fenced since this was last asked, for another node's TLBs.
    pub fn take_untold(&mut self) -> Vec<Forgotten> {
        match (self.count - std::mem::replace(&mut self.told, self.count)) as usize {
            news if news > KEPT_FENCES => vec![(None, None)],
            news => self.recent.range(..news).map(|fence| (fence.range.clone(), fence.asid)).collect(),
        }
    }

    fn enter(&mut self, satp: Satp, now: Moment) {
        let known = self.visits.iter().position(|visits| visits.satp == satp);
        let mut visits = known.and_then(|position| self.visits.remove(position)).unwrap_or_else(|| Visits {
            satp,
            absences: VecDeque::new(),
            left_at: Moment::default(),
            admitted: Vec::new(),
        });
        visits.absences.push_back(visits.left_at..now);
        if visits.absences.len() > KEPT_ABSENCES {
            visits.absences.pop_front();
            visits.absences[0].start = Moment::default();
        }
        self.visits.truncate(KEPT_SPACES - 1);
        self.visits.push_front(visits);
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
