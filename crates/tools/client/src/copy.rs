//! `spanvm cp`: fetching files from a guest.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use spanvm_disk::{RunId, Unchecked, recover};
use spanvm_job::record::{Kind, Record};
use spanvm_job::{Destination, Results};

use crate::machine::ROOT_SERIAL;
use crate::target::Target;
use crate::visit::Visit;
use crate::{Error, Subject, remains, replicas, say};

/// Puts the guest's file at `path`, or the contents of its folder there, into `folder`. A guest that has ended is read
/// from its root disk.
pub fn copy(subject: &Subject, path: &Path, folder: &Path, unchecked: Unchecked) -> Result<(), Error> {
    let origin = in_guest(path);
    let open = |reserved: &[PathBuf]| Results::open(&Destination::new(&origin, folder, reserved)?);
    let state = match subject {
        Subject::State(state) => state,
        Subject::Cluster { keys, .. } => {
            return copy_live(subject, &origin, &open(std::slice::from_ref(keys))?);
        }
    };
    let run = state.run()?;
    let has_ended = run.has_ended();
    if has_ended && !run.holds_results {
        return Err(Error::NoRemains);
    }
    state.check_apart_from(folder)?;
    let results = open(&run.reserved_paths(state))?;
    if has_ended {
        return remains::fetch(&origin, &results, |disk| {
            replicas::export(state, &run, ROOT_SERIAL, disk, unchecked).map(drop)
        });
    }
    copy_live(subject, &origin, &results).map_err(|error| match error {
        Error::Ended => error.with_advice(format!(
            "after `spanvm stop --state {}`, this reads its disk",
            state.path().display()
        )),
        error => error,
    })
}

fn copy_live(subject: &Subject, origin: &Path, results: &Results) -> Result<(), Error> {
    let mut target = Target::find(subject)?;
    if !target.has_image()? {
        return Err(Error::NoImage);
    }
    let mut visit = Visit::open(&target, None)?;
    visit.send(&Record { name: origin.as_os_str().as_bytes(), ..Record::new(Kind::Fetch) }.encode());
    loop {
        match visit.receive()? {
            Record { kind: Kind::Exit, .. } => return Ok(()),
            record => results.apply(&record)?,
        }
        results.take_remarks().into_iter().for_each(say);
    }
}

/// The same, from the root disk in some nodes' folders. If they hold those of several runs, `run` says which.
pub fn copy_from(
    nodes: &[PathBuf],
    run: Option<RunId>,
    path: &Path,
    folder: &Path,
    unchecked: Unchecked,
) -> Result<(), Error> {
    let origin = in_guest(path);
    let results = Results::open(&Destination::new(&origin, folder, nodes)?)?;
    remains::fetch(&origin, &results, |disk| {
        Ok(recover(nodes, run, ROOT_SERIAL, disk, unchecked).map(replicas::tell).map(drop)?)
    })
}

fn in_guest(path: &Path) -> PathBuf {
    Path::new("/job").join(path)
}
