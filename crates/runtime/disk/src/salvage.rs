//! Writing one disk out of the copies that can be trusted, which may each be damaged.
//!
//! The best copy is read whole, and the others only for the blocks that do not match their checksums. Any of them
//! may give a block, since each has every write that was confirmed.
//!
//! What was read from a copy counts only if its stamp is afterwards still the one by which it was chosen.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use crate::audit::Audit;
use crate::image::Image;
use crate::paced_file::Access;
use crate::pulse::Pulse;
use crate::sparse::BLOCK_BYTES;
use crate::{Error, Export, Extent, Holdings, Piece, RunId, Seal, SealedCopy, Target, layout};

/// A copy with more bad blocks than this is not worth starting from.
const MAX_FLAWS: usize = 1 << 20;

/// What becomes of blocks that match their checksums in no copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unchecked {
    /// No disk is written.
    Refuse,
    /// They are taken as they are, with a warning that says where.
    Take,
}

/// What takes the pieces of a disk.
pub type Sink<'a> = &'a mut dyn FnMut(Piece) -> Result<(), Error>;

/// Where copies can be read: a folder, or a node that has one.
pub trait Source {
    /// Hands over the pieces of a disk of a sealed copy: those in a range, and perhaps some beyond.
    /// A chunk of zeros gives an empty piece, so that reading many of them does not look like a hang.
    fn read(&self, seal: &Seal, serial: &str, range: Range<u64>, sink: Sink) -> Result<(), Error>;

    /// What it holds of a run now.
    fn holdings(&self, run: RunId) -> Result<Holdings, Error>;
}

/// Every change ends with a new stamp. So under one stamp a reader meets at most one change, as it would after a loss of power.
fn check_unchanged(source: &impl Source, copy: &SealedCopy) -> Result<(), Error> {
    match source.holdings(copy.seal.catalog.run)?.copies.iter().find(|now| now.seal == copy.seal) {
        Some(now) if now.stamp == copy.stamp => Ok(()),
        Some(now) if now.synced() > copy.synced() => Err(Error::StillWritten),
        _ => Err(Error::Copy(io::Error::other("it was removed or replaced meanwhile"))),
    }
}

impl Source for PathBuf {
    fn holdings(&self, run: RunId) -> Result<Holdings, Error> {
        Holdings::of(self, run)
    }

    fn read(&self, seal: &Seal, serial: &str, range: Range<u64>, sink: Sink) -> Result<(), Error> {
        let disk = seal.catalog.position(serial).ok_or_else(|| Error::NoCopy(serial.to_owned()))?;
        let (copy, bytes) = (layout::copy_path(self, seal), seal.catalog.disks[disk].bytes);
        let image = Image::open(&copy, disk, bytes, Access::Read, &Pulse::new()).map_err(Error::Copy)?;
        let audit = Audit::of(&image, || sink(Piece::Sound(Extent { offset: 0, data: Vec::new() })))?;
        let mut from = range.start - range.start % BLOCK_BYTES;
        while from < range.end.min(bytes)
            && let Some((pieces, end)) = image.next_pieces(from, &audit)
        {
            if pieces.is_empty() {
                sink(Piece::Sound(Extent { offset: end, data: Vec::new() }))?;
            }
            pieces.into_iter().try_for_each(&mut *sink)?;
            from = end;
        }
        Ok(())
    }
}

/// A disk on its way into a file.
pub(crate) struct Salvage<'a> {
    serial: &'a str,
    bytes: u64,
    export: Export,
    /// The blocks that have matched their checksums in no copy so far, by their offsets.
    flaws: BTreeSet<u64>,
}

impl<'a> Salvage<'a> {
    /// Reads one copy whole.
    pub fn begin(
        source: &impl Source,
        copy: &SealedCopy,
        serial: &'a str,
        target: Target,
    ) -> Result<Self, Error> {
        let seal = &copy.seal;
        let disk = seal.catalog.position(serial).ok_or_else(|| Error::NoCopy(serial.to_owned()))?;
        let bytes = seal.catalog.disks[disk].bytes;
        let (mut export, mut flaws) = (Export::begin(target, bytes)?, BTreeSet::new());
        source.read(seal, serial, 0..bytes, &mut |piece| {
            if let Piece::Damaged(block) = &piece {
                flaws.insert(block.offset);
            }
            if flaws.len() > MAX_FLAWS {
                return Err(Error::Damaged { blocks: flaws.len() });
            }
            export.write(piece.extent())
        })?;
        check_unchanged(source, copy)?;
        Ok(Self { serial, bytes, export, flaws })
    }

    pub fn damaged_blocks(&self) -> usize {
        self.flaws.len()
    }

    /// Takes from another copy whichever of the damaged blocks are sound there.
    pub fn mend_from(&mut self, source: &impl Source, copy: &SealedCopy) -> Result<(), Error> {
        let (Some(&first), Some(&last)) = (self.flaws.first(), self.flaws.last()) else { return Ok(()) };
        let flaws = self.flaws.clone();
        let outcome = self.take_blocks(source, &copy.seal, first..last.saturating_add(1));
        outcome.and(check_unchanged(source, copy).inspect_err(|_| self.flaws = flaws))
    }

    fn take_blocks(&mut self, source: &impl Source, seal: &Seal, range: Range<u64>) -> Result<(), Error> {
        let mut unmentioned = self.flaws.clone();
        source.read(seal, self.serial, range, &mut |piece| {
            let Extent { offset, data } = piece.extent();
            for (offset, block) in
                (*offset..).step_by(BLOCK_BYTES as usize).zip(data.chunks(BLOCK_BYTES as usize))
            {
                if unmentioned.remove(&offset) && matches!(piece, Piece::Sound(_)) {
                    self.replace(Extent { offset, data: block.to_vec() })?;
                }
            }
            Ok(())
        })?;
        unmentioned.into_iter().try_for_each(|offset| {
            self.replace(Extent { offset, data: vec![0; BLOCK_BYTES.min(self.bytes - offset) as usize] })
        })
    }

    /// Replaces the target. Returns the offsets of the blocks that are still damaged, if those are to be taken.
    pub fn finish(self, unchecked: Unchecked) -> Result<Vec<u64>, Error> {
        if unchecked == Unchecked::Refuse && !self.flaws.is_empty() {
            return Err(Error::Damaged { blocks: self.flaws.len() });
        }
        self.export.finish().map(|()| self.flaws.into_iter().collect())
    }

    fn replace(&mut self, block: Extent) -> Result<(), Error> {
        self.export.write(&block)?;
        self.flaws.remove(&block.offset);
        Ok(())
    }
}
