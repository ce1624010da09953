//! The harness of the end-to-end tests, which drive what `make` built from outside, as a user would.
//!
//! A test makes a [`Sandbox`] and starts programs in it. Every wait has a time limit, and however the
//! test ends, none of its processes or files is left. Anything unexpected panics, with the output so far.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use spanvm_acceptance::{Sandbox, guest};
//! let sandbox = Sandbox::new();
//! let mut run = sandbox.spanvm("run");
//! run.arg("--image").arg(guest("linux")).args(["--", "echo", "hi"]);
//! let finished = sandbox.start(&mut run).finish(Duration::from_secs(300));
//! assert_eq!((finished.code, finished.stdout.as_str()), (Some(0), "hi\n"), "{finished}");
//! ```

mod process;
mod sandbox;

use std::path::{Path, PathBuf};

pub use process::{Finished, Process, Signal, signal};
pub use sandbox::Sandbox;

/// The path of a program that `make` built, such as `spanvm`.
pub fn program(name: &str) -> PathBuf {
    built("target/release", name)
}

/// The path of a guest that `make` built, such as `toy.elf` or `linux`.
pub fn guest(name: &str) -> PathBuf {
    built("build/guest", name)
}

fn built(folder: &str, name: &str) -> PathBuf {
    let path = repository().join(folder).join(name);
    assert!(path.exists(), "{} is missing: run `make` first", path.display());
    path
}

/// The root of the tree that the tests were built in.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).expect("this crate is three folders deep")
}
