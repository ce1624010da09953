//! Emits the few instructions that surround the random ones. It shares nothing with the decoder.

use super::CODE;

pub const SSTATUS: u32 = 0x100;
pub const SIE: u32 = 0x104;
pub const SEPC: u32 = 0x141;
pub const SIP: u32 = 0x144;
pub const SATP: u32 = 0x180;
pub const FFLAGS: u32 = 0x001;
pub const ECALL: u32 = 0x0000_0073;
pub const SRET: u32 = 0x1020_0073;
pub const COMPRESSED_NOP: u32 = 0x0001;
/// The length of what [`Code::constant`] emits.
pub const CONSTANT_BYTES: u64 = 20;

#[derive(Clone, Copy)]
pub enum CsrOp {
    Write = 1,
    Set = 2,
    Clear = 3,
}

#[derive(Default)]
pub struct Code(pub Vec<u8>);

impl Code {
    /// The physical address of the next instruction.
    pub fn here(&self) -> u64 {
        CODE + self.0.len() as u64
    }

    pub fn emit(&mut self, bits: u32) {
        self.0.extend(&bits.to_le_bytes()[..if bits & 3 == 3 { 4 } else { 2 }]);
    }

    /// Fills with illegal instructions.
    pub fn pad_to(&mut self, address: u64) {
        assert!(address >= self.here());
        self.0.resize((address - CODE) as usize, 0);
    }

    fn i_type(&mut self, opcode: u32, funct3: u32, rd: u32, rs1: u32, imm: i32) {
        self.emit((imm as u32) << 20 | rs1 << 15 | funct3 << 12 | rd << 7 | opcode);
    }

    pub fn addi(&mut self, rd: u32, rs1: u32, imm: i32) {
        self.i_type(0x13, 0, rd, rs1, imm);
    }

    pub fn srli(&mut self, rd: u32, rs1: u32, shift: u32) {
        self.i_type(0x13, 5, rd, rs1, shift as i32);
    }

    pub fn add(&mut self, rd: u32, rs1: u32, rs2: u32) {
        self.i_type(0x33, 0, rd, rs1, rs2 as i32);
    }

    pub fn load(&mut self, is_float: bool, rd: u32, base: u32, offset: i32) {
        self.i_type(if is_float { 0x07 } else { 0x03 }, 3, rd, base, offset);
    }

    pub fn store(&mut self, is_float: bool, source: u32, base: u32, offset: i32) {
        self.i_type(
            if is_float { 0x27 } else { 0x23 },
            3,
            offset as u32 & 31,
            base,
            offset & !31 | source as i32,
        );
    }

    pub fn load_reserved(&mut self, is_double: bool, rd: u32, base: u32) {
        self.i_type(0x2f, 2 + u32::from(is_double), rd, base, 0x100);
    }

    pub fn csr(&mut self, op: CsrOp, rd: u32, number: u32, rs1: u32) {
        self.i_type(0x73, op as u32, rd, rs1, number as i32);
    }

    pub fn sfence_vma(&mut self, address: u32, asid: u32) {
        self.i_type(0x73, 0, 0, address, 0x120 | asid as i32);
    }

    pub fn jump_to_register(&mut self, rs1: u32) {
        self.i_type(0x67, 0, 0, rs1, 0);
    }

    pub fn jump_to(&mut self, address: u64) {
        self.emit(jal(0, (address as i64 - self.here() as i64) as i32));
    }

    /// Loads a constant that lies in the code.
    pub fn constant(&mut self, rd: u32, value: u64) {
        self.emit(rd << 7 | 0x17);
        self.load(false, rd, rd, 12);
        self.emit(jal(0, 12));
        self.0.extend(value.to_le_bytes());
    }
}

pub fn jal(rd: u32, offset: i32) -> u32 {
    let bits = offset as u32;
    (bits >> 20 & 1) << 31
        | (bits >> 1 & 0x3ff) << 21
        | (bits >> 11 & 1) << 20
        | bits & 0xf_f000
        | rd << 7
        | 0x6f
}
