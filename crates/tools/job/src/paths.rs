//! A path of the user's is resolved once, before the guest runs. From then on no link on it is followed.
//!
//! A descriptor does not outlive its client, so the run keeps the resolved path. A link that a later client finds on
//! that path has been put there since, perhaps by a guest, and is an error.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{self, Component, Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, openat, readlinkat};
use rustix::io::Errno;

/// Linux gives up on a path after so many links.
pub(crate) const MOST_LINKS: usize = 40;

/// The way that a path takes.
#[derive(Default)]
pub(crate) struct Trace {
    /// Where an absolute path begins.
    root: PathBuf,
    pub end: PathBuf,
    pub links: Vec<PathBuf>,
    /// The places from which it takes a `..`.
    pub turns: Vec<PathBuf>,
}

/// Where a path leads, or will lead once its missing parts have been made. The answer is absolute and has no link in it.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    Ok(Trace::of(&path::absolute(path)?)?.end)
}

impl Trace {
    /// The path is absolute.
    pub fn of(path: &Path) -> io::Result<Self> {
        Self::under(Path::new("/"), path)
    }

    /// The way that a path takes if absolute paths begin at `root`. Unlike after a `chroot`, `..` can leave that folder.
    pub fn under(root: &Path, path: &Path) -> io::Result<Self> {
        let mut trace = Self { root: root.to_owned(), end: root.to_owned(), ..Self::default() };
        trace.follow(path).map(|()| trace)
    }

    fn follow(&mut self, path: &Path) -> io::Result<()> {
        for step in path.components() {
            match step {
                Component::CurDir => {}
                Component::RootDir => self.end.clone_from(&self.root),
                Component::ParentDir => {
                    self.turns.push(self.end.clone());
                    self.end.pop();
                }
                _ => self.end.push(step),
            }
            let target = match fs::read_link(&self.end) {
                Err(reason) if reason.kind() == io::ErrorKind::InvalidInput => None,
                target => if_present(target)?,
            };
            if let Some(target) = target.filter(|_| self.links.len() < MOST_LINKS) {
                self.links.push(self.end.clone());
                self.end.pop();
                self.follow(&target)?;
            }
        }
        Ok(())
    }
}

/// Closes a file that has been written. A file server may tell of a failed write only now, and no later sync repeats that.
pub fn close_written(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// `None` if a path truly leads nowhere for this user. A file server's fault must not pass for that.
pub fn if_present<T>(outcome: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    outcome.map(Some).map_err(Into::into).or_else(|reason| match Errno::from_io_error(&reason) {
        Some(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::LOOP | Errno::NAMETOOLONG) => Ok(None),
        _ => Err(reason),
    })
}

/// Opens the folder at a path that [`resolve`] gave, as a place to open other things from.
pub fn open_resolved(folder: &Path) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    folder.iter().try_fold(openat(CWD, "/", flags, Mode::empty())?, |parent, name| {
        openat(&parent, name, flags, Mode::empty()).map_err(|errno| match readlinkat(&parent, name, []) {
            Ok(_) => io::Error::other(format!("{} has become a link since the run began", name.display())),
            Err(_) => errno.into(),
        })
    })
}
