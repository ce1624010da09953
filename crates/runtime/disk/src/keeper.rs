//! A replica's side of replication: it carries out orders on its own copy.
//!
//! A copy changes in a view only after that view is on record, so no write is ever confirmed without a durable
//! trace of which copies missed it. A copy that fails while it is being filled is abandoned, since the primary
//! goes on without it. A copy that has failed to sync is never synced or read again: the host may have
//! dropped the pages that it could not write, and would report success with the old content.

use std::io;

use spanvm_units::NodeId;

use crate::message::{Order, Outcome};
use crate::{Catalog, RunId, Seal, Storage, ViewRecord};

pub(crate) struct Keeper<S> {
    pub me: NodeId,
    pub view: ViewRecord,
    pub storage: S,
    /// Whether the open copy is complete, and so gets every change of this view.
    sealed: bool,
    /// Whether a copy has been begun, and neither sealed nor abandoned.
    filling: bool,
    view_recorded: bool,
    sync_failure: Option<String>,
}

impl<S: Storage> Keeper<S> {
    pub fn new(me: NodeId, storage: S) -> Self {
        let view = ViewRecord::default();
        Self { me, view, storage, sealed: false, filling: false, view_recorded: false, sync_failure: None }
    }

    pub fn enter_view(&mut self, view: ViewRecord) {
        self.abandon_fill();
        self.sealed = view.replica(self.me).is_some_and(|replica| replica.seeded);
        self.view = view;
        self.view_recorded = false;
    }

    /// Whether this node has all that the view asks of it.
    pub fn is_whole(&self) -> bool {
        self.sealed || self.view.replica(self.me).is_none()
    }

    pub fn witness(&mut self, run: RunId) -> io::Result<()> {
        if !self.view_recorded {
            self.storage.record_view(run, &self.view)?;
            self.view_recorded = true;
        }
        Ok(())
    }

    pub fn carry_out(&mut self, order: &Order) -> Outcome {
        self.try_order(order).map_err(|error| {
            self.abandon_fill();
            error.to_string()
        })
    }

    pub fn read(&mut self, disk: usize, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        self.catalog()?.check_range(disk, offset, bytes as u64)?;
        self.check_intact()?;
        let mut data = vec![0; bytes];
        self.storage.read(disk, offset, &mut data)?;
        Ok(data)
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

    fn try_order(&mut self, order: &Order) -> io::Result<()> {
        let run = match order {
            Order::Begin { catalog, .. } => catalog.run,
            _ => self.catalog()?.run,
        };
        self.witness(run)?;
        match order {
            Order::Write { disk, extents } => extents.iter().try_for_each(|extent| {
                self.catalog()?.check_range(*disk, extent.offset, extent.data.len() as u64)?;
                self.storage.write(*disk, extent.offset, &extent.data)
            }),
            &Order::Zero { disk, offset, bytes } => {
                self.catalog()?.check_range(disk, offset, bytes)?;
                self.storage.zero(disk, offset, bytes)
            }
            Order::Sync => self.sync(),
            Order::Begin { catalog, used_bytes } => self.begin(catalog, *used_bytes),
            Order::Seal => self.seal(),
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.check_intact()?;
        self.storage.sync().inspect_err(|error| self.sync_failure = Some(error.to_string()))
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

    fn seal(&mut self) -> io::Result<()> {
        self.sync()?;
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
