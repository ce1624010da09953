//! The judge of memory, which sees every handover of a page, a line or a word on every node.
//!
//! - **Single writer:** within a view, a word has one writer or any number of readers, whether they hold it by itself, with
//!   its line or with its page.
//! - **Latest value:** whoever gets or gives up a word has what its last writer left. A view starts with
//!   each word as its last writer up to the view's commit left it, whichever node was lost.
//! - **Chunks:** at its commit, a chunk holds each far page that it has used for an instant, under the same two rules.
//! - **Leases:** a node that skips a store of zeros reads a page of zeros for an instant.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use spanvm_board::boot::Segment;
use spanvm_engine::{CommittedChunk, Handover, LineHandover};
use spanvm_membership::View;
use spanvm_protection::redo::Point;
use spanvm_units::{Access, Epoch, LINE_BYTES, NodeId, PAGE_BYTES, PageNumber, VcpuId, ViewId, WORD_BYTES};

use crate::{Violation, ensure};

const PAGE_WORDS: usize = PAGE_BYTES / WORD_BYTES;

type Word = [u8; WORD_BYTES];

pub(crate) struct Ledger {
    views: BTreeMap<ViewId, FxHashMap<PageNumber, Page>>,
}

#[derive(Clone)]
struct Page {
    holdings: Vec<(Holding, Access)>,
    latest: Vec<Word>,
    /// In order: the epoch of each change, the position of its word, and what that held before.
    changes: Vec<(Epoch, usize, Word)>,
    /// For each word, the last epoch in which a node gave up the right to write it.
    written_in: Vec<Epoch>,
}

/// A node's hold on a page, or a vCPU's on a line or a word.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Holding {
    node: NodeId,
    vcpu: Option<VcpuId>,
    /// Positions in the page.
    words: Range<usize>,
}

/// A handover of any kind.
struct Change<'a> {
    view: ViewId,
    epoch: Epoch,
    page: PageNumber,
    holding: Holding,
    access: Option<Access>,
    bytes: &'a [u8],
}

impl Ledger {
    pub fn new(first: &View, segments: &[Segment]) -> Self {
        let pages = (0..first.shape.ram_pages).map(PageNumber).map(|page| {
            let loaded = segments.iter().find(|segment| segment.address == page.address());
            (page, Page::starting_with(loaded.map_or(Vec::new(), |segment| segment.bytes.clone())))
        });
        Self { views: [(first.id, pages.collect())].into() }
    }

    /// The first node enters a view.
    pub fn enter(&mut self, view: ViewId, ram_pages: u32, commit: Epoch) {
        let mut pages = self.views.last_key_value().expect("there is a first view").1.clone();
        let added = pages.len() as u32..ram_pages;
        pages.extend(added.map(|page| (PageNumber(page), Page::starting_with(Vec::new()))));
        pages.values_mut().for_each(|page| page.roll_back(commit));
        self.views.insert(view, pages);
    }

    /// The guest resumes from a commit, which need not be of the last view.
    pub fn go_back(&mut self, held: ViewId, commit: Point) {
        let mut pages = self.views[&commit.view].clone();
        pages.values_mut().for_each(|page| page.roll_back(commit.epoch));
        self.views.insert(held, pages);
    }

    /// Every page as a commit left it.
    pub fn ram_at(&self, commit: Point) -> Vec<Vec<u8>> {
        let pages = &self.views[&commit.view];
        let at_commit = |number| {
            let mut page = pages[&PageNumber(number)].clone();
            page.roll_back(commit.epoch);
            page.latest.into_flattened()
        };
        (0..pages.len() as u32).map(at_commit).collect()
    }

    pub fn check(&mut self, node: NodeId, handover: &Handover, bytes: &[u8]) -> Result<(), Violation> {
        let Handover { view, epoch, page, access, .. } = *handover;
        let holding = Holding { node, vcpu: None, words: 0..PAGE_WORDS };
        self.apply(Change { view, epoch, page, holding, access, bytes })
    }

    pub fn check_line(&mut self, node: NodeId, handover: &LineHandover) -> Result<(), Violation> {
        let LineHandover { view, epoch, vcpu, line, word, access, ref bytes } = *handover;
        let part = word.map_or(0..LINE_BYTES, |word| word * WORD_BYTES..(word + 1) * WORD_BYTES);
        let words = (line.offset() + part.start) / WORD_BYTES..(line.offset() + part.end) / WORD_BYTES;
        let holding = Holding { node, vcpu: Some(vcpu), words };
        self.apply(Change { view, epoch, page: line.page(), holding, access, bytes: &bytes[part] })
    }

    pub fn check_blank(
        &mut self,
        node: NodeId,
        view: ViewId,
        epoch: Epoch,
        page: PageNumber,
    ) -> Result<(), Violation> {
        // No vCPU has this number, so the node's hold on the page stays as it is.
        let holding = Holding { node, vcpu: Some(VcpuId(u16::MAX)), words: 0..PAGE_WORDS };
        [Some(Access::Read), None].into_iter().try_for_each(|access| {
            self.apply(Change {
                view,
                epoch,
                page,
                holding: holding.clone(),
                access,
                bytes: &[0; PAGE_BYTES],
            })
        })
    }

    /// A page as its last writer left it.
    pub fn latest(&self, view: ViewId, page: PageNumber) -> Option<&[u8]> {
        Some(self.views[&view].get(&page)?.latest.as_flattened())
    }

    /// What a node may do with a whole page.
    pub fn access_of(&self, view: ViewId, node: NodeId, page: PageNumber) -> Option<Access> {
        let mut holdings = self.views[&view][&page].holdings.iter();
        holdings.find(|(it, _)| (it.node, it.vcpu) == (node, None)).map(|&(_, access)| access)
    }

    /// Whether others have changed one of a chunk's counters since it looked.
    pub fn has_drifted(&self, chunk: &CommittedChunk) -> bool {
        chunk.counted.iter().any(|&(line, word, seen)| {
            self.views[&chunk.view][&line.page()].latest[line.offset() / WORD_BYTES + word]
                != seen.to_le_bytes()
        })
    }

    /// A chunk's replay has used a far page, and has left it so.
    pub fn check_far(
        &mut self,
        node: NodeId,
        &CommittedChunk { view, epoch, ref after, .. }: &CommittedChunk,
        page: PageNumber,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let holding = Holding { node, vcpu: Some(after.id()), words: 0..PAGE_WORDS };
        let before = self.latest(view, page).expect("a page of a view").to_vec();
        let access = Some(if before == bytes { Access::Read } else { Access::Write });
        self.apply(Change { view, epoch, page, holding: holding.clone(), access, bytes: &before })?;
        self.apply(Change { view, epoch, page, holding, access: None, bytes })
    }

    fn apply(&mut self, change: Change) -> Result<(), Violation> {
        let Change { view, page: number, ref holding, access, .. } = change;
        let page =
            self.views.get_mut(&view).and_then(|pages| pages.get_mut(&number)).expect("a page of a view");
        let had =
            page.holdings.extract_if(.., |(other, _)| other == holding).next().map(|(_, access)| access);
        page.check_content(&change, had)?;

        let Some(access) = access else { return Ok(()) };
        let overlaps =
            |other: &Holding| other.words.start < holding.words.end && holding.words.start < other.words.end;
        let rival = page
            .holdings
            .iter()
            .find(|(other, theirs)| overlaps(other) && access.max(*theirs) == Access::Write);
        ensure!(
            rival.is_none(),
            "{holding:?} gets {access:?} in page {number} in view {view} beside {rival:?}"
        );
        page.holdings.push((change.holding, access));
        Ok(())
    }
}

impl Page {
    fn starting_with(mut bytes: Vec<u8>) -> Self {
        bytes.resize(PAGE_BYTES, 0);
        let (latest, (holdings, changes)) = (bytes.as_chunks().0.into(), Default::default());
        Self { holdings, latest, changes, written_in: vec![Epoch(0); PAGE_WORDS] }
    }

    fn roll_back(&mut self, commit: Epoch) {
        self.holdings.clear();
        for &(_, position, before) in self.changes.iter().rev().filter(|&&(epoch, ..)| epoch > commit) {
            self.latest[position] = before;
        }
        self.changes.retain(|&(epoch, ..)| epoch <= commit);
        self.written_in.iter_mut().for_each(|epoch| *epoch = commit.min(*epoch));
    }

    /// The holder `had` so much of the words until now.
    fn check_content(&mut self, change: &Change, had: Option<Access>) -> Result<(), Violation> {
        let Change { view, epoch, page, ref holding, bytes, .. } = *change;
        let (words, seen): (_, &[Word]) = (holding.words.clone(), bytes.as_chunks().0);
        let written_in = self.written_in[words.clone()].iter().copied().max().expect("a holding has a word");
        ensure!(
            epoch >= written_in,
            "{holding:?} has in epoch {epoch} a word of page {page} of epoch {written_in}"
        );
        if had == Some(Access::Write) {
            self.written_in[words.clone()].fill(epoch);
        }
        if self.latest[words.clone()] == *seen {
            return Ok(());
        }
        ensure!(
            had == Some(Access::Write),
            "{holding:?} has a stale word of page {page} in view {view}, epoch {epoch}"
        );
        for (position, &word) in words.zip(seen) {
            let before = std::mem::replace(&mut self.latest[position], word);
            self.changes.extend((before != word).then_some((epoch, position, before)));
        }
        Ok(())
    }
}
