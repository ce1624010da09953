//! Where the changes of a home's slabs go, and the batches in which they go there.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use spanvm_planted::strikes;
use spanvm_units::{NodeId, PageNumber, SlabId, StripeId, View};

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
    stripe: StripeId,
    standing: Standing,
    /// How many rows its holder has read.
    read_rows: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Sinks {
    /// In the order of their holders.
    by_slab: FxHashMap<SlabId, Vec<Sink>>,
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
        let mut add = |stripe, slabs: &[SlabId], holder, standing| {
            for &slab in slabs.iter().filter(|slab| view.homes[slab.index()] == home && holder != home) {
                sinks.entry(slab).or_default().push(Sink { holder, stripe, standing, read_rows: 0 });
            }
        };
        for stripe in &view.stripes {
            let standing = if stripe.seeded { Standing::Seeded } else { Standing::New };
            stripe.holders().for_each(|holder| add(stripe.id, &stripe.slabs, holder, standing));
        }
        for parity in view.degraded.iter().chain(view.inheritances.iter().map(|it| &it.from)) {
            add(parity.stripe, &parity.slabs, parity.holder, Standing::Degraded);
        }
        sinks.values_mut().for_each(|sinks| sinks.sort_by_key(|sink| sink.holder));
        Self { by_slab: sinks, log: None }
    }

    pub fn forget(&mut self, standing: Standing) {
        let sinks = self.by_slab.values_mut().flatten().filter(|sink| sink.standing == standing);
        sinks.for_each(|sink| sink.standing = Standing::Dropped);
    }

    pub fn contains(&self, slab: SlabId, stripe: StripeId, holder: NodeId) -> bool {
        self.by_slab.get(&slab).into_iter().flatten().any(|it| (it.stripe, it.holder) == (stripe, holder))
    }

    pub fn handle_read(&mut self, slab: SlabId, stripe: StripeId, holder: NodeId, rows: usize) {
        let sinks = self.by_slab.get_mut(&slab).into_iter().flatten();
        sinks.filter(|it| (it.stripe, it.holder) == (stripe, holder)).for_each(|sink| sink.read_rows = rows);
    }

    /// For each new parity of each slab, the first row that its holder has yet to read.
    pub fn unread(&self) -> impl Iterator<Item = (SlabId, usize)> {
        let all = self.by_slab.iter().flat_map(|(&slab, sinks)| sinks.iter().map(move |sink| (slab, sink)));
        all.filter(|(_, sink)| sink.standing == Standing::New).map(|(slab, sink)| (slab, sink.read_rows))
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
