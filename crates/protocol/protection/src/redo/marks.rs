//! How the members of a view agree on the durable mark.
//!
//! Each tells the node with the devices which restore points it has synced. That node finds the last that all have, or all but one
//! whom the rest have [spared](super::lateness) in it, and tells the others.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, View};

use super::Point;

/// Whether a guest keeps redo logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durable {
    /// It does if its folders have the room. They lapse while bad disks would hold its output.
    Auto,
    /// It does, and shows nothing that they lack.
    Always,
    /// It does not.
    #[default]
    Never,
}

impl Durable {
    /// Whether a guest that has started with this does.
    pub fn keeps_logs(self) -> bool {
        self != Self::Never
    }
}

/// What one member's log says to another's. It may come before or after its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// From the node with the devices: output waits for this commit.
    Awaited(Point),
    /// To that node, and to all in a held view.
    Synced(Span),
    /// From that node: the durable mark.
    Durable(Point),
    /// From that node: the logs have lapsed, and this commit counts as the mark.
    Lapsed(Point),
    /// To all: how often the sender has become late, or has ceased to be.
    Late(u64),
    /// To the node with the devices: the sender has synced a note of this mark, which came in a lapse.
    Noted(Point),
}

/// Consecutive restore points of one view, which all spare the same member or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    first: Epoch,
    pub(super) last: Point,
    spared: Option<NodeId>,
}

/// What each member has last said that it has synced.
#[derive(Debug, Default)]
pub(super) struct Spans(BTreeMap<NodeId, Span>);

/// How far back a recovery could go that knows only the logs.
#[derive(Debug, Default)]
pub(super) struct Floor {
    point: Point,
    notes: BTreeMap<NodeId, Point>,
}

impl Floor {
    pub fn point(&self) -> Point {
        self.point
    }

    pub fn raise(&mut self, point: Point) {
        self.point = self.point.max(point);
    }

    /// It takes two notes, since one folder may be missing. Both must be members', since a joiner may have a lost node's folder.
    pub fn handle_note(&mut self, from: NodeId, mark: Point, view: &View) {
        self.notes.insert(from, mark);
        self.notes.retain(|&node, _| view.member(node).is_some());
        let mut marks = Vec::from_iter(self.notes.values().copied());
        marks.sort();
        self.raise(marks.into_iter().nth_back(1).unwrap_or_default());
    }
}

impl Span {
    /// The span that ends with a new restore point.
    pub(super) fn ending_at(last: Point, spared: Option<NodeId>, before: Option<Self>) -> Self {
        let before = before.filter(|it| it.last.next() == last && it.spared == spared);
        Self { first: before.map_or(last.epoch, |it| it.first), last, spared }
    }
}

impl Spans {
    pub fn insert(&mut self, node: NodeId, span: Span) {
        self.0.insert(node, span);
    }

    /// A held view has no commits, and relies on the last one before it.
    pub fn forget_before(&mut self, view: &View) {
        self.0.retain(|_, span| span.last.view >= view.id || view.is_held());
    }

    /// Whether every other member has synced an epoch that spares `node`, unless some have yet to say.
    pub fn spare(&self, node: NodeId, epoch: Epoch, view: &View) -> Option<bool> {
        let others = view.members.iter().filter(|member| member.id != node);
        let spans = others.map(|member| self.0.get(&member.id).filter(|span| span.last.epoch == epoch));
        spans
            .map(|span| span.map(|it| it.spared == Some(node)))
            .find(|it| *it != Some(true))
            .unwrap_or(Some(true))
    }

    /// The last commit of a view that is durable.
    pub fn common(&self, view: &View) -> Option<Point> {
        let choices = BTreeSet::from_iter(self.0.values().map(|span| span.spared).chain([None]));
        choices.into_iter().filter_map(|spared| self.common_without(spared, view)).max()
    }

    fn common_without(&self, spared: Option<NodeId>, view: &View) -> Option<Point> {
        let (mut first, mut last) = (Epoch(0), Epoch(u64::MAX));
        for member in view.members.iter().filter(|member| Some(member.id) != spared) {
            let span = self.0.get(&member.id).filter(|span| span.last.view == view.id)?;
            if spared.is_some() && span.spared != spared {
                return None;
            }
            (first, last) = (first.max(span.first), last.min(span.last.epoch));
        }
        (first <= last).then_some(Point { view: view.id, epoch: last })
    }
}
