//! What can go wrong with a job. Each message is one line that names what to fix.

use std::io;
use std::path::{Path, PathBuf};

use crate::printable;

/// Why a job cannot start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum JobError {
    #[error("cannot read {flag} {}", path.display())]
    Input { flag: &'static str, path: PathBuf, source: io::Error },
    #[error("{} is not a file, folder or link: pass a pipe as standard input", .0.display())]
    InputKind(PathBuf),
    #[error("{} needs a place of its own in the guest, which is not inside another's: write SOURCE:NAME", .0.display())]
    InputName(PathBuf),
    #[error("{} ends in a mount option: leave that out, since a --share is always read-only, and an --in is a copy", .0.display())]
    MountOption(PathBuf),
    #[error("{} holds spanvm's key or state, which no guest is given", .0.display())]
    InputSecret(PathBuf),
    #[error(
        "the link {} leads to the host's {}, and to another file if its input is a container: give that input with --container or --share, or the host's file with an --in of its own",
        link.display(), end.display()
    )]
    LinkIsAmbiguous { link: PathBuf, end: PathBuf },
    #[error(
        "{} leads to {} by way of another user's link: if the guest may see that, give it with an --in of its own",
        printable(link.as_os_str().as_encoded_bytes()), printable(end.as_os_str().as_encoded_bytes())
    )]
    StrangersLink { link: PathBuf, end: PathBuf },
    #[error("--in {} changed while it was being sent: run the job again", .0.display())]
    InputChanged(PathBuf),
    #[error("the command is empty, or has an argument that Linux cannot take")]
    Command,
    #[error("cannot write {}: choose a writable --out", path.display())]
    Output { path: PathBuf, source: io::Error },
    #[error(
        "results that had arrived are gone or have changed, such as {}: put them back, or fetch /job/out again with `spanvm cp`, and then attach",
        printable(.0.as_os_str().as_encoded_bytes())
    )]
    ResultsGone(PathBuf),
    #[error("{} was moved or removed while the results arrived: put it back", .0.display())]
    OutMoved(PathBuf),
    #[error("not every file has reached {} under its own name", .0.display())]
    Undelivered(PathBuf),
    #[error("cannot write {} in --workdir", printable(path.as_os_str().as_encoded_bytes()))]
    Workdir { path: PathBuf, source: io::Error },
    #[error("{flag} cannot be at {}, since the guest needs its own files there", path.display())]
    SystemPlace { flag: &'static str, path: PathBuf },
    #[error("cannot look at {}, which no result may replace", path.display())]
    Protect { path: PathBuf, source: io::Error },
    #[error("cannot read {path} on the guest's root disk: {reason}")]
    Salvage { path: String, reason: String },
    #[error("cannot keep the job's state in {}", path.display())]
    State { path: PathBuf, source: io::Error },
    #[error("another client is attached to this job: detach it first")]
    Busy,
    #[error("cannot read standard input")]
    Stdin(#[source] io::Error),
    #[error("cannot pass on the job's output")]
    Sink(#[source] io::Error),
    #[error("the job's output skips from byte {received} to byte {offset}")]
    Gap { received: u64, offset: u64 },
    #[error(
        "the guest's runner speaks version {0} of the job protocol: use the spanvm that started this guest"
    )]
    Version(u32),
    #[error("the guest broke the job protocol: {0}")]
    Protocol(&'static str),
    #[error("the guest could not run the job: {0}")]
    Runner(String),
}

impl JobError {
    pub(crate) fn input(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Input { flag: "--in", path: path.to_owned(), source }
    }

    pub(crate) fn output(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Output { path: path.to_owned(), source }
    }

    pub(crate) fn workdir(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::Workdir { path: path.to_owned(), source }
    }

    pub(crate) fn state(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::State { path: path.to_owned(), source }
    }
}
