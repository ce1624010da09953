//! Memory as a runahead sees it: its store buffer, then what the node has, and then a guess.
//!
//! This is the only way in which it reaches data. It is never given a frame or a line of the guest's to write.

use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{Access, LineNumber, PAGE_BYTES};

use super::buffer::{Content, Origin, Vacancy};
use super::policy::Guess;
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
    Line(LineFrame, Origin),
    /// Its line is on another node, or a page table is.
    Absent(Option<Origin>),
    /// The guest has yet to map it, and will most likely map zeros.
    Unmapped,
    NotRam,
}

/// What serves a runahead's access.
pub(crate) enum Found {
    Line(Content),
    /// A line that has only now been guessed. [`Speculation::handle_guess`] must hear of it.
    Guess(Content),
    Page(Frame),
    NotRam,
}

impl Sight {
    /// The aligned word at its address.
    pub fn word(&self, address: u64) -> Option<u64> {
        match self {
            Sight::Page(frame, _) => Some(frame.load::<8>(offset_of(address))),
            &Sight::Line(line, _) => {
                let Spot { frame, offset, .. } = Spot::in_line(line, address);
                Some(frame.load::<8>(offset))
            }
            _ => None,
        }
    }
}

impl Mmu<'_> {
    /// As [`Mmu::spot`]. When it has made a guess it fails once, so that the hart can be saved.
    pub(crate) fn spot_ahead(&mut self, address: u64, access: Access) -> Result<Option<Spot>, Obstacle> {
        match self.find_ahead(address, access)? {
            Found::Line(line) => Ok(Some(Spot::in_line(line.frame, address))),
            Found::Guess(_) => Err(Obstacle::Guessed),
            Found::Page(frame) => Ok(Some(Spot::in_page(frame, address))),
            Found::NotRam => Ok(None),
        }
    }

    #[inline(always)]
    pub(crate) fn find_ahead(&mut self, address: u64, access: Access) -> Result<Found, Obstacle> {
        let buffer = &mut self.speculation().buffer;
        let place = match buffer.line(address, access) {
            Ok(line) => return Ok(Found::Line(line)),
            Err(vacancy) => (address, vacancy),
        };
        if let Some(copy) = buffer.page(address) {
            return Ok(self.show_copy(address, copy));
        } else if buffer.room() == 0 {
            return Err(Obstacle::DeadEnd);
        }
        let (original, origin) = match self.look(address)? {
            Sight::Line(_, origin) | Sight::Absent(Some(origin))
                if self.speculation().ends_at(origin.line) =>
            {
                return Err(Obstacle::DeadEnd);
            }
            Sight::Line(line, origin) => (line, Some(origin)),
            Sight::Absent(origin) => {
                origin.inspect(|origin| self.want_sequel(address, origin.line));
                return Ok(Found::Guess(self.speculation().guess(place, origin, access)));
            }
            Sight::Page(frame, translation) => {
                return Ok(self.find_in_page(place, access, frame, translation));
            }
            Sight::Unmapped => (Guess::Zeros.line(), None),
            Sight::NotRam => return Ok(Found::NotRam),
        };
        Ok(Found::Line(self.speculation().buffer.add_line(place, original, origin, access)))
    }

    /// A run of probes that has left one line often leaves the next, which costs far less than another pass.
    #[inline]
    fn want_sequel(&mut self, address: u64, line: LineNumber) {
        let (speculation, next) = (self.speculation(), LineNumber(line.0 + 1));
        if speculation.is_limited()
            && speculation.buffer.has_just_had_line_before(address)
            && next.page() == line.page()
            && self.bus.lines().is_some_and(|lines| !lines.foresee(next))
        {
            self.speculation().wanted.push(Want::Line(next, Access::Read));
        }
    }

    /// Shows the buffer a line that has come, and has the host fetch it.
    pub(super) fn take_in(&mut self, address: u64) {
        let buffer = &mut self.speculation().buffer;
        if buffer.room() > 0
            && let Err(vacancy) = buffer.line(address, Access::Read)
            && let Some(translation) = self.tlb.leaf(address)
            && let Some(line) = line_of(address, translation)
            && let Some((frame, held, _)) = self.bus.lines().and_then(|lines| lines.preview(line, false))
            && self.regime.permits(translation.flags, Purpose::Load)
        {
            spanvm_memory::prefetch(frame.address());
            let origin = Origin { line, held: Some(held), permitted: permitted(translation) };
            self.speculation().buffer.add_line((address, vacancy), frame, Some(origin), Access::Read);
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

    fn find_in_page(
        &mut self,
        place @ (address, _): (u64, Vacancy),
        access: Access,
        frame: Frame,
        translation: Translation,
    ) -> Found {
        if access == Access::Write {
            self.note_first_store(address, translation);
        } else if !self.speculation().buffer.is_page_written(address) {
            self.tlb.show_data(address, self.reach);
            return Found::Page(frame);
        }
        let buffer = &mut self.speculation().buffer;
        if buffer.count_line_of_page(address)
            && let Some(copy) = buffer.copy_page(address, frame)
        {
            return self.show_copy(address, copy);
        }
        // The frame is on loan only for this run, so even a load takes a copy.
        Found::Line(buffer.add_line(
            place,
            LineFrame::containing(frame, offset_of(address)),
            None,
            Access::Write,
        ))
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

    fn show_copy(&mut self, address: u64, copy: Frame) -> Found {
        self.tlb.show_copy(address & !(PAGE_BYTES as u64 - 1), copy, self.reach);
        Found::Page(copy)
    }

    #[inline(always)]
    pub(super) fn look(&mut self, address: u64) -> Result<Sight, Obstacle> {
        // The table is large, and most addresses that have a leaf are not in it.
        if let Some(translation) =
            self.tlb.leaf(address).filter(|leaf| self.regime.permits(leaf.flags, Purpose::Load))
        {
            return Ok(self.look_beyond_tlb(address, translation));
        }
        self.look_without_leaf(address)
    }

    #[inline(never)]
    fn look_without_leaf(&mut self, address: u64) -> Result<Sight, Obstacle> {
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
        let is_in_pass = self.speculation().rounds == 0;
        let sight = match self.bus.lines().and_then(|lines| lines.preview(line, is_in_pass)) {
            Some((frame, held, is_used)) => {
                self.speculation().unused_lines += u32::from(!is_used);
                Sight::Line(frame, origin(Some(held)))
            }
            None if self.bus.is_rented(line.page()) => Sight::Absent(Some(origin(None))),
            None => match self.frame(self.tlb.shown(), address, translation, Access::Read, FOR_DATA) {
                Ok(frame) => return frame.map_or(Sight::NotRam, |frame| Sight::Page(frame, translation)),
                Err(_) => Sight::Absent(Some(origin(None))),
            },
        };
        self.speculation().has_touched_lines = true;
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
