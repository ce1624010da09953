//! The files of any run or cluster, which are known by their names. A list of paths would lack the runs that begin later.

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, statat};

use crate::if_present;

const KEY: &str = "cluster.key";
/// Every state folder has this. It may hold the user's own files too.
const LOCK: &str = "client.lock";
const RECORDS: [&str; 8] = [
    LOCK,
    "run.json",
    "view.json",
    "events.jsonl",
    "events.jsonl.1",
    "console.log",
    "stdout.log",
    "stderr.log",
];

/// Whether `path`, from the folder `start`, is a key, or holds a guest's streams or disks. No other guest is shown those.
pub fn holds_secrets(start: impl AsFd, path: &Path) -> io::Result<bool> {
    let name = lowercase(path.file_name().unwrap_or_default());
    let is_numbered =
        |prefix, radix| name.strip_prefix(prefix).is_some_and(|it| u64::from_str_radix(it, radix).is_ok());
    let is_part = name == "keys" || name == "streams" || is_numbered("node", 10) || is_numbered("kept-", 16);
    Ok(name == KEY || is_part && is_in_a_state_folder(start, path)?)
}

/// Whether some run relies on this name in a folder.
pub(crate) fn is_a_runs(folder: impl AsFd, name: &OsStr) -> io::Result<bool> {
    Ok(holds_secrets(&folder, name.as_ref())?
        || RECORDS.contains(&&*lowercase(name)) && is_in_a_state_folder(folder, name.as_ref())?)
}

/// A result by the lock's name must not make its folder one, so it takes the run's record too.
fn is_in_a_state_folder(start: impl AsFd, path: &Path) -> io::Result<bool> {
    let has = |name| if_present(statat(&start, path.with_file_name(name), AtFlags::SYMLINK_NOFOLLOW));
    Ok(has(LOCK)?.is_some() && has("run.json")?.is_some())
}

/// Some file systems do not tell capitals apart.
fn lowercase(name: &OsStr) -> String {
    name.to_string_lossy().to_lowercase()
}
