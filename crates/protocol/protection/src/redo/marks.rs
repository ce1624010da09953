//! How the members of a view agree on the durable mark.
//!
//! Each tells the node with the devices which restore points it has synced. That node finds the last that all have, and tells the
//! others. Within a view a log's restore points are consecutive, but a log that lacks a slab begins them late.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spanvm_units::{Epoch, NodeId, View};

use super::Point;

/// What one member's log says to another's. It may come before or after its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// From the node with the devices: output waits for this commit.
    Awaited(Point),
    /// To that node.
    Synced(Span),
    /// From that node: the durable mark.
    Durable(Point),
}

/// Consecutive restore points of one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub(super) first: Epoch,
    pub(super) last: Point,
}

/// What each member has last said that it has synced.
#[derive(Debug, Default)]
pub(super) struct Spans(BTreeMap<NodeId, Span>);

impl Spans {
    pub fn insert(&mut self, node: NodeId, span: Span) {
        self.0.insert(node, span);
    }

    pub fn forget_before(&mut self, view: &View) {
        self.0.retain(|_, span| span.last.view >= view.id);
    }

    /// The last commit of a view that is in every member's span.
    pub fn common(&self, view: &View) -> Option<Point> {
        let (mut first, mut last) = (Epoch(0), Epoch(u64::MAX));
        for member in &view.members {
            let span = self.0.get(&member.id).filter(|span| span.last.view == view.id)?;
            (first, last) = (first.max(span.first), last.min(span.last.epoch));
        }
        (first <= last).then_some(Point { view: view.id, epoch: last })
    }
}
