//! The arithmetic of the second parity: RAID 6's field, GF(256) modulo x^8 + x^4 + x^3 + x^2 + 1.
//!
//! Adding is XOR, so adding a term to a sum and taking it out are the same operation.

use spanvm_memory::{Frame, LineBytes};
use spanvm_units::{LINE_BYTES, PAGE_BYTES, Parity, SlabId};

/// An element of the field, by which bytes are multiplied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Factor(pub u8);

impl Factor {
    pub const ONE: Self = Self(1);

    /// The coefficient of a slab in a parity, which is zero unless that covers it.
    pub fn of(parity: &Parity, slab: SlabId) -> Self {
        Self(parity.exponent_of(slab).map_or(0, |exponent| (0..exponent).fold(1, |power, _| double(power))))
    }

    pub fn plus(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }

    /// Its 254th power, since the 255th is one.
    pub fn inverse(self) -> Self {
        assert!(self.0 != 0, "two slabs of a stripe have one coefficient");
        let square = |factor: Self| Self(factor.times([factor.0])[0]);
        (0..7).fold(Self::ONE, |power, _| square(Self(self.times([power.0])[0])))
    }

    /// By shifts and adds, which the compiler does for many bytes at once.
    #[inline(always)]
    pub fn times<const BYTES: usize>(self, bytes: [u8; BYTES]) -> [u8; BYTES] {
        let mut product = bytes;
        for bit in (0..self.0.ilog2()).rev() {
            let mask = (self.0 >> bit & 1).wrapping_neg();
            product.iter_mut().zip(&bytes).for_each(|(sum, byte)| *sum = double(*sum) ^ byte & mask);
        }
        product
    }

    /// Multiplies a frame that nothing else is using.
    pub fn scale(self, frame: Frame) {
        let mut line: LineBytes = [0; LINE_BYTES];
        for offset in (0..PAGE_BYTES).step_by(LINE_BYTES).take_while(|_| self != Self::ONE) {
            frame.read(offset, &mut line);
            frame.write(offset, &self.times(line));
        }
    }
}

#[inline(always)]
fn double(byte: u8) -> u8 {
    byte << 1 ^ (byte.cast_signed() >> 7).cast_unsigned() & 0x1d
}
