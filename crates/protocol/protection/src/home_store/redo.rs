//! A home store's two sides of the [redo log](crate::redo): it is swept into one, and replayed from one.

use std::collections::BTreeMap;

use spanvm_memory::Frame;
use spanvm_planted::planted;
use spanvm_units::{PageNumber, Parity, SlabId, StripeId, View};

use super::{HomeStore, Message};
use crate::code::Factor;
use crate::redo::{Request, Rows, Swept};
use crate::repair::Sum;
use crate::{Changes, Holding, Piece, Violation};

impl Message {
    /// Whether it is a part of an epoch's changes, and not of a repair.
    pub fn is_deltas(&self) -> bool {
        !matches!(self, Self::Read(_) | Self::Answer(_))
    }
}

/// Being logged.
impl HomeStore {
    /// For the rest of the view, sends each of its deltas to its own node too.
    pub fn log_changes(&mut self) {
        self.sinks.log = Some(self.me);
    }

    /// Copies out some rows as of the last commit, once every writer has returned the epoch after it.
    pub fn sweep(&mut self, Request { holding, first, most_bytes }: Request) -> Swept {
        self.parities.update(Piece::WHOLE);
        assert_eq!(self.parities.committed, self.store.committed(), "slabs and parities are of one commit");
        let (mut content, mut end) = (Changes::default(), first);
        let has_room = |content: &Changes, end| end < self.grid.rows() && content.0.len() < most_bytes;
        match holding {
            Holding::Slab(slab) => {
                while has_room(&content, end) && !self.is_lost(self.grid.page(slab, end)) {
                    match self.grid.page(slab, end) {
                        page if self.store.is_untouched(page) => {}
                        page if planted("swept-uncommitted") => self.store.push_staged(page, &mut content),
                        page => self.store.push_committed(page, &mut content),
                    }
                    end += 1;
                }
            }
            Holding::Parity(stripe) => {
                let Some(sum) = self.parities.sums.get(&stripe) else { return Swept::Gone };
                while has_room(&content, end) && (sum.is_complete() || planted("half-summed-row")) {
                    let page = self.grid.page(SlabId(0), end);
                    if let Some(frame) = sum.column.get(end)
                        && !content.push_if_full(page, frame)
                    {
                        content.push_frame(page, frame);
                    }
                    end += 1;
                }
            }
        }
        if end == first {
            return Swept::NotYet;
        }
        Swept::Rows(
            Rows { shard: self.grid.shard.number, holding, first, end, content },
            end == self.grid.rows(),
        )
    }
}

/// Being checked.
impl HomeStore {
    /// The frame of a parity in RAM that a page is a term of, unless it is untouched.
    pub fn parity_frame(&self, stripe: StripeId, page: PageNumber) -> Option<Frame> {
        self.parities.sums.get(&stripe)?.column.get(self.grid.locate(page).1)
    }
}

/// Being replayed, during which every column is a parity.
impl HomeStore {
    /// Holds these parities from now on, each with the content of an earlier one, or blank.
    pub(crate) fn lay_out_replay(&mut self, parities: &[(Option<StripeId>, Parity)]) {
        let mut before = self.parities.leave_view(self.parities.committed);
        // A second parity is not replayed, but its deltas came in the same messages.
        self.parities.expect_any((0..self.grid.shape.slabs()).map(SlabId));
        for (earlier, parity) in parities {
            let mut sum = Sum::blank(parity, self.grid);
            sum.column = earlier.and_then(|it| before.remove(&it)).map(|it| it.column).unwrap_or_default();
            self.parities.hold(parity, sum);
        }
        self.free_now(before.into_values());
    }

    pub(crate) fn replay_rows(&mut self, name: StripeId, rows: &Rows) -> Result<(), Violation> {
        rows.content.check()?;
        let (range, row_of) = (rows.first..rows.end, |page| self.grid.locate(page).1);
        if rows.end > self.grid.rows()
            || !rows.content.records().all(|(page, _)| range.contains(&row_of(page)))
        {
            return Err(Violation::MisplacedPiece);
        }
        let sum = self.parities.sums.get_mut(&name).expect("the replay has laid the column out");
        for row in rows.first..rows.end.min(sum.rows_from(0)) {
            sum.column.slot(row).take().into_iter().for_each(|frame| self.pool.free(frame));
        }
        for (page, content) in rows.content.records() {
            sum.add(row_of(page), Factor::ONE, content, &self.pool);
        }
        Ok(())
    }

    pub(crate) fn replay_deltas(&mut self, page: PageNumber, deltas: Message) -> Result<(), Violation> {
        if !deltas.is_deltas() {
            return Err(Violation::MalformedDelta);
        }
        self.handle_message(page, deltas, &mut Vec::new())?;
        self.parities.put_in_at_once();
        Ok(())
    }

    /// Keeps what a held view gives to this node, from among the columns that are whole.
    pub(crate) fn end_replay(&mut self, columns: &BTreeMap<Holding, StripeId>, held: &View) {
        let (me, mut replayed) = (self.me, self.parities.leave_view(self.parities.committed));
        let mut take = |holding| Some(replayed.remove(columns.get(&holding)?)?.column);
        for holding in Holding::all_of(held, me) {
            if let Holding::Slab(slab) = holding {
                self.store.slabs.extend(take(holding).map(|column| (slab, column)));
            }
        }
        let seeded = held.stripes.iter().filter(|it| it.seeded).flat_map(|stripe| stripe.parities());
        for parity in seeded.chain(held.inheritances.iter().map(|it| it.from.clone())) {
            if parity.holder == me {
                let mut sum = Sum::blank(&parity, self.grid);
                sum.column =
                    take(Holding::Parity(parity.stripe)).expect("the held view has only logged parity");
                self.parities.hold(&parity, sum);
            }
        }
        self.free_now(replayed.into_values());
    }

    fn free_now(&self, sums: impl Iterator<Item = Sum>) {
        sums.for_each(|mut sum| _ = sum.column.free_some(usize::MAX, &self.pool));
    }
}
