//! A node's own disk, in memory. It outlives the node's processes, fails on demand and can lose power.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use rand::Rng;
use spanvm_disk::{Catalog, Damage, Edit, RunId, Seal, Span, Stamp, Storage, ViewRecord};
use spanvm_units::NodeId;

pub const SECTOR_BYTES: usize = 512;

/// A disk, and the offset of a sector on it.
pub type Sector = (usize, u64);
/// Every sector holds one number, over and over. Those that are absent hold zero.
pub type Content = BTreeMap<Sector, u64>;

pub fn sector_of(value: u64) -> Vec<u8> {
    value.to_le_bytes().repeat(SECTOR_BYTES / 8)
}

pub fn value_of(sector: &[u8]) -> u64 {
    u64::from_le_bytes(sector[..8].try_into().unwrap())
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Nothing new fits, and a write is torn. The host does not say why.
    Full,
    /// The same, and the host says that it lacks room.
    NoRoom,
    Unreadable,
    /// A sync fails, and the host forgets what it could not write.
    LosesWrites,
}

#[derive(Clone)]
pub struct StoredCopy {
    pub seal: Seal,
    pub sealed: bool,
    pub stamp: Stamp,
    /// The sectors that do not match their checksums.
    pub damaged: BTreeSet<Sector>,
    pub cached: Content,
    durable: Content,
    unsynced: Vec<(Sector, u64)>,
}

#[derive(Clone, Default)]
pub struct Drive {
    pub fault: Fault,
    pub has_lost_writes: bool,
    pub records: Vec<ViewRecord>,
    pub copies: Vec<StoredCopy>,
}

impl Drive {
    pub fn has_sealed_copy_of(&self, node: NodeId) -> bool {
        self.copies.iter().any(|copy| copy.sealed && copy.seal.node == node)
    }

    /// Any of the writes that were not synced may have reached the platter.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        for copy in &mut self.copies {
            copy.durable.extend(copy.unsynced.drain(..).filter(|_| rng.random_bool(0.3)));
            copy.cached = copy.durable.clone();
        }
    }

    pub fn copy_of(&mut self, node: NodeId) -> &mut StoredCopy {
        self.copies.iter_mut().rfind(|copy| copy.seal.node == node).expect("the node has a copy")
    }
}

/// One process's use of a drive.
pub struct Mount {
    pub drive: Rc<RefCell<Drive>>,
    pub open: Option<Seal>,
}

impl Mount {
    fn check(&self, fault: Fault) -> io::Result<()> {
        match self.drive.borrow().fault {
            Fault::NoRoom if fault == Fault::Full => Err(io::ErrorKind::StorageFull.into()),
            present if present == fault => Err(io::Error::other("injected fault")),
            _ => Ok(()),
        }
    }

    fn with_copy<T>(&self, act: impl FnOnce(&mut StoredCopy) -> T) -> T {
        act(self.drive.borrow_mut().copy_of(self.open.as_ref().expect("a copy is open").node))
    }
}

impl Storage for Mount {
    fn record_view(&mut self, _: RunId, record: &ViewRecord) -> io::Result<()> {
        self.check(Fault::Full)?;
        self.drive.borrow_mut().records.push(record.clone());
        Ok(())
    }

    fn catalog(&self) -> Option<&Catalog> {
        self.open.as_ref().map(|seal| &seal.catalog)
    }

    fn begin_copy(&mut self, seal: Seal, _: u64) -> io::Result<()> {
        self.open = None;
        self.drive.borrow_mut().copies.clear();
        self.check(Fault::Full)?;
        self.open = Some(seal.clone());
        let (stamp, damaged, cached, durable, unsynced) = Default::default();
        self.drive.borrow_mut().copies.push(StoredCopy {
            seal,
            sealed: false,
            stamp,
            damaged,
            cached,
            durable,
            unsynced,
        });
        Ok(())
    }

    fn seal_copy(&mut self) -> io::Result<()> {
        self.check(Fault::Full)?;
        self.with_copy(|copy| copy.sealed = true);
        Ok(())
    }

    fn restore_copy(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Any fault refuses it, so that the others' records must expose the copy.
    fn unseal_copy(&mut self) {
        let has_fault = self.drive.borrow().fault != Fault::None;
        self.with_copy(|copy| copy.sealed &= has_fault);
    }

    fn free_copies(&mut self, _: RunId) {
        self.open = None;
        self.drive.borrow_mut().copies.clear();
    }

    fn abandon_copy(&mut self) {
        let seal = self.open.take().expect("a copy is open");
        self.drive.borrow_mut().copies.retain(|copy| copy.seal != seal);
    }

    fn read(&mut self, disk: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check(Fault::Unreadable)?;
        let sectors = (disk, offset)..(disk, offset + buffer.len() as u64);
        if let Some((disk, offset)) = self.with_copy(|copy| copy.damaged.range(sectors).next().copied()) {
            return Err(Damage {
                file: "drive".into(),
                span: Span { disk, offset, bytes: SECTOR_BYTES as u64 },
            }
            .into());
        }
        buffer.fill(0);
        self.with_copy(|copy| {
            for (&(_, at), &value) in copy.cached.range((disk, offset)..(disk, offset + buffer.len() as u64))
            {
                buffer[(at - offset) as usize..][..SECTOR_BYTES].copy_from_slice(&sector_of(value));
            }
        });
        Ok(())
    }

    fn announce(&mut self, _: &[Edit]) -> io::Result<()> {
        Ok(())
    }

    fn write(&mut self, disk: usize, offset: u64, data: &[u8]) -> io::Result<()> {
        for (at, sector) in (offset..).step_by(SECTOR_BYTES).zip(data.chunks(SECTOR_BYTES)) {
            self.with_copy(|copy| {
                copy.damaged.remove(&(disk, at));
                copy.cached.insert((disk, at), value_of(sector));
                copy.unsynced.push(((disk, at), value_of(sector)));
            });
            self.check(Fault::Full)?;
        }
        Ok(())
    }

    fn zero(&mut self, disk: usize, offset: u64, bytes: u64) -> io::Result<()> {
        self.write(disk, offset, &vec![0; bytes as usize])
    }

    fn sync(&mut self, stamp: Stamp) -> io::Result<()> {
        let outcome = self.check(Fault::LosesWrites);
        self.drive.borrow_mut().has_lost_writes |= outcome.is_err();
        self.with_copy(|copy| {
            copy.durable.extend(copy.unsynced.drain(..).filter(|_| outcome.is_ok()));
            copy.cached = copy.durable.clone();
            // The stamp is written last, so a sync that fails does not get as far.
            copy.stamp = if outcome.is_ok() { stamp } else { copy.stamp };
        });
        outcome
    }

    fn next_data(&mut self, disk: usize, from: u64) -> io::Result<Option<u64>> {
        Ok(self
            .with_copy(|copy| copy.cached.range((disk, from)..(disk + 1, 0)).next().map(|(&(_, at), _)| at)))
    }

    fn used_bytes(&mut self) -> io::Result<u64> {
        Ok(self.with_copy(|copy| (copy.cached.len() * SECTOR_BYTES) as u64))
    }
}
