//! Split pages, whose lines move singly.
//!
//! Lines and pages follow one protocol, and never overlap, because the home plays one more holder: the *splitter*.
//! Lines are granted only while the splitter has the page for writing. It gives the page back only once it has
//! every line for writing. So a page is split, and merged, by ordinary requests and recalls.
//!
//! A request of the wrong grain is refused. A node asks next in the grain of the last answer that it had.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxHashMap;
use spanvm_coherence::Grain;
use spanvm_units::{Access, Block, NodeId, PAGE_LINES, PageNumber};

use super::Machine;
use super::pages::{OWN_MESSAGE, Shard};
use crate::wire::{Coherence, Message, Request};

/// No node has this id.
pub(super) const SPLITTER: NodeId = NodeId(0);

/// One shard of a home's pages.
#[derive(Default)]
pub(super) struct Splits {
    /// A page that is not here is whole.
    phases: FxHashMap<PageNumber, Phase>,
    grains: FxHashMap<PageNumber, Grain>,
}

enum Phase {
    /// The splitter has asked for the page, and these requests for lines wait.
    Splitting(Vec<(Block, NodeId, Access)>),
    Split,
    /// The splitter has asked for every line, and has this many.
    Merging(usize),
}

/// The pages that this node last heard to be split.
pub(super) struct Hints(Box<[AtomicU64]>);

impl Hints {
    pub fn new(pages: u32) -> Self {
        Self((0..pages.div_ceil(64)).map(|_| 0.into()).collect())
    }

    pub fn is_split(&self, page: PageNumber) -> bool {
        self.0[page.index() / 64].load(Relaxed) >> (page.0 % 64) & 1 == 1
    }

    /// Under the lock of the page's shard.
    pub fn set(&self, page: PageNumber, is_split: bool) {
        if self.is_split(page) != is_split {
            self.0[page.index() / 64].fetch_xor(1 << (page.0 % 64), Relaxed);
        }
    }
}

impl Machine {
    /// Passes a request to the directory, or refuses it.
    pub(super) fn route(&self, shard: &mut Shard, block: Block, from: NodeId, request: Request) {
        let Request { access, insists, .. } = request;
        let (page, Splits { phases, grains }) = (block.page, &mut shard.splits);
        let phase = phases.get_mut(&page);
        if block.line.is_none() && phase.is_none() && from == self.cx.me && !grains.contains_key(&page) {
            return shard.directory.handle_request(block, from, access, &mut shard.home_actions);
        }
        let grain = grains.entry(page).or_default();
        // Ids are random, and places in the view are distinct.
        let asker = self.place_of(from);
        match (block.line, phase) {
            (None, phase) if insists => {
                grain.handle_insistence(matches!(phase, Some(Phase::Split | Phase::Splitting(_))))
            }
            (None, Some(Phase::Merging(_))) => {}
            (None, None) => {
                let already_reads = shard.directory.access_of(block, from).is_some();
                if grain.handle_page_request(asker, already_reads) && self.cx.may_split {
                    self.split(shard, page);
                    return self.refuse(shard, block, from);
                }
            }
            (Some(_), Some(Phase::Splitting(waiting))) => return waiting.push((block, from, access)),
            (Some(_), Some(Phase::Split)) => {
                let should_merge = grain.handle_line_request(asker, access) && self.cx.may_merge;
                shard.directory.handle_request(block, from, access, &mut shard.home_actions);
                return if should_merge {
                    self.merge(shard, page)
                };
            }
            (None, Some(_)) | (Some(_), _) => return self.refuse(shard, block, from),
        }
        shard.directory.handle_request(block, from, access, &mut shard.home_actions);
    }

    fn place_of(&self, node: NodeId) -> NodeId {
        NodeId(self.view.members.iter().position(|member| member.id == node).unwrap_or(0) as u32)
    }

    fn refuse(&self, shard: &mut Shard, block: Block, to: NodeId) {
        self.cx.refusals.fetch_add(1, Relaxed);
        match to == self.cx.me {
            true => self.take_refusal(shard, block).expect(OWN_MESSAGE),
            false => self.send(to, Message::Coherence(block, Coherence::Refusal)),
        }
    }

    fn split(&self, shard: &mut Shard, page: PageNumber) {
        self.cx.splits.fetch_add(1, Relaxed);
        shard.splits.grains.entry(page).or_default().handle_split(self.now().0);
        shard.splits.phases.insert(page, Phase::Splitting(Vec::new()));
        shard.directory.handle_request(page.into(), SPLITTER, Access::Write, &mut shard.home_actions);
    }

    /// Does nothing unless the page is split.
    pub(super) fn merge(&self, shard: &mut Shard, page: PageNumber) {
        let Some(phase @ Phase::Split) = shard.splits.phases.get_mut(&page) else { return };
        *phase = Phase::Merging(0);
        self.cx.merges.fetch_add(1, Relaxed);
        shard.splits.grains.entry(page).or_default().handle_merge(self.now().0);
        for line in Block::lines_of(page) {
            shard.directory.handle_request(line, SPLITTER, Access::Write, &mut shard.home_actions);
        }
    }

    pub(super) fn grant_to_splitter(&self, shard: &mut Shard, block: Block) {
        let Shard { splits, directory, home_actions, .. } = shard;
        let phase = splits.phases.get_mut(&block.page).expect("the splitter has asked");
        match phase {
            Phase::Splitting(waiting) => {
                for (line, from, access) in waiting.drain(..) {
                    directory.handle_request(line, from, access, home_actions);
                }
                *phase = Phase::Split;
            }
            Phase::Merging(lines) if *lines + 1 < PAGE_LINES => *lines += 1,
            Phase::Merging(_) => {
                splits.phases.remove(&block.page);
                for block in Block::lines_of(block.page).chain([block.page.into()]) {
                    directory.handle_release(block, SPLITTER, None, home_actions).expect(OWN_MESSAGE);
                }
            }
            Phase::Split => unreachable!("the splitter has not asked for {block}"),
        }
    }

    pub(super) fn handle_eviction(&self, shard: &mut Shard, page: PageNumber, from: NodeId) {
        shard.splits.grains.entry(page).or_default().handle_eviction(self.place_of(from));
    }

    /// A vCPU here has spent long on checked accesses to a page.
    pub(super) fn complain(&self, page: PageNumber) {
        match self.view.home_of(page) {
            home if home == self.cx.me => {
                let shard = &mut *self.shard(page);
                self.handle_complaint(shard, page);
                self.settle(shard);
            }
            home => self.send(home, Message::Coherence(page.into(), Coherence::Complaint)),
        }
    }

    pub(super) fn handle_complaint(&self, shard: &mut Shard, page: PageNumber) {
        if shard.splits.grains.get_mut(&page).is_some_and(Grain::handle_complaint) && self.cx.may_merge {
            self.merge(shard, page);
        }
    }
}
