//! `--from`: getting a disk out of some nodes' folders, which the user names.
//!
//! A folder whose node was lost is just as it would be if all nodes had lost power at that moment, so only something else can
//! show its copy to be stale. Each copy says where its run began. If that state folder is still there, the client's last view
//! and the other nodes are heard too, as if they had been named. A local node's folder is also given the view that went on without it.

use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use serde::{Deserialize, Serialize};
use spanvm_control::Roster;
use spanvm_control::folder::{NodeFolder, load_json, save_json_durably};
use spanvm_disk::{
    Catalog, Error as DiskError, Export, Holdings, Recovered, RunId, Unchecked, find_run, recover,
};
use spanvm_job::resolve;

use crate::data_disk::{Digest, claim_disk, would_undo_writes};
use crate::machine::DATA_SERIAL;
use crate::state::Run;
use crate::{Error, StateFolder, replicas};

const STALE: &str = "--stale takes the copy as it is";

/// Some nodes' folders.
pub struct Folders {
    /// Where they are.
    pub paths: Vec<PathBuf>,
    /// Which run is meant, if they hold several.
    pub run: Option<RunId>,
    /// Whether their copy is wanted even if the rest of the run shows it to be stale.
    pub takes_stale: bool,
}

/// What every copy keeps of its run, on the client's behalf.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    state: Option<PathBuf>,
    /// The `--disk` file, and what it held.
    disk: Option<(PathBuf, Digest)>,
}

impl Origin {
    pub fn note(state: &StateFolder, run: &Run) -> String {
        let state = state.path().to_str().map(PathBuf::from);
        serde_json::to_string(&Self { state, disk: run.disk.clone().zip(run.disk_digest) })
            .expect("the run's record has the disk's path as text")
    }

    fn of(catalog: &Catalog) -> Self {
        serde_json::from_str(&catalog.origin).unwrap_or_default()
    }
}

/// Leaves the client's last view in the folder of each local node that was in the view `before`, and no longer is.
///
/// The client does not wait for that, since the node's disk may be what has failed.
pub(crate) fn mark_departed(state: &StateFolder, run: &Run, before: &Roster, now: &Roster) {
    let departed = Vec::from_iter(before.members().map(|it| it.id).filter(|&id| now.member(id).is_none()));
    if departed.is_empty() || !run.is_local() {
        return;
    }
    let (state, note) = (state.clone(), (run.id, replicas::last_seen(state).newest));
    thread::spawn(move || {
        let has_departed =
            |node: &&NodeFolder| node.last_member().is_some_and(|it| departed.contains(&it.id));
        state
            .nodes()
            .iter()
            .filter(has_departed)
            .for_each(|node| _ = save_json_durably(&node.superseded(), &note));
    });
}

impl Folders {
    /// Writes the guest's `--disk` to `target`. The run's own file is left as it is if it has changed since the run began.
    pub fn recover_disk(&self, target: &Path, unchecked: Unchecked) -> Result<(), Error> {
        let _claim = claim_disk(target)?;
        let origin = Origin::of(&find_run(&self.paths, self.run, DATA_SERIAL)?);
        let is_target = |disk: &Path| resolve(disk).ok() == resolve(target).ok();
        let Some((_, original)) = origin.disk.filter(|(disk, _)| is_target(disk)) else {
            return self.export(DATA_SERIAL, target, unchecked).map(replicas::tell).map(drop);
        };
        let export = Export::begin(target, 0)?;
        let recovered = self.export(DATA_SERIAL, export.draft(), unchecked)?;
        if would_undo_writes(target, Some(original), export.draft())? {
            return Err(Error::TargetChanged(target.to_owned()));
        }
        export.finish()?;
        replicas::tell(recovered);
        Ok(())
    }

    /// Replaces `target` by the disk with a serial.
    pub(crate) fn export(
        &self,
        serial: &str,
        target: &Path,
        unchecked: Unchecked,
    ) -> Result<Recovered, Error> {
        let catalog = find_run(&self.paths, self.run, serial)?;
        let mut known = Holdings::default();
        if !self.takes_stale {
            let heard =
                self.hear_marks(catalog.run, &mut known).and(self.hear_the_rest(&catalog, &mut known));
            heard.map_err(|error| error.with_advice(STALE.into()))?;
        }
        let is_heard = known != Holdings::default();
        match recover(&self.paths, Some(catalog.run), known, serial, target, unchecked) {
            Err(error @ DiskError::OnlyStale { .. }) if is_heard => {
                Err(Error::from(error).with_advice(STALE.into()))
            }
            Ok(mut recovered) if self.takes_stale && recovered.unread.is_some() => {
                // The last warning vouches for a copy that nothing has shown to be stale, and nothing was asked.
                recovered.warnings.pop();
                let node = recovered.node;
                recovered
                    .warnings
                    .push(format!("the disk is that of node {node}, and may lack confirmed writes"));
                Ok(recovered)
            }
            outcome => Ok(outcome?),
        }
    }

    /// Adds what [`mark_departed`] has left in the folders.
    fn hear_marks(&self, run: RunId, known: &mut Holdings) -> Result<(), Error> {
        for path in self.paths.iter().map(|path| NodeFolder(path.clone()).superseded()) {
            match load_json::<(RunId, _)>(&path) {
                Ok((its_run, newest)) if its_run == run => {
                    known.add(Holdings { newest, ..Holdings::default() })
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(Error::file("read", &path)(error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A local node's folder lies in its state folder, wherever that has been moved to.
    fn hear_the_rest(&self, catalog: &Catalog, known: &mut Holdings) -> Result<(), Error> {
        for place in self.paths.iter().map(|path| path.join("..")).chain(Origin::of(catalog).state) {
            let state = StateFolder::find(Some(&place))?;
            let run = state.look_for_run()?.filter(|run| run.id == catalog.run);
            if let Some(run) = run.filter(|_| state.check_private().is_ok()) {
                known.add(replicas::evidence(&state, &run));
                break;
            }
        }
        Ok(())
    }
}
