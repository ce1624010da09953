//! One node's memory as of a restore point, from its log.
//!
//! A batch waits for its commit. Then its rows *replace* what their columns had, and its deltas go into every column that covers
//! their pages. So a row is nonsense until the sweep has passed it, and right from then on, however often it is swept.
//!
//! A slab is replayed as a mirror of itself, and deltas are taken as any parity's holder takes them. So nothing here knows their kinds.
//! A replay changes no segment, and may be cut short at any time.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use spanvm_memory::Pool;
use spanvm_planted::planted;
use spanvm_units::{Code, NodeId, Parity, SlabId, StripeId, View};

use super::sweep::{inherited, wanted};
use super::{Decoder, Link, Origin, Record};
use crate::{Holding, HomeStore, Shard, Violation};

/// A log that is being replayed.
#[derive(Debug)]
pub struct Replay {
    origin: Origin,
    /// How many of its segments are done.
    segments: usize,
    stores: Vec<HomeStore>,
    /// The view that the stores are in, and the name under which they keep each column.
    view: Option<Arc<View>>,
    columns: BTreeMap<Holding, StripeId>,
    state: Vec<Vec<u8>>,
}

/// What a replay has yielded.
#[derive(Debug)]
pub struct Replayed {
    /// One for each shard, as if it had left the held view.
    pub stores: Vec<HomeStore>,
    /// What the last commit was given besides memory.
    pub state: Vec<Vec<u8>>,
}

/// Why a log cannot be replayed, although its survey said so.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The disk has failed.
    #[error(transparent)]
    Read(#[from] io::Error),
    /// A segment is damaged, or is not the one that was surveyed.
    #[error("segment {} ends before the commit of epoch {}", .0.segment.0, .0.point.epoch)]
    CutShort(Link),
    /// A record makes no sense.
    #[error(transparent)]
    Record(#[from] Violation),
}

impl Replay {
    /// One for the node `me`, which takes the place of the log's writer.
    pub fn new(me: NodeId, origin: Origin, shards: u32, pool: &Arc<Pool>) -> Self {
        let store =
            |number| HomeStore::new(me, origin.view.shape, Shard { number, count: shards }, pool.clone());
        let stores = (0..shards).map(store).collect();
        Self { origin, segments: 0, stores, view: None, columns: BTreeMap::new(), state: Vec::new() }
    }

    /// The segment that it needs next, unless it has had all.
    pub fn next_segment(&self) -> Option<Link> {
        self.origin.links.get(self.segments).copied()
    }

    /// Replays that segment.
    pub fn handle_segment(&mut self, bytes: impl Read) -> Result<(), ReplayError> {
        let link = self.next_segment().expect("a segment is needed");
        let (mut records, mut batch) = (Decoder::new(bytes), Vec::new());
        let node = match records.read()? {
            Some(Record::Header(header)) if header.segment == link.segment => {
                self.enter_view(header.view, header.node);
                header.node
            }
            _ => return Err(ReplayError::CutShort(link)),
        };
        loop {
            match records.read()?.ok_or(ReplayError::CutShort(link))? {
                Record::View(view) => {
                    batch.retain(|_| planted("replayed-void-batch"));
                    self.enter_view(view, node);
                }
                Record::Commit(commit) => {
                    self.apply(std::mem::take(&mut batch))?;
                    if commit.point == link.point {
                        self.segments += 1;
                        return Ok(());
                    }
                }
                record => batch.push(record),
            }
        }
    }

    /// Lays the columns out as the recovery's held view has them, once `me` has its place there.
    pub fn finish(mut self, held: &View) -> Replayed {
        assert!(self.next_segment().is_none(), "the replay has not reached its commit");
        self.columns.retain(|holding, _| self.origin.columns.contains(holding));
        self.stores.iter_mut().for_each(|store| store.end_replay(&self.columns, held));
        Replayed { stores: self.stores, state: self.state }
    }

    fn enter_view(&mut self, view: Arc<View>, node: NodeId) {
        if self.view.as_ref().is_some_and(|current| current.id == view.id) {
            return;
        }
        for (mirror, slab) in inherited(&view, node, true) {
            if let Some(name) = self.columns.remove(&mirror) {
                self.columns.insert(slab, name);
            }
        }
        let holdings = wanted(&view, node).chain(inherited(&view, node, false).map(|(from, _)| from));
        let (mut names, mut parities) = (BTreeMap::new(), Vec::new());
        for (holding, name) in holdings.zip((0..).map(StripeId)) {
            names.insert(holding, name);
            let parity =
                Parity { stripe: name, slabs: slabs_in(&view, holding), holder: node, code: Code::Xor };
            parities.push((self.columns.get(&holding).copied(), parity));
        }
        self.stores.iter_mut().for_each(|store| store.lay_out_replay(&parities));
        (self.view, self.columns) = (Some(view), names);
    }

    fn apply(&mut self, mut batch: Vec<Record>) -> Result<(), Violation> {
        // A shard may have received deltas before it was swept.
        if !planted("rows-after-deltas") {
            batch.sort_by_key(|record| !matches!(record, Record::Rows(_)));
        }
        self.state.clear();
        for record in batch {
            match record {
                Record::Rows(rows) => {
                    let name = *self.columns.get(&rows.holding).ok_or(Violation::MisplacedPiece)?;
                    let store = self.stores.get_mut(rows.shard as usize).ok_or(Violation::MisplacedPiece)?;
                    store.replay_rows(name, &rows)?;
                }
                Record::Deltas(page, deltas) => {
                    let shard = Shard::number_of(page, self.stores.len() as u32);
                    self.stores[shard].replay_deltas(page, deltas)?;
                }
                Record::State(part) => self.state.push(part),
                Record::Header(_) | Record::View(_) | Record::Commit(_) => {
                    return Err(Violation::MisplacedPiece);
                }
            }
        }
        Ok(())
    }
}

/// The slabs whose deltas go into a column.
fn slabs_in(view: &View, holding: Holding) -> Vec<SlabId> {
    let id = match holding {
        Holding::Slab(slab) => return vec![slab],
        Holding::Parity(id) => id,
    };
    let stripes = view.stripes.iter().map(|stripe| (stripe.id, &stripe.slabs));
    let mut all = stripes.chain(view.inheritances.iter().map(|it| (it.from.stripe, &it.from.slabs)));
    all.find(|&(other, _)| other == id).expect("the view names the parity").1.clone()
}
