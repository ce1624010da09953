//! Atomic instructions (unprivileged specification, chapter 14).
//!
//! An AMO and a successful SC are each a locked host instruction, and so a full fence. An SC compares the
//! word with what its LR read, so a reservation needs no page to stay, and survives a miss or a checkpoint.
//!
//! The word may have changed and changed back meanwhile. That is within the specification only if nobody can tell
//! that the LR did not happen just before the SC. So a reservation ends at any instruction that [could
//! tell](Instruction::ends_reservation). Section 14.3 allows that, and promises progress only to loops that have none.

use std::sync::atomic::{Ordering, fence};

use spanvm_units::{Access, LINE_BYTES, Use};

use super::{Stop, Stretch};
use crate::decode::{decode, length};
use crate::hart::{Destination, Reservation};
use crate::instruction::{Atomic, AtomicOp, Instruction, RType, Register, Width};
use crate::mmu::{Obstacle, Spot, offset_of};
use crate::runahead::locks::{HELD_LOCK, may_take_lock};
use crate::trap::{Exception, Purpose};

/// The length of the longest LR/SC loop that must make progress (section 14.3).
const CONSTRAINED_LOOP_INSTRUCTIONS: usize = 16;

impl Stretch<'_> {
    /// Executes an atomic instruction, which ends at `next`.
    #[inline(never)]
    pub(super) fn atomic(
        &mut self,
        atomic: &Atomic,
        code: impl Fn(u64) -> Option<u32>,
        next: u64,
    ) -> Result<(), Stop> {
        self.mmu.usage = (atomic.op != AtomicOp::Lr).then(|| use_of(atomic));
        let outcome = match atomic.width {
            Width::Word => self.atomic_of::<4>(atomic, code, next),
            Width::Double => self.atomic_of::<8>(atomic, code, next),
        };
        self.mmu.usage = None;
        outcome
    }

    fn atomic_of<const BYTES: usize>(
        &mut self,
        atomic: &Atomic,
        code: impl Fn(u64) -> Option<u32>,
        next: u64,
    ) -> Result<(), Stop> {
        let (address, operand) = (self.hart.get(atomic.operands.rs1), self.hart.get(atomic.operands.rs2));
        if !address.is_multiple_of(BYTES as u64) {
            let purpose = if atomic.op == AtomicOp::Lr { Purpose::Load } else { Purpose::Store };
            return Err(Exception::Misaligned(purpose, address).into());
        }
        if self.mmu.tlb.frees_locks()
            && may_take_lock(atomic, atomic.op != AtomicOp::Lr || leads_to_store_conditional(&code, next))
        {
            self.free_lock(address)?;
        }
        // Extending the sign keeps the order of signed and of unsigned words.
        let widen = |value: u64| if BYTES == 4 { value as i32 as i64 } else { value as i64 };
        let mut update = |new: fn(i64, i64) -> i64| {
            self.update::<BYTES>(address, |old| new(widen(old), widen(operand)) as u64)
        };
        let result = match atomic.op {
            AtomicOp::Swap => update(|_, b| b),
            AtomicOp::Add => update(i64::wrapping_add),
            AtomicOp::Xor => update(|a, b| a ^ b),
            AtomicOp::And => update(|a, b| a & b),
            AtomicOp::Or => update(|a, b| a | b),
            AtomicOp::Min => update(i64::min),
            AtomicOp::Max => update(i64::max),
            AtomicOp::Minu => update(|a, b| (a as u64).min(b as u64) as i64),
            AtomicOp::Maxu => update(|a, b| (a as u64).max(b as u64) as i64),
            AtomicOp::Lr => self
                .load_reserved::<BYTES>(address, atomic.release, || leads_to_store_conditional(code, next)),
            AtomicOp::Sc => self.store_conditional::<BYTES>(address, operand).map(|stored| (!stored).into()),
        }?;
        if atomic.op != AtomicOp::Lr {
            self.hart.end_reservation();
        }
        self.hart.deliver(Destination::Signed(atomic.operands.rd), BYTES, result);
        Ok(())
    }

    /// `amocas`. The emulator for x86-64 needs it, so a word or a double may lie anywhere in a cache line, as there.
    #[inline(never)]
    pub(super) fn compare_and_swap(
        &mut self,
        bytes: usize,
        RType { rd, rs1, rs2 }: RType,
    ) -> Result<(), Stop> {
        let address = self.hart.get(rs1);
        let granule_bytes = if bytes == 16 { bytes } else { LINE_BYTES };
        if address as usize % granule_bytes + bytes > granule_bytes {
            return Err(Exception::Misaligned(Purpose::Store, address).into());
        }
        let translation = self.mmu.translate(address, Purpose::Store)?;
        let Spot { frame, offset, .. } =
            self.mmu.ram_spot(address, bytes, translation, Purpose::Store, Access::Write)?;
        // Both halves of the zero register's pair are zero.
        let upper = |low: Register| if low == Register::ZERO { low } else { Register::new(low as u32 + 1) };
        let [expected, new] = [rd, rs2].map(|low| [low, upper(low)].map(|half| self.hart.get(half)));
        let held = match bytes {
            4 => frame.compare_and_swap::<4>(offset, expected[0], new[0]) as i32 as u64,
            8 => frame.compare_and_swap::<8>(offset, expected[0], new[0]),
            _ => {
                let [low, high] = frame.compare_and_swap_pair(offset, expected, new);
                self.hart.set(upper(rd), high);
                low
            }
        };
        self.hart.set(rd, held);
        self.hart.end_reservation();
        Ok(())
    }

    fn free_lock(&mut self, address: u64) -> Result<(), Obstacle> {
        let Spot { frame, offset, .. } = self.mmu.writable(address, 4)?;
        if HELD_LOCK.contains(&(frame.load::<4>(offset) as i32)) {
            frame.store::<4>(offset, 0);
        }
        Ok(())
    }

    /// Replaces a word, and returns what it held.
    fn update<const BYTES: usize>(
        &mut self,
        address: u64,
        new: impl Fn(u64) -> u64,
    ) -> Result<u64, Obstacle> {
        let Spot { frame, offset, .. } = self.mmu.writable(address, BYTES)?;
        let mut old = frame.load::<BYTES>(offset);
        loop {
            match frame.compare_and_swap::<BYTES>(offset, old, new(old)) {
                held if held == old => return Ok(old),
                held => old = held,
            }
        }
    }

    /// An LR that leads to an SC asks to write at once, which saves a second fault. One that only waits for
    /// the word to change must not take the page from the other waiters.
    fn load_reserved<const BYTES: usize>(
        &mut self,
        address: u64,
        release: bool,
        sc_follows: impl FnOnce() -> bool,
    ) -> Result<u64, Obstacle> {
        let translation = self.mmu.translate(address, Purpose::Load)?;
        let will_write = self.mmu.hit(address, BYTES, Purpose::Store).is_some()
            || (translation.flags.allow(Purpose::Store) && sc_follows());
        let access = if will_write { Access::Write } else { Access::Read };
        let Spot { frame, offset, .. } =
            self.mmu.ram_spot(address, BYTES, translation, Purpose::Load, access)?;
        if release {
            fence(Ordering::SeqCst);
        }
        let value = frame.load::<BYTES>(offset);
        let address = translation.base + offset_of(address) as u64;
        self.hart.reservation = Reservation { address, bytes: BYTES as u8, value };
        Ok(value)
    }

    /// Returns whether it stored. Even an SC that fails must pass the permission checks.
    fn store_conditional<const BYTES: usize>(&mut self, address: u64, new: u64) -> Result<bool, Obstacle> {
        let translation = self.mmu.translate(address, Purpose::Store)?;
        let word = (translation.base + offset_of(address) as u64, BYTES as u8);
        let stored = match self.hart.reservation {
            reserved if (reserved.address, reserved.bytes) == word => {
                let Spot { frame, offset, .. } =
                    self.mmu.ram_spot(address, BYTES, translation, Purpose::Store, Access::Write)?;
                frame.compare_and_swap::<BYTES>(offset, reserved.value, new) == reserved.value
            }
            _ => false,
        };
        Ok(stored)
    }
}

/// What an atomic instruction that asks to write does to its bytes.
pub fn use_of(atomic: &Atomic) -> Use {
    match (atomic.op, atomic.width) {
        (AtomicOp::Add, Width::Word) if atomic.operands.rd == Register::ZERO => Use::AddNarrow,
        (AtomicOp::Add, Width::Double) if atomic.operands.rd == Register::ZERO => Use::AddWide,
        (AtomicOp::Sc | AtomicOp::Swap, Width::Word) => Use::Lock,
        _ => Use::Update,
    }
}

/// Whether the code from `pc` on reaches an SC within a constrained loop. Beyond the page, it is assumed to.
pub fn leads_to_store_conditional(code: impl Fn(u64) -> Option<u32>, mut pc: u64) -> bool {
    for _ in 1..CONSTRAINED_LOOP_INSTRUCTIONS {
        let Some(bits) = code(pc) else {
            return true;
        };
        match decode(bits) {
            Instruction::Atomic(atomic) => return atomic.op == AtomicOp::Sc,
            Instruction::System(_) | Instruction::Jalr(_) | Instruction::Illegal => return false,
            Instruction::Jal { offset, .. } => pc = pc.wrapping_add(offset as u64),
            _ => pc = pc.wrapping_add(length(bits).into()),
        }
    }
    false
}
