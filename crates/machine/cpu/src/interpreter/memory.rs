//! Loads and stores.
//!
//! Within a page, each is one host access, whatever its alignment. Across pages it is done a byte at a time,
//! as the specification allows, once both frames are at hand.

use spanvm_memory::Frame;
use spanvm_units::PAGE_BYTES;

use super::{Stop, Stretch};
use crate::CACHE_BLOCK_BYTES;
use crate::bus::DeviceAccess;
use crate::hart::{Destination, Privilege};
use crate::instruction::{IType, Register, SType};
use crate::mmu::{Place, offset_of};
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
        Ok(())
    }

    #[inline(always)]
    pub(super) fn store<const BYTES: usize>(&mut self, s: &SType, value: u64) -> Result<(), Stop> {
        let address = self.address(s.rs1, s.offset);
        match self.mmu.hit(address, BYTES, Purpose::Store) {
            Some(frame) => frame.store::<BYTES>(offset_of(address), value),
            None => self.store_slowly::<BYTES>(address, value)?,
        }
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
        let address = self.hart.get(rs1);
        let frame = self.mmu.ram(address, Purpose::Store)?;
        let block = offset_of(address) / CACHE_BLOCK_BYTES * CACHE_BLOCK_BYTES;
        (0..CACHE_BLOCK_BYTES / 8).for_each(|word| frame.store::<8>(block + 8 * word, 0));
        Ok(())
    }

    #[cold]
    fn load_slowly<const BYTES: usize>(
        &mut self,
        address: u64,
        destination: Destination,
    ) -> Result<u64, Stop> {
        match self.mmu.locate(address, BYTES, Purpose::Load)? {
            Place::Ram(frame) => Ok(frame.load::<BYTES>(offset_of(address))),
            Place::Split(frames) => Ok(split_bytes(frames, address, BYTES)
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
            Place::Ram(frame) => frame.store::<BYTES>(offset_of(address), value),
            Place::Split(frames) => split_bytes(frames, address, BYTES)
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

/// For each byte of an access that crosses a page: its frame, its offset, and its position in the value.
fn split_bytes(
    frames: [Frame; 2],
    address: u64,
    bytes: usize,
) -> impl Iterator<Item = (Frame, usize, usize)> {
    (0..bytes).map(move |byte| {
        let at = offset_of(address) + byte;
        (frames[at / PAGE_BYTES], at % PAGE_BYTES, 8 * byte)
    })
}
