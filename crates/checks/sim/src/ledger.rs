//! The judge of memory, which sees every handover of a page or a line on every node.
//!
//! - **Single writer:** within a view, a line has one writer or any number of readers, whether they hold it by itself or
//!   with its page.
//! - **Latest value:** whoever gets or gives up a line has what its last writer left. A view starts with
//!   each line as its last writer up to the view's commit left it, whichever node was lost.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use spanvm_board::boot::Segment;
use spanvm_engine::{Handover, LineHandover};
use spanvm_membership::View;
use spanvm_units::{
    Access, Epoch, LINE_BYTES, LineNumber, NodeId, PAGE_BYTES, PAGE_LINES, PageNumber, VcpuId, ViewId,
};

use crate::{Violation, ensure};

/// The hash of each line of a page.
pub(crate) type Content = Box<[u64; PAGE_LINES]>;

pub(crate) struct Ledger {
    views: BTreeMap<ViewId, FxHashMap<PageNumber, Page>>,
}

#[derive(Clone)]
struct Page {
    /// Who holds all of it, and which vCPUs hold single lines.
    holders: BTreeMap<NodeId, Access>,
    line_holders: BTreeMap<(LineNumber, NodeId, VcpuId), Access>,
    /// For each line, its hash as each epoch that changed it left it, in order.
    versions: Vec<Vec<(Epoch, u64)>>,
    /// For each line, the last epoch in which a node gave up the right to write it.
    written_in: Vec<Epoch>,
}

pub(crate) fn hash(page: &[u8]) -> Content {
    Box::new(std::array::from_fn(|line| FxBuildHasher.hash_one(&page[line * LINE_BYTES..][..LINE_BYTES])))
}

impl Ledger {
    pub fn new(first: &View, segments: &[Segment]) -> Self {
        let pages = (0..first.shape.ram_pages).map(PageNumber).map(|page| {
            let loaded = segments.iter().find(|segment| segment.address == page.address());
            let mut bytes = loaded.map_or(Vec::new(), |segment| segment.bytes.clone());
            bytes.resize(PAGE_BYTES, 0);
            let versions = hash(&bytes).iter().map(|&hash| vec![(Epoch(0), hash)]).collect();
            let (holders, line_holders) = Default::default();
            (page, Page { holders, line_holders, versions, written_in: vec![Epoch(0); PAGE_LINES] })
        });
        Self { views: [(first.id, pages.collect())].into() }
    }

    /// The first node enters a view.
    pub fn enter(&mut self, view: ViewId, commit: Epoch) {
        let mut pages = self.views.last_key_value().expect("there is a first view").1.clone();
        for page in pages.values_mut() {
            (page.holders, page.line_holders) = Default::default();
            page.versions.iter_mut().for_each(|versions| versions.retain(|&(epoch, _)| epoch <= commit));
            page.written_in.iter_mut().for_each(|epoch| *epoch = commit.min(*epoch));
        }
        self.views.insert(view, pages);
    }

    pub fn check(&mut self, node: NodeId, handover: &Handover, content: &Content) -> Result<(), Violation> {
        let Handover { view, epoch, page: number, access, .. } = *handover;
        let page = self.page(view, number);
        let had = page.holders.remove(&node);
        for (line, &hash) in number.lines().zip(content.iter()) {
            page.check_content(node, view, epoch, line, had, hash)?;
        }

        let Some(access) = access else { return Ok(()) };
        let line_holders = page.line_holders.iter().map(|((_, holder, _), theirs)| (holder, theirs));
        let rival =
            page.holders.iter().chain(line_holders).find(|&(_, &theirs)| access.max(theirs) == Access::Write);
        ensure!(
            rival.is_none(),
            "node {node} gets {access:?} of page {number} in view {view} beside {rival:?}"
        );
        page.holders.insert(node, access);
        Ok(())
    }

    pub fn check_line(&mut self, node: NodeId, handover: &LineHandover) -> Result<(), Violation> {
        let LineHandover { view, epoch, vcpu, line, access, bytes } = *handover;
        let page = self.page(view, line.page());
        let had = page.line_holders.remove(&(line, node, vcpu));
        page.check_content(node, view, epoch, line, had, FxBuildHasher.hash_one(&bytes[..]))?;

        let Some(access) = access else { return Ok(()) };
        ensure!(
            page.holders.values().all(|&theirs| access.max(theirs) == Access::Read),
            "node {node} gets line {line} in view {view} beside {:?}",
            page.holders
        );
        let is_rival = |&(&(other, _, _), &theirs): &_| other == line && access.max(theirs) == Access::Write;
        let rival = page.line_holders.iter().find(is_rival);
        ensure!(
            rival.is_none(),
            "node {node} gets {access:?} of line {line} in view {view} beside {rival:?}"
        );
        page.line_holders.insert((line, node, vcpu), access);
        Ok(())
    }

    fn page(&mut self, view: ViewId, page: PageNumber) -> &mut Page {
        self.views.get_mut(&view).and_then(|pages| pages.get_mut(&page)).expect("a page of a view")
    }
}

impl Page {
    /// A node that `had` so much of a line is seen with this content.
    fn check_content(
        &mut self,
        node: NodeId,
        view: ViewId,
        epoch: Epoch,
        line: LineNumber,
        had: Option<Access>,
        hash: u64,
    ) -> Result<(), Violation> {
        let (position, page) = (line.offset() / LINE_BYTES, line.page());
        let (versions, written_in) = (&mut self.versions[position], self.written_in[position]);
        let is_changed = versions.last().expect("a line has a first version").1 != hash;
        if had == Some(Access::Write) {
            versions.extend(is_changed.then_some((epoch, hash)));
            self.written_in[position] = epoch;
        } else {
            ensure!(
                !is_changed,
                "node {node} has a stale line {position} of page {page} in view {view}, epoch {epoch}"
            );
        }
        ensure!(
            epoch >= written_in,
            "node {node} has in epoch {epoch} a line of page {page} of epoch {written_in}"
        );
        Ok(())
    }
}
