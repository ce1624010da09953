//! From a virtual address to a frame: the TLB first, then the page walk and the bus.
//!
//! An access gets all its frames before it touches any, so it happens wholly or not at all. One that crosses
//! a page asks for the lower physical page first, the order in which a hart may hold pages without deadlock.

use spanvm_memory::Frame;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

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
}

impl From<Exception> for Obstacle {
    fn from(exception: Exception) -> Self {
        Self::Exception(exception)
    }
}

/// Where the bytes of a load or store are.
pub(crate) enum Place {
    Ram(Frame),
    /// The first bytes end one frame, and the others start the second.
    Split([Frame; 2]),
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
}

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
    #[inline]
    pub fn new(hart: &Hart, tlb: &'a mut Tlb, bus: &'a mut dyn Bus) -> Self {
        let regime = Regime::of(hart);
        let space = tlb.enter(&regime);
        Self { tlb, bus, regime, space, reach: Reach::of(&regime) }
    }

    /// The fast path: the frame of a load or store, if the TLB shows it and the access stays within it.
    #[inline(always)]
    pub fn hit(&self, address: u64, bytes: usize, purpose: Purpose) -> Option<Frame> {
        let window = self.tlb.data_window(self.reach);
        window.hit(address, bytes, purpose == Purpose::Store).filter(|_| purpose != Purpose::Fetch)
    }

    /// Finds the bytes of any load or store.
    pub fn locate(&mut self, address: u64, bytes: usize, purpose: Purpose) -> Result<Place, Obstacle> {
        let first = self.translate(address, purpose)?;
        if offset_of(address) + bytes <= PAGE_BYTES {
            let device = Place::Device(first.base + offset_of(address) as u64);
            let frame = self.frame(self.space, address, first, purpose.access());
            if frame.is_err() && purpose == Purpose::Load {
                self.bus.note_missed_load();
            }
            self.tlb.show_data(address, self.reach);
            return Ok(frame?.map_or(device, Place::Ram));
        }
        let next_page = (address | (PAGE_BYTES as u64 - 1)).wrapping_add(1);
        let second = self.translate(next_page, purpose)?;
        let mut frame =
            |address, translation| self.ram_frame(address, translation, purpose, purpose.access());
        Ok(Place::Split(if first.base <= second.base {
            [frame(address, first)?, frame(next_page, second)?]
        } else {
            let lower = frame(next_page, second)?;
            [frame(address, first)?, lower]
        }))
    }

    /// The frame for an access that stays within a page, and that no device can serve.
    #[inline]
    pub fn ram(&mut self, address: u64, purpose: Purpose) -> Result<Frame, Obstacle> {
        if let Some(frame) = self.hit(address, 1, purpose) {
            return Ok(frame);
        }
        let translation = self.translate(address, purpose)?;
        self.ram_frame(address, translation, purpose, purpose.access())
    }

    /// Translates and checks an access. A kept translation that does not suffice is walked again, so a fault
    /// never comes from stale permissions.
    pub fn translate(&mut self, address: u64, purpose: Purpose) -> Result<Translation, Obstacle> {
        if let Some(kept) = self.tlb.translation(self.space, address)
            && self.regime.permits(kept.flags, purpose)
            && kept.flags.record(purpose)
        {
            return Ok(kept);
        }
        let translation = if self.regime.satp.is_bare() {
            Translation::identity(address)
        } else {
            self.walk(address, purpose)?
        };
        self.tlb.insert(self.space, address, translation);
        Ok(translation)
    }

    /// The frame that an address has just been translated to. Outside RAM, the access faults.
    pub fn ram_frame(
        &mut self,
        address: u64,
        translation: Translation,
        purpose: Purpose,
        access: Access,
    ) -> Result<Frame, Obstacle> {
        let frame = self.frame(self.space, address, translation, access)?;
        if purpose != Purpose::Fetch {
            self.tlb.show_data(address, self.reach);
        }
        frame.ok_or(Exception::AccessFault(purpose, address).into())
    }

    /// The frame and offset of a page-table entry, unless it is outside RAM.
    pub fn page_table(&mut self, address: u64, access: Access) -> Result<Option<(Frame, usize)>, Obstacle> {
        let identity = Translation::identity(address);
        if self.tlb.translation(Space::PHYSICAL, address).is_none() {
            self.tlb.insert(Space::PHYSICAL, address, identity);
        }
        Ok(self.frame(Space::PHYSICAL, address, identity, access)?.map(|frame| (frame, offset_of(address))))
    }

    fn frame(
        &mut self,
        space: Space,
        address: u64,
        translation: Translation,
        access: Access,
    ) -> Result<Option<Frame>, Obstacle> {
        if let Some(frame) = self.tlb.frame(space, address, access) {
            return Ok(Some(frame));
        }
        let Some(page) = PageNumber::containing(translation.base) else {
            return Ok(None);
        };
        let (frame, access) = match self.bus.frame(page, access) {
            Lookup::Present(frame) => (frame, access),
            Lookup::Writable(frame) => (frame, Access::Write),
            Lookup::Missing => return Err(Obstacle::Miss(page, access)),
            Lookup::NotRam => return Ok(None),
        };
        self.tlb.attach(space, address, frame, access);
        Ok(Some(frame))
    }
}
