//! Finding a guest in its nodes' [redo logs](spanvm_disk::redo), as a [`Snapshot`] of the newest commit that they agree on.
//!
//! Logs always look as if they could be resumed. So whoever passes anything of the guest on first [notes](crate::folder::shown) the durable mark behind
//! it, as do the copies of the disks, and older logs are refused. A log that is still being written may tell that there is a snapshot, but never which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use spanvm_capacity::Bytes;
use spanvm_control::{CallError, Connection, Replay, Reply, Request};
use spanvm_disk::redo::{Durable, Point, Recovery, Unrecoverable, most_log_bytes_in, most_log_bytes_of};
use spanvm_disk::{FlushNumber, Holdings, RedoReport, RunId};
use spanvm_transport::Keys;
use spanvm_units::{Member, PAGE_BYTES, View};

use super::saved::{Place, Snapshot};
use crate::host::fanout::fan_out;
use crate::{Error, say};

/// A node shows progress every second while it reads.
const PATIENCE: Duration = Duration::from_secs(30);

/// A look at a run's logs.
pub(crate) struct Search<'a> {
    pub run: RunId,
    pub keys: &'a Keys,
    /// The last mark, and the last change to the disks, that a client has seen.
    pub shown: Point,
    pub confirmed: FlushNumber,
    /// Whether the guest is to go on from what is found, so that a node which still has a part in it does not count.
    pub is_final: bool,
    pub has_silence: bool,
}

impl Search<'_> {
    /// Judges the logs and the copies of the disks in some places. This changes nothing.
    pub fn among(&self, places: Vec<Place>) -> Result<Snapshot, Error> {
        let (mut faults, mut surveys, mut folders) = (Vec::new(), Vec::new(), Vec::new());
        let (mut all, mut owners) = (Holdings::default(), Vec::new());
        for (report, place) in fan_out(places, |place| (self.look_at(&place), place)) {
            let Ok(RedoReport { survey, holdings }) = report.map_err(|why| faults.push(why)) else {
                continue;
            };
            owners.extend(holdings.copies.iter().map(|_| folders.len()));
            all.add(holdings);
            surveys.push(survey);
            folders.push(place);
        }
        let refuse = |why: String| Error::Logs {
            reasons: [why].into_iter().chain(faults.clone()).collect(),
            has_silence: self.has_silence,
        };
        let mut recovery = match Recovery::choose(&surveys, self.shown.max(all.mark)) {
            Err(Unrecoverable::NoCommit) if faults.is_empty() && !self.has_silence => Err(Error::NoSnapshot),
            recovery => recovery.map_err(|why| refuse(why.to_string())),
        }?;

        all.furthest.confirmed = all.furthest.confirmed.max(self.confirmed);
        let current = all.current_copies();
        let copy_in =
            |folder| Some(all.copies[*current.iter().find(|&&at| owners[at] == folder)?].seal.clone());
        let keepers = recovery.origins.iter().filter(|(folder, _)| copy_in(*folder).is_some());
        let keepers = BTreeSet::from_iter(keepers.map(|(_, origin)| origin.node));
        if keepers.is_empty() {
            return Err(refuse("no folder has a copy of the disks with every confirmed write".into()));
        }
        recovery.correct_replicas(&keepers);
        recovery.held.id = recovery.held.id.max(all.newest_view().next());

        let held = Arc::new(recovery.held);
        let (mut shares, mut replays) = (Vec::new(), Vec::new());
        for (folder, origin) in recovery.origins {
            shares.push((origin.node, folders[folder].clone()));
            replays.push(Replay { run: self.run, held: held.clone(), origin, copy: copy_in(folder) });
        }
        let snapshot = Snapshot {
            last_view: held.id,
            held,
            shares,
            replays,
            has_silence: self.has_silence,
            was_suspended: recovery.was_suspended,
        };
        match recovery.lost.filter(|&lost| !snapshot.can_spare(lost)) {
            Some(lost) => Err(refuse(Unrecoverable::Missing(vec![lost]).to_string())),
            None => Ok(snapshot),
        }
    }

    fn look_at(&self, place: &Place) -> Result<RedoReport, String> {
        let address = match *place {
            Place::Folder(ref folder) => {
                return RedoReport::of(&folder.0, self.run, || ()).map_err(|error| error.to_string());
            }
            Place::Node(address) => address,
        };
        let request = Request::Log { run: self.run, is_final: self.is_final };
        let ask = || match Connection::open(address, self.keys, PATIENCE)?.call(&request)? {
            Reply::Log(report) => Ok(*report),
            _ => Err(CallError::Unexpected),
        };
        ask().map_err(|reason| Error::node(address)(reason).to_string())
    }
}

/// What a new guest starts with, if the user has `asked` for this. `folders` has each member with the bytes that are free there.
pub(crate) fn decide(
    asked: Durable,
    view: &View,
    folders: &[(Member, u64)],
    replica_bytes: u64,
    is_local: bool,
) -> Result<Durable, Error> {
    if asked == Durable::Never {
        return Ok(asked);
    } else if asked == Durable::Auto && (is_local || !view.shape.protect) {
        say(
            "a power cut would lose the guest, since `--durable auto` keeps redo logs only on a protected cluster",
        );
        return Ok(Durable::Never);
    }
    // A local guest may be larger than its machine, and then never uses all of its memory.
    match check_room(view, if is_local { &[] } else { folders }, replica_bytes) {
        Err(error) if asked == Durable::Auto => {
            say(format_args!("a power cut would lose the guest, since {error}"));
            Ok(Durable::Never)
        }
        checked => checked.map(|()| {
            let most = Bytes(most_log_bytes_of(view));
            say(format_args!(
                "each node keeps a redo log of up to {most}, from which the guest resumes after a power cut"
            ));
            asked
        }),
    }
}

/// Folders on one file system share its room.
fn check_room(view: &View, folders: &[(Member, u64)], replica_bytes: u64) -> Result<(), Error> {
    let (rooms, mut needs) = (BTreeMap::from_iter(view.rooms()), BTreeMap::<u32, u64>::new());
    for &(member, free) in folders {
        let (room, needed) = (&rooms[&member.id], needs.entry(member.file_system).or_default());
        *needed = (*needed + room.most_disk_pages() * PAGE_BYTES as u64 + most_log_bytes_in(room))
            .saturating_add(view.replica(member.id).map_or(0, |_| replica_bytes));
        if free < *needed {
            return Err(Error::NoRoomForLog(member.address, Bytes(*needed - free)));
        }
    }
    Ok(())
}
