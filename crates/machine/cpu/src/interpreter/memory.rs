//! Loads and stores.
//!
//! Within a frame or a cached line, each is one host access, whatever its alignment. Across two it is done a byte at
//! a time, as the specification allows, once both are at hand.

use spanvm_memory::Frame;

use super::{Stop, Stretch};
use crate::CACHE_BLOCK_BYTES;
use crate::bus::DeviceAccess;
use crate::hart::{Destination, Privilege};
use crate::instruction::{IType, Register, SType};
use crate::mmu::{Place, Spot, offset_of};
use crate::trap::Purpose;

impl Stretch<'_> {
    #[inline(always)]
    pub(super) fn address(&self, base: Register, offset: i16) -> u64 {
        self.hart.get(base).wrapping_add(offset as u64)
    }

    #[inline(always)]
    pub(super) fn load<const BYTES: usize>(
        &mut self,
        i: &IType,
        destination: Destination,
    ) -> Result<(), Stop> {
        let address = self.address(i.rs1, i.imm);
        let value = match self.mmu.hit(address, BYTES, Purpose::Load) {
            Some(frame) => frame.load::<BYTES>(offset_of(address)),
            None => self.load_slowly::<BYTES>(address, destination)?,
        };
        self.hart.deliver(destination, BYTES, value);
        self.hart.end_reservation();
        Ok(())
    }

    #[inline(always)]
    pub(super) fn store<const BYTES: usize>(&mut self, s: &SType, value: u64) -> Result<(), Stop> {
        let address = self.address(s.rs1, s.offset);
        match self.mmu.hit(address, BYTES, Purpose::Store) {
            Some(frame) => frame.store::<BYTES>(offset_of(address), value),
            None => self.store_slowly::<BYTES>(address, value)?,
        }
        self.hart.end_reservation();
        Ok(())
    }

    #[inline(always)]
    pub(super) fn load_float<const BYTES: usize>(&mut self, i: &IType) -> Result<(), Stop> {
        if !self.hart.csrs.is_float_on() {
            return Err(Stop::Illegal);
        }
        self.load::<BYTES>(i, Destination::Float(i.rd))
    }

    #[inline(always)]
    pub(super) fn store_float<const BYTES: usize>(&mut self, s: &SType) -> Result<(), Stop> {
        if !self.hart.csrs.is_float_on() {
            return Err(Stop::Illegal);
        }
        self.store::<BYTES>(s, self.hart.f[s.rs2.index()])
    }

    #[inline(never)]
    pub(super) fn zero_block(&mut self, rs1: Register) -> Result<(), Stop> {
        if self.hart.privilege == Privilege::User && !self.hart.csrs.lets_user_zero_blocks() {
            return Err(Stop::Illegal);
        }
        if !self.mmu.is_blank(self.hart.get(rs1))? {
            let Spot { frame, offset, .. } = self.mmu.writable(self.hart.get(rs1), CACHE_BLOCK_BYTES)?;
            (0..CACHE_BLOCK_BYTES / 8).for_each(|word| frame.store::<8>(offset + 8 * word, 0));
        }
        self.hart.end_reservation();
        Ok(())
    }

    #[cold]
    fn load_slowly<const BYTES: usize>(
        &mut self,
        address: u64,
        destination: Destination,
    ) -> Result<u64, Stop> {
        match self.mmu.locate(address, BYTES, Purpose::Load)? {
            Place::Ram(spot) => Ok(spot.frame.load::<BYTES>(spot.offset)),
            Place::Split(spots) => Ok(split_bytes(spots, BYTES)
                .fold(0, |value, (frame, offset, shift)| value | frame.load::<1>(offset) << shift)),
            Place::Device(physical) => Err(Stop::Device {
                access: DeviceAccess { address: physical, bytes: BYTES as u8, store: None },
                virtual_address: address,
                destination: Some(destination),
            }),
        }
    }

    #[cold]
    fn store_slowly<const BYTES: usize>(&mut self, address: u64, value: u64) -> Result<(), Stop> {
        match self.mmu.locate(address, BYTES, Purpose::Store)? {
            Place::Ram(spot) => spot.frame.store::<BYTES>(spot.offset, value),
            Place::Split(spots) => split_bytes(spots, BYTES)
                .for_each(|(frame, offset, shift)| frame.store::<1>(offset, value >> shift)),
            Place::Device(physical) => {
                let store = Some(value & u64::MAX >> (64 - 8 * BYTES));
                let access = DeviceAccess { address: physical, bytes: BYTES as u8, store };
                return Err(Stop::Device { access, virtual_address: address, destination: None });
            }
        }
        Ok(())
    }
}

/// For each byte of an access that is split: its frame, its offset, and its position in the value.
fn split_bytes([first, second]: [Spot; 2], bytes: usize) -> impl Iterator<Item = (Frame, usize, usize)> {
    (0..bytes).map(move |byte| match byte.checked_sub(first.room) {
        None => (first.frame, first.offset + byte, 8 * byte),
        Some(beyond) => (second.frame, second.offset + beyond, 8 * byte),
    })
}
