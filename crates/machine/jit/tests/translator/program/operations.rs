//! Instructions that do not jump: every opcode of the interpreter's own tests, and what compilers put together.

use std::sync::LazyLock;

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_cpu::decode::{decode, length};
use spanvm_cpu::instruction::Instruction::{self, *};
use spanvm_cpu::instruction::{self, AtomicOp, FloatOp, Register, Width};

use super::{Generator, branch, i_type, s_type};
use crate::random::code::COMPRESSED_NOP;
use crate::random::data::Operand;
use crate::random::opcodes::{self, Opcode};

/// The opcodes of each [`Kind`].
static OPCODES: LazyLock<[Vec<Opcode>; 5]> = LazyLock::new(|| {
    let mut kinds = [const { Vec::new() }; 5];
    for opcode in opcodes::all() {
        if let Some(kind) = Kind::of(opcode.example()) {
            kinds[kind as usize].push(opcode);
        }
    }
    kinds
});

#[derive(Clone, Copy)]
enum Kind {
    Integer,
    Memory,
    Atomic,
    Float,
    Other,
}

impl Kind {
    fn of(instruction: Instruction) -> Option<Self> {
        Some(match instruction {
            Lb(_) | Lh(_) | Lw(_) | Ld(_) | Lbu(_) | Lhu(_) | Lwu(_) | Flw(_) | Fld(_) => Self::Memory,
            Sb(_) | Sh(_) | Sw(_) | Sd(_) | Fsw(_) | Fsd(_) => Self::Memory,
            Atomic(_) => Self::Atomic,
            Float(_) => Self::Float,
            Illegal | Fence { .. } | FenceI => Self::Other,
            other => return integer_destination(other).map(|_| Self::Integer),
        })
    }
}

fn integer_destination(instruction: Instruction) -> Option<Register> {
    match instruction {
        Lui { rd, .. } | Auipc { rd, .. } => Some(rd),
        Addi(i)
        | Slti(i)
        | Sltiu(i)
        | Xori(i)
        | Ori(i)
        | Andi(i)
        | Slli(i)
        | Srli(i)
        | Srai(i)
        | Addiw(i)
        | Slliw(i)
        | Srliw(i)
        | Sraiw(i)
        | BitImmediate(_, i) => Some(i.rd),
        Add(r)
        | Sub(r)
        | Slt(r)
        | Sltu(r)
        | Xor(r)
        | Or(r)
        | And(r)
        | Sll(r)
        | Srl(r)
        | Sra(r)
        | Addw(r)
        | Subw(r)
        | Sllw(r)
        | Srlw(r)
        | Sraw(r)
        | Mul(r)
        | Mulh(r)
        | Mulhsu(r)
        | Mulhu(r)
        | Div(r)
        | Divu(r)
        | Rem(r)
        | Remu(r)
        | Mulw(r)
        | Divw(r)
        | Divuw(r)
        | Remw(r)
        | Remuw(r)
        | Bit(_, r) => Some(r.rd),
        _ => None,
    }
}

fn number(register: Register) -> u32 {
    register.index() as u32
}

impl Generator {
    pub(super) fn operation(&mut self) {
        if self.chance(self.rare_share) {
            return if self.chance(0.3) { self.draw(Kind::Other) } else { self.privileged() };
        }
        if self.chance(self.float_share) {
            return if self.chance(0.1) { self.float_csr() } else { self.draw(Kind::Float) };
        }
        match self.random.random_range(0..40) {
            0..18 => self.draw(Kind::Integer),
            18..26 => self.draw(Kind::Memory),
            26..28 => self.draw(Kind::Atomic),
            28..33 => self.idiom(),
            33 => self.frame(),
            34 => self.woven_frames(),
            _ => {
                let register = self.destination();
                self.fetch_operand(register, Operand::Integer);
            }
        }
    }

    fn draw(&mut self, kind: Kind) {
        loop {
            let opcode = OPCODES[kind as usize].choose(&mut self.random).unwrap();
            let bits = opcode.draw(&mut self.random);
            let bits = self.favour(bits);
            if self.surround(bits).is_some() {
                return;
            }
        }
    }

    /// Gives an instruction registers that its neighbours use, and often an immediate at an edge.
    fn favour(&mut self, bits: u32) -> u32 {
        let mut replace = |bits: u32, shift: u32| bits & !(31 << shift) | self.source() << shift;
        let changed = match bits & 0x7f {
            _ if length(bits) == 2 => bits,
            0x33 | 0x3b | 0x2f | 0x53 | 0x43 | 0x47 | 0x4b | 0x4f => {
                [7, 15, 20].into_iter().fold(bits, replace)
            }
            0x13 | 0x1b | 0x03 | 0x07 => {
                let bits = [7, 15].into_iter().fold(bits, replace);
                let edge = self.pick(&[0, 0, 1, 2, 3, 31, 32, 63, 255, 0x7ff, 0x800, 0xfff]);
                if self.chance(0.3) { bits & 0xf_ffff | edge << 20 } else { bits }
            }
            0x23 | 0x27 => replace(bits, 20),
            _ => bits,
        };
        if decode(changed) == Illegal { bits } else { changed }
    }

    /// Emits an instruction with what it needs. `None` if it would wreck the program.
    fn surround(&mut self, bits: u32) -> Option<()> {
        let result = match decode(bits) {
            Lb(i) | Lh(i) | Lw(i) | Ld(i) | Lbu(i) | Lhu(i) | Lwu(i) => {
                let rd = self.writable(i.rd)?;
                self.aim(i.rs1, false)?;
                rd
            }
            Flw(i) | Fld(i) => self.aim(i.rs1, false).map(|()| 0)?,
            Sb(s) | Sh(s) | Sw(s) | Sd(s) | Fsw(s) | Fsd(s) => self.aim(s.rs1, false).map(|()| 0)?,
            Atomic(atomic) => self.prepare_atomic(atomic)?,
            Float(float) => return self.float(bits, float),
            Illegal | Fence { .. } | FenceI => 0,
            other => {
                let rd = self.writable(integer_destination(other)?)?;
                self.code.emit(bits);
                self.keep_often(rd);
                return Some(());
            }
        };
        self.site(bits);
        self.keep_often(result);
        Some(())
    }

    /// An instruction that may trap takes four bytes, which is how far the handler skips.
    fn site(&mut self, bits: u32) {
        self.code.emit(bits);
        if length(bits) == 2 {
            self.code.emit(COMPRESSED_NOP);
        }
    }

    pub(super) fn keep_often(&mut self, register: u32) {
        if register != 0 && self.chance(0.4) {
            self.add_to_sum(register);
        }
    }

    fn writable(&self, register: Register) -> Option<u32> {
        Some(number(register)).filter(|number| *number == 0 || self.free.contains(number))
    }

    pub(super) fn fetch_operand(&mut self, register: u32, operand: Operand) {
        let offset = 32 * self.random.random_range(0..64) + 8 * operand as i32;
        self.code.load(
            matches!(operand, Operand::Single | Operand::Double),
            register,
            self.reserved.pool,
            offset,
        );
    }

    /// Points a register into the arena, or now and then at one of the pool's awkward addresses.
    pub(super) fn aim(&mut self, base: Register, aligned: bool) -> Option<()> {
        let base = self.writable(base)?;
        if self.chance(0.05 + 2.0 * self.rare_share) {
            self.fetch_operand(base, Operand::Address);
        } else {
            let (index, mask) = (self.source(), if aligned { -8 } else { self.pick(&[-8, -1]) });
            self.code.emit(i_type(0x13, 7, base, index, 0x7ff & mask));
            self.code.add(base, base, self.reserved.data);
        }
        Some(())
    }

    fn prepare_atomic(&mut self, atomic: instruction::Atomic) -> Option<u32> {
        let (rd, base) = (self.writable(atomic.operands.rd)?, number(atomic.operands.rs1));
        self.aim(atomic.operands.rs1, true)?;
        if atomic.op == AtomicOp::Sc && self.chance(0.9) {
            let is_double = (atomic.width == Width::Double) == self.chance(0.9);
            self.code.load_reserved(is_double, self.reserved.scratch, base);
            match self.random.random_range(0..8) {
                0 => self.code.addi(base, base, 8),
                1 => self.code.store(false, self.reserved.sum, base, 0),
                _ => {}
            }
        }
        Some(rd)
    }

    fn float(&mut self, bits: u32, float: instruction::Float) -> Option<()> {
        use FloatOp::*;
        let operands = float.operands;
        let to_integer = matches!(float.op, Eq | Lt | Le | Class | ToW | ToWu | ToL | ToLu | MoveToInteger);
        let result = if to_integer { self.writable(operands.rd)? } else { self.reserved.scratch };
        let is_single = (float.width == Width::Word) != (float.op == FromOtherWidth);
        for source in [operands.rs1, operands.rs2, float.rs3] {
            if self.chance(0.6) {
                self.fetch_operand(number(source), if is_single { Operand::Single } else { Operand::Double });
            }
        }
        // Compilers nearly always ask for the dynamic mode, so that is what a translator makes fast.
        let dynamic = bits | 7 << 12;
        let may_round = matches!(decode(dynamic), Float(other) if other.op == float.op);
        let bits = if may_round && self.chance(0.6) { dynamic } else { bits };
        self.site(bits);
        if !to_integer {
            self.code.emit(0xe200_0053 | number(operands.rd) << 15 | result << 7);
        }
        self.add_to_sum(result);
        Some(())
    }

    /// Pairs that a translator may want to treat as one.
    fn idiom(&mut self) {
        let [first, second] = [(); 2].map(|()| self.destination());
        let second = if self.chance(0.7) { first } else { second };
        let [a, b] = [(); 2].map(|()| self.source());
        let [left, right] = [(); 2].map(|()| self.pick(&[32, 32, 32, 48, 56, 30, 29, 1, 2, 3, 16]));
        let right = if self.chance(0.5) { left } else { right };
        let (upper, low) = (self.random.random::<u32>() & !0xfff, self.random.random_range(-2048..2048));
        let upper = self.pick(&[upper, upper, 0x8000_0000, 0x7fff_f000]);
        let (word, multiply) = (self.pick(&[0, 8]), 32 | b as i32);
        let pair = match self.random.random_range(0..8) {
            0 => [upper | first << 7 | self.pick(&[0x17, 0x37]), i_type(0x13 | word, 0, second, first, low)],
            1 | 2 => [
                i_type(0x13, 1, first, a, left),
                i_type(0x13, 5, second, first, right | self.pick(&[0, 0x400])),
            ],
            3 => [i_type(0x13, 1, first, a, left), i_type(0x33, 0, second, first, b as i32)],
            4 => [
                i_type(0x33, self.pick(&[1, 2, 3]), first, a, multiply),
                i_type(0x33, 0, second, a, multiply),
            ],
            5 => [i_type(0x33 | word, 4, first, a, multiply), i_type(0x33 | word, 6, second, a, multiply)],
            6 => [i_type(0x33, self.pick(&[2, 3]), first, a, b as i32), i_type(0x13, 4, second, first, 1)],
            _ => [i_type(0x3b, 0, first, a, b as i32), i_type(0x1b, 0, second, first, 0)],
        };
        pair.into_iter().for_each(|bits| self.code.emit(bits));
        self.keep_often(first);
        self.keep_often(second);
    }

    /// Loads and stores off one base, as in a function's prologue. Some may be on one page and some on the next.
    fn frame(&mut self) {
        self.with_register(2, |this, base| {
            this.free.push(base);
            this.aim(Register::new(base), false);
            this.free.pop();
            let (start, stride) = (this.random.random_range(-1024..1024), this.pick(&[8, -8, 4, 96]));
            for index in 0..this.random.random_range(2..10) {
                let (offset, width) = (start + stride * index, this.pick(&[3, 3, 2, 0]));
                let (loaded, stored) = (this.destination(), this.source());
                let access =
                    [i_type(0x03, width, loaded, base, offset), s_type(0x23, width, base, stored, offset)];
                let access = this.pick(&access);
                this.code.emit(access);
            }
        });
    }

    /// Accesses off several bases in turn, while the bases move and are copied, and branches lead out of their midst.
    fn woven_frames(&mut self) {
        let count = self.random.random_range(1..6).min(self.free.len().saturating_sub(1));
        let bases: Vec<u32> = self.free.choose_multiple(&mut self.random, count).copied().collect();
        bases.iter().for_each(|&base| self.aim(Register::new(base), false).unwrap());
        self.free.retain(|register| !bases.contains(register));
        let mut exits = Vec::new();
        for _ in 0..self.random.random_range(2..24) {
            let Some([base, other]) = (count > 0).then(|| [(); 2].map(|()| self.pick(&bases))) else { break };
            let (offset, width) = (self.random.random_range(-100..100), self.random.random_range(0..4));
            let (loaded, stored) = (self.destination(), self.source());
            match self.random.random_range(0..14) {
                0 => self.code.addi(base, other, offset),
                1 => self.code.add(base, 0, other),
                2 => exits.push((self.gap(), self.pick(&[0, 4, 7]), loaded, stored)),
                3 => self.code.emit(i_type(0x33, 2 * width + 1, loaded, stored, 32 | base as i32)),
                4..9 => self.code.emit(i_type(0x03, width, loaded, base, offset)),
                _ => self.code.emit(s_type(0x23, width, base, stored, offset)),
            }
        }
        for (gap, condition, left, right) in exits {
            self.fill(gap, branch(condition, left, right, (self.code.here() - gap) as i32));
        }
        self.free.extend(bases);
    }
}
