//! The benchmarks, their data, their checks, and QEMU as their peer.
//!
//! spanvm is driven only through its command line, and every time that can be is taken outside the guest.

pub mod agreement;
pub mod assemble;
mod cores;
pub mod cpu;
pub mod demo;
pub mod fault;
pub mod figures;
pub mod flags;
pub mod floor;
pub mod genome;
pub mod hot_page;
pub mod io;
pub mod kernel_log;
pub mod kmers;
pub mod pooled;
mod process;
pub mod programs;
pub mod qemu;
pub mod reads;
mod running;
pub mod scale;
pub mod shootdown;
pub mod size;
pub mod spanvm;
pub mod state;
pub mod storm;
pub mod timeline;
pub mod toy;
pub mod workload;

use std::path::{Path, PathBuf};

/// Where `make` leaves one of the guests' files, in the tree that this program was built in.
pub fn built_guest(name: &str) -> PathBuf {
    let root =
        Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).expect("this crate is three folders deep");
    root.join("build/guest").join(name)
}

/// Does some work in a new folder, which is kept as evidence if the work fails.
fn in_scratch_folder<T>(work: impl FnOnce(&Path) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let folder = tempfile::Builder::new().prefix("spanvm-bench-").tempdir()?;
    work(folder.path()).inspect_err(|_| eprintln!("the files are kept in {}", folder.keep().display()))
}

/// What a choice is called on the command line.
fn name_of(choice: impl clap::ValueEnum) -> String {
    choice.to_possible_value().expect("every choice has a name").get_name().to_owned()
}
