//! From a virtual address to the host's memory: the TLB first, then the page walk, the hart's lines and the bus.
//!
//! An access finds all its bytes before it touches any, so it happens wholly or not at all. One that crosses a page or
//! a line asks for the lower physical address first, the order in which a hart may hold them without deadlock.

use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES, PageNumber, Use, Words};

use crate::bus::{Bus, Lookup};
use crate::csr::status;
use crate::hart::{Hart, Privilege};
use crate::tlb::{Reach, Space, Tlb};
use crate::trap::{Exception, Purpose};
use crate::walk::{Regime, Satp, Translation};

/// Why an instruction could not be begun.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Obstacle {
    Exception(Exception),
    Miss(PageNumber, Access),
    /// A page-table entry changed during the walk, which must start again.
    Raced,
    /// A runahead has guessed a line, and will find it when it tries again.
    Guessed,
    /// A runahead can go no further.
    DeadEnd,
}

impl From<Exception> for Obstacle {
    fn from(exception: Exception) -> Self {
        Self::Exception(exception)
    }
}

/// Where a byte of RAM is on the host.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub frame: Frame,
    pub offset: usize,
    /// How many of the guest's bytes lie there in a row: up to the end of the page, or of the line.
    pub room: usize,
}

impl Spot {
    pub fn in_page(frame: Frame, address: u64) -> Self {
        Self { frame, offset: offset_of(address), room: PAGE_BYTES - offset_of(address) }
    }

    pub fn in_line(line: LineFrame, address: u64) -> Self {
        let inside = address as usize % LINE_BYTES;
        Self { frame: line.frame(), offset: line.offset() + inside, room: LINE_BYTES - inside }
    }
}

/// Where the bytes of a load or store are.
pub(crate) enum Place {
    Ram(Spot),
    /// The first bytes fill the room of one spot, and the others start at the second.
    Split([Spot; 2]),
    /// Outside RAM, at this guest-physical address.
    Device(u64),
}

pub(crate) fn offset_of(address: u64) -> usize {
    address as usize % PAGE_BYTES
}

/// A hart's view of memory, under one regime.
pub(crate) struct Mmu<'a> {
    pub tlb: &'a mut Tlb,
    pub bus: &'a mut dyn Bus,
    pub regime: Regime,
    space: Space,
    pub reach: Reach,
    /// What the present instruction does to its bytes, if that is less than its access allows.
    pub usage: Option<Use>,
}

/// One of a bus's ways to lend a frame.
pub(crate) type Lend = fn(&mut dyn Bus, PageNumber, Access) -> Lookup;
const FOR_CODE: Lend = |bus, page, access| bus.frame(page, access);
const FOR_TABLE: Lend = |bus, page, access| bus.table_frame(page, access);
pub(crate) const FOR_DATA: Lend = |bus, page, access| bus.data_frame(page, access);

impl Regime {
    #[inline]
    pub fn of(hart: &Hart) -> Self {
        Self {
            satp: Satp(hart.csrs.satp),
            is_user: hart.privilege == Privilege::User,
            reaches_user_pages: hart.csrs.sstatus & status::SUM != 0,
            reads_executable_pages: hart.csrs.sstatus & status::MXR != 0,
        }
    }
}

impl<'a> Mmu<'a> {
    /// The view lasts until the hart traps or executes a system instruction.
    #[inline(always)]
    pub fn new(hart: &Hart, tlb: &'a mut Tlb, bus: &'a mut dyn Bus) -> Self {
        let regime = Regime::of(hart);
        let space = tlb.enter(&regime);
        Self { tlb, bus, regime, space, reach: Reach::of(&regime), usage: None }
    }

    /// The fast path: the frame of a load or store, if the TLB shows it and the access stays within it.
    #[inline(always)]
    pub fn hit(&self, address: u64, bytes: usize, purpose: Purpose) -> Option<Frame> {
        self.tlb.data_window(self.reach).hit(address, bytes, purpose == Purpose::Store)
    }

    /// Finds the bytes of any load or store.
    pub fn locate(&mut self, address: u64, bytes: usize, purpose: Purpose) -> Result<Place, Obstacle> {
        let first = self.translate(address, purpose)?;
        if offset_of(address) + bytes > PAGE_BYTES {
            return self.locate_across_pages(address, bytes, first, purpose);
        }
        let place = self.locate_in_page(address, bytes, first, purpose);
        if matches!(place, Err(Obstacle::Miss(..))) && purpose == Purpose::Load {
            self.bus.note_missed_load();
        }
        place
    }

    fn locate_in_page(
        &mut self,
        address: u64,
        bytes: usize,
        translation: Translation,
        purpose: Purpose,
    ) -> Result<Place, Obstacle> {
        Ok(match self.spot(address, bytes, translation, purpose.access())? {
            None => Place::Device(translation.base + offset_of(address) as u64),
            Some(spot) if bytes <= spot.room => Place::Ram(spot),
            Some(spot) => {
                let (rest, left) = (address + spot.room as u64, bytes - spot.room);
                let next = self.ram_spot(rest, left, translation, purpose, purpose.access())?;
                // A runahead may have copied the whole page just now, and moved the first line there.
                let moved =
                    self.tlb.is_speculating().then(|| self.hit(address, bytes, Purpose::Store)).flatten();
                moved.map_or(Place::Split([spot, next]), |copy| Place::Ram(Spot::in_page(copy, address)))
            }
        })
    }

    fn locate_across_pages(
        &mut self,
        address: u64,
        bytes: usize,
        first: Translation,
        purpose: Purpose,
    ) -> Result<Place, Obstacle> {
        let next_page = (address | (PAGE_BYTES as u64 - 1)).wrapping_add(1);
        let second = self.translate(next_page, purpose)?;
        let left = offset_of(address) + bytes - PAGE_BYTES;
        let mut spot = |address, bytes, translation| {
            self.ram_spot(address, bytes, translation, purpose, purpose.access())
        };
        Ok(Place::Split(if first.base <= second.base {
            [spot(address, bytes, first)?, spot(next_page, left, second)?]
        } else {
            let lower = spot(next_page, left, second)?;
            [spot(address, bytes, first)?, lower]
        }))
    }

    /// Finds the aligned block of so many bytes around an address, for a store that no device can serve.
    #[inline]
    pub fn writable(&mut self, address: u64, bytes: usize) -> Result<Spot, Obstacle> {
        let start = address & !(bytes as u64 - 1);
        if let Some(frame) = self.hit(address, 1, Purpose::Store) {
            return Ok(Spot::in_page(frame, start));
        }
        let translation = self.translate(address, Purpose::Store)?;
        let block = self.spot(start, bytes, translation, Access::Write)?;
        block.ok_or(Exception::AccessFault(Purpose::Store, address).into())
    }

    /// Whether a store of zeros at an address is allowed, and [can be skipped](Bus::is_blank).
    pub fn is_blank(&mut self, address: u64) -> Result<bool, Obstacle> {
        if self.tlb.is_speculating() || self.hit(address, 1, Purpose::Store).is_some() {
            return Ok(false);
        }
        let page = PageNumber::containing(self.translate(address, Purpose::Store)?.base);
        let is_blank = page
            .map_or(Ok(false), |page| self.bus.is_blank(page).ok_or(Obstacle::Miss(page, Access::Write)))?;
        self.tlb.blank_page = is_blank.then_some(address - offset_of(address) as u64);
        Ok(is_blank)
    }

    /// The frame to fetch an address from, and the physical address of its page.
    #[inline]
    pub fn code(&mut self, address: u64) -> Result<(Frame, u64), Obstacle> {
        let translation = self.translate(address, Purpose::Fetch)?;
        let frame = self.frame(self.space, address, translation, Access::Read, FOR_CODE)?;
        Ok((frame.ok_or(Exception::AccessFault(Purpose::Fetch, address))?, translation.base))
    }

    /// Translates and checks an access. A kept translation that does not suffice is walked again, so a fault
    /// never comes from stale permissions.
    ///
    /// A runahead knows its data by virtual addresses, which it translates only if they are not in its buffer.
    pub fn translate(&mut self, address: u64, purpose: Purpose) -> Result<Translation, Obstacle> {
        if self.tlb.is_speculating() && purpose != Purpose::Fetch {
            return Ok(Translation::identity(address));
        }
        self.translate_exactly(address, purpose)
    }

    pub fn translate_exactly(&mut self, address: u64, purpose: Purpose) -> Result<Translation, Obstacle> {
        if let Some(kept) = self.tlb.translation(self.space, address)
            && self.regime.permits(kept.flags, purpose)
            && kept.flags.record(purpose)
        {
            return Ok(kept);
        }
        let (translation, table) = if self.regime.satp.is_bare() {
            (Translation::identity(address), None)
        } else {
            self.walk(address, purpose).map(|(translation, table)| (translation, Some(table)))?
        };
        self.tlb.note_walk(self.space, address, translation);
        let is_ram = PageNumber::containing(translation.base).is_some();
        let may_have_leaf = translation.level > 0 && purpose != Purpose::Fetch && is_ram;
        if let Some(table) = table.filter(|_| may_have_leaf)
            && (self.bus.lines().is_some() || self.is_wide_for(translation))
        {
            self.tlb.keep_superpage(address, translation, table);
            return Ok(translation);
        }
        // A page that is served by lines gets a leaf, and would only push a frame out of the table.
        let is_rented =
            || PageNumber::containing(translation.base).is_some_and(|page| self.bus.is_rented(page));
        if !(self.tlb.is_speculating() && is_rented()) {
            self.tlb.insert(self.space, address, translation);
        }
        Ok(translation)
    }

    /// The data that an address has just been translated to. Outside RAM, the access faults.
    pub fn ram_spot(
        &mut self,
        address: u64,
        bytes: usize,
        translation: Translation,
        purpose: Purpose,
        access: Access,
    ) -> Result<Spot, Obstacle> {
        self.spot(address, bytes, translation, access)?.ok_or(Exception::AccessFault(purpose, address).into())
    }

    /// The same, with `None` outside RAM. Later accesses may then skip the checks that this one has passed.
    fn spot(
        &mut self,
        address: u64,
        bytes: usize,
        translation: Translation,
        access: Access,
    ) -> Result<Option<Spot>, Obstacle> {
        if self.tlb.is_speculating() {
            return self.spot_ahead(address, access);
        }
        let Some(line) = LineNumber::containing(translation.base + offset_of(address) as u64) else {
            return Ok(None);
        };
        let (kept, words) = (self.tlb.frame(self.space, address, access), Words::touched(address, bytes));
        let usage = self.usage.unwrap_or(access.into());
        let borrow = |mmu: &mut Self| mmu.borrow(mmu.space, address, translation, access, FOR_DATA);
        let is_wide = kept.is_none() && self.is_wide_for(translation);
        if is_wide && let Some(frame) = self.find_shared(address, translation, line.page(), access) {
            return Ok(Some(Spot::in_page(frame, address)));
        }
        if kept.is_none()
            && let Some(found) = self.bus.lines().and_then(|lines| lines.hit(line, usage, words))
        {
            if self.bus.note_line_hit(line) && borrow(self).is_ok() {
                self.tlb.show_data(address, self.reach);
            }
            self.tlb.leaves().show(address, translation);
            return Ok(Some(Spot::in_line(found, address)));
        }
        let frame = match kept {
            Some(kept) => Ok(Some(kept)),
            None if is_wide => self.borrow_to_share(address, translation, line.page(), access),
            None => borrow(self),
        };
        if frame.is_err() {
            self.bus.note_missed_line(line, words);
        } else if access == Access::Read {
            self.bus.note_slow_access();
        }
        self.tlb.show_data(address, self.reach);
        Ok(frame?.map(|frame| Spot::in_page(frame, address)))
    }

    /// The frame and offset of a page-table entry, unless it is outside RAM.
    pub fn page_table(&mut self, address: u64, access: Access) -> Result<Option<(Frame, usize)>, Obstacle> {
        let identity = Translation::identity(address);
        Ok(self
            .frame(Space::PHYSICAL, address, identity, access, FOR_TABLE)?
            .map(|frame| (frame, offset_of(address))))
    }

    pub fn frame(
        &mut self,
        space: Space,
        address: u64,
        translation: Translation,
        access: Access,
        lend: Lend,
    ) -> Result<Option<Frame>, Obstacle> {
        match self.tlb.frame(space, address, access) {
            Some(frame) => Ok(Some(frame)),
            None => self.borrow(space, address, translation, access, lend),
        }
    }

    /// Asks the bus for a frame that the TLB lacks.
    fn borrow(
        &mut self,
        space: Space,
        address: u64,
        translation: Translation,
        access: Access,
        lend: Lend,
    ) -> Result<Option<Frame>, Obstacle> {
        let Some(page) = PageNumber::containing(translation.base) else {
            return Ok(None);
        };
        let loan = self.ask(page, access, lend)?;
        loan.inspect(|&(frame, access)| self.tlb.attach(space, address, translation, frame, access));
        Ok(loan.map(|(frame, _)| frame))
    }

    /// A frame, and the most that may be done with it. `None` outside RAM.
    fn ask(
        &mut self,
        page: PageNumber,
        access: Access,
        lend: Lend,
    ) -> Result<Option<(Frame, Access)>, Obstacle> {
        match lend(self.bus, page, access) {
            Lookup::Present(frame) => Ok(Some((frame, access))),
            Lookup::Writable(frame) => Ok(Some((frame, Access::Write))),
            Lookup::Missing => Err(Obstacle::Miss(page, access)),
            Lookup::NotRam => Ok(None),
        }
    }
}

/// The data of a wide TLB's superpages.
impl Mmu<'_> {
    fn is_wide_for(&mut self, translation: Translation) -> bool {
        self.tlb.is_wide_for(translation, || self.bus.frame_table())
    }

    /// Looks in the node's table, as translated code does.
    fn find_shared(
        &mut self,
        address: u64,
        to: Translation,
        page: PageNumber,
        access: Access,
    ) -> Option<Frame> {
        // The translation may be an entry's from before the TLB was wide.
        if self.tlb.leaf(address).is_none() {
            self.tlb.leaves().show(address, to);
        }
        let loan = self.tlb.frame_table()?.get(page).filter(|&(_, most)| most >= access)?;
        self.tlb.keep_widely(address, to, loan, false);
        self.tlb.show_data(address, self.reach);
        self.bus.note_slow_access();
        Some(loan.0)
    }

    /// Asks the bus for a frame that the node's table lacks.
    fn borrow_to_share(
        &mut self,
        address: u64,
        to: Translation,
        page: PageNumber,
        access: Access,
    ) -> Result<Option<Frame>, Obstacle> {
        let Some(loan @ (frame, most)) = self.ask(page, access, FOR_DATA)? else { return Ok(None) };
        if self.bus.share_frame(page, most) {
            self.tlb.keep_widely(address, to, loan, true);
        } else {
            self.tlb.attach(self.space, address, to, frame, most);
        }
        Ok(Some(frame))
    }
}
