//! A path of the user's is resolved once, before the guest runs. From then on no link on it is followed.
//!
//! A descriptor does not outlive its client, so the run keeps the resolved path. A link that a later client finds on
//! that path has been put there since, perhaps by a guest, and is an error.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{self, Component, Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, openat, readlinkat};
use rustix::io::Errno;

/// Linux gives up on a path after so many links.
pub(crate) const MOST_LINKS: usize = 40;

/// Where a path leads, or will lead once its missing parts have been made. The answer is absolute and has no link in it.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    Ok(trace(&path::absolute(path)?, &mut |_| ()))
}

/// Resolves an absolute path, and tells of each link on the way.
pub(crate) fn trace(path: &Path, on_link: &mut dyn FnMut(&Path)) -> PathBuf {
    follow(PathBuf::new(), path, &mut { MOST_LINKS }, on_link)
}

fn follow(
    mut place: PathBuf,
    path: &Path,
    links_left: &mut usize,
    on_link: &mut dyn FnMut(&Path),
) -> PathBuf {
    for step in path.components() {
        match step {
            Component::CurDir => {}
            Component::ParentDir => _ = place.pop(),
            _ => place.push(step),
        }
        if let Some(target) = fs::read_link(&place).ok().filter(|_| *links_left > 0) {
            *links_left -= 1;
            on_link(&place);
            place.pop();
            place = follow(place, &target, links_left, on_link);
        }
    }
    place
}

/// `None` if a path truly leads nowhere for this user. A file server's fault must not pass for that.
pub fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|reason| match Errno::from_io_error(&reason) {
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
