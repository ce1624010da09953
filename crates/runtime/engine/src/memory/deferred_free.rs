//! What a view leaves behind: its copies and its directory.
//!
//! Freeing them takes time in proportion to the memory that the guest used, which a failover does not have. So it
//! is done a shard at a time, beside the new view. A small node's are gone before that view starts.

use std::sync::Arc;

use spanvm_coherence::{Directory, PageCache};
use spanvm_membership::View;
use spanvm_memory::{CompressedCache, Frame};

use crate::context::Context;

/// A few milliseconds of work, and more than a link can refill until the next.
const PAGES_PER_TURN: usize = 65_536;

#[derive(Default)]
pub(crate) struct DeferredFree(Vec<(Arc<View>, PageCache<Frame>, CompressedCache, Directory)>);

impl DeferredFree {
    /// No TLB may have any of the frames.
    pub(super) fn add(
        &mut self,
        view: Arc<View>,
        copies: PageCache<Frame>,
        compressed: CompressedCache,
        directory: Directory,
    ) {
        self.0.push((view, copies, compressed, directory));
    }

    pub fn free_some(&mut self, cx: &Context) {
        let mut pages = 0;
        while let Some((view, copies, compressed, directory)) = self.0.pop_if(|_| pages < PAGES_PER_TURN) {
            pages += directory.pages();
            compressed.empty(&cx.pool);
            for (page, _, frame) in copies.pages() {
                pages += 1;
                if let Some(frame) = frame.filter(|_| view.home_of(page) != cx.me) {
                    cx.pool.free(frame);
                }
            }
        }
    }
}
