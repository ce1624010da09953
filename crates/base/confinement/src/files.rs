//! The files that a node can reach, enforced by Landlock.
//!
//! A rule names an inode, not a path. So libraries, which an upgrade of the host replaces under a running node, are
//! allowed by their folders.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use landlock::{ABI, Access, AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreatedAttr};
use landlock::{PathBeneath, PathFd, PathFdError, RulesetError, make_bitflags, path_beneath_rules};

/// Its rights are withheld as far as the host's kernel knows them.
const NEWEST_ABI: ABI = ABI::V5;
/// What the kernel says of memory, cores and limits.
const MACHINE: [&str; 3] = ["/proc", "/sys/fs/cgroup", "/sys/devices/system"];
const LOADER_CACHE: &str = "/etc/ld.so.cache";

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("the kernel lacks Landlock, has it switched off, or is older than Linux 5.19")]
    Missing,
    #[error("Landlock cannot be told of a file: {0}")]
    Path(#[from] PathFdError),
    #[error("Landlock refused its rules: {0}")]
    Refused(#[from] RulesetError),
}

pub(crate) fn restrict(folder: &Path) -> Result<(), Error> {
    let read = make_bitflags!(AccessFs::{ReadFile | ReadDir});
    let run = make_bitflags!(AccessFs::{ReadFile | Execute});
    let write =
        make_bitflags!(AccessFs::{WriteFile | Truncate | MakeReg | MakeDir | RemoveFile | RemoveDir | Refer});
    // The first version forbids every link from one folder to another, and a snapshot is made of those.
    let usable =
        Ruleset::default().set_compatibility(CompatLevel::HardRequirement).handle_access(AccessFs::Refer);
    usable
        .map_err(|_| Error::Missing)?
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(NEWEST_ABI))?
        .create()?
        .add_rule(PathBeneath::new(PathFd::new(folder)?, read | write))?
        .add_rule(PathBeneath::new(PathFd::new("/proc/self/exe")?, run))?
        .add_rules(path_beneath_rules(libraries().iter().filter_map(|file| file.parent()), run))?
        .add_rules(path_beneath_rules(MACHINE.into_iter().chain([LOADER_CACHE]), read))?
        .restrict_self()?;
    Ok(())
}

/// The loader and the libraries of this process. A node needs them to execute itself anew.
pub(crate) fn libraries() -> BTreeSet<PathBuf> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let files = maps.lines().filter_map(|line| Some(Path::new(&line[line.find('/')?..])));
    let is_library =
        |file: &&Path| file.file_name().is_some_and(|name| name.to_string_lossy().contains(".so"));
    files.filter(is_library).map(Path::to_owned).collect()
}
