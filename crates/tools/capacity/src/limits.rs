//! What Linux will let this process and its children have: its resource limits, its control groups, and the machine.

use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, thread};

use rustix::process::{self, Rlimit, getrlimit, setrlimit};

use crate::Resource;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";
/// In this mode Linux charges a mapping whole, whether or not it is touched.
const STRICT_OVERCOMMIT: u64 = 2;

/// One bound on a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    /// What it bounds.
    pub resource: Resource,
    /// How much is left.
    pub available: u64,
    /// What sets it, in the words that an operator would look for.
    pub source: &'static str,
}

/// Every bound that is known.
#[derive(Clone, Debug, Default)]
pub struct Limits(pub Vec<Limit>);

impl Limits {
    /// The bounds on nodes that this process starts or is, whose folders are in `folder`.
    pub fn of_this_process(folder: &Path) -> Self {
        let bounds = [
            (Resource::Memory, meminfo_bytes("MemAvailable:"), "the machine's free memory"),
            (Resource::Memory, group_memory_bytes(), "the control group's memory limit"),
            (Resource::AddressSpace, rlimit(process::Resource::As), "ulimit -v"),
            (Resource::AddressSpace, rlimit(process::Resource::Data), "ulimit -d"),
            (Resource::FilesOfOneProcess, rlimit(process::Resource::Nofile), "ulimit -n"),
            (Resource::Files, files_left(), "the sysctl fs.file-max"),
            (Resource::Threads, users_threads_left(), "ulimit -u"),
            (Resource::Threads, groups_threads_left(), "the control group's pids.max"),
            (
                Resource::Threads,
                threads_left("/proc/sys/kernel/threads-max"),
                "the sysctl kernel.threads-max",
            ),
            (Resource::Threads, threads_left("/proc/sys/kernel/pid_max"), "the sysctl kernel.pid_max"),
            (Resource::Disk, free_disk_bytes(folder), "the free space under --state"),
        ];
        let known = |(resource, available, source)| Some(Limit { resource, available: available?, source });
        Self(bounds.into_iter().filter_map(known).collect())
    }
}

/// The free space under a folder, if its file system says.
pub fn free_disk_bytes(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// All the RAM that this process could ever have. Huge pages that are reserved go only to programs that ask for them.
pub fn memory_bytes() -> Option<u64> {
    let reserved = meminfo_bytes("Hugetlb:").unwrap_or(0);
    let unreserved = meminfo_bytes("MemTotal:").map(|total| total.saturating_sub(reserved));
    let is_strict = number("/proc/sys/vm/overcommit_memory") == Some(STRICT_OVERCOMMIT);
    let committable = meminfo_bytes("CommitLimit:").filter(|_| is_strict);
    [unreserved, committable, group_memory_bytes()].into_iter().flatten().min()
}

/// How many cores a node that this process is, or starts, takes itself to have.
pub fn cores() -> usize {
    let chosen = env::var("SPANVM_CORES").ok().and_then(|cores| cores.parse().ok());
    chosen.or_else(|| thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
}

/// Raises the limit on open files as far as a process may by itself.
pub fn allow_many_files() {
    let maximum = getrlimit(process::Resource::Nofile).maximum;
    // If this is refused, a run that needs more will say so.
    let _ = setrlimit(process::Resource::Nofile, Rlimit { current: maximum, maximum });
}

fn rlimit(resource: process::Resource) -> Option<u64> {
    getrlimit(resource).current
}

fn meminfo_bytes(name: &str) -> Option<u64> {
    Some(field("/proc/meminfo", name)? << 10)
}

/// What a group uses now is mostly cache, which it would give up, so only its limits count. Above `memory.high` a node would be
/// throttled until it was taken for lost.
fn group_memory_bytes() -> Option<u64> {
    let files =
        |group: PathBuf| ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|it| group.join(it));
    groups("memory").into_iter().flat_map(files).filter_map(number).min()
}

fn groups_threads_left() -> Option<u64> {
    let left = |group: PathBuf| {
        Some(number(group.join("pids.max"))?.saturating_sub(number(group.join("pids.current"))?))
    };
    groups("pids").into_iter().filter_map(left).min()
}

/// This process's control groups for a controller, in either version, and all their ancestors.
fn groups(controller: &str) -> Vec<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = memberships.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let applies = controllers.is_empty() || controllers.split(',').any(|name| name == controller);
        applies.then(|| Path::new(CGROUP_ROOT).join(controllers).join(path))
    });
    let lineage = |group: PathBuf| Vec::from_iter(group.ancestors().map(Path::to_owned));
    own.flat_map(lineage).filter(|group| group.starts_with(CGROUP_ROOT)).collect()
}

/// `RLIMIT_NPROC` counts all of a user's threads, and does not bind root.
fn users_threads_left() -> Option<u64> {
    let user = process::getuid();
    let limit = rlimit(process::Resource::Nproc).filter(|_| !user.is_root())?;
    let processes = fs::read_dir("/proc").ok()?.flatten();
    let own =
        processes.filter(|entry| entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == user.as_raw()));
    Some(limit.saturating_sub(own.filter_map(|entry| field(entry.path().join("status"), "Threads:")).sum()))
}

fn threads_left(sysctl: &str) -> Option<u64> {
    let load = fs::read_to_string("/proc/loadavg").ok()?;
    Some(number(sysctl)?.saturating_sub(first_number(load.split_once('/')?.1)?))
}

fn files_left() -> Option<u64> {
    Some(number("/proc/sys/fs/file-max")?.saturating_sub(number("/proc/sys/fs/file-nr")?))
}

fn field(path: impl AsRef<Path>, name: &str) -> Option<u64> {
    first_number(fs::read_to_string(path).ok()?.lines().find_map(|line| line.strip_prefix(name))?)
}

fn number(path: impl AsRef<Path>) -> Option<u64> {
    first_number(&fs::read_to_string(path).ok()?)
}

fn first_number(text: &str) -> Option<u64> {
    text.split_whitespace().next()?.parse().ok()
}
