//! Where things are in a node's folder, and how the small files there are made durable.
//!
//! ```text
//! disks/run-RUN/view-NODE.json                the last view that a life of the node entered
//! disks/run-RUN/copy-BORN-NODE/0.img, 1.img…  a copy
//! disks/run-RUN/copy-BORN-NODE/seal.json      there only while the copy is complete
//! ```
//!
//! Each path names its run and its life of the node, so a restarted process never writes to an old one's files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use serde::Serialize;
use serde::de::DeserializeOwned;
use spanvm_units::{NodeId, ViewId};

use crate::{Error, RunId, Seal, ViewRecord};

pub(crate) fn run_path(folder: &Path, run: RunId) -> PathBuf {
    folder.join(format!("disks/run-{run}"))
}

pub(crate) fn record_path(folder: &Path, run: RunId, node: NodeId) -> PathBuf {
    run_path(folder, run).join(format!("view-{node}.json"))
}

pub(crate) fn copy_path(folder: &Path, seal: &Seal) -> PathBuf {
    run_path(folder, seal.catalog.run).join(format!("copy-{}-{}", seal.born, seal.node))
}

pub(crate) fn image_path(copy: &Path, disk: usize) -> PathBuf {
    copy.join(format!("{disk}.img"))
}

pub(crate) fn seal_path(copy: &Path) -> PathBuf {
    copy.join("seal.json")
}

/// The sealed copies in a folder, of every run.
pub(crate) fn sealed_copies(folder: &Path) -> Result<Vec<(PathBuf, Seal)>, Error> {
    let mut found = Vec::new();
    for run in entries(&folder.join("disks"), "run-")? {
        for (copy, _) in entries(&run.0, "copy-")? {
            found.extend(load(&seal_path(&copy))?.map(|seal| (copy, seal)));
        }
    }
    Ok(found)
}

/// A run's copies in a folder, sealed or not, that were begun before a view.
pub(crate) fn copies_before(folder: &Path, run: RunId, view: ViewId) -> Result<Vec<PathBuf>, Error> {
    let born = |name: &str| name.split_once('-')?.0.parse().ok().map(ViewId);
    let copies = entries(&run_path(folder, run), "copy-")?.into_iter();
    Ok(copies.filter(|(_, name)| born(name).is_some_and(|born| born < view)).map(|(path, _)| path).collect())
}

/// A run's records in a folder: one for each life of the node.
pub(crate) fn view_records(folder: &Path, run: RunId) -> Result<Vec<ViewRecord>, Error> {
    let files = entries(&run_path(folder, run), "view-")?.into_iter();
    files
        .filter(|(_, name)| name.ends_with(".json"))
        .filter_map(|(path, _)| load(&path).transpose())
        .collect()
}

/// Replaces a small file, so that a loss of power leaves either the old one or the new one.
pub(crate) fn store(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Makes a directory and those above it, durably.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        create_directory(parent(path))?;
        fs::create_dir_all(path)?;
    }
    sync_parent(path)
}

/// Removes a copy. The seal goes first, so that what a loss of power leaves is not taken for a complete copy.
pub(crate) fn remove_copy(copy: &Path) -> io::Result<()> {
    let seal = seal_path(copy);
    if_present(fs::remove_file(&seal).and_then(|()| sync_parent(&seal)))?;
    if_present(fs::remove_dir_all(copy)).map(drop)
}

/// Makes a write beyond the process's file-size limit an error like any other. By default it kills the process.
pub fn survive_file_size_limit() {
    static CAUGHT: Once = Once::new();
    CAUGHT.call_once(|| {
        signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default()).expect("it can be caught");
    });
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    let parsed = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    if_present(parsed).map_err(Error::on("read", path))
}

/// A directory's entries whose names have a prefix, each with the rest of its name.
fn entries(directory: &Path, prefix: &str) -> Result<Vec<(PathBuf, String)>, Error> {
    let listing = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let listing = if_present(listing).map_err(Error::on("list", directory))?.unwrap_or_default();
    let named =
        |entry: fs::DirEntry| Some((entry.path(), entry.file_name().to_str()?.strip_prefix(prefix)?.into()));
    Ok(listing.into_iter().filter_map(named).collect())
}
