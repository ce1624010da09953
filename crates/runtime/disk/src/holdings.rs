//! What a folder holds of a run, and which of the copies in all the folders can be trusted.
//!
//! No change is confirmed in a view before its sealed replicas have that view on record, less any that
//! has been given up in it. So the newest record says
//! which copies can have missed nothing: those that it calls seeded, and those that were sealed in that very
//! view. But a folder may have been restored from a backup, so the copies' stamps have the last word. Nothing
//! rests on a file's date.

use std::cmp::Reverse;
use std::path::Path;

use serde::{Deserialize, Serialize};
use spanvm_protection::redo::Point;
use spanvm_units::{NodeId, ViewId};

use crate::checksums::read_stamp;
use crate::{Error, FlushNumber, RunId, Seal, Stamp, ViewRecord, layout};

/// What one folder holds of a run, or several together. A file that is damaged hides none of the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The newest of the records.
    pub newest: Option<ViewRecord>,
    /// The nodes whose records could be read.
    pub witnesses: Vec<NodeId>,
    /// Why a record could not be, if there is one such.
    pub lost_record: Option<String>,
    /// The sealed copies.
    pub copies: Vec<SealedCopy>,
    /// The latest numbers in any copy's stamp, even one that has lost its seal or has been discarded.
    pub furthest: Stamp,
    /// The newest durable mark that a change to any copy rests on. A guest from older redo logs would meet a disk from its future.
    pub mark: Point,
}

/// A complete copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedCopy {
    /// Whose it is, and what it holds.
    pub seal: Seal,
    /// How far it has got, unless that cannot be read.
    pub stamp: Option<Stamp>,
}

impl SealedCopy {
    /// The last change that it is known to have.
    pub fn synced(&self) -> FlushNumber {
        self.stamp.unwrap_or_default().synced
    }
}

impl Holdings {
    /// Looks in a folder.
    pub fn of(folder: &Path, run: RunId) -> Result<Self, Error> {
        let discarded = layout::load(&layout::last_stamp_path(folder, run)).ok().flatten();
        // A run's last change is in the disk that it gave back.
        let Stamp { synced, .. } = discarded.unwrap_or_default();
        let mut holdings = Self { furthest: Stamp { synced, confirmed: synced }, ..Self::default() };
        for (path, node) in layout::records(folder, run)? {
            match layout::load(&path) {
                Ok(newest) => holdings.add(Self { newest, witnesses: vec![node], ..Self::default() }),
                Err(error) => holdings.lost_record = Some(error.to_string()),
            }
        }
        for copy in layout::copies(folder, run)? {
            let files = (0..).map(|disk| layout::sums_path(&copy, disk)).take_while(|path| path.exists());
            let headers = Vec::from_iter(files.map(|path| read_stamp(&path)));
            holdings.mark = headers.iter().flatten().map(|&(_, mark)| mark).fold(holdings.mark, Point::max);
            let stamps = Vec::from_iter(headers.iter().map(|header| header.map(|(stamp, _)| stamp)));
            let seal = layout::load_seal(folder, &copy).ok().flatten();
            let stamp = seal.as_ref().and_then(|seal| oldest(stamps.get(..seal.catalog.disks.len())?));
            let latest = stamps.into_iter().flatten().fold(Stamp::default(), Stamp::merge);
            // A change that has stamped only some disks was cut short. If it was not, the next one calls it confirmed.
            holdings.furthest =
                holdings.furthest.merge(Stamp { synced: stamp.unwrap_or(latest).synced, ..latest });
            holdings.copies.extend(seal.map(|seal| SealedCopy { stamp, seal }));
        }
        Ok(holdings)
    }

    /// Takes in another folder's. Its copies go last.
    pub fn add(&mut self, other: Self) {
        self.newest = self.newest.take().into_iter().chain(other.newest).max_by_key(ViewRecord::recency);
        self.witnesses.extend(other.witnesses);
        self.lost_record = self.lost_record.take().or(other.lost_record);
        self.copies.extend(other.copies);
        self.furthest = self.furthest.merge(other.furthest);
        self.mark = self.mark.max(other.mark);
    }

    /// The positions of the copies that nothing shows to be stale, the one that has got furthest first.
    pub fn ranking(&self) -> Vec<usize> {
        let mut trusted =
            Vec::from_iter((0..self.copies.len()).filter(|&at| self.can_trust(&self.copies[at])));
        trusted.sort_by_key(|&at| {
            let SealedCopy { seal, stamp } = &self.copies[at];
            let is_primary = self.newest.as_ref().is_some_and(|view| view.primary == seal.node);
            Reverse((stamp.unwrap_or_default().synced, is_primary, seal.born))
        });
        trusted
    }

    /// A seeded replica of the newest view whose stamp has not been seen, and which may so have got further.
    pub(crate) fn unheard_replica(&self) -> Option<NodeId> {
        let is_heard = |node| self.copies.iter().any(|copy| copy.seal.node == node && copy.stamp.is_some());
        let seeded = self.newest.iter().flat_map(|view| &view.replicas).filter(|replica| replica.seeded);
        seeded.map(|replica| replica.node).find(|&node| !is_heard(node))
    }

    /// The newest view that any record or stamp tells of.
    pub fn newest_view(&self) -> ViewId {
        self.newest.iter().map(|view| view.id).fold(self.furthest.synced.view, ViewId::max)
    }

    /// The nodes of which a record or a copy was found. It may name one twice.
    pub fn heard(&self) -> impl Iterator<Item = NodeId> {
        self.witnesses.iter().copied().chain(self.copies.iter().map(|copy| copy.seal.node))
    }

    fn can_trust(&self, SealedCopy { seal, stamp }: &SealedCopy) -> bool {
        let (synced, last_view) = (stamp.unwrap_or_default().synced, self.furthest.synced.view);
        let belongs = match &self.newest {
            Some(view) if view.id >= last_view => {
                view.replica(seal.node).is_some_and(|replica| replica.seeded || seal.born == view.id)
            }
            None if last_view == ViewId::default() => seal.born == ViewId::default(),
            // The records are behind a copy, so only the stamps can say who was a replica then.
            _ => synced.view == last_view,
        };
        belongs && synced >= self.furthest.confirmed
    }
}

/// A copy has got as far as its oldest disk. In formats 1 and 2 only the last has a stamp.
fn oldest(stamps: &[Option<Stamp>]) -> Option<Stamp> {
    let stamped = stamps.iter().flatten().copied().filter(|&it| it != Stamp::default());
    [(*stamps.last()?)?].into_iter().chain(stamped).min_by_key(|it| it.synced)
}
