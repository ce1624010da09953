//! Finding a guest in its nodes' [redo logs](spanvm_disk::redo), as a [`Snapshot`] of the newest commit that they agree on.
//!
//! Logs always look as if they could be resumed. So whoever passes anything of the guest on first [notes](Shown) the durable mark behind
//! it, and older logs are refused. A log that is still being written may tell that there is a snapshot, but never which.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use spanvm_capacity::Bytes;
use spanvm_control::{CallError, Connection, Replay, Reply, Request};
use spanvm_disk::redo::{LOG_BYTES_PER_BYTE, Point, Recovery, Tuning, Unrecoverable};
use spanvm_disk::{FlushNumber, Holdings, RedoReport, RunId};
use spanvm_transport::Keys;
use spanvm_units::{PAGE_BYTES, View};

use crate::fanout::fan_out;
use crate::snapshot::{Place, Snapshot};
use crate::witness::{self, Writers};
use crate::{Error, StateFolder, say, trusted};

const NAME: &str = "shown";
const SECTOR_BYTES: usize = 512;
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
        let refuse = |why: String| Error::Logs([why].into_iter().chain(faults.clone()).collect());
        let mut recovery = match Recovery::choose(&surveys, self.shown) {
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
        let snapshot = Snapshot { last_view: held.id, held, shares, replays, has_silence: self.has_silence };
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

/// The most that a node's log takes of its folder, for so many bytes of slabs and parity.
pub(crate) fn log_bytes(held_bytes: u64) -> u64 {
    LOG_BYTES_PER_BYTE * held_bytes + 2 * Tuning::default().least_lap_bytes as u64
}

/// Tells the user, as a durable guest starts.
pub(crate) fn announce(view: &View) {
    let pages = view.rooms().map(|(_, room)| room.home_pages + room.parity_pages).max().unwrap_or(0);
    let most = Bytes(log_bytes(pages * PAGE_BYTES as u64));
    say(format_args!(
        "each node keeps a redo log of up to {most}, from which the guest resumes after a power cut"
    ));
}

/// Notes the durable marks of a guest that runs: in its state folder, and in the witnesses that outlast a rollback of that.
#[derive(Clone, Default)]
pub(crate) struct Shown {
    noted: Point,
    witnesses: Option<Arc<Writers<Point>>>,
}

impl Shown {
    /// Whether a client has seen any, so that the guest keeps logs.
    pub fn exists(state: &StateFolder) -> bool {
        state.streams().join(NAME).exists()
    }

    /// The newest mark that is on record.
    pub fn of(state: &StateFolder, run: RunId) -> Result<Point, Error> {
        let path = state.streams().join(NAME);
        let own = read(&path, run).map_err(Error::file("read", &path))?;
        Ok(witness::folders(run)
            .filter_map(|folder| read(&folder.join(NAME), run).ok())
            .fold(own, Point::max))
    }

    /// Returns once the state folder's note is durable.
    pub fn note(&mut self, state: &StateFolder, run: RunId, mark: Point) -> Result<(), Error> {
        if mark <= self.noted {
            return Ok(());
        }
        let path = state.streams().join(NAME);
        let sync_name =
            || if self.witnesses.is_none() { File::open(state.streams())?.sync_all() } else { Ok(()) };
        let noted = raise(&path, run, mark).and_then(|file| file.sync_data()).and_then(|()| sync_name());
        noted.map_err(Error::file("write", &path))?;
        let start = || {
            Writers::start(move |home| {
                move |mark| _ = witness::folder_in(&home, run).map(|it| raise(&it.join(NAME), run, mark))
            })
        };
        self.witnesses.get_or_insert_with(|| Arc::new(start())).note(mark);
        self.noted = mark;
        Ok(())
    }
}

/// The file is one sector, which is written over. Any number of commands may do that at once.
fn raise(path: &Path, run: RunId, mark: Point) -> io::Result<File> {
    let opened = trusted::open(path, File::options().write(true).create(true).truncate(false).mode(0o644))?;
    let file = opened.ok_or(io::ErrorKind::NotFound)?;
    file.lock()?;
    let content = serde_json::to_string(&(run, mark.max(read(path, run).unwrap_or_default())))?;
    file.write_all_at(format!("{content:SECTOR_BYTES$}").as_bytes(), 0)?;
    file.unlock().map(|()| file)
}

/// A file that is missing, has never been synced, or is another run's tells nothing.
fn read(path: &Path, run: RunId) -> io::Result<Point> {
    let file = trusted::open(path, File::options().read(true))?;
    let bytes = file.map(|file| trusted::read(&file, SECTOR_BYTES)).transpose()?.unwrap_or_default();
    if bytes.iter().all(|&byte| byte == 0) {
        return Ok(Point::default());
    }
    let (its_run, mark): (RunId, Point) = serde_json::from_slice(&bytes)?;
    Ok(if its_run == run { mark } else { Point::default() })
}

#[cfg(test)]
mod tests {
    use spanvm_units::{Epoch, ViewId};

    use super::*;

    #[test]
    fn noted_mark_only_rises_and_is_of_one_run() {
        let folder = tempfile::tempdir().unwrap();
        let (path, point) =
            (folder.path().join(NAME), |view, epoch| Point { view: ViewId(view), epoch: Epoch(epoch) });
        for mark in [point(1, 9), point(2, 7), point(1, 10)] {
            raise(&path, RunId(1), mark).unwrap();
        }
        assert_eq!([1, 2].map(|run| read(&path, RunId(run)).unwrap()), [point(2, 7), Point::default()]);
    }
}
