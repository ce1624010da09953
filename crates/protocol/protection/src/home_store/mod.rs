//! One shard of what a node keeps from view to view: home pages with their undo, and parity.
//!
//! Only a home sends deltas, and only when an epoch is staged. They go to every parity that covers the page, whether that
//! is complete or [under repair](crate::repair).

mod reading;
mod redo;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_memory::{Frame, LineBytes, LineWords, PageBytes, Pool};
use spanvm_units::{Epoch, Lane, LineNumber, NodeId, PageNumber, Shape, SlabId, StripeId, View};

use self::reading::Rebuild;
use crate::code::Factor;
use crate::column::{Column, Grid, Shard};
use crate::parity::Parities;
use crate::repair::{Answer, Read, Sum, Sweep};
use crate::sinks::{Sinks, Unsent};
use crate::store::Store;
use crate::{Changes, Excerpt, Holding, Piece, Violation};

/// How many rows of discarded columns are freed in an epoch, so that a view never waits for it.
const FREED_ROWS_PER_EPOCH: usize = 8192;

/// What one home store says to the same shard on another node, about a page.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Pages of this page's shard changed like this in the epoch that is being staged.
    Changes(Changes),
    /// The same for some of its words, as records of the epoch's log.
    Words(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A parity's holder asks for the receiver's page, and those after it in its column.
    Read(Read),
    /// The sender's page, and those after it.
    Answer(Box<Answer>),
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
    /// Whether nothing is left to repair or to free. The next planned view counts on that room.
    pub is_whole: bool,
    /// How many pages its repair has read since it was last staged.
    pub read_pages: usize,
}

/// One shard of a node's lasting memory.
#[derive(Debug)]
pub struct HomeStore {
    me: NodeId,
    protect: bool,
    grid: Grid,
    pool: Arc<Pool>,
    store: Store,
    parities: Parities,
    sinks: Sinks,
    /// From when every writer has returned the oldest open epoch, until it commits.
    unsent: Option<Unsent>,
    sweep: Sweep,
    rebuilds: BTreeMap<SlabId, Rebuild>,
    /// The degraded stripes whose spare parities are here.
    degraded: Vec<StripeId>,
    discarded: Vec<Column>,
    read_pages: usize,
}

impl Message {
    /// How many bytes of pages it carries for a repair.
    pub fn repair_bytes(&self) -> u64 {
        let Self::Answer(answer) = self else { return 0 };
        answer.staged.iter().chain([&answer.committed]).map(|pages| pages.0.len() as u64).sum()
    }

    /// The lane that it must take.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Changes(_) | Self::Words(_) => Lane::Bulk,
            Self::Read(read) => read.purpose.lane(),
            Self::Answer(answer) => answer.read.purpose.lane(),
        }
    }
}

/// A home's pages.
impl HomeStore {
    /// An empty home store, which is in no view yet.
    pub fn new(me: NodeId, shape: Shape, shard: Shard, pool: Arc<Pool>) -> Self {
        let (sinks, unsent, sweep, rebuilds, read_pages, degraded, discarded) = Default::default();
        let (protect, grid) = (shape.protect, Grid { shape, shard });
        let (store, parities) = (Store::new(grid, pool.clone()), Parities::new(grid, pool.clone()));
        Self {
            me,
            protect,
            grid,
            pool,
            store,
            parities,
            sinks,
            unsent,
            sweep,
            rebuilds,
            read_pages,
            degraded,
            discarded,
        }
    }

    /// A page's frame, unless it is untouched. It may be a [pattern](Pool::pattern), so it shows the page only until that is next written.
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
        let blank = self.store.slot(page).take_if(|frame| frame.is_blank());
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

    /// The same for a page whose lines are all alike.
    pub fn take_back_repeated(&mut self, page: PageNumber, epoch: Epoch, line: LineWords) {
        self.store.fill(page, self.protect.then_some(epoch), line);
    }

    /// The same for a line.
    pub fn take_back_line(&mut self, line: LineNumber, epoch: Epoch, content: &LineBytes) {
        let frame = self.store.touch(line.page());
        self.write_line(line, frame, epoch, content);
    }

    /// The same, for a caller that has the page's frame from [`Self::frame_to_read`].
    #[inline]
    pub fn write_line(&mut self, line: LineNumber, frame: Frame, epoch: Epoch, content: &LineBytes) {
        debug_assert_eq!(Some(frame), self.frame(line.page()));
        match self.protect {
            true => self.store.overwrite_line(line, frame, epoch, content),
            false => frame.write(line.offset(), content),
        }
    }

    /// The room that an open epoch's undo takes here, which only grows.
    pub fn undo_bytes(&self, epoch: Epoch) -> usize {
        if self.protect { self.store.undo_bytes(epoch) } else { 0 }
    }

    /// A message from the same shard of another node.
    pub fn handle_message(
        &mut self,
        page: PageNumber,
        message: Message,
        out: &mut Vec<Action>,
    ) -> Result<(), Violation> {
        match message {
            Message::Changes(changes) => self.parities.stage_pages(&changes),
            Message::Words(records) => self.parities.stage_words(&records),
            Message::Read(read) => self.handle_read(page, read, out),
            Message::Answer(answer) => self.handle_answer(page, &answer, out),
        }
    }
}

/// Epochs.
impl HomeStore {
    /// Sends some of the changes of the oldest open epoch, which every writer has returned. Says whether any are left.
    pub fn stage_some(&mut self, mut piece: Piece, out: &mut Vec<Action>) -> bool {
        let unsent = self.unsent.get_or_insert_with(|| Unsent::all_of(&self.store));
        unsent.send_pages(&self.store, self.grid, &self.sinks, &mut piece, out);
        unsent.send_words(&self.store, self.grid, &self.sinks, &mut piece, out);
        !unsent.is_empty(&self.store)
    }

    /// Sends the rest of those changes.
    pub fn stage(&mut self, out: &mut Vec<Action>) -> StagedShard {
        self.stage_some(Piece::WHOLE, out);
        self.free_discarded();
        self.sweep.copy_some(&mut self.parities, self.pool.logs().is_behind());
        self.continue_sweep(out);
        let is_whole = self.sweep.is_done() && self.discarded.is_empty();
        StagedShard { is_whole, read_pages: std::mem::take(&mut self.read_pages) }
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

    /// The oldest open epoch has committed.
    pub fn commit(&mut self) {
        self.store.commit();
        self.parities.commit(self.store.committed());
        self.unsent = None;
    }

    /// Puts some of the last commit's deltas into the parity, which frees their room. Says whether any are left.
    /// Whatever needs the rest does them first.
    pub fn update_parity(&mut self, piece: Piece) -> bool {
        self.parities.update(piece)
    }
}

/// Snapshots, which are of a view in which nothing has happened.
impl HomeStore {
    /// Copies out some rows of a column, from `first_row` on, unless it is a second parity that its disk has lost.
    pub fn excerpt(&self, holding: Holding, first_row: usize) -> Option<Excerpt> {
        let column = match holding {
            Holding::Slab(slab) => self.store.slabs.get(&slab),
            Holding::Parity(stripe) => match self.parities.sums.get(&stripe) {
                Some(Sum { logged: Some(logged), .. }) => {
                    return Excerpt::of_logged(holding, logged, first_row);
                }
                sum => sum.map(|sum| &sum.column),
            },
        };
        Some(Excerpt::of(holding, column.unwrap_or(&Column::default()), first_row))
    }

    /// Makes blank parities for the excerpts of a held view.
    pub fn expect_excerpts(&mut self, held: &View) {
        for parity in held.parities_on(self.me) {
            self.parities.hold(&parity, Sum::blank(&parity, self.grid));
        }
    }

    /// Takes an excerpt back, before the first view.
    pub fn load(&mut self, excerpt: &Excerpt) -> Result<(), Violation> {
        for (row, content) in excerpt.checked_rows(self.grid.rows())? {
            match excerpt.holding {
                Holding::Slab(slab) => {
                    let column = Some(self.store.slabs.entry(slab).or_default());
                    let column =
                        column.filter(|it| it.get(*row).is_none()).ok_or(Violation::MisplacedPiece)?;
                    content.apply(column.touch(*row, &self.pool));
                }
                Holding::Parity(stripe) => {
                    let sum = self.parities.sums.get_mut(&stripe).filter(|sum| !sum.has(*row));
                    sum.ok_or(Violation::MisplacedPiece)?.add(*row, Factor::ONE, &content.0, &self.pool);
                }
            }
        }
        Ok(())
    }
}
