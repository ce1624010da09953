//! Saving a copy whose files were removed, and which its node cannot put back.
//!
//! A node is confined to its folder. If that is removed whole, the copy lives on only in the node's open files, and ends with the
//! node's life. So the node sends those files to the client, which lays them out as in a node's folder. Recovery then judges that like any other.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::pulse::Pulse;
use crate::sparse::{for_each_chunk, write_sparsely};
use crate::{Error, Extent, Seal, ViewRecord, layout};

/// The open files of a sealed copy, which takes no more changes.
#[derive(Debug)]
pub struct RemovedCopy {
    pub(crate) seal: Seal,
    pub(crate) record: ViewRecord,
    /// Each disk's image, and then its checksums.
    pub(crate) files: Vec<File>,
}

/// What a [`RemovedCopy`] travels as.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyPart {
    /// The first part: whose copy it is, and the last view that its node entered.
    Head(Seal, ViewRecord),
    /// The next file begins, and has this size.
    File(u64),
    /// Bytes of that file.
    Data(Extent),
}

impl RemovedCopy {
    /// Hands over all of its parts.
    pub fn send(self, mut sink: impl FnMut(CopyPart) -> io::Result<()>) -> io::Result<()> {
        sink(CopyPart::Head(self.seal, self.record))?;
        self.files.iter().try_for_each(|file| {
            sink(CopyPart::File(file.metadata()?.len()))?;
            for_each_chunk(file, |chunk| sink(CopyPart::Data(chunk)))
        })
    }
}

/// A [`RemovedCopy`], while it arrives in another folder.
#[derive(Debug)]
pub struct Rescue {
    path: PathBuf,
    seal: Seal,
    files: Vec<File>,
}

impl Rescue {
    /// Saves a node's record, which makes it a witness.
    pub fn save_record(folder: &Path, seal: &Seal, record: &ViewRecord) -> Result<(), Error> {
        let path = layout::record_path(folder, seal.catalog.run, seal.node);
        let saved =
            layout::create_directory(layout::parent(&path)).and_then(|()| layout::store(&path, record));
        saved.map_err(Error::on("write", &path))
    }

    /// Makes an empty copy, in place of whatever an unfinished rescue has left.
    pub fn begin(folder: &Path, seal: Seal) -> Result<Self, Error> {
        for old in layout::copies(folder, seal.catalog.run)? {
            layout::remove_copy(&old, &Pulse::new()).map_err(Error::on("remove", &old))?;
        }
        let path = layout::copy_path(folder, &seal);
        layout::create_directory(&path).map_err(Error::on("make", &path))?;
        Ok(Self { path, seal, files: Vec::new() })
    }

    /// Takes the next part after the head.
    pub fn write(&mut self, part: CopyPart) -> Result<(), Error> {
        self.try_write(part).map_err(Error::on("save a copy of the disks in", &self.path))
    }

    fn try_write(&mut self, part: CopyPart) -> io::Result<()> {
        match (part, self.files.last()) {
            (CopyPart::File(bytes), _) if !self.has_all_files() => {
                let path = [layout::image_path, layout::sums_path][self.files.len() % 2];
                let file = File::create_new(path(&self.path, self.files.len() / 2))?;
                file.set_len(bytes).map(|()| self.files.push(file))
            }
            (CopyPart::Data(chunk), Some(file)) if chunk.offset < file.metadata()?.len() => {
                write_sparsely(file, &chunk)
            }
            _ => Err(io::Error::other("a part of it came out of turn")),
        }
    }

    /// Syncs and seals the copy.
    pub fn finish(self) -> Result<(), Error> {
        let path = layout::seal_path(&self.path);
        let seal = || {
            self.has_all_files().then_some(()).ok_or(io::ErrorKind::UnexpectedEof)?;
            self.files.iter().try_for_each(File::sync_all)?;
            layout::sync_parent(&path).and_then(|()| self.seal.store(&path))
        };
        seal().map_err(Error::on("save a copy of the disks in", &self.path))
    }

    fn has_all_files(&self) -> bool {
        self.files.len() == 2 * self.seal.catalog.disks.len()
    }
}
