//! The host's end of a job: its command, files, standard streams and exit status.
//!
//! The other end is `guest/linux/runner`. They talk over three [`Stream`]s, and this crate does not know how
//! the bytes travel. Whoever carries them does four things for each stream:
//!
//! - sends [`Job::input`] from whatever offset the guest has got to, again after a rollback;
//! - calls [`Job::acknowledge_input`] when input can no longer be rolled back;
//! - passes output to [`Job::handle_output`], starting at or before [`Job::received`];
//! - lets the guest forget output only up to [`Job::settled`], and the job stream only up to [`Job::synced`].
//!
//! All that a job knows is in its folder, so the process that holds it may be killed at any moment, or its
//! machine lose power, and another can [`Job::resume`].

mod delivered;
mod error;
mod ext4;
mod file_time;
mod file_version;
mod folder_lock;
mod inputs;
mod job;
mod links;
mod own_files;
mod paths;
mod place;
mod progress;
pub mod record;
mod request;
mod reserved;
mod results;
mod salvage;
mod saved;
mod setup;
mod siphon;
mod spool_sums;
mod stdin;
mod stream;
mod tally;
mod workdir;

pub use error::JobError;
pub use ext4::{Ext4, Inode, InodeKind, RootDiskRoom};
pub use inputs::Staged;
pub use job::{Job, Shortfall};
pub use own_files::holds_secrets;
pub use paths::{close_written, if_present, open_resolved, resolve};
pub use place::Place;
pub use progress::Phase;
pub use request::{Request, encode_command};
pub use results::{Destination, RESULTS_PATH, Remark, Results};
pub use salvage::salvage;
pub use setup::Setup;
pub use siphon::{SiphonError, Unreadable, read_input, read_input_at, siphon, wait_for_turn_at_terminal};
pub use stream::Stream;
pub use tally::{Outlets, Tally, Verdict};
pub use workdir::{CHANGES_PATH, Workdir};

/// The exit status for spanvm's own errors.
pub const OWN_ERROR: u8 = 125;

/// What an image is booted with. It puts this build's runner on the root disk, and then starts the image's init.
pub static INITRAMFS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/initramfs"));

/// The kernel command line that boots an image to a shell on the console.
///
/// Linux would size its tables of files for all of RAM, and deal them out to the nodes by the page. A boot would then take a round trip for
/// each of those pages. These are the sizes for 1 GiB.
pub const SHELL_COMMAND_LINE: &str = "earlycon=sbi console=ttyS0 root=/dev/vda rw panic=-1 bdev_allow_write_mounted=1 hashdist=0 dhash_entries=131072 ihash_entries=65536";
/// What is added to that for a shell that has a [`Setup`].
pub const SETUP_WORD: &str = "spanvm.setup";
/// The kernel command line that boots an image to run a job. A damaged root file system ends the job.
pub const JOB_COMMAND_LINE: &str = "earlycon=sbi console=ttyS0 root=/dev/vda rw rootflags=errors=panic panic=-1 bdev_allow_write_mounted=1 hashdist=0 dhash_entries=131072 ihash_entries=65536 spanvm.job";

/// The guest's words, made safe for one line of a terminal.
pub fn printable(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).replace(char::is_control, " ")
}
