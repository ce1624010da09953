//! Following a loaded value until it is dead, to learn how far off it could be and make no difference.
//!
//! The true value is the loaded one plus some *drift*. A register is *tainted* while it differs from the truth by that
//! drift. Adding something untainted keeps that so, and so does storing it back where it came from. A branch on it bounds
//! the drift. Any other use needs the exact value.

use spanvm_planted::planted;
use spanvm_units::{LineNumber, Use, WORD_BYTES, Words};

use super::fetch::{CodePage, DecodeCache, Decoded};
use super::{Flow, Stretch};
use crate::hart::Destination;
use crate::inspect::accessed_by;
use crate::instruction::Instruction::{self, *};
use crate::instruction::{Register, SType};
use crate::mmu::{Mmu, Spot, offset_of};
use crate::trap::Purpose;
use crate::{Bus, Hart, Tlb};

/// A value that lives longer counts as used.
const MOST_INSTRUCTIONS: usize = 96;
/// A sum of drifts never wraps a word.
const MOST_DRIFT: i64 = 1 << 30;

/// The range of each way to read a register.
const SIGNED_WORD: (i128, i128) = (i32::MIN as _, i32::MAX as _);
const UNSIGNED_WORD: (i128, i128) = (0, u32::MAX as _);
const SIGNED: (i128, i128) = (i64::MIN as _, i64::MAX as _);
const UNSIGNED: (i128, i128) = (0, u64::MAX as _);

/// A load that has been followed.
#[derive(Clone, Copy, Debug)]
pub struct Followed {
    /// Where its value came from.
    pub line: LineNumber,
    /// Where in that line.
    pub words: Words,
    /// The least and the most that the value could be off. With `None`, the words must count as read.
    pub slack: Option<(i64, i64)>,
    address: u64,
    /// A bit for each register that it taints.
    tainted: u32,
}

struct Follower<'a> {
    stretch: Stretch<'a>,
    code: Option<CodePage>,
    loads: Vec<Followed>,
    /// The registers that any of them taints.
    tainted: u32,
}

/// Runs a hart's next instruction, which loads words that it may only write, as if it only added to them. It goes on until
/// the value is dead, and so are those of any more such loads on the way. The bus [hears of each](Bus::note_followed).
///
/// It does nothing, and says so, if that instruction cannot be followed. The bus must be [tentative](Bus::is_tentative).
pub fn follow_load(hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus) -> bool {
    let stretch = Stretch { mmu: Mmu::new(hart, tlb, bus), hart };
    let mut follower = Follower { stretch, code: None, loads: Vec::new(), tainted: 0 };
    DecodeCache::with(|cache| {
        follower.fetch(cache).and_then(|decoded| follower.load(decoded));
        for _ in 0..MOST_INSTRUCTIONS {
            if follower.tainted == 0 || follower.fetch(cache).and_then(|it| follower.follow(it)).is_none() {
                break;
            }
        }
    });
    for load in &follower.loads {
        let slack = load.slack.filter(|_| load.tainted == 0);
        follower.stretch.mmu.bus.note_followed(Followed { slack, ..*load });
    }
    !follower.loads.is_empty()
}

impl Follower<'_> {
    #[inline]
    fn fetch(&mut self, cache: &mut DecodeCache) -> Option<Decoded> {
        let pc = self.stretch.hart.pc;
        let (code, bits) = self
            .code
            .and_then(|code| Some((code, code.read(pc)?)))
            .or_else(|| self.stretch.fetch(pc).ok())?;
        self.code = Some(code);
        Some(*cache.decode(pc, bits))
    }

    fn load(&mut self, Decoded { instruction, length, .. }: Decoded) -> Option<()> {
        let (rd, bytes, destination, range): (_, _, fn(_) -> _, _) = match instruction {
            Ld(i) => (i.rd, 8, Destination::Signed, SIGNED),
            Lw(i) => (i.rd, 4, Destination::Signed, SIGNED_WORD),
            Lwu(i) => (i.rd, 4, Destination::Unsigned, UNSIGNED_WORD),
            _ => return None,
        };
        let address = accessed_by(instruction, self.stretch.hart)
            .filter(|address| address.is_multiple_of(bytes as u64))?;
        let (line, Spot { frame, offset, .. }) = self.counter(address, bytes, Purpose::Load)?;
        let value = if bytes == 8 { frame.load::<8>(offset) } else { frame.load::<4>(offset) };
        self.stretch.hart.deliver(destination(rd), bytes, value);
        self.stretch.hart.retire(length);
        let (words, slack) = (Words::touched(address, bytes), Some((-MOST_DRIFT, MOST_DRIFT)));
        self.loads.push(Followed { line, words, slack, address, tainted: 0 });
        self.handle_write(rd, Some((self.loads.len() - 1, range)));
        Some(())
    }

    #[inline]
    fn follow(&mut self, decoded @ Decoded { instruction, length, .. }: Decoded) -> Option<()> {
        let (rd, sources) = instruction.integer_registers()?;
        let taint = |source: Register| {
            let bit = self.tainted & 1 << source.index();
            (bit != 0).then(|| self.loads.iter().position(|it| it.tainted & bit != 0))?
        };
        let is_from = |load: usize, words| {
            let Followed { address, words: loaded, .. } = self.loads[load];
            accessed_by(instruction, self.stretch.hart) == Some(address) && loaded.len() == words
        };
        let sum = match (instruction, sources.map(taint)) {
            (_, [None, None]) => None,
            (Addi(_) | Add(_) | Sub(_), [Some(load), None]) | (Add(_), [None, Some(load)]) => {
                Some((load, SIGNED))
            }
            (Addiw(_) | Addw(_) | Subw(_), [Some(load), None]) | (Addw(_), [None, Some(load)]) => {
                Some((load, SIGNED_WORD))
            }
            (
                Beq(s) | Bne(s) | Blt(s) | Bge(s) | Bltu(s) | Bgeu(s),
                taints @ ([Some(load), None] | [None, Some(load)]),
            ) => {
                self.keep_branch(load, instruction, s, taints[0].is_some())?;
                None
            }
            (Sd(s), [None, Some(load)]) if is_from(load, 2) => return self.store_back(load, s, length),
            (Sw(s), [None, Some(load)]) if is_from(load, 1) => return self.store_back(load, s, length),
            _ if planted("escaped-hot-value") => None,
            _ => return None,
        };
        let (pc, code) = (self.stretch.hart.pc, self.code?);
        let next = pc.wrapping_add(length.into());
        match self.stretch.execute(&instruction, move |pc| code.read(pc), pc, next) {
            Ok(Flow::Next) => self.stretch.hart.pc = next,
            Ok(Flow::Jump(target)) => self.stretch.hart.pc = target,
            Err(_) => return self.load(decoded),
        }
        self.stretch.hart.retired += 1;
        self.handle_write(rd, sum);
        Some(())
    }

    /// A register has just been written, perhaps with a loaded value plus something. The drift must then not take it out of
    /// a range.
    fn handle_write(&mut self, register: Register, sum: Option<(usize, (i128, i128))>) {
        let bit = 1 << register.index() & !1;
        if self.tainted & bit != 0 {
            self.loads.iter_mut().for_each(|load| load.tainted &= !bit);
            self.tainted &= !bit;
        }
        if let Some((load, range)) = sum {
            self.loads[load].tainted |= bit;
            self.tainted |= bit;
            self.keep_within(load, (self.stretch.hart.get(register) as i64).into(), range);
        }
    }

    /// Keeps the tainted operand of a branch on its side of the other.
    fn keep_branch(
        &mut self,
        load: usize,
        branch: Instruction,
        SType { rs1, rs2, .. }: SType,
        is_first: bool,
    ) -> Option<()> {
        let is_unsigned = matches!(branch, Bltu(_) | Bgeu(_));
        let read = |register| match self.stretch.hart.get(register) {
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
        self.keep_within(load, value, if value <= below { (least, below) } else { (above, most) });
        Some(())
    }

    fn keep_within(&mut self, load: usize, value: i128, range: (i128, i128)) {
        if let Some((least, most)) = &mut self.loads[load].slack {
            *least = (range.0 - value).max((*least).into()) as i64;
            *most = (range.1 - value).min((*most).into()) as i64;
        }
    }

    fn store_back(&mut self, load: usize, store: SType, length: u8) -> Option<()> {
        let (Followed { address, words, .. }, value) = (self.loads[load], self.stretch.hart.get(store.rs2));
        let (_, Spot { frame, offset, .. }) =
            self.counter(address, words.len() * WORD_BYTES, Purpose::Store)?;
        if words.len() == 2 {
            frame.store::<8>(offset, value)
        } else {
            frame.store::<4>(offset, value)
        }
        self.stretch.hart.retire(length);
        Some(())
    }

    /// Finds a value's bytes in a line, for an access that is then made.
    fn counter(&mut self, address: u64, bytes: usize, purpose: Purpose) -> Option<(LineNumber, Spot)> {
        let mmu = &mut self.stretch.mmu;
        let line =
            LineNumber::containing(mmu.translate(address, purpose).ok()?.base + offset_of(address) as u64)?;
        let is_moved = self.loads.iter().any(|load| load.address == address && load.line != line);
        let found = mmu.bus.lines().filter(|_| !is_moved)?.hit(
            line,
            Use::add(bytes),
            Words::touched(address, bytes),
        )?;
        self.stretch.hart.end_reservation();
        Some((line, Spot::in_line(found, address)))
    }
}
