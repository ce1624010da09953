//! The judge of memory, which sees every handover of a page on every node.
//!
//! - **Single writer:** within a view, a page has one writer or any number of readers.
//! - **Latest value:** whoever gets or gives up a page has what its last writer left. A view starts with
//!   each page as its last writer up to the view's commit left it, whichever node was lost.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use spanvm_board::boot::Segment;
use spanvm_engine::Handover;
use spanvm_membership::View;
use spanvm_units::{Access, Epoch, NodeId, PAGE_BYTES, PageNumber, ViewId};

use crate::{Violation, ensure};

pub(crate) struct Ledger {
    views: BTreeMap<ViewId, FxHashMap<PageNumber, Page>>,
}

#[derive(Clone, Default)]
struct Page {
    holders: BTreeMap<NodeId, Access>,
    /// The hash of the page as each epoch that wrote it left it.
    versions: BTreeMap<Epoch, u64>,
}

pub(crate) fn hash(bytes: &[u8]) -> u64 {
    FxBuildHasher.hash_one(bytes)
}

impl Ledger {
    pub fn new(first: &View, segments: &[Segment]) -> Self {
        let pages = (0..first.shape.ram_pages).map(PageNumber).map(|page| {
            let loaded = segments.iter().find(|segment| segment.address == page.address());
            let mut bytes = loaded.map_or(Vec::new(), |segment| segment.bytes.clone());
            bytes.resize(PAGE_BYTES, 0);
            (page, Page { versions: [(Epoch(0), hash(&bytes))].into(), ..Page::default() })
        });
        Self { views: [(first.id, pages.collect())].into() }
    }

    /// The first node enters a view.
    pub fn enter(&mut self, view: ViewId, commit: Epoch) {
        let mut pages = self.views.last_key_value().expect("there is a first view").1.clone();
        for page in pages.values_mut() {
            page.holders.clear();
            page.versions.split_off(&commit.next());
        }
        self.views.insert(view, pages);
    }

    pub fn check(&mut self, node: NodeId, handover: &Handover, content: u64) -> Result<(), Violation> {
        let Handover { view, epoch, page: number, access, .. } = *handover;
        let page =
            self.views.get_mut(&view).and_then(|pages| pages.get_mut(&number)).expect("a page of a view");
        let (&written_in, &latest) = page.versions.last_key_value().expect("a page has a first version");
        let had = page.holders.remove(&node);
        if had == Some(Access::Write) {
            page.versions.insert(epoch, content);
        } else {
            ensure!(content == latest, "node {node} has a stale page {number} in view {view}, epoch {epoch}");
        }
        ensure!(
            epoch >= written_in,
            "node {node} has in epoch {epoch} a page {number} of epoch {written_in}"
        );

        let Some(access) = access else { return Ok(()) };
        let rival = page.holders.iter().find(|&(_, &theirs)| access.max(theirs) == Access::Write);
        ensure!(
            rival.is_none(),
            "node {node} gets {access:?} of page {number} in view {view} beside {rival:?}"
        );
        page.holders.insert(node, access);
        Ok(())
    }
}
