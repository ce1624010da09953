//! How often a home hands out its busiest page.
//!
//! Pages share a fixed number of counts, so the figure is an upper bound: too high by the traffic of the few
//! pages that share the busiest one's count.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_units::{Access, PageNumber};

const COUNTS: usize = 4093;

pub(crate) struct Turnover {
    reads: Box<[AtomicU64]>,
    writes: Box<[AtomicU64]>,
}

impl Default for Turnover {
    fn default() -> Self {
        let counts = || (0..COUNTS).map(|_| AtomicU64::new(0)).collect();
        Self { reads: counts(), writes: counts() }
    }
}

impl Turnover {
    pub fn handle_grant(&self, page: PageNumber, access: Access) {
        self.counts(access)[page.0 as usize % COUNTS].fetch_add(1, Relaxed);
    }

    /// The most grants of one kind that any page has had.
    pub fn most(&self, access: Access) -> u64 {
        self.counts(access).iter().map(|count| count.load(Relaxed)).max().unwrap_or(0)
    }

    fn counts(&self, access: Access) -> &[AtomicU64] {
        match access {
            Access::Read => &self.reads,
            Access::Write => &self.writes,
        }
    }
}
