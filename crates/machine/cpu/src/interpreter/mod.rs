//! The interpreter's two loops.
//!
//! The inner loop runs a *stretch*: instructions that cannot change privilege, translation or interrupts, so
//! it checks none of them. The outer loop deals with whatever ended the stretch, and looks at all three again.

mod atomic;
mod delegation;
mod fetch;
mod float;
mod follow;
mod integer;
mod memory;
mod system;

use std::sync::atomic::{AtomicBool, Ordering};

use spanvm_memory::PageBytes;

use crate::assist::{Assist, instruction_bits};
use crate::bus::{Bus, DeviceAccess, Exit};
use crate::csr::SATP;
use crate::decode;
use crate::hart::{Destination, Hart, Waiting};
use crate::instruction::System;
use crate::mmu::{Mmu, Obstacle, offset_of};
use crate::runahead::Speculation;
use crate::tlb::Tlb;
use crate::trap::Exception;
pub use atomic::{leads_to_store_conditional, use_of};
pub use delegation::{Delegation, Progress, Standstill, Watch};
use fetch::{CodePage, DecodeCache};
pub use follow::{Followed, follow_load};

/// Runs a hart until it needs something from outside.
///
/// It also stops after `limit_instructions`, which counts those that trap, and at the first taken branch or
/// trap after `attention` is set. The clock is read on entry and whenever the guest looks at it, so the limit
/// also bounds how late the timer can be.
///
/// # Panics
///
/// If an [`Exit::Device`] or [`Exit::Sbi`] has not been answered.
pub fn run(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut impl Bus,
    limit_instructions: u64,
    attention: &AtomicBool,
) -> Exit {
    Assist { hart, tlb, bus }.begin();
    run_stretches(hart, tlb, bus, limit_instructions, attention)
}

/// Not generic, so that the interpreter is compiled once, in this crate.
pub(crate) fn run_stretches(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    mut left: u64,
    attention: &AtomicBool,
) -> Exit {
    while left > 0 {
        hart.take_interrupt();
        let (tried, exit) = run_stretch(hart, tlb, bus, left, attention);
        left -= tried;
        if let Some(exit) = exit {
            return exit;
        }
        if attention.load(Ordering::Relaxed) {
            break;
        }
    }
    Exit::Limit
}

/// Runs one stretch and whatever ends it. Returns how many instructions it has tried, at most `limit`.
pub(crate) fn run_stretch(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    limit: u64,
    attention: &AtomicBool,
) -> (u64, Option<Exit>) {
    let mmu = Mmu::new(hart, tlb, bus);
    let Ending { retired, stop, bits } =
        DecodeCache::with(|cache| Stretch { hart, mmu }.run(cache, limit, attention));
    match stop {
        Stop::Limit => (retired, None),
        Stop::Obstacle(Obstacle::Guessed) => (retired, settle(hart, tlb, bus, stop, bits)),
        _ => (retired + 1, settle(hart, tlb, bus, stop, bits)),
    }
}

/// See [`Assist::execute`](crate::assist::Assist::execute).
pub(crate) fn run_from_copy(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    source: &PageBytes,
) -> Result<(), Option<Exit>> {
    let page = hart.pc - offset_of(hart.pc) as u64;
    let code = |pc: u64| instruction_bits(source, pc.wrapping_sub(page) as usize);
    let mut stretch = Stretch { mmu: Mmu::new(hart, tlb, bus), hart };
    let pc = stretch.hart.pc;
    let bits = code(pc).expect("the instruction is within the page");
    let length = decode::length(bits);
    match stretch.execute(&decode::decode(bits), code, pc, pc.wrapping_add(length.into())) {
        Ok(_) => stretch.hart.retire(length),
        Err(stop) => return settle_in_place(hart, tlb, bus, stop, bits),
    }
    Ok(())
}

/// As [`settle`], but succeeds only if the hart can go on with the code that it had fetched.
fn settle_in_place(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    stop: Stop,
    bits: u32,
) -> Result<(), Option<Exit>> {
    let retired = hart.retired;
    let exit = settle(hart, tlb, bus, stop, bits);
    let is_plain = matches!(stop, Stop::System(System::Csr(_))) && hart.retired != retired;
    if is_plain && exit.is_none() && hart.due_line().is_none() { Ok(()) } else { Err(exit) }
}

/// Why an instruction was not completed within its stretch. It has changed nothing.
#[derive(Clone, Copy, Debug)]
enum Stop {
    /// The limit was reached, or attention was called for.
    Limit,
    Illegal,
    Obstacle(Obstacle),
    Device {
        access: DeviceAccess,
        virtual_address: u64,
        destination: Option<Destination>,
    },
    System(System),
}

impl From<Obstacle> for Stop {
    fn from(obstacle: Obstacle) -> Self {
        Self::Obstacle(obstacle)
    }
}

impl From<Exception> for Stop {
    fn from(exception: Exception) -> Self {
        Self::Obstacle(exception.into())
    }
}

/// How a stretch ended.
struct Ending {
    retired: u64,
    stop: Stop,
    /// The instruction that was fetched last.
    bits: u32,
}

/// Where execution goes after an instruction.
#[derive(Clone, Copy)]
enum Flow {
    Next,
    Jump(u64),
}

/// A hart while it runs a stretch. Its `pc` and `retired` are stale until the stretch ends.
struct Stretch<'a> {
    hart: &'a mut Hart,
    mmu: Mmu<'a>,
}

impl Stretch<'_> {
    /// Runs at most `limit` instructions, which is not zero.
    #[inline(never)]
    fn run(mut self, cache: &mut DecodeCache, limit: u64, attention: &AtomicBool) -> Ending {
        let (mut pc, mut left) = (self.hart.pc, limit);
        let (mut code, mut bits) = match self.fetch(pc) {
            Ok(fetched) => fetched,
            Err(obstacle) => return Ending { retired: 0, stop: obstacle.into(), bits: 0 },
        };
        let stop = loop {
            let decoded = cache.decode(pc, bits);
            let next = pc.wrapping_add(decoded.length.into());
            let flow = match self.execute(&decoded.instruction, move |pc| code.read(pc), pc, next) {
                Ok(flow) => flow,
                Err(stop) => break stop,
            };
            pc = if let Flow::Jump(target) = flow { target } else { next };
            left -= 1;
            if left == 0 || (matches!(flow, Flow::Jump(_)) && attention.load(Ordering::Relaxed)) {
                break Stop::Limit;
            }
            (code, bits) =
                match CodePage::read(code, pc).map_or_else(|| self.fetch(pc), |bits| Ok((code, bits))) {
                    Ok(fetched) => fetched,
                    Err(obstacle) => break obstacle.into(),
                };
        };
        self.hart.pc = pc;
        self.hart.retired += limit - left;
        Ending { retired: limit - left, stop, bits }
    }
}

/// Deals with the instruction that ended a stretch.
fn settle(hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus, stop: Stop, bits: u32) -> Option<Exit> {
    if tlb.is_speculating() {
        return settle_ahead(hart, tlb, bus, stop);
    } else if !stays_in_program(hart, stop) && bus.is_tentative() {
        return Some(Exit::Idle);
    }
    let length = decode::length(bits);
    let illegal = Exception::IllegalInstruction(if length == 2 { bits & 0xffff } else { bits });
    let outcome = match stop {
        Stop::Limit => Ok(Some(Exit::Limit)),
        Stop::Illegal => Err(illegal),
        Stop::Obstacle(Obstacle::Exception(exception)) => Err(exception),
        Stop::Obstacle(Obstacle::Miss(page, access)) => Ok(Some(Exit::Miss { page, access })),
        Stop::Obstacle(Obstacle::Raced) => Ok(None),
        Stop::Obstacle(Obstacle::Guessed | Obstacle::DeadEnd) => {
            unreachable!("the hart is not running ahead")
        }
        Stop::Device { access, virtual_address, destination } => {
            hart.waiting = Some(Waiting::Device { access, virtual_address, destination, length });
            Ok(Some(Exit::Device(access)))
        }
        Stop::System(instruction) => system::execute(hart, tlb, bus, instruction, illegal),
    };
    outcome.unwrap_or_else(|exception| {
        hart.raise(exception);
        bus.is_rehearsal().then_some(Exit::Idle)
    })
}

/// Whether dealing with an instruction needs nothing but a program's own registers.
fn stays_in_program(hart: &Hart, stop: Stop) -> bool {
    const FLOAT_CSRS: std::ops::RangeInclusive<u16> = 1..=3;
    match stop {
        Stop::Limit | Stop::Obstacle(Obstacle::Miss(..) | Obstacle::Raced) => true,
        Stop::System(System::Pause | System::WrsNto | System::WrsSto) => true,
        Stop::System(System::Csr(csr)) => FLOAT_CSRS.contains(&csr.number) && hart.csrs.is_float_on(),
        _ => false,
    }
}

/// As [`settle`] for a runahead, which goes on only if nothing outside the hart could tell.
fn settle_ahead(hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus, stop: Stop) -> Option<Exit> {
    let speculation = tlb.speculation().expect("the hart is running ahead");
    match stop {
        Stop::Obstacle(Obstacle::Guessed) => return speculation.handle_guess(hart),
        Stop::Obstacle(Obstacle::Miss(page, access)) => speculation.want_page(page, access),
        Stop::System(instruction @ System::Csr(csr)) if csr.number != SATP => {
            let outcome = system::execute(hart, tlb, bus, instruction, Exception::IllegalInstruction(0));
            // It may have enabled an interrupt, which would take it into the kernel's handler.
            if matches!(outcome, Ok(None)) && hart.due_line().is_none() {
                return None;
            }
        }
        _ => {}
    }
    Some(Speculation::DEAD_END)
}
