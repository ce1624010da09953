//! A delegation: a hart's next few instructions, run wherever the page that they need is.
//!
//! A [`Delegation`] carries the integer registers, a copy of the code around `pc`, and the one translation. It runs
//! instructions that need nothing else, and stops before any other, so it never traps. Loads, stores, AMOs, LR/SC
//! loops and short critical sections are all the same thing to it. Whoever sends one must not run the hart, change
//! that code or acknowledge a fence until its [`Progress`] is back.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, VcpuId};

use super::{Flow, Stop, Stretch};
use crate::decode::{decode, length};
use crate::inspect::{accessed_by, stores};
use crate::instruction::{Instruction, System};
use crate::mmu::{Mmu, Obstacle, offset_of};
use crate::trap::Purpose;
use crate::walk::{Regime, Translation};
use crate::{Bus, Hart, Lookup, Reservation, Tlb};

const CODE_BEFORE_BYTES: usize = 96;
const CODE_AFTER_BYTES: usize = 160;
const MOST_INSTRUCTIONS: usize = 96;
const WORD_BYTES: usize = 8;

/// A hart's next instructions, on their way to a page's home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delegation {
    /// How far it has got.
    pub progress: Progress,
    /// The page's virtual address, and whether the hart may store there.
    address: u64,
    may_store: bool,
    code_address: u64,
    #[serde(with = "serde_bytes")]
    code: Vec<u8>,
}

/// All that a delegation can change in a hart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    x: [u64; 32],
    pc: u64,
    reservation: Reservation,
    /// How many instructions have completed.
    pub retired: u32,
}

/// Why a delegation has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standstill {
    /// It can do no more here.
    Done,
    /// Its next instruction needs the right to write the page.
    NeedsWrite,
    /// It is in a loop that does nothing new until a word changes.
    Waits(Watch),
}

/// A word of a page, and what it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch {
    offset: usize,
    value: u64,
}

/// What a delegation has done since it last said that it was spinning.
struct Lap {
    from: Option<([u64; 32], u64)>,
    touched: Option<Watch>,
    touched_more: bool,
}

/// The only page that a delegation can reach.
struct OnePage {
    frame: Frame,
    held: Access,
}

impl Delegation {
    /// The delegation for a hart whose next instruction accesses `page`, if the TLB has both translations.
    ///
    /// `hold_code` is asked last, for the frame of the page that the instruction is in.
    pub fn begin(
        hart: &Hart,
        tlb: &mut Tlb,
        page: PageNumber,
        hold_code: impl FnOnce(PageNumber) -> Option<Frame>,
    ) -> Option<Self> {
        let regime = Regime::of(hart);
        let space = tlb.enter(&regime);
        let translate = |address, purpose| {
            let kept = tlb.translation(space, address)?;
            let suffices = regime.permits(kept.flags, purpose) && kept.flags.record(purpose);
            PageNumber::containing(kept.base).filter(|_| suffices)
        };
        let instruction = tlb.next_instruction(hart).filter(can_travel)?;
        let address = accessed_by(instruction, hart).filter(|&address| fits(address))?;
        let may_store = translate(address, Purpose::Store) == Some(page);
        if translate(address, Purpose::Load) != Some(page) || stores(instruction) && !may_store {
            return None;
        }
        let code_frame = hold_code(translate(hart.pc, Purpose::Fetch).filter(|&code| code != page)?)?;
        let before = offset_of(hart.pc).min(CODE_BEFORE_BYTES);
        let mut code = vec![0; before + (PAGE_BYTES - offset_of(hart.pc)).min(CODE_AFTER_BYTES)];
        code_frame.read(offset_of(hart.pc) - before, &mut code);
        Some(Self {
            progress: Progress { x: hart.x, pc: hart.pc, reservation: hart.reservation, retired: 0 },
            address: address - offset_of(address) as u64,
            may_store,
            code_address: hart.pc - before as u64,
            code,
        })
    }

    /// Runs on, with a page that is `held` for reading or for writing.
    pub fn run(&mut self, page: PageNumber, frame: Frame, held: Access) -> Standstill {
        thread_local!(static SCRATCH: RefCell<(Hart, Tlb)> = RefCell::new((Hart::new(VcpuId(0)), Tlb::with_most_entries(0))));
        SCRATCH.with_borrow_mut(|(hart, tlb)| {
            hart.take_back(&self.progress);
            let mut bus = OnePage { frame, held };
            let space = tlb.enter(&Regime::of(hart));
            tlb.insert(space, self.address, Translation::identity(page.address()));
            let standstill = self.run_on(&mut Stretch { mmu: Mmu::new(hart, tlb, &mut bus), hart }, frame);
            tlb.forget(page, None);
            (self.progress.x, self.progress.pc, self.progress.reservation) =
                (hart.x, hart.pc, hart.reservation);
            standstill
        })
    }

    fn run_on(&mut self, stretch: &mut Stretch, frame: Frame) -> Standstill {
        let mut lap = Lap::new(None);
        for _ in 0..MOST_INSTRUCTIONS {
            let pc = stretch.hart.pc;
            let Some(bits) = self.fetch(pc) else { break };
            let (instruction, next) = (decode(bits), pc.wrapping_add(length(bits).into()));
            let is_spin =
                matches!(instruction, Instruction::System(System::Pause | System::WrsNto | System::WrsSto));
            if is_spin {
                stretch.hart.pc = next;
            } else {
                let address = accessed_by(instruction, stretch.hart);
                if !can_travel(&instruction) || address.is_some_and(|at| !self.reaches(at, instruction)) {
                    break;
                }
                address.into_iter().for_each(|address| lap.touch(frame, offset_of(address)));
                stretch.hart.pc = match stretch.execute(&instruction, |pc| self.fetch(pc), pc, next) {
                    Ok(Flow::Next) => next,
                    Ok(Flow::Jump(target)) => target,
                    Err(Stop::Obstacle(Obstacle::Miss(..))) => return Standstill::NeedsWrite,
                    Err(_) => break,
                };
            }
            self.progress.retired = self.progress.retired.saturating_add(1);
            if is_spin && let Some(watch) = lap.finish(stretch.hart) {
                return Standstill::Waits(watch);
            }
        }
        Standstill::Done
    }

    fn fetch(&self, pc: u64) -> Option<u32> {
        let bytes = self.code.get(pc.wrapping_sub(self.code_address) as usize..)?.first_chunk()?;
        Some(u32::from_le_bytes(*bytes))
    }

    fn reaches(&self, address: u64, instruction: Instruction) -> bool {
        address - offset_of(address) as u64 == self.address
            && fits(address)
            && (self.may_store || !stores(instruction))
    }
}

/// Whether an instruction needs only the integer registers and memory, in any mode.
fn can_travel(instruction: &Instruction) -> bool {
    use Instruction::*;
    !matches!(
        instruction,
        Illegal
            | System(_)
            | Float(_)
            | Flw(_)
            | Fld(_)
            | Fsw(_)
            | Fsd(_)
            | CboZero { .. }
            | CompareAndSwap { .. }
    )
}

/// Whether an access of any size stays within its page.
fn fits(address: u64) -> bool {
    offset_of(address) <= PAGE_BYTES - WORD_BYTES
}

impl Hart {
    /// The hart's delegation has ended.
    pub fn take_back(&mut self, progress: &Progress) {
        self.x[1..].copy_from_slice(&progress.x[1..]);
        (self.pc, self.reservation) = (progress.pc & !1, progress.reservation);
        self.retired = self.retired.wrapping_add(progress.retired.into());
    }
}

impl Watch {
    /// Whether the word still holds what it did.
    pub fn is_unchanged(self, frame: Frame) -> bool {
        frame.load::<WORD_BYTES>(self.offset) == self.value
    }
}

impl Lap {
    fn new(from: Option<&Hart>) -> Self {
        Self { from: from.map(|hart| (hart.x, hart.pc)), touched: None, touched_more: false }
    }

    fn touch(&mut self, frame: Frame, offset: usize) {
        let offset = offset / WORD_BYTES * WORD_BYTES;
        let watch = Watch { offset, value: frame.load::<WORD_BYTES>(offset) };
        self.touched_more |= *self.touched.get_or_insert(watch) != watch;
    }

    /// Begins the next lap. If this one looked at one word and changed no register, so would the next.
    fn finish(&mut self, hart: &Hart) -> Option<Watch> {
        let lap = std::mem::replace(self, Self::new(Some(hart)));
        lap.touched.filter(|_| !lap.touched_more && lap.from == self.from)
    }
}

impl Bus for OnePage {
    fn frame(&mut self, _: PageNumber, access: Access) -> Lookup {
        if access <= self.held { Lookup::Present(self.frame) } else { Lookup::Missing }
    }

    fn now(&self) -> GuestTime {
        unreachable!("a delegation runs no instruction that reads the clock")
    }
}
