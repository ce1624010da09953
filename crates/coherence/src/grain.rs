//! A home's opinion on whether a page should be split. A wrong one costs time and nothing else.
//!
//! A page is split when it keeps being taken from a writer, or fetched again by a node that has had it. It is
//! merged when a quarter of the requests for its lines are ones that the whole page would have saved, or when checking its
//! accesses costs more than the misses that are left. Each verdict that proves hasty makes the next slower.

use spanvm_units::{Access, NodeId};

const REPEATS_TO_SPLIT: u16 = 6;
const MOST_RELUCTANCE: u8 = 7;
const FIRST_CREDIT: i16 = 8;
const MOST_CREDIT: i16 = 24;
/// A split that served fewer requests than this was a mistake.
const WORTHWHILE_REQUESTS: u16 = 256;
const COMPLAINTS_TO_MERGE: u16 = 16;
const MOST_PATIENCE: u8 = 10;

/// What a home has seen of one page.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grain {
    /// Who has had the whole page. While it is split, who would have it if it were not. Nodes may share a bit.
    nodes: u64,
    is_written: bool,
    /// Since the page was last split or merged.
    requests: u16,
    credit: i16,
    complaints: u16,
    reluctance: u8,
    patience: u8,
    /// In any unit of time.
    changed_at: u64,
    /// How long the last split lasted, if complaints ended it.
    endured: u64,
}

fn bit(node: NodeId) -> u64 {
    1 << (node.0 % 64)
}

impl Grain {
    /// A node asks for the whole page, and is given this bit. Says whether to split it.
    pub fn handle_page_request(&mut self, from: NodeId, already_reads: bool) -> bool {
        self.requests += u16::from(self.nodes & bit(from) != 0 && !already_reads);
        self.nodes |= bit(from);
        self.requests >= REPEATS_TO_SPLIT << self.reluctance
    }

    /// Something needs the page whole.
    pub fn handle_insistence(&mut self, was_split: bool) {
        self.requests = 0;
        self.reluctance = MOST_RELUCTANCE.min(self.reluctance + u8::from(was_split));
    }

    /// The page is being split.
    pub fn handle_split(&mut self, now: u64) {
        let was_hasty = now.saturating_sub(self.changed_at) < 4 * self.endured;
        let patience = if was_hasty { self.patience + 1 } else { self.patience.saturating_sub(1) };
        *self = Self {
            credit: FIRST_CREDIT,
            reluctance: self.reluctance,
            patience: patience.min(MOST_PATIENCE),
            changed_at: now,
            ..Self::default()
        };
    }

    /// A node asks for a line. Says whether to merge the page.
    pub fn handle_line_request(&mut self, from: NodeId, access: Access) -> bool {
        let is_needless = match access {
            Access::Read => self.nodes & bit(from) != 0,
            Access::Write => self.nodes == bit(from) && self.is_written,
        };
        self.requests = self.requests.saturating_add(1);
        if is_needless {
            self.credit -= 3;
        } else {
            self.is_written = access == Access::Write;
            self.nodes = if self.is_written { bit(from) } else { self.nodes | bit(from) };
            self.credit = MOST_CREDIT.min(self.credit + 1);
            self.complaints = self.complaints.saturating_sub(1);
        }
        self.credit <= 0
    }

    /// A node has dropped a line for want of room, as it would have dropped the page.
    pub fn handle_eviction(&mut self, from: NodeId) {
        self.nodes &= !bit(from);
    }

    /// A vCPU has spent about as long as a miss takes on checked accesses. Says whether to merge the page.
    pub fn handle_complaint(&mut self) -> bool {
        self.complaints = self.complaints.saturating_add(1);
        self.complaints >= COMPLAINTS_TO_MERGE << self.patience
    }

    /// The page is being merged.
    pub fn handle_merge(&mut self, now: u64) {
        if self.credit > 0 {
            self.endured = now.saturating_sub(self.changed_at);
        } else if self.requests < WORTHWHILE_REQUESTS {
            self.reluctance = MOST_RELUCTANCE.min(self.reluctance + 2);
        }
        (self.nodes, self.requests, self.changed_at) = (0, 0, now);
    }
}
