//! One node's memory as of a restore point, from its log.
//!
//! A batch waits for its commit. Then its rows *replace* what their columns had, and its deltas go into every column that covers
//! their pages. So a row is nonsense until the sweep has passed it, and right from then on, however often it is swept.
//!
//! A slab is replayed as a mirror of itself, and deltas are taken as any parity's holder takes them. So nothing here knows their kinds.
//! A replay changes no segment, and may be cut short at any time. Shards share nothing, so threads may apply one batch while the next is read.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};
use std::thread;

use spanvm_memory::Pool;
use spanvm_planted::planted;
use spanvm_units::{Code, NodeId, PageNumber, Parity, SlabId, StripeId, View};

use super::sweep::{inherited, wanted};
use super::{Decoder, Link, Origin, Point, Record, Rows};
use crate::{Holding, HomeStore, Message, Shard, Violation};

/// Less is not worth starting a thread for.
const BYTES_PER_THREAD: usize = 256 << 10;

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
    /// What each store has yet to take of the last batch.
    steps: Vec<Vec<Step>>,
    step_bytes: usize,
    most_helpers: usize,
}

#[derive(Debug)]
enum Step {
    Rows(StripeId, Rows),
    Deltas(PageNumber, Message),
}

struct Batch {
    /// Those that have begun since the commit before.
    views: Vec<Arc<View>>,
    records: Vec<Record>,
    point: Point,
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
        let (segments, view, columns, state, step_bytes, most_helpers) = Default::default();
        let steps = (0..shards).map(|_| Vec::new()).collect();
        Self { origin, segments, stores, view, columns, state, steps, step_bytes, most_helpers }
    }

    /// Lets it use so many threads, and not only its caller's.
    pub fn use_threads(&mut self, threads: usize) {
        self.most_helpers = threads.min(self.stores.len()).saturating_sub(1);
    }

    /// The segment that it needs next, unless it has had all.
    pub fn next_segment(&self) -> Option<Link> {
        self.origin.links.get(self.segments).copied()
    }

    /// Replays that segment. Its last batch may be left for the next call.
    pub fn handle_segment(&mut self, bytes: impl Read) -> Result<(), ReplayError> {
        let link = self.next_segment().expect("a segment is needed");
        let mut records = Decoder::new(bytes);
        let (node, mut first_view) = match records.read()? {
            Some(Record::Header(header)) if header.segment == link.segment => {
                (header.node, Some(header.view))
            }
            _ => return Err(ReplayError::CutShort(link)),
        };
        loop {
            let batch =
                self.apply_while(|| Batch::read(&mut records))??.ok_or(ReplayError::CutShort(link))?;
            first_view.take().into_iter().chain(batch.views).for_each(|view| self.enter_view(view, node));
            self.deal_out(batch.records)?;
            if batch.point == link.point {
                self.segments += 1;
                if self.next_segment().is_none() {
                    self.apply_while(|| ())?;
                }
                return Ok(());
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
            let parity = Parity {
                stripe: name,
                slabs: slabs_in(&view, holding),
                holder: node,
                code: Code::Xor,
                gaps: 0,
            };
            parities.push((self.columns.get(&holding).copied(), parity));
        }
        self.stores.iter_mut().for_each(|store| store.lay_out_replay(&parities));
        (self.view, self.columns) = (Some(view), names);
    }

    fn deal_out(&mut self, mut records: Vec<Record>) -> Result<(), Violation> {
        // A shard may have received deltas before it was swept.
        if !planted("rows-after-deltas") {
            records.sort_by_key(|record| !matches!(record, Record::Rows(_)));
        }
        self.state.clear();
        for record in records {
            let bytes = record.bytes();
            let (shard, step) = match record {
                Record::Rows(rows) => {
                    let name = *self.columns.get(&rows.holding).ok_or(Violation::MisplacedPiece)?;
                    (rows.shard as usize, Step::Rows(name, rows))
                }
                Record::Deltas(page, deltas) => {
                    (Shard::number_of(page, self.stores.len() as u32), Step::Deltas(page, deltas))
                }
                Record::State(part) => {
                    self.state.push(part);
                    continue;
                }
                Record::Header(_) | Record::View(_) | Record::Commit(_) | Record::Lapsed(_) => {
                    return Err(Violation::MisplacedPiece);
                }
            };
            self.steps.get_mut(shard).ok_or(Violation::MisplacedPiece)?.push(step);
            self.step_bytes += bytes;
        }
        Ok(())
    }

    /// Takes the steps that have been dealt out. Other threads begin on them while this one does something else.
    fn apply_while<R>(&mut self, meanwhile: impl FnOnce() -> R) -> Result<R, Violation> {
        let helpers = (std::mem::take(&mut self.step_bytes) / BYTES_PER_THREAD).min(self.most_helpers);
        let shards = Mutex::new(self.stores.iter_mut().zip(&mut self.steps));
        let next_shard = || shards.lock().expect("a panic ends the process").next();
        let apply = || {
            std::iter::from_fn(next_shard).try_for_each(|(store, steps)| {
                steps.drain(..).try_for_each(|step| match step {
                    Step::Rows(name, rows) => store.replay_rows(name, &rows),
                    Step::Deltas(page, deltas) => store.replay_deltas(page, deltas),
                })
            })
        };
        thread::scope(|scope| {
            // If the host refuses a thread, the others do its part.
            let spawn = |_| thread::Builder::new().spawn_scoped(scope, apply).ok();
            let (helpers, result) = (Vec::from_iter((0..helpers).filter_map(spawn)), meanwhile());
            apply()?;
            helpers.into_iter().try_for_each(|helper| helper.join().expect("a panic ends the process"))?;
            Ok(result)
        })
    }
}

impl Batch {
    /// The next one that has committed, unless the segment ends first.
    fn read(segment: &mut Decoder<impl Read>) -> io::Result<Option<Self>> {
        let (mut views, mut records) = (Vec::new(), Vec::new());
        while let Some(record) = segment.read()? {
            match record {
                Record::View(view) => {
                    records.retain(|_| planted("replayed-void-batch"));
                    views.push(view);
                }
                Record::Commit(commit) => return Ok(Some(Self { views, records, point: commit.point })),
                Record::Lapsed(_) => {}
                record => records.push(record),
            }
        }
        Ok(None)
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
