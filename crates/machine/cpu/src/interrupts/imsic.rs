//! The vectored front end: a supervisor-level IMSIC file with 255 identities (AIA specification, chapter 3).
//!
//! The file has no pending bits of its own: `eip` is a view of the queue.

use serde::{Deserialize, Serialize};

use super::{Interrupt, InterruptController};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct File {
    pub is_delivering: bool,
    /// Unless it is zero, identities from this one up are masked.
    threshold: u8,
    enabled: [u64; 4],
}

/// A register that `siselect` can choose.
enum Indirect {
    Delivery,
    Threshold,
    Pending(usize),
    Enabled(usize),
    /// Major interrupts' priorities, identities above 255, and reserved numbers within the file.
    Zero,
}

impl Indirect {
    fn select(number: u16) -> Option<Self> {
        let word = usize::from(number % 0x40 / 2);
        Some(match number {
            0x70 => Self::Delivery,
            0x72 => Self::Threshold,
            0x71 | 0x73..0x80 => Self::Zero,
            // On RV64, the odd elements of the arrays do not exist.
            _ if number % 2 == 1 => return None,
            0x80..0x88 => Self::Pending(word),
            0xc0..0xc8 => Self::Enabled(word),
            0x30..0x40 | 0x88..0x100 => Self::Zero,
            _ => return None,
        })
    }
}

/// The bits of an `eip` or `eie` word that stand for identities.
fn identities(word: usize) -> u64 {
    if word == 0 { !1 } else { !0 }
}

impl InterruptController {
    /// The lowest identity that is pending, enabled and under the threshold.
    pub(crate) fn top_vector(&self) -> Option<u8> {
        let pending = self.queue.raised_vectors();
        let mut ready = (0..4).map(|word| (word, pending[word] & self.file.enabled[word]));
        let (word, bits) = ready.find(|&(_, bits)| bits != 0)?;
        let vector = 64 * word as u8 + bits.trailing_zeros() as u8;
        (self.file.threshold == 0 || vector < self.file.threshold).then_some(vector)
    }

    /// The guest writes `stopei`.
    pub(crate) fn claim_top_vector(&mut self) {
        if let Some(vector) = self.top_vector() {
            self.queue.write(Interrupt::Vector(vector), false);
        }
    }

    /// The guest reads `sireg`. `None` if the selected register does not exist.
    pub(crate) fn read_indirect(&self, select: u16) -> Option<u64> {
        Some(match Indirect::select(select)? {
            Indirect::Delivery => self.file.is_delivering.into(),
            Indirect::Threshold => self.file.threshold.into(),
            Indirect::Pending(word) => self.queue.raised_vectors()[word],
            Indirect::Enabled(word) => self.file.enabled[word],
            Indirect::Zero => 0,
        })
    }

    /// The guest writes `sireg`.
    pub(crate) fn write_indirect(&mut self, select: u16, value: u64) {
        match Indirect::select(select) {
            Some(Indirect::Delivery) => self.file.is_delivering = value & 1 != 0,
            Some(Indirect::Threshold) => self.file.threshold = value as u8,
            Some(Indirect::Pending(word)) => self.write_pending(word, value),
            Some(Indirect::Enabled(word)) => self.file.enabled[word] = value & identities(word),
            Some(Indirect::Zero) | None => {}
        }
    }

    /// Taking one interrupt can raise its sender's next in the same word. The guest has not seen that one, so
    /// only the bits that differ from the word as it stood before are written.
    fn write_pending(&mut self, word: usize, value: u64) {
        let changed = (self.queue.raised_vectors()[word] ^ value) & identities(word);
        for is_set in [true, false] {
            for bit in (0..64).filter(|bit| changed >> bit & 1 != 0 && (value >> bit & 1 != 0) == is_set) {
                self.queue.write(Interrupt::Vector(64 * word as u8 + bit), is_set);
            }
        }
    }
}
