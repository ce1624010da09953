//! The interpreter's two loops.
//!
//! The inner loop runs a *stretch*: instructions that cannot change privilege, translation or interrupts, so
//! it checks none of them. The outer loop deals with whatever ended the stretch, and looks at all three again.

mod atomic;
mod fetch;
mod float;
mod integer;
mod memory;
mod system;

use std::sync::atomic::{AtomicBool, Ordering};

use crate::bus::{Bus, DeviceAccess, Exit};
use crate::decode;
use crate::hart::{Destination, Hart, Waiting};
use crate::instruction::System;
use crate::mmu::{Mmu, Obstacle};
use crate::tlb::Tlb;
use crate::trap::Exception;
use fetch::{CodePage, DecodeCache};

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
    run_stretches(hart, tlb, bus, limit_instructions, attention)
}

/// Not generic, so that the interpreter is compiled once, in this crate.
fn run_stretches(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    mut left: u64,
    attention: &AtomicBool,
) -> Exit {
    assert!(hart.waiting.is_none(), "hart {} awaits an answer", hart.id());
    hart.observe_time(bus.now());
    DecodeCache::with(|cache| {
        while left > 0 {
            hart.take_interrupt();
            let mmu = Mmu::new(hart, tlb, bus);
            let ending = Stretch { hart, mmu }.run(cache, left, attention);
            left = (left - ending.retired).saturating_sub(1);
            if let Some(exit) = settle(hart, tlb, bus, ending) {
                return exit;
            }
            if attention.load(Ordering::Relaxed) {
                break;
            }
        }
        Exit::Limit
    })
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
            let flow = match self.execute(&decoded.instruction, code, pc, next) {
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
fn settle(hart: &mut Hart, tlb: &mut Tlb, bus: &dyn Bus, Ending { stop, bits, .. }: Ending) -> Option<Exit> {
    let length = decode::length(bits);
    let illegal = Exception::IllegalInstruction(if length == 2 { bits & 0xffff } else { bits });
    let outcome = match stop {
        Stop::Limit => Ok(Some(Exit::Limit)),
        Stop::Illegal => Err(illegal),
        Stop::Obstacle(Obstacle::Exception(exception)) => Err(exception),
        Stop::Obstacle(Obstacle::Miss(page, access)) => Ok(Some(Exit::Miss { page, access })),
        Stop::Obstacle(Obstacle::Raced) => Ok(None),
        Stop::Device { access, virtual_address, destination } => {
            hart.waiting = Some(Waiting::Device { access, virtual_address, destination, length });
            Ok(Some(Exit::Device(access)))
        }
        Stop::System(instruction) => system::execute(hart, tlb, bus, instruction, illegal),
    };
    outcome.unwrap_or_else(|exception| {
        hart.raise(exception);
        None
    })
}
