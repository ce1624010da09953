//! Writing a region's code.
//!
//! The code in line covers only what is usual. Anything else is found out before the instruction has changed
//! anything, and jumps to an *errand* out of line, which has it interpreted.

mod atomic;
mod bit;
mod float;
mod flow;
mod fusion;
mod groups;
mod integer;
mod memory;
mod run;
mod select;
mod straddle;
mod system;

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::instruction::Instruction::*;
use spanvm_cpu::instruction::{Register, System};
use spanvm_units::PAGE_BYTES;

use crate::arena::{Arena, Full};
use crate::assembler::{Host, Ops, Place, RAX, Transfer};
use crate::context::Errand;
use crate::operand::{Address, Operation};
use crate::page::Page;
use crate::region::{self, Op};
use crate::stubs::Stubs;
pub(crate) use flow::{enter_page, find_jump, find_row};
use memory::LineSearch;
use run::Run;
pub(crate) use straddle::{STRADDLE, translate_straddle};

/// Translates the region that starts at an offset, unless it is translated already, and enters its heads.
pub(crate) fn translate(arena: &mut Arena, stubs: &Stubs, page: &Page, offset: usize) -> Result<(), Full> {
    let mut emitter = Emitter::new(arena, stubs, page);
    let heads = region::heads(&page.source, offset as i32, |offset| emitter.old_entry(offset).is_some());
    emitter.heads = heads.iter().map(|&head| (head, emitter.ops.new_dynamic_label())).collect();
    let entries: Vec<usize> = (0..heads.len()).map(|number| emitter.head(number)).collect();
    emitter.finish(arena)?;
    heads.into_iter().zip(entries).for_each(|(head, entry)| page.set_entry(head as usize, entry));
    Ok(())
}

struct Emitter<'a> {
    ops: Ops,
    /// Where the code will be.
    origin: usize,
    stubs: &'a Stubs,
    page: &'a Page,
    record: u32,
    /// In order.
    heads: Vec<(i32, DynamicLabel)>,
    detours: Vec<(DynamicLabel, Detour)>,
    /// How many instructions of the block are left, with the present one.
    prepaid: usize,
    /// Where the present instruction's errand starts, and where it comes back to, if it has one.
    pending: Option<[DynamicLabel; 2]>,
    runs: Vec<Run>,
}

/// Code that goes after the region's last run.
enum Detour {
    Errand { op: Op, prepaid: usize, resume: DynamicLabel },
    Refuel { offset: i32, instructions: usize, resume: DynamicLabel },
    Line(LineSearch),
    FreeLock { resume: DynamicLabel },
    Link { resume: DynamicLabel },
    Jump(i32),
}

impl<'a> Emitter<'a> {
    fn new(arena: &Arena, stubs: &'a Stubs, page: &'a Page) -> Self {
        let (origin, record) = (arena.next_code(), (page.address() - arena.start()) as u32);
        let (heads, detours, prepaid, pending, runs) = Default::default();
        Self { ops: Ops::new(origin), origin, stubs, page, record, heads, detours, prepaid, pending, runs }
    }

    fn finish(mut self, arena: &mut Arena) -> Result<(), Full> {
        std::mem::take(&mut self.runs).iter().for_each(|run| self.copies(run));
        self.detours();
        arena.push_code(&self.ops.finalize().expect("every label is defined"))
    }

    /// Writes the run of a head, and returns its address.
    fn head(&mut self, number: usize) -> usize {
        let (head, label) = self.heads[number];
        let address = self.origin + self.ops.offset().0;
        x64!(self.ops; =>label);
        let follow = |op: &Op| {
            let goes_on =
                !op.ends_run() && self.label(op.next).is_none() && self.old_entry(op.next).is_none();
            goes_on.then(|| Op::at(&self.page.source, op.next))?
        };
        let run: Vec<Op> = std::iter::successors(Op::at(&self.page.source, head), follow).collect();
        self.run(run, self.heads.get(number + 1).map(|&(next, _)| next));
        address
    }

    /// Writes any instruction but a load or a store.
    fn instruction(&mut self, op: &Op) {
        match op.instruction {
            Beq(_) | Bne(_) | Blt(_) | Bge(_) | Bltu(_) | Bgeu(_) => self.branch(op),
            Fence { store_to_load: true } => self.fence(),
            Fence { store_to_load: false } | FenceI => {}
            CboZero { rs1 } => self.zero_block(op, rs1),
            Atomic(atomic) => self.atomic(op, atomic),
            Float(float) => self.float(op, float),
            System(System::Csr(csr)) => self.csr(op, csr),
            Illegal | CompareAndSwap { .. } | System(_) => self.interpret(op),
            Jal { .. } | Jalr(_) => {}
            _ => self.integer(op),
        }
    }

    fn detour(&mut self, detour: Detour) -> DynamicLabel {
        let label = self.ops.new_dynamic_label();
        self.detours.push((label, detour));
        label
    }

    fn detours(&mut self) {
        while let Some((label, detour)) = self.detours.pop() {
            x64!(self.ops; =>label);
            match detour {
                Detour::Errand { op, prepaid, resume } => {
                    self.prepaid = prepaid;
                    self.interpret(&op);
                    x64!(self.ops; jmp =>resume);
                }
                Detour::Refuel { offset, instructions, resume } => {
                    x64!(self.ops; mov edx, offset | (instructions as i32) << 16);
                    Transfer::Call.emit(&mut self.ops, self.origin, self.stubs.refuel);
                    x64!(self.ops; jmp =>resume);
                }
                Detour::Line(search) => self.search_lines(search),
                Detour::FreeLock { resume } => self.free_lock(resume),
                Detour::Link { resume } => {
                    Transfer::Call.emit(&mut self.ops, self.origin, self.stubs.link);
                    x64!(self.ops; jmp =>resume);
                }
                Detour::Jump(target) => self.transfer(Transfer::Jump, target),
            }
        }
    }

    fn label(&self, offset: i32) -> Option<DynamicLabel> {
        self.heads.binary_search_by_key(&offset, |&(head, _)| head).ok().map(|number| self.heads[number].1)
    }

    /// The code that an earlier region has for an offset.
    fn old_entry(&self, offset: i32) -> Option<usize> {
        let offset = usize::try_from(offset).ok().filter(|&offset| offset < PAGE_BYTES)?;
        Some(self.page.entry(offset)).filter(|&entry| entry != self.stubs.leave)
    }
}

/// Errands.
impl Emitter<'_> {
    /// Has the present instruction interpreted.
    fn interpret(&mut self, op: &Op) {
        if op.next > PAGE_BYTES as i32 {
            return self.leave_straddle(op);
        }
        let wants_float = matches!(op.instruction, Float(_) | Flw(_) | Fld(_) | Fsw(_) | Fsd(_));
        let offset = op.offset as u16 | u16::from(wants_float);
        let errand = Errand { record: self.record, offset, prepaid: self.prepaid as u16 };
        x64!(self.ops; mov rax, QWORD errand.to_bits());
        Transfer::Call.emit(&mut self.ops, self.origin, self.stubs.errand);
    }

    /// Where to jump to have the present instruction interpreted.
    fn slow(&mut self, op: &Op) -> DynamicLabel {
        if let Some([start, _]) = self.pending {
            return start;
        }
        let resume = self.ops.new_dynamic_label();
        let start = self.detour(Detour::Errand { op: *op, prepaid: self.prepaid, resume });
        self.pending = Some([start, resume]);
        start
    }
}

/// The guest's registers. None of these changes the host's flags.
impl Emitter<'_> {
    /// A host register with the value of a guest's: its own, or else `scratch`.
    fn read(&mut self, register: Register, scratch: Host) -> Host {
        let host = if let Place::Host(host) = Place::of(register) { host } else { scratch };
        self.copy(host, register);
        host
    }

    fn copy(&mut self, to: Host, register: Register) {
        if Place::of(register) != Place::Host(to) {
            with_place!(self.ops; [mov Rq(to),] q(Place::of(register)) []);
        }
    }

    /// The host register in which to work out a guest's new value.
    fn workspace(register: Register) -> Host {
        if let Place::Host(host) = Place::of(register) { host } else { RAX }
    }

    fn write(&mut self, register: Register, from: Host) {
        if register != Register::ZERO && Place::of(register) != Place::Host(from) {
            with_place!(self.ops; [mov] q(Place::of(register)) [, Rq(from)]);
        }
    }

    /// Sets a host register to a guest's plus a constant.
    fn sum(&mut self, to: Host, register: Register, constant: i32) {
        if constant == 0 {
            return self.copy(to, register);
        }
        let base = self.read(register, to);
        Operation::Sum.emit(&mut self.ops, to, Address::at(base, constant));
    }
}
