//! Following a loaded value until it is dead, to learn how far off it could be and make no difference.
//!
//! The true value is the loaded one plus some *drift*. A register is *tainted* while it differs from the truth by that
//! drift. Adding something untainted keeps that so, and so does storing it back where it came from. A branch on it bounds
//! the drift. Any other use needs the exact value.

use std::sync::atomic::AtomicBool;

use spanvm_planted::planted;
use spanvm_units::Use;

use super::run_stretch;
use crate::hart::Destination;
use crate::inspect::accessed_by;
use crate::instruction::Instruction::{self, *};
use crate::instruction::{Register, SType};
use crate::mmu::{Mmu, Place, Spot};
use crate::trap::Purpose;
use crate::{Bus, Hart, Tlb};

/// A value that lives longer counts as used.
const MOST_INSTRUCTIONS: usize = 96;
/// A sum of drifts never wraps a word.
const MOST_DRIFT: i128 = 1 << 30;

/// The range of each way to read a register.
const SIGNED_WORD: (i128, i128) = (i32::MIN as _, i32::MAX as _);
const UNSIGNED_WORD: (i128, i128) = (0, u32::MAX as _);
const SIGNED: (i128, i128) = (i64::MIN as _, i64::MAX as _);
const UNSIGNED: (i128, i128) = (0, u64::MAX as _);

struct Follower<'a> {
    hart: &'a mut Hart,
    tlb: &'a mut Tlb,
    bus: &'a mut dyn Bus,
    /// Where the value came from.
    address: u64,
    bytes: usize,
    /// A bit for each register.
    tainted: u32,
    slack: (i128, i128),
}

/// Runs a hart's next instruction, which loads from a line, as if it only added to those words, and goes on until the
/// value is dead. Returns the least and the most that the value could be off.
///
/// With `None` the caller must count the words as read. The hart may then have run any number of instructions, or none.
/// Its bus must be [tentative](Bus::is_tentative).
pub fn follow_load(hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus) -> Option<(i64, i64)> {
    let (instruction, length) = tlb.next_with_length(hart)?;
    let (rd, bytes, destination, range): (_, _, fn(_) -> _, _) = match instruction {
        Ld(i) => (i.rd, 8, Destination::Signed, SIGNED),
        Lw(i) => (i.rd, 4, Destination::Signed, SIGNED_WORD),
        Lwu(i) => (i.rd, 4, Destination::Unsigned, UNSIGNED_WORD),
        _ => return None,
    };
    let address = accessed_by(instruction, hart).filter(|address| address.is_multiple_of(bytes as u64))?;
    let mut follower =
        Follower { hart, tlb, bus, address, bytes, tainted: 0, slack: (-MOST_DRIFT, MOST_DRIFT) };
    let Spot { frame, offset, .. } = follower.counter(Purpose::Load)?;
    let value = if bytes == 8 { frame.load::<8>(offset) } else { frame.load::<4>(offset) };
    follower.hart.deliver(destination(rd), bytes, value);
    follower.hart.retire(length);
    follower.taint(rd, range);
    for _ in 0..MOST_INSTRUCTIONS {
        if follower.tainted == 0 {
            return Some((follower.slack.0 as i64, follower.slack.1 as i64));
        }
        follower.follow_next()?;
    }
    None
}

impl Follower<'_> {
    fn follow_next(&mut self) -> Option<()> {
        let (instruction, length) = self.tlb.next_with_length(self.hart)?;
        let (rd, sources) = instruction.integer_registers()?;
        let is_store_back = || accessed_by(instruction, self.hart) == Some(self.address);
        let sum_range = match (instruction, sources.map(|source| self.tainted >> source.index() & 1 != 0)) {
            (_, [false, false]) => None,
            (_, [true, true]) => return None,
            (Addi(_) | Add(_), _) | (Sub(_), [true, false]) => Some(SIGNED),
            (Addiw(_) | Addw(_), _) | (Subw(_), [true, false]) => Some(SIGNED_WORD),
            (Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s), [is_first, _]) => {
                self.keep_branch(instruction, s, is_first)?;
                None
            }
            (Sd(s), [false, true]) if self.bytes == 8 && is_store_back() => {
                return self.store_back(s, length);
            }
            (Sw(s), [false, true]) if self.bytes == 4 && is_store_back() => {
                return self.store_back(s, length);
            }
            _ if planted("escaped-hot-value") => None,
            _ => return None,
        };
        static AT_ONCE: AtomicBool = AtomicBool::new(true);
        let before = self.hart.retired;
        run_stretch(self.hart, self.tlb, self.bus, 1, &AT_ONCE);
        (self.hart.retired > before).then_some(())?;
        match sum_range {
            Some(range) => self.taint(rd, range),
            None => self.tainted &= !(1 << rd.index()),
        }
        Some(())
    }

    /// A register has just been given the value plus something. The drift must not take it out of a range.
    fn taint(&mut self, register: Register, range: (i128, i128)) {
        self.tainted |= 1 << register.index() & !1;
        self.keep_within((self.hart.get(register) as i64).into(), range);
    }

    /// Keeps the tainted operand of a branch on its side of the other.
    fn keep_branch(
        &mut self,
        branch: Instruction,
        SType { rs1, rs2, .. }: SType,
        is_first: bool,
    ) -> Option<()> {
        let is_unsigned = matches!(branch, Bltu(_) | Bgeu(_));
        let read = |register| match self.hart.get(register) {
            bits if is_unsigned => i128::from(bits),
            bits => i128::from(bits as i64),
        };
        let (value, other) = if is_first { (read(rs1), read(rs2)) } else { (read(rs2), read(rs1)) };
        let (least, most) = if is_unsigned { UNSIGNED } else { SIGNED };
        // The greatest value on the lower side, and the least on the upper.
        let (below, above) = match branch {
            Beq(_) | Bne(_) if value == other => return None,
            Beq(_) | Bne(_) => (other - 1, other + 1),
            _ if is_first => (other - 1, other),
            _ => (other, other + 1),
        };
        self.keep_within(value, if value <= below { (least, below) } else { (above, most) });
        Some(())
    }

    fn keep_within(&mut self, value: i128, (least, most): (i128, i128)) {
        self.slack = (self.slack.0.max(least - value), self.slack.1.min(most - value));
    }

    fn store_back(&mut self, store: SType, length: u8) -> Option<()> {
        let (Spot { frame, offset, .. }, value) = (self.counter(Purpose::Store)?, self.hart.get(store.rs2));
        if self.bytes == 8 {
            frame.store::<8>(offset, value)
        } else {
            frame.store::<4>(offset, value)
        }
        self.hart.retire(length);
        Some(())
    }

    /// Finds the value's bytes for an access that is then made.
    fn counter(&mut self, purpose: Purpose) -> Option<Spot> {
        let mut mmu = Mmu::new(self.hart, self.tlb, self.bus);
        mmu.usage = Some(Use::add(self.bytes));
        let Ok(Place::Ram(spot)) = mmu.locate(self.address, self.bytes, purpose) else { return None };
        self.hart.end_reservation();
        Some(spot)
    }
}
