//! What a folder holds after a power cut.
//!
//! A restore point counts only if each segment of its replay is there, as far as the commit that the next one goes on from. Segments
//! that were not synced reach the disk in any order, so a commit's own record proves nothing.
//!
//! What lies before a durable mark was synced, so only its headers are read. The replay finds any damage there, and the folder
//! then counts as missing.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, View, ViewId};

use super::record::Lap;
use super::{Commit, Decoder, Link, Point, Record, SegmentId};
use crate::Holding;

/// The commits in one folder's segments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    follows: BTreeMap<SegmentId, Option<Link>>,
    commits: BTreeMap<Point, Entry>,
    views: BTreeMap<ViewId, Arc<View>>,
    /// The segments of which only the header was read.
    skimmed: BTreeSet<SegmentId>,
    /// The members that the folder has served, each with the first view in which it still shows that.
    pub(super) lives: BTreeMap<NodeId, ViewId>,
    /// The newest durable mark on record.
    pub(super) mark: Point,
    pub(super) last_view: ViewId,
    /// The newest view that a suspension has held.
    pub(super) last_held_view: ViewId,
    pub(super) may_lapse: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    segment: SegmentId,
    node: NodeId,
    commit: Commit,
}

/// A restore point of one log, and how to replay it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The member that wrote it.
    pub node: NodeId,
    /// The view in which it committed.
    pub view: Arc<View>,
    /// The segments to replay, each with the last commit that counts in it.
    pub links: Vec<Link>,
    /// Whether the guest lets its logs lapse, which it does for life.
    pub may_lapse: bool,
    pub(super) columns: BTreeSet<Holding>,
    pub(super) lap: Option<(SegmentId, Lap)>,
}

impl Survey {
    /// Reads a segment. They may come in any order, but the newest first is the least work.
    pub fn add_segment(&mut self, segment: SegmentId, bytes: impl Read) -> io::Result<()> {
        let mut records = Decoder::new(bytes);
        let Some(Record::Header(header)) = records.read()? else { return Ok(()) };
        if header.segment != segment || header.follows.is_some_and(|link| link.segment >= segment) {
            return Ok(());
        }
        let (node, mut view) = (header.node, header.view);
        self.may_lapse = header.may_lapse;
        self.follows.insert(segment, header.follows);
        self.lives.entry(node).and_modify(|first| *first = view.id.min(*first)).or_insert(view.id);
        if self.commits.get(&self.mark).is_some_and(|durable| segment < durable.segment) {
            self.skimmed.insert(segment);
            return Ok(());
        }
        while let Some(record) = records.read()? {
            match record {
                Record::View(next) => view = next,
                Record::Commit(commit) => {
                    self.mark = self.mark.max(commit.mark);
                    self.views.insert(commit.point.view, view.clone());
                    self.commits.insert(commit.point, Entry { segment, node, commit });
                }
                Record::Lapsed(mark) => self.mark = self.mark.max(mark),
                _ => {}
            }
        }
        self.last_view = self.last_view.max(view.id);
        if view.is_held() {
            self.last_held_view = self.last_held_view.max(view.id);
        }
        Ok(())
    }

    /// Forgets the commits that no recovery goes on from, as those before the mark. What is left is small enough to send.
    pub fn condense(&mut self) {
        let linked = BTreeSet::from_iter(self.follows.values().flatten().map(|link| link.point));
        self.commits
            .retain(|point, it| *point >= self.mark && it.commit.base.is_some() || linked.contains(point));
    }

    /// How to replay a commit, if it is a restore point here.
    pub fn origin(&self, point: Point) -> Option<Origin> {
        let (Entry { segment, node, commit }, view) =
            (self.commits.get(&point)?, self.views.get(&point.view)?);
        let (base, mut links) = (commit.base?, vec![Link { segment: *segment, point }]);
        while let Some(later) = links.last().filter(|link| link.segment != base) {
            let link = (*self.follows.get(&later.segment)?).filter(|link| link.segment < later.segment)?;
            let has_commit = self.commits.get(&link.point).is_some_and(|entry| entry.segment == link.segment);
            if !has_commit && !self.skimmed.contains(&link.segment) {
                return None;
            }
            links.push(link);
        }
        links.reverse();
        Some(Origin {
            node: *node,
            view: view.clone(),
            links,
            may_lapse: self.may_lapse,
            columns: commit.columns.clone(),
            lap: commit.lap.clone(),
        })
    }

    /// The member that its record of a commit spares.
    pub(super) fn spared_at(&self, point: Point) -> Option<NodeId> {
        self.commits.get(&point)?.commit.spared
    }

    /// The commits that it has a record of.
    pub(super) fn points(&self) -> impl DoubleEndedIterator<Item = Point> {
        self.commits.keys().copied()
    }
}

impl Origin {
    /// Whether it makes sense beside a recovery's held view.
    pub fn fits(&self, held: &View) -> bool {
        !self.links.is_empty() && held.member(self.node).is_some() && self.view.shape == held.shape
    }

    pub(super) fn link(&self) -> Link {
        *self.links.last().expect("a replay has a segment")
    }

    pub(super) fn base(&self) -> SegmentId {
        self.links[0].segment
    }
}
