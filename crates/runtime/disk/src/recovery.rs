//! Getting the guest's disk out of its replicas, once no node writes to them.
//!
//! It gives every write that the guest saw complete, or refuses. Unless it is told to, it gives no copy that is not
//! [proven](Evidence) to be the newest, and no block that it has not checked.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use spanvm_units::NodeId;

use crate::pulse::Pulse;
use crate::salvage::Salvage;
use crate::{
    Catalog, Error, Evidence, FlushNumber, Holdings, RunId, SealedCopy, Source, Stamp, Target, Unchecked,
    layout,
};

const MOST_OFFSETS_NAMED: usize = 16;

/// How a disk was recovered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The node whose copy was read whole.
    pub node: NodeId,
    /// The last change that it had.
    pub synced: FlushNumber,
    /// A replica that could not be read, and may have got further. Its copy should be kept.
    pub unread: Option<NodeId>,
    /// Whether the guest had synced its file systems.
    pub was_synced: bool,
    /// What the user should be told, in sentences.
    pub warnings: Vec<String>,
}

/// Replaces `target` by the disk with a serial, from some folders of this machine. It changes none of them.
///
/// `run` may be left out if the folders hold the disk for only one.
pub fn recover<'a>(
    folders: &[impl AsRef<Path>],
    run: Option<RunId>,
    evidence: Evidence,
    serial: &str,
    target: impl Into<Target<'a>>,
    unchecked: Unchecked,
) -> Result<Recovered, Error> {
    let folders = Vec::from_iter(folders.iter().map(|folder| folder.as_ref().to_owned()));
    let run = find_run(&folders, run, serial)?.run;
    let sources = folders.into_iter().map(|folder| Ok((Holdings::of(&folder, run)?, folder)));
    recover_from(&sources.collect::<Result<Vec<_>, Error>>()?, evidence, serial, target, unchecked)
}

/// The same from any sources, each with its holdings.
pub fn recover_from<'a>(
    sources: &[(Holdings, impl Source)],
    evidence: Evidence,
    serial: &str,
    target: impl Into<Target<'a>>,
    unchecked: Unchecked,
) -> Result<Recovered, Error> {
    let (mut known, target) = (evidence.holdings.clone(), target.into());
    assert!(known.copies.is_empty(), "every copy has a source");
    sources.iter().for_each(|(holdings, _)| known.add(holdings.clone()));
    let owners = Vec::from_iter(
        sources.iter().flat_map(|(holdings, source)| holdings.copies.iter().map(move |_| source)),
    );
    if evidence.named_copies.unwrap_or(known.copies.len()) == 0 {
        return Err(Error::NoCopy(serial.to_owned()));
    }
    let newest = evidence.newest_copies(&known)?;
    let trusted = Vec::from_iter(newest.into_iter().map(|at| (owners[at], &known.copies[at])));
    let (mut warnings, mut first_failure) = (Vec::new(), None);
    for (rank, &(_, copy)) in trusted.iter().enumerate() {
        match export(&trusted, rank, serial, target, unchecked, &mut warnings) {
            Ok(()) => return Ok(account(&evidence, &known, trusted[0].1, copy, warnings)),
            Err(error @ Error::StillWritten) => return Err(error),
            Err(error) => {
                warnings.push(format!("the replica of node {} was of no use: {error}", copy.seal.node));
                first_failure.get_or_insert(error);
            }
        }
    }
    Err(first_failure.expect("a copy was tried"))
}

/// Removes a run's copies, its share and its redo log from a folder, once its disk has been exported or is not wanted.
///
/// The records and the last stamp stay, which are tiny: without them a stale copy elsewhere, or a backup, would pass for good.
pub fn discard(folder: &Path, run: RunId) -> Result<(), Error> {
    let remove = |copy: &PathBuf| layout::remove_copy(copy, &Pulse::new()).map_err(Error::on("remove", copy));
    crate::share::remove_share(folder, run).map_err(Error::on("remove a share from", folder))?;
    crate::remove_redo_log(folder, run)?;
    let furthest = Holdings::of(folder, run)?.furthest;
    layout::copies(folder, run)?.iter().try_for_each(remove)?;
    // It comes last and may fail, since a full disk must still be freed.
    if furthest != Stamp::default() {
        layout::store(&layout::last_stamp_path(folder, run), &furthest).ok();
    }
    Ok(())
}

/// Starts from one of the trusted copies, and mends it from the rest.
fn export(
    trusted: &[(&impl Source, &SealedCopy)],
    rank: usize,
    serial: &str,
    target: Target,
    unchecked: Unchecked,
    warnings: &mut Vec<String>,
) -> Result<(), Error> {
    let (source, copy @ SealedCopy { seal, .. }) = trusted[rank];
    let mut salvage = Salvage::begin(source, copy, serial, target)?;
    let damaged = salvage.damaged_blocks();
    for &(source, other) in trusted[..rank].iter().chain(&trusted[rank + 1..]) {
        if let Err(error) = salvage.mend_from(source, other) {
            warnings.push(format!("the replica of node {} could not be read: {error}", other.seal.node));
        }
    }
    if let mended @ 1.. = damaged - salvage.damaged_blocks() {
        let node = seal.node;
        warnings
            .push(format!("{mended} damaged blocks in the replica of node {node} were taken from another"));
    }
    let offsets = salvage.finish(unchecked)?;
    if !offsets.is_empty() {
        let first = Vec::from_iter(offsets.iter().take(MOST_OFFSETS_NAMED).map(u64::to_string)).join(", ");
        warnings.push(format!(
            "{} blocks could not be checked, and may be wrong; the first are at the offsets {first}",
            offsets.len()
        ));
    }
    Ok(())
}

fn account(
    evidence: &Evidence,
    known: &Holdings,
    best: &SealedCopy,
    used: &SealedCopy,
    mut warnings: Vec<String>,
) -> Recovered {
    let node = used.seal.node;
    let unread = known.unheard_replica().or((best.stamp != used.stamp).then_some(best.seal.node));
    if evidence.is_waived {
        warnings.push(format!("the disk is that of node {node}, and may lack confirmed writes"));
    } else if let Some(unread) = unread {
        warnings.push(format!(
            "the replica of node {unread} could not be checked, so the disk is that of node {node}"
        ));
    }
    Recovered { node, synced: used.synced(), unread, was_synced: evidence.was_synced, warnings }
}

/// The run that is `wanted`, or else the only one, of those whose disk with a serial is in some folders.
pub fn find_run(folders: &[PathBuf], wanted: Option<RunId>, serial: &str) -> Result<Catalog, Error> {
    let mut runs = BTreeMap::new();
    for folder in folders {
        // A mistyped folder must not pass for an empty one, or its record would go unseen.
        fs::read_dir(folder).map_err(Error::on("list", folder))?;
        let catalogs = layout::sealed_copies(folder)?.into_iter().map(|(_, seal)| seal.catalog);
        runs.extend(catalogs.filter(|it| it.position(serial).is_some()).map(|it| (it.run, it)));
    }
    runs.retain(|&run, _| wanted.is_none_or(|wanted| wanted == run));
    if runs.len() > 1 {
        return Err(Error::SeveralRuns(Vec::from_iter(runs.keys().map(RunId::to_string)).join(", ")));
    }
    runs.into_values().next().ok_or_else(|| Error::NoCopy(serial.to_owned()))
}
