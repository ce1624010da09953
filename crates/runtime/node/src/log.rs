//! The node's log: a file in its folder, and stderr too if that is somewhere else.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tracing::Level;
use tracing_subscriber::fmt::writer::{BoxMakeWriter, MakeWriterExt};

/// `SPANVM_LOG` sets the level.
pub(crate) fn start(path: &Path) -> io::Result<()> {
    let file = Arc::new(File::options().create(true).append(true).open(path)?);
    let identity = |file: &File| file.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
    let stderr = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let writer = if identity(&file)? == identity(&stderr)? {
        BoxMakeWriter::new(file)
    } else {
        BoxMakeWriter::new(file.and(io::stderr))
    };
    let level = std::env::var("SPANVM_LOG").ok().and_then(|level| level.parse().ok()).unwrap_or(Level::INFO);
    // A full disk must not stop the node, and complaining of it on stderr, which may be that file, would.
    let format = tracing_subscriber::fmt().log_internal_errors(false).with_target(false);
    format.with_max_level(level).with_writer(writer).init();
    Ok(())
}
