//! `spanvm cp`: fetching files from a guest.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use spanvm_job::record::{Kind, Record};
use spanvm_job::{Destination, Place, Results};

use crate::cluster::replicas;
use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
use crate::lifecycle::Leniency;
use crate::recovery::folders::Folders;
use crate::recovery::{archives, evidence, memory_files, remains};
use crate::sizing::machine::ROOT_SERIAL;
use crate::streams::protected::Protected;
use crate::{Error, StateFolder, Subject, say};

/// Puts the guest's file at `path`, or the contents of its folder there, into `folder`. A guest that has ended is read
/// from its root disk. Nothing takes the place of the `reserved` paths.
pub fn copy(
    subject: &Subject,
    path: &Path,
    folder: &Path,
    reserved: &[PathBuf],
    leniency: Leniency,
) -> Result<(), Error> {
    leniency.check_target(folder)?;
    let (origin, protected) = (in_guest(path), Protected::new(reserved));
    let open = |protected: Protected| Results::open(&Destination::new(&origin, folder, &protected.reserved)?);
    let state = match subject {
        Subject::State(state) => state,
        Subject::Cluster { keys, .. } => {
            return copy_live(subject, &origin, &[], &open(protected.with_keys(keys))?);
        }
    };
    let run = state.run()?;
    let has_ended = run.has_ended();
    if has_ended && !run.holds_results {
        return Err(match archives::find(&run) {
            Some(path) => Error::NoRemains
                .with_advice(format!("small files that stayed on it are in {}", path.display())),
            None => Error::NoRemains,
        });
    }
    state.check_apart_from(folder)?;
    let results = open(protected.with_run(state, &run))?;
    if has_ended && memory_files::fetch(state, &origin, &results)? {
        return Ok(());
    } else if has_ended {
        return remains::fetch(&origin, &results, |disk| {
            evidence::export(state, &run, ROOT_SERIAL, disk, leniency)
        });
    }
    copy_live(subject, &origin, &run.shares, &results).map_err(|error| match error {
        Error::Ended => error.with_advice(format!(
            "after `spanvm stop --state {}`, this reads its disk",
            state.path().display()
        )),
        error => error,
    })
}

fn copy_live(subject: &Subject, origin: &Path, shares: &[Place], results: &Results) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    if !target.has_image()? {
        return Err(Error::NoImage);
    }
    let mut visit = Visit::open_after_inputs(&target)?;
    let (name, data) = (origin.as_os_str().as_bytes(), &Place::list_showings(shares, results.path()));
    visit.send(&Record { name, data, ..Record::new(Kind::Fetch) }.encode());
    loop {
        match visit.receive()? {
            Record { kind: Kind::Exit, .. } => return Ok(results.check_all_delivered()?),
            record => results.apply(&record)?,
        }
        results.take_remarks().into_iter().for_each(say);
    }
}

/// The same, from the root disk in some nodes' folders.
pub fn copy_from(
    folders: &Folders,
    path: &Path,
    folder: &Path,
    reserved: &[PathBuf],
    leniency: Leniency,
) -> Result<(), Error> {
    leniency.check_target(folder)?;
    let nodes = &folders.paths[..];
    let (origin, mut protected) = (in_guest(path), Protected::new(&[nodes, reserved].concat()));
    // A local node's folder lies in the state folder of its run.
    for node in nodes {
        let parent = StateFolder::find(Some(&node.join("..")))?;
        if let Some(run) = parent.look_for_run()? {
            parent.check_apart_from(folder)?;
            protected = protected.with_run(&parent, &run);
        }
    }
    let results = Results::open(&Destination::new(&origin, folder, &protected.reserved)?)?;
    remains::fetch(&origin, &results, |disk| folders.export(ROOT_SERIAL, disk, leniency).map(replicas::tell))
}

fn in_guest(path: &Path) -> PathBuf {
    Path::new("/job").join(path)
}
