//! The stored form of a [`Seal`]. It says how long each disk is, so it has a checksum.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Seal, layout};

#[derive(Serialize, Deserialize)]
struct StoredSeal {
    #[serde(flatten)]
    seal: Seal,
    /// Format versions 1 and 2 have none.
    checksum: Option<u32>,
}

impl Seal {
    /// Durably replaces the file at `path`.
    pub(crate) fn store(&self, path: &Path) -> io::Result<()> {
        layout::store(path, &StoredSeal { seal: self.clone(), checksum: Some(self.checksum()) })
    }

    pub(crate) fn read(file: impl io::Read) -> io::Result<Self> {
        let StoredSeal { seal, checksum } = serde_json::from_reader(io::BufReader::new(file))?;
        if checksum.is_some_and(|checksum| checksum != seal.checksum()) {
            return Err(io::Error::other("it does not match its checksum"));
        }
        Ok(seal)
    }

    /// Seals outlive releases, so what is summed here must never change.
    fn checksum(&self) -> u32 {
        let Self { node, born, catalog: Catalog { run, disks, origin, promised_bytes } } = self;
        let disks = Vec::from_iter(disks.iter().map(|disk| (&disk.serial, disk.bytes)));
        let fields = postcard::to_stdvec(&(node, born, run, disks, origin, promised_bytes));
        crc32fast::hash(&fields.expect("a seal is plain data"))
    }
}
