//! What one life of a node hands to the next.
//!
//! Confinement outlasts `exec`, so a later life cannot read the cluster file or look up a name, and must not confine
//! itself again. It takes all that it needs from its environment.

use std::env;
use std::fs::{self, File};
use std::io;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Command};

use serde::{Deserialize, Serialize};
use spanvm_confinement::{Allowance, Confinement, confine};
use spanvm_control::key_file;

use crate::process::{NodeError, NodeOptions};

const VARIABLE: &str = "SPANVM_HERITAGE";
/// For a node that is run under a tool which needs files or calls of its own.
const UNCONFINED: &str = "SPANVM_UNCONFINED";

/// All that a life of a node starts from.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heritage {
    /// Another process that is given a copy of the environment inherits nothing.
    pid: u32,
    pub(crate) options: NodeOptions,
    pub(crate) confinement: Confinement,
    /// Whether the last life ended with its guest, and left a copy of the disks that a client may be about to read.
    pub(crate) has_left_copy: bool,
    /// The device and inode of the folder that the process is confined to.
    folder: (u64, u64),
    /// Whether the last life ended because its disk failed.
    pub(crate) disk_failed: bool,
}

impl Heritage {
    /// What an earlier life of this process left, if it had one.
    pub fn of_this_process() -> Option<Self> {
        serde_json::from_str(&env::var(VARIABLE).ok()?).ok().filter(|it: &Self| it.pid == process::id())
    }

    /// Confines the process, for this life and all later ones.
    pub(crate) fn found(options: NodeOptions) -> io::Result<Self> {
        let folder = identity(&options.state)?;
        // Whoever made the folder may not have made its name durable, and this is the last chance to.
        File::open(options.state.join("..")).iter().try_for_each(File::sync_all)?;
        let confinement = match env::var_os(UNCONFINED) {
            Some(_) => {
                Confinement { gaps: vec![format!("this node is not confined, since {UNCONFINED} is set")] }
            }
            None => confine(Allowance { folder: &options.state, key_file: &key_file(&options.keys) }),
        };
        Ok(Self {
            pid: process::id(),
            options,
            confinement,
            has_left_copy: false,
            folder,
            disk_failed: false,
        })
    }

    /// Only a new process can use a folder that was removed and made again, or that has had another disk mounted on it.
    pub(crate) fn check_folder(&self) -> Result<(), NodeError> {
        let is_replaced = match identity(&self.options.state) {
            Ok(folder) => folder != self.folder,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        if is_replaced { Err(NodeError::FolderReplaced(self.options.state.clone())) } else { Ok(()) }
    }

    /// The socket stays open throughout, so callers wait and are not refused. Returns only if it fails.
    pub(crate) fn start_anew(self, listener: TcpListener, disk_failed: bool) -> NodeError {
        let heritage =
            serde_json::to_string(&Self { disk_failed, ..self }).expect("all of it has a form in JSON");
        let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
        let mut arguments = env::args_os();
        let mut command = Command::new(program);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments).stdin(OwnedFd::from(listener));
        NodeError::Host("start anew", command.env(VARIABLE, heritage).exec())
    }
}

fn identity(folder: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(folder).map(|folder| (folder.dev(), folder.ino()))
}

/// Serde's own form for a path fails on one that is not UTF-8.
pub(crate) mod any_path {
    use std::ffi::OsString;
    use std::path::{Path, PathBuf};

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
        path.as_os_str().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
        OsString::deserialize(deserializer).map(PathBuf::from)
    }
}
