//! Where things are in a node's folder, and how the small files there are made durable.
//!
//! ```text
//! disks/run-RUN/view-NODE.json                the last view that a life of the node entered
//! disks/run-RUN/copy-BORN-NODE/0.img, 1.img…  a copy
//! disks/run-RUN/copy-BORN-NODE/0.sums…        its checksums and its stamp
//! disks/run-RUN/copy-BORN-NODE/seal.json      there only while the copy is complete
//! disks/run-RUN/stamp.json                    how far the copies had got, once they are discarded
//! disks/run-RUN/share                         the node's share of a snapshot; see `share`
//! disks/run-RUN/redo-SEGMENT                  the node's redo log; see `redo_files`
//! disks/run-RUN/spent.json                    the view of the last snapshot that the guest has left behind
//! ```
//!
//! Each path of a copy names its run and its life of the node, so a restarted process never writes to an old one's files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use serde::Serialize;
use serde::de::DeserializeOwned;
use spanvm_units::NodeId;

use crate::pulse::Pulse;
use crate::{Error, RunId, Seal};

pub(crate) fn run_path(folder: &Path, run: RunId) -> PathBuf {
    folder.join(format!("disks/run-{run}"))
}

pub(crate) fn record_path(folder: &Path, run: RunId, node: NodeId) -> PathBuf {
    run_path(folder, run).join(format!("view-{node}.json"))
}

pub(crate) fn last_stamp_path(folder: &Path, run: RunId) -> PathBuf {
    run_path(folder, run).join("stamp.json")
}

pub(crate) fn copy_path(folder: &Path, seal: &Seal) -> PathBuf {
    run_path(folder, seal.catalog.run).join(format!("copy-{}-{}", seal.born, seal.node))
}

pub(crate) fn image_path(copy: &Path, disk: usize) -> PathBuf {
    copy.join(format!("{disk}.img"))
}

pub(crate) fn sums_path(copy: &Path, disk: usize) -> PathBuf {
    copy.join(format!("{disk}.sums"))
}

pub(crate) fn seal_path(copy: &Path) -> PathBuf {
    copy.join("seal.json")
}

/// The runs that have a place in a folder.
pub(crate) fn runs(folder: &Path) -> Result<Vec<RunId>, Error> {
    Ok(entries(&folder.join("disks"), "run-")?.into_iter().filter_map(|(_, id)| id.parse().ok()).collect())
}

/// The sealed copies in a folder, of every run. One whose seal cannot be read is not among them.
pub(crate) fn sealed_copies(folder: &Path) -> Result<Vec<(PathBuf, Seal)>, Error> {
    let runs = entries(&folder.join("disks"), "run-")?;
    let copies = runs.iter().flat_map(|(run, _)| entries(run, "copy-").unwrap_or_default());
    Ok(copies
        .filter_map(|(copy, _)| Some((load_seal(folder, &copy).ok()??, copy)))
        .map(|(seal, copy)| (copy, seal))
        .collect())
}

/// A copy's seal, if it has one. It must agree with the copy's path.
pub(crate) fn load_seal(folder: &Path, copy: &Path) -> Result<Option<Seal>, Error> {
    let path = seal_path(copy);
    match if_present(File::open(&path).and_then(Seal::read)).map_err(Error::on("read", &path))? {
        Some(seal) if copy_path(folder, &seal) != copy => {
            Err(Error::on("use", &path)(io::Error::other("it is another copy's")))
        }
        seal => Ok(seal),
    }
}

/// A run's copies in a folder, sealed or not.
pub(crate) fn copies(folder: &Path, run: RunId) -> Result<Vec<PathBuf>, Error> {
    Ok(entries(&run_path(folder, run), "copy-")?.into_iter().map(|(path, _)| path).collect())
}

/// The files of a run's records in a folder, each with the life of the node that wrote it.
pub(crate) fn records(folder: &Path, run: RunId) -> Result<Vec<(PathBuf, NodeId)>, Error> {
    let node = |name: &str| name.strip_suffix(".json")?.parse().ok().map(NodeId);
    let files = entries(&run_path(folder, run), "view-")?.into_iter();
    Ok(files.filter_map(|(path, name)| Some((path, node(&name)?))).collect())
}

/// Replaces a small file, so that a loss of power leaves either the old one or the new one.
pub(crate) fn store(path: &Path, value: &impl Serialize) -> io::Result<()> {
    store_in_steps(path, value, &Pulse::new())
}

/// The same, with a beat between its two syncs.
pub(crate) fn store_in_steps(path: &Path, value: &impl Serialize, pulse: &Pulse) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    file.sync_all()?;
    pulse.beat();
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Makes a directory and those above it, durably.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        // A node cannot open what is above its folder, and has synced that before it was confined.
        return File::open(parent(path)).map_or_else(unless_denied, |parent| parent.sync_all());
    }
    create_directory(parent(path))?;
    fs::create_dir_all(path)?;
    sync_parent(path)
}

fn unless_denied(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::PermissionDenied { Ok(()) } else { Err(error) }
}

/// Removes a copy. The seal goes first, so that what a loss of power leaves is not taken for a complete copy.
pub(crate) fn remove_copy(copy: &Path, pulse: &Pulse) -> io::Result<()> {
    remove_seal(copy)?;
    for entry in fs::read_dir(copy).into_iter().flatten().flatten() {
        // Whatever this leaves is removed below.
        let _ = shrink(&entry, pulse);
    }
    if_present(fs::remove_dir_all(copy)).map(drop)
}

pub(crate) fn remove_seal(copy: &Path) -> io::Result<()> {
    let seal = seal_path(copy);
    if_present(fs::remove_file(&seal).and_then(|()| sync_parent(&seal))).map(drop)
}

/// Frees a file's room in steps, since freeing a terabyte at once would look like a hung disk.
fn shrink(entry: &fs::DirEntry, pulse: &Pulse) -> io::Result<()> {
    const STEP_BYTES: u64 = 1 << 30;
    let metadata = entry.metadata()?;
    // Another name for the file may be someone's backup.
    if metadata.is_file() && metadata.nlink() == 1 && metadata.blocks() * 512 > STEP_BYTES {
        let file = File::options().write(true).open(entry.path())?;
        for steps in (0..metadata.len().div_ceil(STEP_BYTES)).rev() {
            file.set_len(steps * STEP_BYTES)?;
            pulse.beat();
        }
    }
    Ok(())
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

/// Whether the disk or the quota is full.
pub(crate) fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// For `map_err`: puts the path into an error, which is what the operator needs to know.
pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    let parsed = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    if_present(parsed).map_err(Error::on("read", path))
}

/// A directory's entries whose names have a prefix, each with the rest of its name.
pub(crate) fn entries(directory: &Path, prefix: &str) -> Result<Vec<(PathBuf, String)>, Error> {
    let listing = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let listing = if_present(listing).map_err(Error::on("list", directory))?.unwrap_or_default();
    let named =
        |entry: fs::DirEntry| Some((entry.path(), entry.file_name().to_str()?.strip_prefix(prefix)?.into()));
    Ok(listing.into_iter().filter_map(named).collect())
}
