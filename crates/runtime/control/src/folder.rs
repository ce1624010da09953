//! A node's folder, which a client on the same machine reads too.
//!
//! The process that runs in a folder holds its lock for as long as it lives. So the lock, and never a
//! process id alone, says whether a node is there: an id may since have gone to another program.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::getxattr;
use rustix::io::Errno;
use rustix::process::{getegid, geteuid};
use serde::Serialize;
use serde::de::DeserializeOwned;
use spanvm_disk::RunId;
use spanvm_membership::Member;

/// How long a lock may seem taken because someone is only looking at it, or is about to let it go.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);
const LIST_TRIES: usize = 8;

/// The folder of one node.
#[derive(Clone, Debug)]
pub struct NodeFolder(pub PathBuf);

impl NodeFolder {
    /// Takes the folder for this process until the lock is dropped. `None` if another process has it.
    pub fn claim(&self) -> io::Result<Option<Lock>> {
        create_private(&self.0)?;
        // The last process's id must not pass for that of the one which holds the lock.
        if !self.is_claimed() {
            let _ = fs::remove_file(self.0.join("node.json"));
        }
        lock(&self.0.join("lock"))
    }

    /// Records which node runs here.
    pub fn announce(&self, member: &Member) -> io::Result<()> {
        save_json(&self.0.join("node.json"), member)
    }

    /// Whether a process has claimed the folder.
    pub fn is_claimed(&self) -> bool {
        is_locked(&self.0.join("lock"))
    }

    /// The process that has claimed the folder, by the kernel's word. A node can write any id in its own files.
    pub fn claimant(&self) -> Option<u32> {
        // The kernel's list may skip a lock while others come and go.
        let lock = self.0.join("lock");
        let listed = (0..LIST_TRIES).take_while(|_| self.is_claimed()).find_map(|_| holder(&lock));
        // Some kernels have no list. The node's own word then counts if it names a process that has the lock's file open.
        listed.or_else(|| {
            let (pid, file) = (self.live_member().ok()??.pid, fs::symlink_metadata(&lock).ok()?);
            has_open(pid, &file).then_some(pid)
        })
    }

    /// The node that runs here now, if one does.
    pub fn live_member(&self) -> io::Result<Option<Member>> {
        let read = || held(&self.0.join("lock"))?.then(|| load_json(&self.0.join("node.json"))).transpose();
        read().or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
    }

    /// The node that last ran here.
    pub fn last_member(&self) -> Option<Member> {
        load_json(&self.0.join("node.json")).ok()
    }

    /// Removes all that nodes have left in the folder, and the folder too unless it holds something else or is a mount point.
    pub fn clear(&self) -> io::Result<()> {
        for path in self.own_entries()? {
            if path.ends_with("disks") { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
        let _ = fs::remove_dir(&self.0);
        Ok(())
    }

    /// What a node has made here. The folder may hold the user's own files too.
    pub fn own_entries(&self) -> io::Result<Vec<PathBuf>> {
        const RECORDS: [&str; 6] = ["node", "peers", "past", "stopped", "superseded", "ended"];
        let is_own = |name: &str| match name.rsplit_once('.').unwrap_or((name, "")) {
            ("disks" | "lock" | "probe" | "spill", "") | ("node", "log") => true,
            (stem, "json" | "draft") => RECORDS.contains(&stem),
            (stem, "log") => stem.starts_with("audit-"),
            _ => false,
        };
        let entries = fs::read_dir(&self.0)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries
            .iter()
            .filter(|it| it.file_name().to_str().is_some_and(is_own))
            .map(|it| it.path())
            .collect())
    }

    /// The node's log.
    pub fn log(&self) -> PathBuf {
        self.0.join("node.log")
    }

    /// Where the node notes the addresses of its guest's members.
    pub fn peers(&self) -> PathBuf {
        self.0.join("peers.json")
    }

    /// Where the node notes the guests that it is a member of, or was to the last.
    pub fn past(&self) -> PathBuf {
        self.0.join("past.json")
    }

    /// Where the node notes which of those were stopped.
    pub fn stopped(&self) -> PathBuf {
        self.0.join("stopped.json")
    }

    /// Where a client on the same machine notes the view that went on without the node.
    pub fn superseded(&self) -> PathBuf {
        self.0.join("superseded.json")
    }

    /// Where the node notes the last guest that it saw end.
    pub fn ended(&self) -> PathBuf {
        self.0.join("ended.json")
    }

    /// That guest, and whether it was lost, which an older build did not note.
    pub fn load_ended(&self) -> Option<(RunId, bool)> {
        load_json(&self.ended()).or_else(|_| load_json(&self.ended()).map(|run| (run, false))).ok()
    }
}

/// Creates a folder, and any parents, that only its owner can enter and that survive a loss of power.
/// One that is there already must pass [`check_private`].
pub fn create_private(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    check_way_to(&path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    // A parent may be one that takes new names and cannot be read.
    let parents = path.ancestors().skip(1).take(missing).flat_map(File::open);
    parents.into_iter().try_for_each(|parent| parent.sync_all())?;
    // A stranger may have been quicker to make one of the parents.
    check_way_to(&path).and_then(|()| check_private(&path))
}

/// Refuses a path through a folder or link that a stranger has put in a public place, such as `/tmp`. They could exchange what
/// is below it. Elsewhere, another user's folder is one that the place's owner has allowed.
fn check_way_to(path: &Path) -> io::Result<()> {
    let resolved = path.ancestors().find_map(|above| above.canonicalize().ok()).unwrap_or_default();
    for (step, place) in
        path.ancestors().chain(resolved.ancestors()).filter_map(|it| Some((it, it.parent()?)))
    {
        if let (Ok(found), Ok(place)) = (fs::symlink_metadata(step), fs::metadata(place))
            && step.file_name().is_some()
            && place.mode() & 0o002 != 0
            && ![geteuid().as_raw(), 0, place.uid()].contains(&found.uid())
        {
            return Err(foreign(step));
        }
    }
    Ok(())
}

fn foreign(path: &Path) -> io::Error {
    let path: PathBuf = path.components().collect();
    let why = format!("{} belongs to another user; choose a folder of your own", path.display());
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

/// Refuses a folder in which another user could have put something, or could later.
pub fn check_private(path: &Path) -> io::Result<()> {
    let (user, folder) = (geteuid().as_raw(), fs::metadata(path)?);
    let entries = fs::read_dir(path)?.flatten().map(|entry| entry.path());
    for part in [path.components().collect(), path.join(".")].into_iter().chain(entries) {
        if fs::symlink_metadata(&part).is_ok_and(|it| it.uid() != user && it.uid() != 0) {
            return Err(foreign(&part));
        }
    }
    // Many systems give each user a group of the same number, and let it write to all that they make.
    let has_own_group = folder.gid() == user && getegid().as_raw() == user && !has_acl(path);
    if folder.mode() & if has_own_group { 0o002 } else { 0o022 } != 0 {
        let why = "other users can write in it; `chmod go-w` it, or choose another";
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
    }
    Ok(())
}

/// With an access control list, the mode's bits for the group are the most that any user or group on the list may do.
fn has_acl(path: &Path) -> bool {
    // A confined node cannot ask, and has asked before it was confined.
    let answer = getxattr(path, "system.posix_acl_access", &mut [0_u8; 0]);
    !matches!(answer, Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS))
}

/// A [`lock`], which lasts until it is dropped.
pub struct Lock {
    /// The locked file, which can be handed to another process.
    pub file: File,
    _folder: File,
}

/// Locks a file, and keeps cleaners out of its folder. `None` if another process holds the file.
pub fn lock(path: &Path) -> io::Result<Option<Lock>> {
    let file = File::options().create(true).append(true).mode(0o600).open(path)?;
    let folder = File::open(path.with_file_name("."))?;
    // systemd-tmpfiles removes old files unless their folder is locked: see tmpfiles.d(5). Not every file system can lock one.
    let _ = lock_patiently(|| folder.try_lock_shared());
    Ok(lock_patiently(|| file.try_lock())?.then_some(Lock { file, _folder: folder }))
}

fn lock_patiently(try_lock: impl Fn() -> Result<(), TryLockError>) -> io::Result<bool> {
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() > deadline => return Ok(false),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(5)),
        }
    }
}

/// Whether a process holds a file's [`lock`].
pub fn is_locked(path: &Path) -> bool {
    held(path).unwrap_or(false)
}

fn held(path: &Path) -> io::Result<bool> {
    match File::open(path)?.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// The process of this machine that holds a file's [`lock`]. See `proc_locks(5)`.
fn holder(path: &Path) -> Option<u32> {
    let file = fs::symlink_metadata(path).ok()?;
    let device = format!("{:02x}:{:02x}", rustix::fs::major(file.dev()), rustix::fs::minor(file.dev()));
    fs::read_to_string("/proc/locks").ok()?.lines().find_map(|line| {
        let [_, "FLOCK", _, "WRITE", pid, place, ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return None;
        };
        let (pid, (its_device, inode)) = (pid.parse().ok()?, place.rsplit_once(':')?);
        // Some file systems give `stat` another device than the one that the list has.
        (inode.parse() == Ok(file.ino()) && (its_device == device || has_open(pid, &file))).then_some(pid)
    })
}

fn has_open(pid: u32, file: &fs::Metadata) -> bool {
    let open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    open.flat_map(|it| fs::metadata(it.path())).any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}

/// Replaces a JSON file in one step, so that a reader sees the old one or the new one.
pub fn save_json<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    let (draft, _) = write_draft(path, value)?;
    fs::rename(draft, path)
}

/// Like [`save_json`], and the new file survives a loss of power.
pub fn save_json_durably<T: Serialize>(path: &Path, value: &T) -> io::Result<()> {
    let (draft, file) = write_draft(path, value)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn write_draft(path: &Path, value: &impl Serialize) -> io::Result<(PathBuf, File)> {
    let draft = path.with_extension("draft");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    Ok((draft, file))
}

/// Reads a file that [`save_json`] wrote.
pub fn load_json<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}
