//! What one life of a node hands to the next.
//!
//! Confinement outlasts `exec`, so a later life cannot read the cluster file or look up a name, and must not confine
//! itself again. It takes all that it needs from its environment, but for the key, which comes through a pipe: an
//! environment shows in `/proc`, and the key's file may have been replaced.

use std::env;
use std::fs::{self, File};
use std::io;
use std::net::TcpListener;
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Command};

use serde::{Deserialize, Serialize};
use spanvm_confinement::{Confinement, confine};
use spanvm_transport::Keys;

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
    /// The pipe that has the key, until it is read.
    key_pipe: Option<RawFd>,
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
            Some(_) => Confinement::none(format!("this node is not confined, since {UNCONFINED} is set")),
            None => confine(&options.state),
        };
        Ok(Self { pid: process::id(), options, confinement, has_left_copy: false, folder, key_pipe: None })
    }

    /// The key that the last life had.
    #[allow(unsafe_code, reason = "an inherited descriptor has no owner yet")]
    pub(crate) fn take_keys(&mut self) -> io::Result<Keys> {
        let pipe = self.key_pipe.take().ok_or(io::ErrorKind::NotFound)?;
        // SAFETY: the last life of this very process left it open, and its number is used only once.
        Keys::read_from(unsafe { File::from_raw_fd(pipe) })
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
    pub(crate) fn start_anew(self, listener: TcpListener, keys: &Keys) -> NodeError {
        let key_pipe = match pipe_with(keys) {
            Ok(pipe) => Some(pipe),
            Err(error) => return NodeError::Host("hand the key to its next life", error),
        };
        let heritage =
            serde_json::to_string(&Self { key_pipe, ..self }).expect("all of it has a form in JSON");
        let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
        let mut arguments = env::args_os();
        let mut command = Command::new(program);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments).stdin(OwnedFd::from(listener));
        NodeError::Host("start anew", command.env(VARIABLE, heritage).exec())
    }
}

/// It outlasts `exec`. Any pipe has room for a key.
fn pipe_with(keys: &Keys) -> io::Result<RawFd> {
    let (reader, writer) = io::pipe()?;
    keys.write_to(writer)?;
    rustix::io::fcntl_setfd(&reader, rustix::io::FdFlags::empty())?;
    Ok(reader.into_raw_fd())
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
