//! Memory as a runahead sees it: its store buffer, then what the node has, and then a guess.
//!
//! This is the only way in which it reaches data. It is never given a frame or a line of the guest's to write.

use spanvm_memory::{Frame, LineBytes, LineFrame};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES};

use super::buffer::Origin;
use super::{Speculation, Want};
use crate::mmu::{FOR_DATA, Mmu, Obstacle, Spot, offset_of};
use crate::trap::{Exception, Purpose};
use crate::walk::Translation;

/// An address this near to zero, on either side, comes from a pointer that was guessed.
const NULL_BYTES: u64 = 1 << 16;

/// What the node has at a virtual address.
pub(super) enum Sight {
    /// Its whole page.
    Page(Frame, Translation),
    Line(LineBytes, Origin),
    /// Its line is on another node, or a page table is.
    Absent(Option<Origin>),
    /// The guest has yet to map it, and will most likely map zeros.
    Unmapped,
    NotRam,
}

impl Sight {
    /// The aligned word at its address.
    pub fn word(&self, address: u64) -> Option<u64> {
        match self {
            Sight::Page(frame, _) => Some(frame.load::<8>(offset_of(address))),
            Sight::Line(bytes, _) => {
                Some(u64::from_le_bytes(*bytes[address as usize % LINE_BYTES..].first_chunk()?))
            }
            _ => None,
        }
    }
}

impl Mmu<'_> {
    /// As [`Mmu::spot`]. When it has made a guess it fails once, so that the hart can be saved.
    #[inline]
    pub(crate) fn spot_ahead(&mut self, address: u64, access: Access) -> Result<Option<Spot>, Obstacle> {
        let buffer = &mut self.speculation().buffer;
        if let Some(line) = buffer.line(address, access) {
            return Ok(Some(Spot::in_line(line, address)));
        } else if let Some(copy) = buffer.page(address) {
            return Ok(Some(self.show_copy(address, copy)));
        } else if buffer.room() == 0 {
            return Err(Obstacle::DeadEnd);
        }
        let (bytes, origin) = match self.look(address)? {
            Sight::Page(frame, translation) => {
                return Ok(Some(self.spot_in_whole_page(address, access, frame, translation)));
            }
            Sight::Line(bytes, origin) => (bytes, Some(origin)),
            Sight::Unmapped => ([0; LINE_BYTES], None),
            Sight::Absent(origin) => {
                self.speculation().guess(address, origin, access);
                return Err(Obstacle::Guessed);
            }
            Sight::NotRam => return Ok(None),
        };
        Ok(Some(Spot::in_line(self.speculation().buffer.add_line(address, &bytes, origin, access), address)))
    }

    /// Copies a line that has come into the buffer.
    pub(super) fn take_in(&mut self, address: u64) {
        let buffer = &mut self.speculation().buffer;
        if buffer.room() > 0
            && buffer.line(address, Access::Read).is_none()
            && let Some(translation) = self.tlb.leaf(address)
            && let Some(line) = line_of(address, translation)
            && let Some((bytes, held)) = self.bus.lines().and_then(|lines| lines.peek(line))
            && self.regime.permits(translation.flags, Purpose::Load)
        {
            let origin = Origin { line, held: Some(held), permitted: permitted(translation) };
            self.speculation().buffer.add_line(address, &bytes, Some(origin), Access::Read);
        }
    }

    /// Copies an address's page, if the node has all of it.
    pub(super) fn copy_page(&mut self, address: u64) {
        if self.speculation().buffer.page(address).is_none()
            && let Ok(Sight::Page(frame, translation)) = self.look(address)
        {
            self.note_first_store(address, translation);
            self.speculation().buffer.copy_page(address, frame);
        }
    }

    fn spot_in_whole_page(
        &mut self,
        address: u64,
        access: Access,
        frame: Frame,
        translation: Translation,
    ) -> Spot {
        if access == Access::Write {
            self.note_first_store(address, translation);
        } else if !self.speculation().buffer.is_page_written(address) {
            self.tlb.show_data(address, self.reach);
            return Spot::in_page(frame, address);
        }
        let buffer = &mut self.speculation().buffer;
        if buffer.count_line_of_page(address)
            && let Some(copy) = buffer.copy_page(address, frame)
        {
            return self.show_copy(address, copy);
        }
        let bytes = LineFrame::containing(frame, offset_of(address)).to_bytes();
        Spot::in_line(buffer.add_line(address, &bytes, None, access), address)
    }

    /// A whole page is about to be written. If that is new, its frame is hidden, and the right to write it is wanted.
    fn note_first_store(&mut self, address: u64, translation: Translation) {
        if self.speculation().buffer.is_page_written(address) {
            return;
        }
        self.tlb.hide_from_runahead(address);
        let is_writable = self.tlb.frame(self.tlb.shown(), address, Access::Write).is_some();
        if let Some(line) = line_of(address, translation).filter(|_| permitted(translation) == Access::Write)
            && !is_writable
            && !self.bus.may_write(line.page())
        {
            self.speculation().wanted.push(Want::Line(line, Access::Write));
        }
    }

    fn show_copy(&mut self, address: u64, copy: Frame) -> Spot {
        self.tlb.show_copy(address & !(PAGE_BYTES as u64 - 1), copy, self.reach);
        Spot::in_page(copy, address)
    }

    #[inline(always)]
    pub(super) fn look(&mut self, address: u64) -> Result<Sight, Obstacle> {
        // The table is large, and most addresses that have a leaf are not in it.
        if let Some(translation) =
            self.tlb.leaf(address).filter(|leaf| self.regime.permits(leaf.flags, Purpose::Load))
        {
            return Ok(self.look_beyond_tlb(address, translation));
        }
        let translation = match self.translate_exactly(address, Purpose::Load) {
            Ok(translation) => translation,
            Err(Obstacle::Miss(page, access)) => {
                self.speculation().want_page(page, access);
                return Ok(Sight::Absent(None));
            }
            Err(Obstacle::Exception(Exception::PageFault(..))) if self.could_be_mapped(address) => {
                return Ok(Sight::Unmapped);
            }
            Err(obstacle) => return Err(obstacle),
        };
        if let Some(frame) = self.tlb.frame(self.tlb.shown(), address, Access::Read) {
            return Ok(Sight::Page(frame, translation));
        }
        let sight = self.look_beyond_tlb(address, translation);
        if matches!(sight, Sight::Line(..) | Sight::Absent(_)) && self.bus.lines().is_some() {
            self.tlb.leaves().show(address, translation);
        }
        Ok(sight)
    }

    #[inline(always)]
    fn look_beyond_tlb(&mut self, address: u64, translation: Translation) -> Sight {
        let Some(line) = line_of(address, translation) else { return Sight::NotRam };
        let origin = |held| Origin { line, held, permitted: permitted(translation) };
        let sight = match self.bus.lines().and_then(|lines| lines.peek(line)) {
            Some((bytes, held)) => Sight::Line(bytes, origin(Some(held))),
            None if self.bus.is_rented(line.page()) => Sight::Absent(Some(origin(None))),
            None => match self.frame(self.tlb.shown(), address, translation, Access::Read, FOR_DATA) {
                Ok(frame) => return frame.map_or(Sight::NotRam, |frame| Sight::Page(frame, translation)),
                Err(_) => Sight::Absent(Some(origin(None))),
            },
        };
        self.speculation().has_touched_lines = true;
        if matches!(sight, Sight::Line(..)) && self.speculation().rounds == 0 {
            self.bus.lines().inspect(|lines| _ = lines.foresee(line));
        }
        sight
    }

    /// The word at an address, if that is aligned and the node has it. Its line is not [foreseen](spanvm_memory::LineCache::foresee).
    #[inline]
    pub(super) fn word_at(&mut self, address: u64) -> Option<u64> {
        if !self.may_point(address) {
            return None;
        }
        let in_line = self.readable_line(address).and_then(|line| {
            let lines = self.bus.lines()?;
            let Spot { frame, offset, .. } = Spot::in_line(lines.frame(lines.way_of(line)?), address);
            Some(frame.load::<8>(offset))
        });
        in_line.or_else(|| self.look(address).ok()?.word(address))
    }

    /// The line at an address, if the node lacks it. One that is here is foreseen.
    #[inline]
    pub(super) fn absent_line(&mut self, address: u64) -> Option<LineNumber> {
        match self.readable_line(address) {
            Some(line) if self.bus.lines().is_some_and(|lines| lines.foresee(line)) => None,
            Some(line) if self.bus.is_rented(line.page()) => Some(line),
            _ => match self.look(address) {
                Ok(Sight::Absent(origin)) => origin.map(|origin| origin.line),
                _ => None,
            },
        }
    }

    /// The line at an address, if the leaves have it.
    #[inline]
    fn readable_line(&self, address: u64) -> Option<LineNumber> {
        line_of(
            address,
            self.tlb.leaf(address).filter(|leaf| self.regime.permits(leaf.flags, Purpose::Load))?,
        )
    }

    pub(super) fn may_point(&self, word: u64) -> bool {
        word.is_multiple_of(size_of::<u64>() as u64) && self.could_be_mapped(word)
    }

    pub(super) fn could_be_mapped(&self, address: u64) -> bool {
        address.wrapping_add(NULL_BYTES) >= 2 * NULL_BYTES && self.regime.satp.is_canonical(address)
    }

    pub(crate) fn speculation(&mut self) -> &mut Speculation {
        super::speculation(self.tlb)
    }
}

fn permitted(translation: Translation) -> Access {
    if translation.flags.allow(Purpose::Store) { Access::Write } else { Access::Read }
}

fn line_of(address: u64, translation: Translation) -> Option<LineNumber> {
    LineNumber::containing(translation.base + offset_of(address) as u64)
}
