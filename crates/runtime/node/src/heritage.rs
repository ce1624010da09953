//! What one life of a node hands to the next.
//!
//! Confinement outlasts `exec`, so a later life cannot read the cluster file or look up a name, and must not confine
//! itself again. It takes all that it needs from its environment, but for the key, which comes through a pipe: an
//! environment shows in `/proc`, and the key's file may have been replaced. The environment is fixed when a life
//! begins, so the pipe also has the one fact that is known only at its end.

use std::env;
use std::fs::{self, File};
use std::io::{self, PipeWriter, Read, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, FromRawFd, IntoRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process;

use serde::{Deserialize, Serialize};
use spanvm_confinement::{Confinement, NextLife, confine};
use spanvm_transport::Keys;

use crate::process::{NodeError, NodeOptions};

const VARIABLE: &str = "SPANVM_HERITAGE";
/// For a node that is run under a tool which needs files or calls of its own.
const UNCONFINED: &str = "SPANVM_UNCONFINED";

/// All that a life of a node starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heritage {
    /// Another process that is given a copy of the environment inherits nothing.
    pid: u32,
    pub(crate) options: NodeOptions,
    pub(crate) confinement: Confinement,
    /// Whether the last life ended with its guest, and left a copy of the disks that a client may be about to read.
    #[serde(skip)]
    pub(crate) has_left_copy: bool,
    /// The device and inode of the folder that the process is confined to.
    folder: (u64, u64),
    /// That folder as the last life had it open, until it is found.
    open_folder: Option<RawFd>,
    /// The pipe that has `has_left_copy` and the key, until it is read.
    pipe: Option<RawFd>,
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
        let (pid, open_folder, pipe) = (process::id(), None, None);
        Ok(Self { pid, options, confinement, has_left_copy: false, folder, open_folder, pipe })
    }

    /// Reads the pipe, and returns the key that the last life had.
    #[allow(unsafe_code, reason = "an inherited descriptor has no owner yet")]
    pub(crate) fn take_keys(&mut self) -> io::Result<Keys> {
        let pipe = self.pipe.take().ok_or(io::ErrorKind::NotFound)?;
        // SAFETY: the last life of this very process left it open, and its number is used only once.
        let (mut pipe, mut has_left_copy) = (unsafe { File::from_raw_fd(pipe) }, [0]);
        pipe.read_exact(&mut has_left_copy)?;
        self.has_left_copy = has_left_copy != [0];
        Keys::read_from(pipe)
    }

    /// Follows a folder that was renamed, unless another has taken its name. Only a new process can use a folder that was
    /// removed and made again, or that has had another disk mounted on it.
    #[allow(unsafe_code, reason = "an inherited descriptor has no owner yet")]
    pub(crate) fn find_folder(&mut self) -> Result<(), NodeError> {
        // SAFETY: the last life of this very process left it open, and its number is used only once.
        let open = self.open_folder.take().map(|folder| unsafe { File::from_raw_fd(folder) });
        let given = &self.options.state;
        let found = match identity(given) {
            Ok(folder) => (folder == self.folder).then(|| given.clone()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let name = open.as_ref().and_then(spanvm_disk::name_of);
                name.filter(|name| identity(name).is_ok_and(|folder| folder == self.folder))
            }
            Err(_) => Some(given.clone()),
        };
        self.options.state = found.ok_or_else(|| NodeError::FolderReplaced(given.clone()))?;
        Ok(())
    }

    /// Settles all that the next life will start from, but for what goes through the pipe.
    pub(crate) fn bequeath(&self) -> io::Result<Bequest> {
        let (reader, pipe) = io::pipe()?;
        let open_folder = File::open(&self.options.state).and_then(leave_open).ok();
        let heritage = Self { pipe: Some(leave_open(reader)?), open_folder, ..self.clone() };
        let heritage = serde_json::to_string(&heritage).expect("all of it has a form in JSON");
        let variables = env::vars_os().filter(|(name, _)| name != VARIABLE);
        let variables = variables.chain([(VARIABLE.into(), heritage.into())]);
        let environment = Vec::from_iter(variables.map(|(name, value)| [name, value].join("=".as_ref())));
        Ok(Bequest { next_life: NextLife::fix(&Vec::from_iter(env::args_os()), &environment)?, pipe })
    }
}

/// A life's way to the next.
pub(crate) struct Bequest {
    next_life: NextLife,
    /// Its other end outlasts `exec`. Any pipe has room for a key.
    pipe: PipeWriter,
}

impl Bequest {
    /// The socket stays open throughout, so callers wait and are not refused. Returns only if it fails.
    pub fn start_anew(mut self, listener: TcpListener, keys: &Keys, has_left_copy: bool) -> NodeError {
        if let Err(error) =
            self.pipe.write_all(&[has_left_copy.into()]).and_then(|()| keys.write_to(self.pipe))
        {
            return NodeError::Host("hand the key to its next life", error);
        }
        let error = rustix::stdio::dup2_stdin(&listener).map_or_else(Into::into, |()| self.next_life.begin());
        NodeError::Host("start anew", error)
    }
}

/// Lets a descriptor outlast `exec`.
fn leave_open(file: impl AsFd + IntoRawFd) -> io::Result<RawFd> {
    rustix::io::fcntl_setfd(&file, rustix::io::FdFlags::empty())?;
    Ok(file.into_raw_fd())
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
