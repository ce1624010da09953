//! Where the changes of a home's slabs go, and the batches in which they go there.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use spanvm_planted::strikes;
use spanvm_units::{NodeId, PageNumber, SlabId, View};

use crate::column::Grid;
use crate::piece::Piece;
use crate::scratch::Scratch;
use crate::store::Store;
use crate::word_log::{RECORD_BYTES, WordChange};
use crate::{Action, Changes, Message};

/// A lane's other traffic never waits behind much more than this.
const BATCH_BYTES: usize = 32 << 10;

/// What a view says of a parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Seeded,
    /// Its holder fills it in this view.
    New,
    /// Its stripe has lost a part, so it is needed only until the view is whole.
    Degraded,
    /// It is sent no more changes.
    Dropped,
}

/// A parity that covers one of a home's slabs.
#[derive(Debug)]
struct Sink {
    holder: NodeId,
    standing: Standing,
}

#[derive(Debug, Default)]
pub(crate) struct Sinks {
    /// In the order of their holders.
    by_slab: FxHashMap<SlabId, Vec<Sink>>,
    /// For each slab and each node that reads it only for new parity, the first row that the node has yet to read.
    unread: FxHashMap<(SlabId, NodeId), usize>,
    /// The home itself, if it keeps a redo log.
    pub log: Option<NodeId>,
}

/// What an epoch that is being staged has yet to send.
#[derive(Debug)]
pub(crate) struct Unsent {
    pages: Vec<PageNumber>,
    /// A position in its log of words.
    words_from: usize,
}

impl Sinks {
    pub fn of(view: &View, home: NodeId) -> Self {
        let mut sinks = FxHashMap::<SlabId, Vec<Sink>>::default();
        let mut add = |slabs: &[SlabId], holder, standing| {
            for &slab in slabs.iter().filter(|slab| view.homes[slab.index()] == home && holder != home) {
                sinks.entry(slab).or_default().push(Sink { holder, standing });
            }
        };
        for stripe in &view.stripes {
            let standing = if stripe.seeded { Standing::Seeded } else { Standing::New };
            stripe.holders().for_each(|holder| add(&stripe.slabs, holder, standing));
        }
        for parity in view.degraded.iter().chain(view.inheritances.iter().map(|it| &it.from)) {
            add(&parity.slabs, parity.holder, Standing::Degraded);
        }
        sinks.values_mut().for_each(|sinks| sinks.sort_by_key(|sink| sink.holder));
        let reads = view.filling_reads().into_iter().filter(|(slab, _)| view.homes[slab.index()] == home);
        Self { by_slab: sinks, unread: reads.map(|read| (read, 0)).collect(), log: None }
    }

    pub fn forget(&mut self, standing: Standing) {
        let sinks = self.by_slab.values_mut().flatten().filter(|sink| sink.standing == standing);
        sinks.for_each(|sink| sink.standing = Standing::Dropped);
        // The repair is over, or its new parities are given up.
        self.unread.clear();
    }

    pub fn contains(&self, slab: SlabId, holder: NodeId) -> bool {
        self.by_slab.get(&slab).into_iter().flatten().any(|it| it.holder == holder)
    }

    pub fn handle_read(&mut self, slab: SlabId, holder: NodeId, rows: usize) {
        self.unread.entry((slab, holder)).and_modify(|unread| *unread = rows.max(*unread));
    }

    pub fn unread(&self) -> impl Iterator<Item = (SlabId, usize)> {
        self.unread.iter().map(|(&(slab, _), &row)| (slab, row))
    }

    /// A node with several parities of a slab is sent each change once, and applies it to all of them.
    fn holders(&self, slab: SlabId) -> impl Iterator<Item = NodeId> {
        let sinks = self.by_slab.get(&slab).map_or(&[][..], Vec::as_slice);
        let by_holder = sinks.chunk_by(|a, b| a.holder == b.holder);
        let holders = by_holder
            .filter_map(|same| Some(same.iter().find(|it| it.standing != Standing::Dropped)?.holder));
        holders.filter(|_| !strikes("dropped-delta", 10)).chain(self.log)
    }
}

impl Unsent {
    pub fn all_of(store: &Store) -> Self {
        Self { pages: store.oldest_undo().pages().collect(), words_from: 0 }
    }

    pub fn is_empty(&self, store: &Store) -> bool {
        self.pages.is_empty() && self.words_from == store.oldest_undo().words.bytes()
    }

    pub fn send_pages(
        &mut self,
        store: &Store,
        grid: Grid,
        sinks: &Sinks,
        piece: &mut Piece,
        out: &mut Vec<Action>,
    ) {
        let send =
            |(holder, changes)| Action::Send(holder, grid.page(SlabId(0), 0), Message::Changes(changes));
        let mut batches = BTreeMap::<NodeId, Changes>::new();
        while let Some(page) = self.pages.pop_if(|_| !piece.is_done()) {
            Scratch::with(|scratch| {
                piece.count(store.find_change(page, scratch));
                scratch.sum.condense();
                for holder in sinks.holders(grid.locate(page).0).filter(|_| !scratch.sum.is_empty()) {
                    let changes = batches.entry(holder).or_default();
                    changes.push(page, &scratch.sum);
                    if changes.0.len() >= BATCH_BYTES {
                        out.extend(batches.remove_entry(&holder).map(send));
                    }
                }
            });
        }
        out.extend(batches.into_iter().map(send));
    }

    pub fn send_words(
        &mut self,
        store: &Store,
        grid: Grid,
        sinks: &Sinks,
        piece: &mut Piece,
        out: &mut Vec<Action>,
    ) {
        let send = |(holder, records)| Action::Send(holder, grid.page(SlabId(0), 0), Message::Words(records));
        let (log, mut batches) = (&store.oldest_undo().words, FxHashMap::<NodeId, Vec<u8>>::default());
        while self.words_from < log.bytes() && !piece.is_done() {
            let records = log.records_from(self.words_from, BATCH_BYTES / RECORD_BYTES);
            for change in WordChange::all_in(&records) {
                for holder in sinks.holders(grid.locate(change.page).0) {
                    batches.entry(holder).or_default().extend_from_slice(&change.encode());
                }
            }
            out.extend(batches.drain().map(send));
            self.words_from += records.len();
            piece.count(records.len());
        }
    }
}
