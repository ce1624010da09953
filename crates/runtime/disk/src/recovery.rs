//! Finding the guest's disk in the folders of nodes that are all gone.
//!
//! No change is confirmed in a view before its replicas have that view on record. So the newest record says
//! which copies can have missed nothing: those that it calls seeded, and those that were sealed in that very
//! view. The choice rests on these records alone, never on a file's date.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use spanvm_units::{NodeId, ViewId};

use crate::{Error, Export, Extents, RunId, Seal, ViewRecord, layout};

/// Where a recovered disk came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The run that wrote it.
    pub run: RunId,
    /// The last view of that run that any folder knows of. Zero if the guest never started.
    pub view: ViewId,
    /// The node that kept the copy.
    pub node: NodeId,
    /// The file that was read.
    pub image: PathBuf,
}

/// What one folder holds of a run: enough to [`choose_copy`] among folders that are on different servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The newest of its records.
    pub newest: Option<ViewRecord>,
    /// Its sealed copies.
    pub seals: Vec<Seal>,
}

impl Holdings {
    /// Looks in a folder.
    pub fn of(folder: &Path, run: RunId) -> Result<Self, Error> {
        let seals = layout::sealed_copies(folder)?.into_iter().map(|(_, seal)| seal);
        Ok(Self {
            newest: layout::view_records(folder, run)?.into_iter().max_by_key(|record| record.id),
            seals: seals.filter(|seal| seal.catalog.run == run).collect(),
        })
    }
}

/// The content of one disk of a sealed copy in a folder.
pub fn read_copy(folder: &Path, seal: &Seal, serial: &str) -> Result<Extents, Error> {
    let disk = seal.catalog.position(serial).ok_or_else(|| Error::NoCopy(serial.to_owned()))?;
    open_whole(&layout::image_path(&layout::copy_path(folder, seal), disk), seal.catalog.disks[disk].bytes)
}

/// The position of the best of a run's sealed copies, given its newest record. `None` if all may be stale.
pub fn choose_copy<'a>(
    newest: Option<&ViewRecord>,
    seals: impl IntoIterator<Item = &'a Seal>,
) -> Option<usize> {
    let rank = |seal: &Seal| match newest {
        None => (seal.born == ViewId::default()).then_some((false, false, seal.born)),
        Some(view) => {
            let seeded = view.replica(seal.node)?.seeded;
            (seeded || seal.born == view.id).then_some((seal.node == view.primary, seeded, seal.born))
        }
    };
    let ranked = seals.into_iter().enumerate().filter_map(|(position, seal)| Some((rank(seal)?, position)));
    ranked.max().map(|(_, position)| position)
}

/// Replaces `target` by the disk with a serial, with every write that a flush confirmed. It changes no folder.
///
/// Name every node's folder that still exists: a copy can be known to be stale only from another folder's
/// record. `run` may be left out if the folders hold the disk for only one.
pub fn recover(
    folders: &[impl AsRef<Path>],
    run: Option<RunId>,
    serial: &str,
    target: &Path,
) -> Result<Recovered, Error> {
    let (run, copies) = copies_of(folders, run, serial)?;
    let mut records = Vec::new();
    for folder in folders {
        records.extend(layout::view_records(folder.as_ref(), run)?);
    }
    let newest = records.into_iter().max_by_key(|record| record.id);
    let Some(best) = choose_copy(newest.as_ref(), copies.iter().map(|(_, seal)| seal)) else {
        return Err(only_stale(copies, &newest.unwrap_or_default()));
    };
    let (copy, seal) = &copies[best];
    let disk = seal.catalog.position(serial).expect("the copies were chosen by it");
    let image = layout::image_path(copy, disk);
    export(&image, seal.catalog.disks[disk].bytes, target)?;
    Ok(Recovered { run, view: newest.map(|record| record.id).unwrap_or_default(), node: seal.node, image })
}

/// Removes a run's copies from a folder, once its disk has been exported or is not wanted.
///
/// The records stay, which are tiny: without them a stale copy in a folder that was missed would pass for good.
pub fn discard(folder: &Path, run: RunId) -> Result<(), Error> {
    let copies = layout::copies_before(folder, run, ViewId(u32::MAX))?;
    copies.iter().try_for_each(|copy| layout::remove_copy(copy).map_err(Error::on("remove", copy)))
}

fn copies_of(
    folders: &[impl AsRef<Path>],
    run: Option<RunId>,
    serial: &str,
) -> Result<(RunId, Vec<(PathBuf, Seal)>), Error> {
    let mut copies = Vec::new();
    for folder in folders.iter().map(AsRef::as_ref) {
        // A mistyped folder must not pass for an empty one, or its record would go unseen.
        fs::read_dir(folder).map_err(Error::on("list", folder))?;
        copies.extend(layout::sealed_copies(folder)?);
    }
    copies.retain(|(_, seal)| seal.catalog.position(serial).is_some());
    copies.retain(|(_, seal)| run.is_none_or(|run| run == seal.catalog.run));
    let runs = Vec::from_iter(BTreeSet::from_iter(copies.iter().map(|(_, seal)| seal.catalog.run)));
    match runs[..] {
        [] => Err(Error::NoCopy(serial.to_owned())),
        [run] => Ok((run, copies)),
        _ => Err(Error::SeveralRuns(runs.iter().map(RunId::to_string).collect::<Vec<_>>().join(", "))),
    }
}

fn only_stale(copies: Vec<(PathBuf, Seal)>, newest: &ViewRecord) -> Error {
    let (stale, _) = copies.into_iter().max_by_key(|(_, seal)| seal.born).expect("there is a copy");
    let seeded = newest.replicas.iter().filter(|replica| replica.seeded);
    let nodes = seeded.map(|replica| replica.node.to_string()).collect::<Vec<_>>().join(" and node ");
    Error::OnlyStale { stale, view: newest.id, nodes }
}

fn open_whole(image: &Path, bytes: u64) -> Result<Extents, Error> {
    let extents = Extents::open(image)?;
    if extents.bytes() != bytes {
        let damage = format!("it has {} bytes and should have {bytes}", extents.bytes());
        return Err(Error::on("use", image)(std::io::Error::other(damage)));
    }
    Ok(extents)
}

fn export(image: &Path, bytes: u64, target: &Path) -> Result<(), Error> {
    let extents = open_whole(image, bytes)?;
    let mut export = Export::begin(target, bytes)?;
    for extent in extents {
        export.write(&extent?)?;
    }
    export.finish()
}
