//! What a view leaves behind: its copies and its directory.
//!
//! Freeing them takes time in proportion to the memory that the guest used, which a failover does not have. So it
//! is done a shard at a time, beside the new view. A small node's are gone before that view starts.

use std::sync::Arc;

use spanvm_coherence::{Directory, Holdings};
use spanvm_membership::View;
use spanvm_memory::{Attic, Frame};

use crate::context::Context;

/// A few milliseconds of work, and more than a link can refill until the next.
const PAGES_PER_TURN: usize = 65_536;

#[derive(Default)]
pub(crate) struct Debris(Vec<(Arc<View>, Holdings<Frame>, Attic, Directory)>);

impl Debris {
    /// No TLB may have any of the frames.
    pub fn add(&mut self, view: Arc<View>, holdings: Holdings<Frame>, attic: Attic, directory: Directory) {
        self.0.push((view, holdings, attic, directory));
    }

    pub fn clear_some(&mut self, cx: &Context) {
        let mut pages = 0;
        while let Some((view, holdings, attic, directory)) = self.0.pop_if(|_| pages < PAGES_PER_TURN) {
            pages += directory.pages();
            attic.empty(&cx.pool);
            for (page, _, frame) in holdings.pages() {
                pages += 1;
                if let Some(frame) = frame.filter(|_| view.home_of(page) != cx.me) {
                    cx.pool.free(frame);
                }
            }
        }
    }
}
