//! A replica's side of replication: it carries out orders on its own copy.
//!
//! A copy changes in a view only after that view is on record, so no write is ever confirmed without a durable
//! trace of which copies missed it. A copy that fails while it is being filled is abandoned, since the log
//! will give it up. A copy that has failed to sync is never synced or read again: the host may have
//! dropped the pages that it could not write, and would report success with the old content. A sync that only lacks room loses
//! nothing, since the [storage](Storage::sync) keeps those writes. The copy then takes no change until that sync has succeeded.
//!
//! A sealed copy counts only while recovery would find it. So its files are looked for after each change, and at each scrub.
//! One that cannot put them back takes no change either, so that it can be [rescued](crate::Rescue) as it is.

use std::io;

use spanvm_board::MAX_PENDING_DISK_BYTES;
use spanvm_protection::redo::Point;
use spanvm_units::{NodeId, Replica};

use crate::cursor::Cursor;
use crate::layout::lacks_room;
use crate::message::{Order, Outcome};
use crate::{Catalog, Damage, Edit, Extent, RunId, Seal, Span, Stamp, Storage, ViewRecord};

pub(crate) struct Keeper<S> {
    pub me: NodeId,
    pub view: ViewRecord,
    pub storage: S,
    /// Whether the open copy is complete, and so gets every change of this view.
    sealed: bool,
    /// Whether a copy has been begun, and neither sealed nor abandoned.
    filling: bool,
    /// The run, once this node has been asked to record a view of it.
    run: Option<RunId>,
    view_recorded: bool,
    sync_failure: Option<String>,
    /// Whether the last sync lacked room.
    owes_sync: bool,
    /// Whether an edit has been ordered in this life. Even if it failed here, another copy's blocks may bring it.
    is_edited: bool,
    /// The latest that the primaries have sent.
    stamp: Stamp,
    /// The last damage that was found, until someone takes it to be mended.
    damage: Option<Span>,
    scrubbed: Cursor,
}

impl<S: Storage> Keeper<S> {
    pub fn new(me: NodeId, storage: S) -> Self {
        let (view, sealed, filling, run, view_recorded, sync_failure, stamp, damage, scrubbed) =
            Default::default();
        Self {
            me,
            view,
            storage,
            sealed,
            filling,
            run,
            view_recorded,
            sync_failure,
            owes_sync: false,
            is_edited: false,
            stamp,
            damage,
            scrubbed,
        }
    }

    pub fn enter_view(&mut self, view: ViewRecord) {
        self.abandon_fill();
        self.sealed = view.replica(self.me).is_some_and(|replica| replica.seeded);
        self.view = view;
        self.view_recorded = false;
    }

    /// Takes the replicas that the log has left in this view. If they are fewer, the view must be recorded again.
    pub fn keep_replicas(&mut self, replicas: &[Replica]) {
        self.view_recorded &= replicas.len() == self.view.replicas.len();
        self.view.replicas = replicas.to_vec();
        if !self.is_replica() {
            self.abandon_fill();
            self.sealed = false;
        }
    }

    /// Frees the room of stale copies, which a full disk needs even to record the view. They stay while another
    /// node's copy is the only one, until a fill needs their room.
    pub fn free_stale_copies(&mut self, run: RunId) {
        if !self.sealed && !self.filling && self.view.has_enough_copies() {
            self.storage.free_copies(run);
        }
    }

    pub fn is_replica(&self) -> bool {
        self.view.replica(self.me).is_some()
    }

    /// Whether this node has all that the view asks of it.
    pub fn is_whole(&self) -> bool {
        self.sealed || !self.is_replica()
    }

    pub fn witness(&mut self, run: RunId) -> io::Result<()> {
        self.run = Some(run);
        if !self.view_recorded {
            self.storage.record_view(run, &self.view)?;
            self.view_recorded = true;
        }
        Ok(())
    }

    /// A failure leaves the old record in its place.
    pub fn record_again(&mut self) -> io::Result<()> {
        self.run.map_or(Ok(()), |run| self.storage.record_view(run, &self.view))
    }

    pub fn carry_out(&mut self, order: &Order) -> Outcome {
        self.is_edited |= matches!(order, Order::Change { edits, .. } if !edits.is_empty());
        self.try_order(order).map_err(|error| {
            self.note_damage(&error);
            self.abandon_fill();
            error.into()
        })
    }

    /// Makes every change that this copy has had survive a loss of power.
    pub fn sync_all(&mut self) -> io::Result<()> {
        self.catalog()?;
        self.sync(self.stamp)?;
        self.restore()
    }

    pub fn read(&mut self, span: Span) -> io::Result<Vec<u8>> {
        self.try_read(span).inspect_err(|error| self.note_damage(error))
    }

    /// Reads what another copy has lost. Damage here is not taken to be mended, since that copy cannot.
    pub fn read_for_peer(&mut self, span: Span) -> Result<Vec<u8>, String> {
        if !self.sealed || span.bytes > MAX_PENDING_DISK_BYTES as u64 {
            return Err("it has no such blocks to give".into());
        }
        self.try_read(span).map_err(|error| error.to_string())
    }

    /// Checks the next chunk of a sealed copy, so that damage is found while another copy can still mend it.
    /// Only a failure that is not damage is returned.
    pub fn scrub(&mut self) -> io::Result<()> {
        if !self.can_scrub() {
            return Ok(());
        }
        self.restore()?;
        let mut cursor = std::mem::take(&mut self.scrubbed);
        let Some(span) = cursor.next_chunk(self)? else { return Ok(()) };
        let error = self.read(span).err();
        let damage = error.as_ref().and_then(Damage::span_of);
        cursor.pass(damage.unwrap_or(span));
        self.scrubbed = cursor;
        error.filter(|_| damage.is_none()).map_or(Ok(()), Err)
    }

    pub fn can_scrub(&self) -> bool {
        self.sealed && self.sync_failure.is_none() && self.catalog().is_ok_and(|it| !it.disks.is_empty())
    }

    pub fn take_damage(&mut self) -> Option<Span> {
        self.damage.take().filter(|_| self.sealed)
    }

    /// What this node's copy holds, unless it has none that belongs to this view.
    pub fn catalog(&self) -> io::Result<&Catalog> {
        let current = self.storage.catalog().filter(|_| self.sealed || self.filling);
        current.ok_or_else(|| io::Error::other("it has no copy of the disks"))
    }

    /// Refuses a copy that may have lost writes which it had accepted.
    pub fn check_intact(&self) -> io::Result<()> {
        self.sync_failure.as_deref().map_or(Ok(()), |reason| Err(io::Error::other(reason)))
    }

    fn note_damage(&mut self, error: &io::Error) {
        if let Some(span) = Damage::span_of(error) {
            tracing::warn!("{error}");
            self.damage = Some(span);
        }
    }

    fn try_read(&mut self, Span { disk, offset, bytes }: Span) -> io::Result<Vec<u8>> {
        self.catalog()?.check_range(disk, offset, bytes)?;
        self.check_intact()?;
        let mut data = vec![0; bytes as usize];
        self.storage.read(disk, offset, &mut data)?;
        Ok(data)
    }

    fn try_order(&mut self, order: &Order) -> io::Result<()> {
        let run = match order {
            Order::Begin { catalog, .. } => catalog.run,
            _ => self.catalog()?.run,
        };
        self.witness(run)?;
        match order {
            Order::Write { disk, extents } => self.write(*disk, extents),
            Order::Change { edits, stamp, mark } => self.change(edits, *stamp, *mark),
            &Order::Sync(stamp) => self.sync(stamp),
            Order::Begin { catalog, used_bytes } => self.begin(catalog, *used_bytes),
            &Order::Seal(stamp) => self.seal(stamp),
        }
    }

    /// Mended blocks are synced at once, since a sealed copy keeps them in memory until then.
    fn write(&mut self, disk: usize, extents: &[Extent]) -> io::Result<()> {
        let write = if self.sealed && !self.is_edited { S::mend } else { S::write };
        for Extent { offset, data } in extents {
            self.catalog()?.check_range(disk, *offset, data.len() as u64)?;
            write(&mut self.storage, disk, *offset, data)?;
        }
        if self.sealed && !self.owes_sync { self.sync(self.stamp) } else { Ok(()) }
    }

    /// Nobody recovers from a copy that is being filled, so its seal does the syncing.
    fn change(&mut self, edits: &[Edit], stamp: Stamp, mark: Point) -> io::Result<()> {
        self.storage.note_mark(mark);
        for Span { disk, offset, bytes } in edits.iter().map(Edit::span) {
            self.catalog()?.check_range(disk, offset, bytes)?;
        }
        if !self.sealed {
            return self.edit(edits);
        }
        self.check_intact()?;
        if self.owes_sync {
            self.sync(self.stamp)?;
        }
        if self.storage.lacks_files() {
            self.restore()?;
        }
        let edited = self.storage.announce(edits).and_then(|()| self.edit(edits));
        // What a failed change has left is synced too, since the next intent will not excuse it.
        let synced = self.sync(if edited.is_ok() { stamp } else { self.stamp });
        edited.and(synced).and_then(|()| self.restore())
    }

    fn restore(&mut self) -> io::Result<()> {
        if self.sealed { self.storage.restore_copy() } else { Ok(()) }
    }

    fn edit(&mut self, edits: &[Edit]) -> io::Result<()> {
        edits.iter().try_for_each(|edit| match *edit {
            Edit::Write { disk, offset, ref data } => self.storage.write(disk, offset, data),
            Edit::Zero(Span { disk, offset, bytes }) => self.storage.zero(disk, offset, bytes),
        })
    }

    fn sync(&mut self, stamp: Stamp) -> io::Result<()> {
        self.check_intact()?;
        self.stamp = self.stamp.merge(stamp);
        let outcome = self.storage.sync(self.stamp);
        self.owes_sync = outcome.as_ref().is_err_and(lacks_room);
        self.sync_failure = outcome.as_ref().err().filter(|_| !self.owes_sync).map(io::Error::to_string);
        outcome
    }

    fn begin(&mut self, catalog: &Catalog, used_bytes: u64) -> io::Result<()> {
        if self.is_whole() {
            return Err(io::Error::other("it needs no new copy"));
        }
        self.abandon_fill();
        let seal = Seal { node: self.me, born: self.view.id, catalog: catalog.clone() };
        self.storage.begin_copy(seal, used_bytes)?;
        self.filling = true;
        self.sync_failure = None;
        Ok(())
    }

    fn seal(&mut self, stamp: Stamp) -> io::Result<()> {
        self.sync(stamp)?;
        self.storage.seal_copy()?;
        self.filling = false;
        self.sealed = true;
        Ok(())
    }

    fn abandon_fill(&mut self) {
        if std::mem::take(&mut self.filling) {
            self.storage.abandon_copy();
        }
    }
}
