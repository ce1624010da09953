//! One shard of what a node keeps from view to view: home pages with their undo, and parity.
//!
//! Only a home sends deltas, and only when an epoch is staged. A new stripe is *seeded* a little in each
//! epoch: rows before its cursor send deltas, and a row sends its whole content as the cursor passes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use spanvm_memory::{Frame, LineBytes, PageBytes, Pool};
use spanvm_planted::strikes;
use spanvm_units::{Epoch, Inheritance, Lane, LineNumber, NodeId, PageNumber, Shape, SlabId, StripeId, View};

use crate::column::{Column, Shard};
use crate::parity::Parities;
use crate::rebuild::{Debt, Rebuild};
use crate::scratch::Scratch;
use crate::store::Store;
use crate::{Changes, Delta, Excerpt, Holding, Piece, Violation};

/// How many rows of discarded columns are freed in an epoch, so that a view never waits for it.
const FREED_ROWS_PER_EPOCH: usize = 8192;
const SEEDED: usize = usize::MAX;

/// What one home store says to the same shard on another node, about a page.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Pages of this page's shard changed like this in the epoch that is being staged.
    Changes(Changes),
    /// The sender's page has this content, which the stripe's parity does not have yet.
    Seed(StripeId, Delta),
    /// The rebuild target of a lost slab asks for the receiver's page.
    Contribute(SlabId),
    /// Something to XOR out of the receiver's lost page.
    Contribution(Delta),
    /// The rebuild target of a lost slab needs no more from the column that the receiver's page is in.
    Rebuilt(SlabId),
}

/// What a home store needs done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a message about a page.
    Send(NodeId, PageNumber, Message),
    /// A lost page is back, and its requests can be served.
    Found(PageNumber),
}

/// How the staging of a shard went.
#[derive(Clone, Copy, Debug)]
pub struct StagedShard {
    /// Whether nothing is lost, and nothing is left to seed.
    pub is_whole: bool,
    /// How many seeds it has sent.
    pub seeds: usize,
}

/// One shard of a node's lasting memory.
#[derive(Debug)]
pub struct HomeStore {
    me: NodeId,
    protect: bool,
    pool: Arc<Pool>,
    store: Store,
    parities: Parities,
    /// Where the changes of each of our slabs go.
    sinks: BTreeMap<SlabId, Vec<Sink>>,
    rebuilds: BTreeMap<SlabId, Rebuild>,
    /// Whether only pages that are demanded are rebuilt.
    is_background_held: bool,
    /// Whether nothing may be seeded yet, since a holder may not have the room.
    is_seeding_held: bool,
    debts: FxHashMap<SlabId, Vec<Debt>>,
    discarded: Vec<Column>,
    /// While an epoch is half staged, the pages whose changes have yet to be sent.
    unstaged: Option<Vec<PageNumber>>,
}

#[derive(Debug)]
struct Sink {
    stripe: StripeId,
    holder: NodeId,
    /// The first row that the parity does not cover.
    cursor: usize,
}

/// For each holder, the changes that are about to be sent, and one of their pages.
type Batches = BTreeMap<NodeId, (PageNumber, Changes)>;

impl Message {
    /// Rebuilding has vCPUs waiting for it; parity can take its time.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Changes(_) | Self::Seed(..) => Lane::Bulk,
            Self::Contribute(_) | Self::Contribution(_) | Self::Rebuilt(_) => Lane::Pages,
        }
    }
}

/// A home's pages.
impl HomeStore {
    /// An empty home store, which is in no view yet.
    pub fn new(me: NodeId, shape: Shape, shard: Shard, pool: Arc<Pool>) -> Self {
        let (sinks, rebuilds, is_background_held, debts, discarded, unstaged) = Default::default();
        let (store, parities) = (Store::new(shape, shard, pool.clone()), Parities::new(pool.clone()));
        Self {
            me,
            protect: shape.protect,
            pool,
            store,
            parities,
            sinks,
            rebuilds,
            is_background_held,
            is_seeding_held: false,
            debts,
            discarded,
            unstaged,
        }
    }

    /// A page's frame, unless it is untouched.
    pub fn frame(&self, page: PageNumber) -> Option<Frame> {
        self.store.frame(page)
    }

    /// A page's frame, to be read.
    pub fn frame_to_read(&mut self, page: PageNumber) -> Frame {
        self.store.touch(page)
    }

    /// A page's frame, to take writes in place that belong to an open epoch. Its undo is a whole page.
    pub fn frame_to_write(&mut self, page: PageNumber, epoch: Epoch) -> Frame {
        if self.protect {
            self.store.keep_snapshot(page, epoch);
        }
        self.store.touch(page)
    }

    /// Frees a page's frame if it holds only zeros, and says whether it did. This node must not hold the page.
    pub fn shed_if_blank(&mut self, page: PageNumber) -> bool {
        // Seeding finds pages by their frames, and sends them as the epoch that is being staged left them.
        let may_be_seeded = self.store.has_later_undo(page);
        let blank = self.store.slot(page).take_if(|frame| !may_be_seeded && frame.is_blank());
        blank.map(|frame| self.pool.free(frame)).is_some()
    }

    /// A peer says that it has written something in an epoch, which must not have committed.
    pub fn check_open(&self, epoch: Epoch) -> Result<(), Violation> {
        if self.protect && self.store.is_committed(epoch) {
            Err(Violation::ImpossibleEpoch(epoch))
        } else {
            Ok(())
        }
    }

    /// Takes back a page that was written elsewhere in an open epoch. Its undo is only what has changed.
    pub fn take_back(&mut self, page: PageNumber, epoch: Epoch, content: &PageBytes) {
        match self.protect {
            true => self.store.overwrite(page, epoch, content),
            false => self.store.touch(page).write(0, content),
        }
    }

    /// The same for a line.
    pub fn take_back_line(&mut self, line: LineNumber, epoch: Epoch, content: &LineBytes) {
        match self.protect {
            true => self.store.overwrite_line(line, epoch, content),
            false => self.store.touch(line.page()).write(line.offset(), content),
        }
    }

    /// The room that an open epoch's undo takes here, which only grows.
    pub fn undo_bytes(&self, epoch: Epoch) -> usize {
        if self.protect { self.store.undo_bytes(epoch) } else { 0 }
    }

    /// Whether a page must be rebuilt before it is used.
    pub fn is_lost(&self, page: PageNumber) -> bool {
        let (slab, row) = self.store.locate(page);
        self.rebuilds.get(&slab).is_some_and(|rebuild| rebuild.is_lost(row))
    }

    /// Rebuilds a lost page ahead of the others. [`Action::Found`] follows.
    pub fn demand(&mut self, page: PageNumber, out: &mut Vec<Action>) {
        let (slab, row) = self.store.locate(page);
        self.rebuilds.get_mut(&slab).expect("only a lost page is demanded").demand(row);
        self.continue_rebuild(slab, out);
    }

    /// A message from the same shard of another node.
    pub fn handle_message(
        &mut self,
        page: PageNumber,
        message: Message,
        out: &mut Vec<Action>,
    ) -> Result<(), Violation> {
        let (slab, row) = self.store.locate(page);
        match message {
            Message::Changes(changes) => changes.try_for_each(|(stripe, page, delta)| {
                self.parities.stage(stripe, self.store.locate(page).1, delta)
            })?,
            Message::Seed(stripe, content) => {
                content.check().and_then(|()| self.parities.seed(stripe, row, &content))?
            }
            Message::Contribute(lost) => contribute(&self.store, &mut self.debts, page, Some(lost), out),
            Message::Contribution(content) => {
                content.check().map(|()| self.take_contribution(page, &content, out))?
            }
            Message::Rebuilt(lost) => self.debts.entry(slab).or_default().retain(|debt| debt.lost != lost),
        }
        Ok(())
    }
}

/// Epochs.
impl HomeStore {
    /// Sends some of the changes of the oldest open epoch, which every writer has returned. Says whether any are left.
    pub fn stage_some(&mut self, piece: Piece, out: &mut Vec<Action>) -> bool {
        let mut pages = self.unstaged.take().unwrap_or_else(|| self.store.changed_pages().collect());
        self.send_changes(&mut pages, piece, out);
        !self.unstaged.insert(pages).is_empty()
    }

    /// Sends the rest of those changes, and up to `seeds` seeds.
    /// Says whether this shard is *whole*: nothing is lost, and nothing is left to seed or to free. The next planned
    /// view counts on that room.
    pub fn stage(&mut self, seeds: usize, out: &mut Vec<Action>) -> bool {
        self.stage_some(Piece::WHOLE, out);
        self.unstaged = None;
        self.free_discarded();
        if !self.is_seeding_held {
            self.seed(seeds, out);
        }
        let is_seeded = self.sinks.values().flatten().all(|sink| sink.cursor == SEEDED);
        is_seeded && self.rebuilds.is_empty() && self.discarded.is_empty()
    }

    fn free_discarded(&mut self) {
        let mut rows = FREED_ROWS_PER_EPOCH;
        while let Some(column) = self.discarded.last_mut().filter(|_| rows > 0) {
            let freed = rows.min(column.rows_from(0));
            if !column.free_some(freed, &self.pool) {
                self.discarded.pop();
            }
            rows -= freed;
        }
    }

    fn send_changes(&mut self, pages: &mut Vec<PageNumber>, mut piece: Piece, out: &mut Vec<Action>) {
        let mut batches = Batches::new();
        while let Some(page) = pages.pop_if(|_| !piece.is_done()) {
            contribute(&self.store, &mut self.debts, page, None, out);
            Scratch::with(|scratch| {
                piece.count(self.store.find_change(page, scratch));
                self.send_change(page, &scratch.sum, &mut batches, out);
            });
        }
        out.extend(batches.into_iter().map(send_batch));
    }

    fn send_change(&self, page: PageNumber, change: &Delta, batches: &mut Batches, out: &mut Vec<Action>) {
        let (slab, row) = self.store.locate(page);
        let sinks = self.sinks.get(&slab).filter(|_| !change.is_empty()).into_iter().flatten();
        for sink in sinks.filter(|sink| row < sink.cursor && !strikes("dropped-delta", 10)) {
            let (_, changes) = batches.entry(sink.holder).or_insert_with(|| (page, Changes::default()));
            changes.push(sink.stripe, page, change);
            if changes.is_full() {
                out.extend(batches.remove_entry(&sink.holder).map(send_batch));
            }
        }
    }

    /// Each shard begins at another slab. Or else all homes would seed one stripe, over its holder's one link.
    fn seed(&mut self, mut quota: usize, out: &mut Vec<Action>) {
        let mut slabs: Vec<_> = self.sinks.iter_mut().collect();
        let first = slabs.len() * self.store.shard.number as usize / self.store.shard.count as usize;
        slabs.rotate_left(first);
        for (&slab, sinks) in slabs.into_iter().filter(|(slab, _)| !self.rebuilds.contains_key(slab)) {
            for sink in sinks {
                while let Some(row) =
                    self.store.slabs.get(&slab).and_then(|column| column.next_from(sink.cursor))
                {
                    let Some(left) = quota.checked_sub(1) else { return };
                    let page = self.store.page(slab, row);
                    let content = self.store.staged_version(page);
                    if !content.is_empty() {
                        out.push(Action::Send(sink.holder, page, Message::Seed(sink.stripe, content)));
                    }
                    (quota, sink.cursor) = (left, row + 1);
                }
                sink.cursor = SEEDED;
            }
        }
    }

    /// The oldest open epoch has committed.
    pub fn commit(&mut self) {
        self.store.commit();
        self.parities.commit();
    }

    /// Puts some of the last commit's deltas into the parity, which frees their room. Says whether any are left.
    /// Whatever needs the rest does them first.
    pub fn update_parity(&mut self, piece: Piece) -> bool {
        self.parities.update(piece)
    }
}

/// Snapshots, which are of a view in which nothing has happened.
impl HomeStore {
    /// Copies out some rows of a column, from `first_row` on.
    pub fn excerpt(&self, holding: Holding, first_row: usize) -> Excerpt {
        let column = match holding {
            Holding::Slab(slab) => self.store.slabs.get(&slab),
            Holding::Parity(stripe) => self.parities.stripes.get(&stripe),
        };
        Excerpt::of(holding, column.unwrap_or(&Column::default()), first_row)
    }

    /// Takes an excerpt back, before the first view. Every parity needs one, even if it is empty.
    pub fn load(&mut self, excerpt: &Excerpt) -> Result<(), Violation> {
        let rows = self.store.rows();
        let column = match excerpt.holding {
            Holding::Slab(slab) => self.store.slabs.entry(slab).or_default(),
            Holding::Parity(stripe) => self.parities.stripes.entry(stripe).or_default(),
        };
        excerpt.put_in(column, rows, &self.pool)
    }
}

/// Views, and rebuilding.
impl HomeStore {
    /// Goes back to the last commit, and takes up what a view gives to this node. No TLB may have a frame.
    pub fn enter_view(&mut self, view: &View, out: &mut Vec<Action>) {
        assert!(self.rebuilds.is_empty(), "view {} came in the midst of a rebuild", view.id);
        self.store.roll_back(view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch));
        self.parities.roll_back();
        self.debts.clear();
        self.unstaged = None;
        view.inheritances.iter().for_each(|inheritance| self.inherit(view, inheritance));

        let moved = self.store.slabs.extract_if(|slab, _| view.homes[slab.index()] != self.me);
        self.discarded.extend(moved.map(|(_, column)| column));
        self.enter_stripes(view);
        self.continue_background_rebuild(out);
    }

    /// From now on, rebuilds only the pages that are demanded.
    pub fn hold_background_rebuild(&mut self) {
        self.is_background_held = true;
    }

    /// Goes on to rebuild all the others.
    pub fn resume_background_rebuild(&mut self, out: &mut Vec<Action>) {
        self.is_background_held = false;
        self.continue_background_rebuild(out);
    }

    /// Says whether new stripes must stay empty for now. Their holders are then sent neither seeds nor deltas.
    pub fn hold_seeding(&mut self, is_held: bool) {
        self.is_seeding_held = is_held;
    }

    /// Forgets the new stripes, whose seeding has been held since the view began.
    pub fn drop_unseeded(&mut self) {
        assert!(self.is_seeding_held, "a stripe is given up only while it is empty");
        self.sinks.values_mut().for_each(|sinks| sinks.retain(|sink| sink.cursor == SEEDED));
    }

    /// The most rows that are still to be rebuilt or seeded, for showing progress.
    pub fn rows_left(&self) -> usize {
        let sinks = self.sinks.iter().filter(|(slab, _)| !self.rebuilds.contains_key(slab));
        let columns = sinks.filter_map(|(slab, sinks)| Some((self.store.slabs.get(slab)?, sinks)));
        let unseeded =
            columns.flat_map(|(column, sinks)| sinks.iter().map(|sink| column.rows_from(sink.cursor)));
        unseeded.chain(self.rebuilds.values().map(Rebuild::rows_left)).sum()
    }

    fn inherit(&mut self, view: &View, Inheritance { slab: lost, from }: &Inheritance) {
        let others =
            from.slabs.iter().filter(|&slab| slab != lost).map(|&slab| (slab, view.homes[slab.index()]));
        if from.holder != self.me {
            for (slab, _) in others.filter(|&(_, home)| home == self.me) {
                self.debts.entry(slab).or_default().push(Debt::new(*lost, from.holder));
            }
            return;
        }
        let parity = self.parities.stripes.remove(&from.id).expect("a rebuild target holds the parity");
        if from.slabs.len() == 1 {
            self.store.slabs.insert(*lost, parity);
        } else {
            self.rebuilds.insert(*lost, Rebuild::new(parity, others.collect()));
        }
    }

    fn enter_stripes(&mut self, view: &View) {
        let mut before = std::mem::take(&mut self.parities.stripes);
        self.sinks.clear();
        for stripe in &view.stripes {
            if stripe.holder == self.me {
                let kept = if stripe.seeded { before.remove(&stripe.id) } else { None };
                assert!(
                    kept.is_some() || !stripe.seeded || view.resume.is_none(),
                    "stripe {} is gone",
                    stripe.id
                );
                self.parities.stripes.insert(stripe.id, kept.unwrap_or_default());
            }
            for &slab in stripe.slabs.iter().filter(|slab| view.homes[slab.index()] == self.me) {
                let cursor = if stripe.seeded { SEEDED } else { 0 };
                self.sinks.entry(slab).or_default().push(Sink {
                    stripe: stripe.id,
                    holder: stripe.holder,
                    cursor,
                });
            }
        }
        self.discarded.extend(before.into_values());
    }

    fn take_contribution(&mut self, page: PageNumber, content: &Delta, out: &mut Vec<Action>) {
        let (slab, row) = self.store.locate(page);
        let rebuild = self.rebuilds.get_mut(&slab);
        if let Some(frame) = rebuild.and_then(|rebuild| rebuild.handle_contribution(row, content)) {
            *self.store.slot(page) = Some(frame);
            out.push(Action::Found(page));
            self.continue_rebuild(slab, out);
        }
    }

    fn continue_rebuild(&mut self, slab: SlabId, out: &mut Vec<Action>) {
        let rebuild = self.rebuilds.get_mut(&slab).expect("the slab is being rebuilt");
        while let Some(row) = rebuild.ask_demanded() {
            tell_contributors(&self.store, rebuild, row, &Message::Contribute(slab), out);
        }
        self.continue_background_rebuild(out);
    }

    /// Asks for one more page, unless any is being asked for, so that it yields to pages that vCPUs need.
    fn continue_background_rebuild(&mut self, out: &mut Vec<Action>) {
        if self.is_background_held || self.rebuilds.values().any(Rebuild::is_asking) {
            return;
        }
        while let Some(mut first) = self.rebuilds.first_entry() {
            let slab = *first.key();
            if let Some(row) = first.get_mut().ask_next() {
                return tell_contributors(&self.store, first.get(), row, &Message::Contribute(slab), out);
            }
            tell_contributors(&self.store, &first.remove(), 0, &Message::Rebuilt(slab), out);
        }
    }
}

fn send_batch((holder, (page, changes)): (NodeId, (PageNumber, Changes))) -> Action {
    Action::Send(holder, page, Message::Changes(changes))
}

fn tell_contributors(store: &Store, rebuild: &Rebuild, row: usize, message: &Message, out: &mut Vec<Action>) {
    let send = |&(slab, home)| Action::Send(home, store.page(slab, row), message.clone());
    out.extend(rebuild.contributors.iter().map(send));
}

/// Sends a page to the rebuild target of `only`, or to all targets, unless they have had it. A page that is still owed has
/// not been staged in this view, so its committed version is the one that the view started with.
fn contribute(
    store: &Store,
    debts: &mut FxHashMap<SlabId, Vec<Debt>>,
    page: PageNumber,
    only: Option<SlabId>,
    out: &mut Vec<Action>,
) {
    let (slab, row) = store.locate(page);
    for debt in debts.get_mut(&slab).into_iter().flatten() {
        if only.is_none_or(|lost| lost == debt.lost) && debt.pay(row) {
            let content = store.committed_version(page);
            out.push(Action::Send(debt.target, store.page(debt.lost, row), Message::Contribution(content)));
        }
    }
}
