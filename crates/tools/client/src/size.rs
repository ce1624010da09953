//! Amounts of memory, as people write them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use spanvm_units::PAGE_BYTES;

const UNITS: [(char, u32); 4] = [('T', 40), ('G', 30), ('M', 20), ('K', 10)];

/// A number of bytes, written `512M`, `1.5T` or `4GiB`, in powers of 1024.
///
/// A fraction of a `G` or a `T` is rounded up to a whole MiB, and a fraction of an `M` to a whole page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Size(pub u64);

/// Text that is not a [`Size`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("write a size such as 512M, 4G or 1.5T")]
pub struct NotASize;

impl Size {
    /// The whole pages in it, or as many as a `u32` can count.
    pub fn pages(self) -> u32 {
        (self.0 / PAGE_BYTES as u64).try_into().unwrap_or(u32::MAX)
    }
}

impl FromStr for Size {
    type Err = NotASize;

    fn from_str(text: &str) -> Result<Self, NotASize> {
        let text = text.to_ascii_uppercase();
        let text = text.strip_suffix("IB").or(text.strip_suffix('B')).unwrap_or(&text);
        let with_unit = UNITS.iter().find_map(|&(letter, shift)| Some((text.strip_suffix(letter)?, shift)));
        let (number, shift) = with_unit.unwrap_or((text, 0));
        let is_plain = number.chars().all(|c| c.is_ascii_digit() || c == '.');
        let exact = number.parse::<f64>().map_err(|_| NotASize)? * (1_u64 << shift) as f64;
        let step = match shift {
            30.. => 1 << 20,
            20.. => PAGE_BYTES,
            _ => 1,
        };
        let bytes = (exact / step as f64).ceil() * step as f64;
        if is_plain && bytes < u64::MAX as f64 { Ok(Self(bytes as u64)) } else { Err(NotASize) }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match UNITS.iter().find(|&&(_, shift)| self.0 != 0 && self.0.trailing_zeros() >= shift) {
            Some((letter, shift)) => write!(f, "{}{letter}", self.0 >> shift),
            None => write!(f, "{}", self.0),
        }
    }
}
