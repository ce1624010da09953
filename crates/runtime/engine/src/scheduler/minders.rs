//! Keeping a vCPU with one worker through its waits, on a node that has a core for each.
//!
//! A vCPU that runs chunks has a megabyte of lines in its core's cache, and waits thousands of times a second. So the worker
//! that ran it last *minds* it, and others take it only if that one has turned to another vCPU or stays away.

use crossbeam_queue::SegQueue;
use spanvm_sync::atomic::AtomicUsize;
use spanvm_sync::atomic::Ordering::Relaxed;

const NOBODY: usize = usize::MAX;
/// How often in a row a worker must have seen another's vCPU waiting.
const LOOKS_BEFORE_TAKING: u32 = 256;

pub(super) struct Minders(Box<[Minder]>);

struct Minder {
    slot: AtomicUsize,
    ready: SegQueue<usize>,
}

impl Minders {
    pub fn new(workers: usize) -> Self {
        Self((0..workers).map(|_| Minder { slot: NOBODY.into(), ready: SegQueue::default() }).collect())
    }

    /// A worker minds this vCPU from now on, or none.
    pub fn assign(&self, worker: usize, slot: Option<usize>) {
        let slot = slot.unwrap_or(NOBODY);
        if let Some(own) = self.0.get(worker).filter(|own| own.slot.load(Relaxed) != slot) {
            self.of(slot).inspect(|last| last.slot.store(NOBODY, Relaxed));
            own.slot.store(slot, Relaxed);
        }
    }

    /// Queues a vCPU for its minder. Says no if it has none.
    pub fn push(&self, slot: usize) -> bool {
        self.of(slot).map(|minder| minder.ready.push(slot)).is_some()
    }

    pub fn are_idle(&self) -> bool {
        self.0.iter().all(|minder| minder.ready.is_empty())
    }

    pub fn pop_own(&self, worker: usize) -> Option<usize> {
        self.0.get(worker)?.ready.pop()
    }

    /// A vCPU that its minder neglects. The caller keeps the count of its `looks`.
    pub fn pop_neglected(&self, looks: &mut u32) -> Option<usize> {
        let mut awaited = self.0.iter().filter(|minder| !minder.ready.is_empty()).peekable();
        *looks = if awaited.peek().is_some() { *looks + 1 } else { 0 };
        let neglectful =
            awaited.find(|it| *looks >= LOOKS_BEFORE_TAKING || it.slot.load(Relaxed) == NOBODY)?;
        *looks = 0;
        neglectful.ready.pop()
    }

    fn of(&self, slot: usize) -> Option<&Minder> {
        self.0.iter().find(|minder| minder.slot.load(Relaxed) == slot)
    }
}
