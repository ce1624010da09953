//! A cache of opened containers. Each is an image whose root disk has the container's files in their place.
//!
//! Unpacking a large archive takes a guest a minute or more, and the nodes load a root disk in seconds. A guest on this machine does the
//! unpacking, so the host never reads a stranger's archive. An entry appears whole or not at all, and is named after all that went into it.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};
use std::{env, thread};

use spanvm_control::folder;
use spanvm_disk::Extents;
use xxhash_rust::xxh3::xxh3_64;

use super::machine::root_disk_of;
use crate::record::run::Digest;
use crate::{Error, say};

/// A smaller archive is soon unpacked.
const LEAST_BYTES: u64 = 32 << 20;
const KEPT_ENTRIES: usize = 8;
/// A run may wait for so long between choosing an entry and loading it.
const IN_USE: Duration = Duration::from_secs(7 * 24 * 3600);
/// `guest/linux/runner/container.c` looks for the files and the variables where this leaves them.
const OPENING: &str = r#"cd /mnt; mkdir -p disk /run/containers; busybox mount /dev/vdb disk
mkdir -p disk/opening disk/.spanvm; busybox mount --bind disk/opening /run/containers
opened=$(/usr/lib/spanvm/open-container /mnt/packed); busybox umount "$opened/root" /run/containers
mv "disk/opening/${opened##*/}/image/files" disk/container
mv "disk/opening/${opened##*/}/image/variables" disk/.spanvm/container-variables
rm -rf disk/opening; sync; busybox fstrim disk; busybox umount disk"#;

/// The entry for a large archive and an image, which is made if it is missing. Without one, the job's own guest opens the container, or says why it cannot.
pub(crate) fn opened(container: &Path, image: &Path) -> Option<PathBuf> {
    let given = env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let cache = given.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("spanvm/containers");
    if !is_large_archive(container).ok()? {
        return None;
    }
    let (container, image) = (container.canonicalize().ok()?, image.canonicalize().ok()?);
    let entry = cache.join(name(&container, &image).ok()?);
    folder::create_private(&cache).ok()?;
    let lock =
        File::options().read(true).append(true).create(true).open(entry.with_extension("lock")).ok()?;
    lock.lock().ok()?;
    if !entry.exists() {
        remove_oldest(&cache);
        let draft = entry.with_extension("partial");
        let _ = fs::remove_dir_all(&draft);
        let is_made = make(&draft, &container, &image, &lock).unwrap_or(false)
            && name(&container, &image).is_ok_and(|now| entry.ends_with(now));
        if !is_made || fs::rename(&draft, &entry).is_err() {
            let _ = fs::remove_dir_all(&draft);
        }
    }
    File::open(&entry).and_then(|it| it.set_modified(SystemTime::now())).ok().map(|()| entry)
}

/// A SIF or a squashfs is mounted as it is.
fn is_large_archive(path: &Path) -> io::Result<bool> {
    let (about, mut start) = (fs::metadata(path)?, [0; 41]);
    if !about.is_file() || about.len() < LEAST_BYTES {
        return Ok(false);
    }
    File::open(path)?.read_exact(&mut start)?;
    Ok(!start.starts_with(b"hsqs") && !start.ends_with(b"SIF_MAGIC"))
}

fn name(container: &Path, image: &Path) -> Result<String, Error> {
    let disk = root_disk_of(image);
    let about = fs::metadata(&disk).map_err(Error::file("read", &disk))?;
    let base = format!("{:?}", (image, about.ino(), about.len(), about.mtime(), about.mtime_nsec(), OPENING));
    Ok(format!("{:016x}-{:016x}", Digest::of(container)?.0, xxh3_64(base.as_bytes())))
}

/// The guest's client has the lock as its stdin, so that it lasts even if this process is killed.
fn make(draft: &Path, container: &Path, image: &Path, lock: &File) -> io::Result<bool> {
    if io::stderr().is_terminal() {
        say(format_args!(
            "opening the container, which later runs will find in {}",
            draft.with_extension("").display()
        ));
    }
    fs::create_dir(draft)?;
    ["Image", "System.map"].iter().try_for_each(|name| symlink(image.join(name), draft.join(name)))?;
    symlink(container, draft.join("packed"))?;
    let (disk, extents) =
        (File::create(root_disk_of(draft))?, Extents::open(&root_disk_of(image)).map_err(io::Error::other)?);
    disk.set_len(extents.bytes())?;
    for extent in extents {
        extent.map_err(io::Error::other).and_then(|it| disk.write_all_at(&it.data, it.offset))?;
    }
    let spanvm = |verb| {
        let mut command = Command::new(env::current_exe()?);
        command.args([verb, "--state", "state"]).current_dir(draft).env("SPANVM_IMAGE", image);
        command.stdin(lock.try_clone()?).stdout(Stdio::null()).stderr(Stdio::null());
        io::Result::Ok(command)
    };
    let cpus = thread::available_parallelism()?.get().min(2).to_string();
    let flags = [
        "--cpus",
        &cpus,
        "--disk",
        "rootfs.ext4",
        "--share",
        "packed:/mnt/packed",
        "--",
        "bash",
        "-ec",
        OPENING,
    ];
    let is_made = spanvm("run")?.args(flags).status()?.success();
    spanvm("rm")?.arg("--force").status()?;
    fs::remove_dir_all(draft.join("state"))?;
    fs::remove_file(draft.join("packed"))?;
    File::open(draft)?.sync_all().map(|()| is_made)
}

fn remove_oldest(cache: &Path) {
    let age =
        |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?.elapsed().ok()?, entry.path()));
    let entries = fs::read_dir(cache).into_iter().flatten().flatten().filter(|it| it.path().is_dir());
    let mut entries = Vec::from_iter(entries.filter_map(age));
    entries.sort();
    for (_, path) in entries.iter().skip(KEPT_ENTRIES - 1).filter(|(age, _)| *age > IN_USE) {
        let _ = fs::remove_dir_all(path);
    }
}
