//! The bytes that are moved: a stream that depends on its seed alone, and that `guest/pump` makes too.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::kmers::mix;

const CHUNK_WORDS: u64 = 1 << 14;

/// Bytes that do not compress.
#[derive(Clone, Copy, Debug)]
pub struct Stream {
    /// What they are drawn from.
    pub seed: u64,
    /// How many there are, a multiple of eight.
    pub bytes: u64,
}

impl Stream {
    /// Writes it to a file, and syncs that, so that its writeback disturbs nothing that is timed later.
    pub fn write(self, path: &Path) -> Result<()> {
        let mut file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        self.chunks().try_for_each(|chunk| file.write_all(&chunk))?;
        Ok(file.sync_all()?)
    }

    /// Checks that a file is this stream, and no more.
    pub fn check(self, path: &Path) -> Result<()> {
        let name = path.display();
        let mut file = File::open(path).with_context(|| format!("cannot read {name}"))?;
        let bytes = file.metadata()?.len();
        ensure!(bytes == self.bytes, "WRONG: {name} has {bytes} bytes, and not {}", self.bytes);
        for (at, wanted) in (0u64..).step_by(8 * CHUNK_WORDS as usize).zip(self.chunks()) {
            let mut found = vec![0; wanted.len()];
            file.read_exact(&mut found)?;
            ensure!(found == wanted, "WRONG: {name} differs in the chunk at byte {at}");
        }
        Ok(())
    }

    /// The shell command with which the guest does `verb` to it: `write` or `check`.
    pub(super) fn pump(self, verb: &str) -> String {
        format!("./pump {verb} {} {}", self.seed, self.bytes)
    }

    fn chunks(self) -> impl Iterator<Item = Vec<u8>> {
        let (first, words) = (mix(self.seed), self.bytes / 8);
        (0..words).step_by(CHUNK_WORDS as usize).map(move |start| {
            let indices = start..words.min(start + CHUNK_WORDS);
            indices.flat_map(|index| mix(first.wrapping_add(index)).to_le_bytes()).collect()
        })
    }
}
