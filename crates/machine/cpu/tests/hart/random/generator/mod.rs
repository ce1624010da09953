//! Lays out a program: its cases, the mode and mappings that each runs under, and its data.

mod instructions;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use spanvm_cpu::instruction::{Instruction, System};
use spanvm_units::RAM_BASE;

use super::code::{self, CONSTANT_BYTES, Code, CsrOp};
use super::data::{self, Window};
use super::opcodes::Opcode;
use super::runtime::{NEXT_ROUND, Reserved, runtime};
use super::*;

const CASE_INSTRUCTIONS: usize = 40;
const SPP: u64 = 1 << 8;
const STATUS_BITS: u64 = 0xc_6122;

pub struct Program {
    /// All of RAM.
    pub image: Vec<u8>,
    /// In order of address.
    pub sites: Vec<Site>,
}

/// A random instruction.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub address: u64,
    pub bits: u32,
    /// Its position in the list of opcodes.
    pub opcode: usize,
    /// Where its results start, in each round's log.
    pub log_offset: u64,
}

pub fn generate(seed: u64, cases: usize, opcodes: &[Opcode]) -> Program {
    let mut random = Random::seed_from_u64(seed);
    let (reserved, window) = (Reserved::new(&mut random), Window::new(&mut random));
    let (code, sites, mode) = (Code::default(), Vec::new(), Mode::default());
    let mut generator =
        Generator { random, opcodes, reserved, window, code, sites, mode, logged: 0, log_base: 0 };
    (0..cases).for_each(|_| generator.case());
    generator.finish()
}

#[derive(Clone, Copy, Default)]
struct Mode {
    is_user: bool,
    /// What to add to a physical address to reach it in this mode.
    offset: u64,
}

struct Generator<'a> {
    random: Random,
    opcodes: &'a [Opcode],
    reserved: Reserved,
    window: Window,
    code: Code,
    sites: Vec<Site>,
    mode: Mode,
    logged: u64,
    /// The offset in the log that the log register points to.
    log_base: u64,
}

impl Generator<'_> {
    fn finish(mut self) -> Program {
        self.code.constant(self.reserved.resume, NEXT_ROUND);
        self.code.jump_to_register(self.reserved.resume);
        assert!(self.code.here() <= LOG && self.logged <= LOG_BYTES_PER_ROUND);

        let mut image = vec![0; RAM_BYTES];
        let mut put = |address: u64, bytes: &[u8]| {
            image[(address - RAM_BASE) as usize..][..bytes.len()].copy_from_slice(bytes);
        };
        put(RAM_BASE, &runtime(self.reserved));
        put(CODE, &self.code.0);
        for (address, entry) in self.window.tables(&mut self.random) {
            put(address, &entry.to_le_bytes());
        }
        for address in (OPERANDS..OPERANDS + (ROUNDS + 1) * OPERAND_BYTES_PER_ROUND).step_by(32) {
            put(address, self.window.operands(&mut self.random).map(u64::to_le_bytes).as_flattened());
        }
        for address in (ARENA..CODE).step_by(8) {
            put(address, &data::integer(&mut self.random).to_le_bytes());
        }
        Program { image, sites: self.sites }
    }

    /// A case starts and ends in supervisor mode.
    fn case(&mut self) {
        let satp = data::satp(&mut self.random);
        let is_user = self.random.random();
        self.mode = Mode { is_user, offset: if is_user && satp != 0 { USER_OFFSET } else { 0 } };
        self.point_at_log_and_operands();
        self.remap();
        self.write_csr(CsrOp::Write, code::SATP, satp);
        self.enter_mode();
        for _ in 0..CASE_INSTRUCTIONS {
            while self.instruction().is_none() {}
        }
        if is_user {
            self.code.constant(self.reserved.resume, self.code.here() + CONSTANT_BYTES + 4);
            let opcode = self
                .opcodes
                .iter()
                .position(|opcode| opcode.example() == Instruction::System(System::Ecall))
                .unwrap();
            self.site(opcode, code::ECALL);
        }
    }

    fn point_at_log_and_operands(&mut self) {
        let Reserved { log, operands, round, resume, .. } = self.reserved;
        self.log_base = self.logged;
        self.code.constant(log, LOG + self.logged + self.mode.offset);
        self.code.add(log, log, round);
        let start = 32 * self.random.random_range(0..OPERAND_BYTES_PER_ROUND / 32);
        self.code.constant(operands, OPERANDS + start + self.mode.offset);
        self.code.srli(resume, round, (LOG_BYTES_PER_ROUND / OPERAND_BYTES_PER_ROUND).ilog2());
        self.code.add(operands, operands, resume);
    }

    /// Replaces a leaf, keeping the old one in `x9` with its accessed and dirty bits, and fences in some way.
    fn remap(&mut self) {
        let (address, leaf, bits) = self.window.mapping(&mut self.random);
        let scratch = self.reserved.resume;
        self.code.constant(scratch, leaf);
        self.code.load(false, 9, scratch, 0);
        self.code.constant(8, bits);
        self.code.store(false, 8, scratch, 0);
        self.code.constant(scratch, address);
        let address = if self.random.random_bool(0.8) { scratch } else { 0 };
        if self.random.random() {
            return self.code.sfence_vma(address, 0);
        }
        for asid in data::ASIDS {
            self.code.constant(8, asid);
            self.code.sfence_vma(address, 8);
        }
    }

    fn enter_mode(&mut self) {
        let float_on = if self.random.random_bool(0.95) { 1 << self.random.random_range(13..15) } else { 0 };
        let status = self.random.random::<u64>() & STATUS_BITS & !(SPP | 2) | float_on;
        self.write_csr(CsrOp::Write, code::SSTATUS, 2 << 32 | 1 << 13);
        let rounding = self.random.random_range(0..5);
        self.write_csr(CsrOp::Write, 0x002, rounding);
        self.write_csr(
            CsrOp::Write,
            code::SSTATUS,
            2 << 32 | status | if self.mode.is_user { 0 } else { SPP },
        );
        self.raise_interrupts();
        self.write_csr(CsrOp::Write, code::SEPC, self.code.here() + self.mode.offset + CONSTANT_BYTES + 8);
        self.code.emit(code::SRET);
        self.log(false, 9);
    }

    /// Now and then, makes the timer due, and writes a register of the IMSIC file.
    fn raise_interrupts(&mut self) {
        if self.random.random_bool(0.1) {
            self.write_csr(CsrOp::Write, 0x14d, 0);
        }
        let register = *[0x70, 0x72, 0x80, 0x82, 0x86, 0xc0, 0xc2, 0xc6].choose(&mut self.random).unwrap();
        let value = match register {
            0x70 => self.random.random_bool(0.8).into(),
            0x72 => self.random.random_range(0..256) & self.random.random_range(0..256),
            0x80..0xc0 => 1 << self.random.random_range(0..64),
            _ => self.random.random(),
        };
        self.write_csr(CsrOp::Write, 0x150, register);
        self.write_csr(CsrOp::Write, 0x151, value);
    }

    fn write_csr(&mut self, op: CsrOp, number: u32, value: u64) {
        self.code.constant(self.reserved.resume, value);
        self.code.csr(op, 0, number, self.reserved.resume);
    }
}
