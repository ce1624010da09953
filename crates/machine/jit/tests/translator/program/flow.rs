//! Loops, branches, calls, and code that rewrites itself.

use rand::Rng;

use super::{FUNCTIONS, Function, Generator, branch, i_type, s_type};
use crate::random::CODE;
use crate::random::code::jal;

const EQUAL: u32 = 0;
const NOT_EQUAL: u32 = 1;
const CONDITIONS: [u32; 6] = [EQUAL, NOT_EQUAL, 4, 5, 6, 7];
const FENCE_I: u32 = 0x100f;

impl Generator {
    /// Emits some statements, which nest at most `depth` deep.
    pub(super) fn block(&mut self, depth: u32) {
        let longest = self.pick(&[2, 6, 12, 30]);
        for _ in 0..self.random.random_range(1..=longest) {
            match self.random.random_range(0..100) {
                0..9 if depth > 0 => self.conditional(depth - 1),
                9..11 if depth > 0 => self.repeat(depth - 1, 6),
                11..14 => self.call(),
                14 => self.patchable(),
                15 if self.chance(self.rare_share) => self.rewrite(),
                16 if self.chance(self.rare_share) => self.jump_astray(),
                _ => self.operation(),
            }
        }
    }

    pub(super) fn repeat(&mut self, depth: u32, most_turns: i32) {
        let counter = self.counters.pop();
        self.with_register(counter.unwrap_or(0), |this, counter| {
            this.code.addi(counter, 0, this.random.random_range(1..=most_turns));
            let top = this.code.here();
            this.block(depth);
            if most_turns > 6 {
                this.code.addi(this.reserved.pool, this.reserved.pool, 32);
            }
            this.code.addi(counter, counter, -1);
            let distance = this.offset_to(top);
            if distance >= -4096 && this.chance(0.8) {
                this.code.emit(branch(NOT_EQUAL, counter, 0, distance));
            } else {
                this.code.emit(branch(EQUAL, counter, 0, 8));
                this.code.jump_to(top);
            }
        });
        self.counters.extend(counter);
    }

    fn conditional(&mut self, depth: u32) {
        let (condition, rs1, rs2) = (self.pick(&CONDITIONS), self.source(), self.source());
        if self.chance(0.4) {
            let start = self.gap();
            self.operation();
            return self.fill(start, branch(condition, rs1, rs2, -self.offset_to(start)));
        }
        self.code.emit(branch(condition, rs1, rs2, 8));
        let mut jump = self.gap();
        self.block(depth);
        if self.chance(0.4) {
            let over_else = self.gap();
            self.fill(jump, jal(0, -self.offset_to(jump)));
            self.block(depth);
            jump = over_else;
        }
        self.fill(jump, jal(0, -self.offset_to(jump)));
    }

    /// A function runs in every mode, at two virtual addresses. It may return past the instruction after its call.
    pub(super) fn function(&mut self) {
        let (address, preferred) = (self.code.here(), self.pick(&[1, 1, 5, 0]));
        self.with_register(preferred, |this, link| {
            this.block(1);
            let skip = this.pick(&[0, 0, 0, 1, 4]);
            this.code.emit(if skip == 0 { 0x8002 | link << 7 } else { i_type(0x67, 0, 0, link, skip) });
            this.functions.push(Function { address, link });
        });
    }

    /// A loop's counter is never a register that functions write, so a call in a loop is safe.
    fn call(&mut self) {
        if self.functions.len() < FUNCTIONS {
            return;
        }
        let [first, second] = [(); 2].map(|()| self.random.random_range(0..self.functions.len()));
        let Function { address, link } = self.functions[first];
        let scratch = self.reserved.scratch;
        match self.random.random_range(0..3) {
            0 => self.code.emit(jal(link, self.offset_to(address))),
            1 => {
                let low = self.point_near(scratch, address);
                self.code.emit(i_type(0x67, 0, link, scratch, low));
            }
            _ => {
                let other = Some(&self.functions[second]).filter(|other| other.link == link);
                let other = other.map_or(address, |other| other.address);
                self.point_at(scratch, address);
                let (rs1, rs2) = (self.source(), self.source());
                self.code.emit(branch(4, rs1, rs2, 12));
                self.point_at(scratch, other);
                self.code.emit(i_type(0x67, 0, link, scratch, 0));
            }
        }
        self.code.addi(self.reserved.sum, self.reserved.sum, 1);
    }

    fn patchable(&mut self) {
        self.patches.push(self.code.here());
        self.code.addi(self.reserved.sum, self.reserved.sum, 0);
    }

    /// Stores a new immediate into an earlier instruction, or the very next one.
    fn rewrite(&mut self) {
        let (scratch, sum) = (self.reserved.scratch, self.reserved.sum);
        let is_ahead = self.patches.is_empty() || self.chance(0.3);
        let target = if is_ahead { self.code.here() + 12 } else { self.pick(&self.patches.clone()) };
        self.point_at(scratch, target);
        self.code.emit(s_type(0x23, 0, scratch, sum, 3));
        if is_ahead {
            self.patchable();
        } else if self.chance(0.5) {
            self.code.emit(FENCE_I);
        }
    }

    /// Jumps to where there is no RAM.
    fn jump_astray(&mut self) {
        let (scratch, distance) = (self.reserved.scratch, self.pick(&[1 << 29, 1 << 28]));
        self.point_at(scratch, self.code.here() + 16);
        self.with_register(0, |this, base| {
            this.code.emit(distance | base << 7 | 0x17);
            this.code.jump_to_register(base);
        });
    }

    /// Takes eight bytes, and works in either mode.
    pub(super) fn point_at(&mut self, register: u32, address: u64) {
        let low = self.point_near(register, address);
        self.code.addi(register, register, low);
    }

    fn point_near(&mut self, register: u32, address: u64) -> i32 {
        let offset = self.offset_to(address);
        let low = offset << 20 >> 20;
        self.code.emit((offset - low) as u32 | register << 7 | 0x17);
        low
    }

    fn offset_to(&self, address: u64) -> i32 {
        address.wrapping_sub(self.code.here()) as i32
    }

    /// Leaves room for an instruction that jumps forward.
    pub(super) fn gap(&mut self) -> u64 {
        self.code.emit(u32::MAX);
        self.code.here() - 4
    }

    pub(super) fn fill(&mut self, gap: u64, bits: u32) {
        self.code.0[(gap - CODE) as usize..][..4].copy_from_slice(&bits.to_le_bytes());
    }
}
