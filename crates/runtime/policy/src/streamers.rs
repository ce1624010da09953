//! How many of a node's vCPUs follow [streams](crate::stride_prefetch), and so share the pages that it may be ahead.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_sync::Mutex;
use spanvm_units::Epoch;

/// Those of the running epoch, or of the last that had any if they were more.
#[derive(Default)]
pub(crate) struct Streamers {
    /// An epoch, and how many it has had so far.
    running: Mutex<(Epoch, usize)>,
    most: AtomicUsize,
}

impl Streamers {
    /// A vCPU follows a stream. `counted_in` is its own record. Returns how many do.
    pub fn count(&self, counted_in: &mut Epoch, epoch: Epoch) -> usize {
        if std::mem::replace(counted_in, epoch) != epoch {
            let (counted_epoch, count) = &mut *self.running.lock();
            if std::mem::replace(counted_epoch, epoch) != epoch {
                self.most.store(std::mem::take(count), Relaxed);
            }
            *count += 1;
            self.most.fetch_max(*count, Relaxed);
        }
        self.most.load(Relaxed).max(1)
    }
}
