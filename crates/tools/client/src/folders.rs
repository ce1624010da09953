//! `--from`: getting a disk out of some nodes' folders, which the user names.
//!
//! A folder whose node was lost is just as it would be if all nodes had lost power at that moment, so only something else can
//! show its copy to be stale. Each copy says where its run began. If that state folder is still there, the client's last view
//! and the other nodes are heard too, as if they had been named. A local node's folder is also given the view that went on without it.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;

use serde::{Deserialize, Serialize};
use spanvm_control::Roster;
use spanvm_control::folder::{NodeFolder, load_json};
use spanvm_disk::{
    Catalog, Error as DiskError, Export, Holdings, Recovered, RunId, Unchecked, find_run, recover,
};
use spanvm_job::resolve;

use crate::data_disk::{Digest, claim_disk, would_undo_writes};
use crate::machine::DATA_SERIAL;
use crate::state::Run;
use crate::{Error, StateFolder, replicas};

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
    let mark = move |node: &NodeFolder| -> io::Result<()> {
        let mut file = File::create(node.superseded())?;
        file.write_all(&serde_json::to_vec_pretty(&note)?)?;
        file.sync_all().and_then(|()| File::open(&node.0)?.sync_all())
    };
    thread::spawn(move || {
        let has_departed =
            |node: &&NodeFolder| node.last_member().is_some_and(|it| departed.contains(&it.id));
        state.nodes().iter().filter(has_departed).for_each(|node| _ = mark(node));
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
            self.marks(catalog.run).chain(self.hear_the_rest(&catalog)).for_each(|more| known.add(more));
        }
        let is_heard = known != Holdings::default();
        match recover(&self.paths, Some(catalog.run), known, serial, target, unchecked) {
            Err(error @ DiskError::OnlyStale { .. }) if is_heard => {
                Err(Error::from(error).with_advice("--stale takes the copy as it is".into()))
            }
            outcome => Ok(outcome?),
        }
    }

    /// What [`mark_departed`] has left in the folders.
    fn marks(&self, run: RunId) -> impl Iterator<Item = Holdings> {
        let notes = self.paths.iter().flat_map(|path| load_json(&NodeFolder(path.clone()).superseded()));
        notes.filter_map(move |(its_run, newest): (RunId, _)| {
            (its_run == run).then(|| Holdings { newest, ..Holdings::default() })
        })
    }

    /// A local node's folder lies in its state folder, wherever that has been moved to.
    fn hear_the_rest(&self, catalog: &Catalog) -> Option<Holdings> {
        let mut places = self.paths.iter().map(|path| path.join("..")).chain(Origin::of(catalog).state);
        places.find_map(|place| {
            let state = StateFolder::find(Some(&place)).ok().filter(|it| it.check_private().is_ok())?;
            let run = state.run().ok().filter(|run| run.id == catalog.run)?;
            Some(replicas::evidence(&state, &run))
        })
    }
}
