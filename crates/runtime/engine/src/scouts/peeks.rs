//! Asking the right node for a line or a page.
//!
//! The home has it, unless the gathered node may have changed it. The home then says so, and is asked again only if the
//! gathered node no longer has it. A node remembers which pages it has been sent on for, and asks for those directly.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_cpu::Want;
use spanvm_profile::Count;
use spanvm_units::{NodeId, PageNumber};

use super::message::{MOST_PEEKED_LINES, Peek, lines_in, page_of};
use crate::node::LocalNode;

/// Beyond so many, pages share their hints.
const MOST_HINTS: usize = 1 << 20;

/// For each page, whether the gathered node was last known to hold it for writing.
pub(super) struct Hints(Box<[AtomicBool]>);

/// Peeks that have yet to be sent, by their node and whether they [take stale answers](Peek::takes_stale).
#[derive(Default)]
pub(super) struct Peeks(BTreeMap<(NodeId, bool), Vec<Want>>);

impl Hints {
    pub fn new(node: &LocalNode) -> Self {
        Self(spanvm_memory::sparse_table(MOST_HINTS.min(node.view.shape.ram_pages as usize)))
    }

    pub fn set(&self, page: PageNumber, is_lent: bool) {
        self.0[page.index() % self.0.len()].store(is_lent, Relaxed);
    }

    pub fn is_lent(&self, page: PageNumber) -> bool {
        self.0[page.index() % self.0.len()].load(Relaxed)
    }
}

impl Peeks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Asks the node that most likely has it.
    pub fn add(&mut self, node: &LocalNode, hints: &Hints, want: Want) {
        let page = page_of(want);
        let to = node.placement().filter(|_| hints.is_lent(page)).unwrap_or_else(|| node.view.home_of(page));
        self.0.entry((to, false)).or_default().push(want);
    }

    pub fn add_for_gathered(&mut self, node: &LocalNode, want: Want) {
        let gathered = node.placement().expect("there are scouts only while the vCPUs are gathered");
        self.0.entry((gathered, false)).or_default().push(want);
    }

    pub fn add_for_home(&mut self, node: &LocalNode, want: Want) {
        self.0.entry((node.view.home_of(page_of(want)), true)).or_default().push(want);
    }

    /// Hands over the messages, each of which gets one answer.
    pub fn drain(&mut self, node: &LocalNode, mut send: impl FnMut(NodeId, Peek)) {
        for ((to, takes_stale), mut wanted) in std::mem::take(&mut self.0) {
            node.count(Count::Peeks, wanted.len() as u64);
            while !wanted.is_empty() {
                let mut lines = 0;
                let fits = |&&want: &&Want| {
                    lines += lines_in(want);
                    lines <= MOST_PEEKED_LINES
                };
                let rest = wanted.split_off(wanted.iter().take_while(fits).count());
                send(to, Peek { wanted: std::mem::replace(&mut wanted, rest), takes_stale });
            }
        }
    }
}
