//! Every opcode that the decoder knows, found by trying encodings, and a way to draw instances of each.
//!
//! The decoder only sorts encodings here. One that it wrongly calls illegal is drawn as such, and then shows.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;
use spanvm_cpu::decode::{decode, length};
use spanvm_cpu::instruction::{Instruction, System};

use super::Random;

const RD_AND_RS1: u32 = 0x1f << 7 | 0x1f << 15;

/// QEMU 7.2 has none of Zacas, Zawrs and Zicboz, so these have tests of their own.
fn is_newer_than_qemu(instruction: Instruction) -> bool {
    matches!(
        instruction,
        Instruction::CboZero { .. }
            | Instruction::CompareAndSwap { .. }
            | Instruction::System(System::WrsNto | System::WrsSto)
    )
}

pub struct Opcode {
    pub name: String,
    encodings: Vec<u32>,
}

impl Opcode {
    pub fn example(&self) -> Instruction {
        decode(self.encodings[0])
    }

    pub fn draw(&self, random: &mut Random) -> u32 {
        let bits = *self.encodings.choose(random).unwrap();
        let varied = bits | random.random::<u32>() & RD_AND_RS1;
        let has_no_operands = matches!(self.example(), Instruction::System(_)) && self.encodings.len() == 1;
        match decode(varied) {
            _ if length(bits) == 2 || has_no_operands => bits,
            Instruction::Illegal if self.example() != Instruction::Illegal => varied & !(0x1f << 7),
            _ => varied,
        }
    }
}

pub fn all() -> Vec<Opcode> {
    let compressed = (0..1 << 16).filter(|&bits| length(bits) == 2);
    let standard = (0..1 << 20).map(|n| (n >> 8) << 20 | (n >> 5 & 7) << 12 | (n & 31) << 2 | 3);
    let mut by_name = BTreeMap::<String, Vec<u32>>::new();
    for bits in compressed.chain(standard).filter(|&bits| !is_newer_than_qemu(decode(bits))) {
        by_name.entry(name(bits)).or_default().push(bits);
    }
    by_name.into_iter().map(|(name, encodings)| Opcode { name, encodings }).collect()
}

fn name(bits: u32) -> String {
    let text = match decode(bits) {
        Instruction::Atomic(atomic) => format!("Atomic{:?}{:?}", atomic.op, atomic.width),
        Instruction::Bit(op, _) => format!("{op:?}"),
        Instruction::BitImmediate(op, _) => format!("{op:?}Immediate"),
        Instruction::Float(float) => format!("Float{:?}{:?}", float.op, float.width),
        Instruction::System(System::Csr(csr)) => {
            format!("Csr{:?}{}", csr.op, if csr.immediate { "I" } else { "" })
        }
        Instruction::System(system) => format!("{system:?}"),
        other => format!("{other:?}"),
    };
    let mnemonic = text.split(['(', ' ']).next().unwrap();
    match (length(bits), mnemonic) {
        // Illegal encodings are many, so each major opcode's are drawn separately.
        (4, "Illegal") => format!("Illegal/{:#04x}", bits & 0x7f),
        (4, _) | (_, "Illegal") => mnemonic.to_owned(),
        // Bit 12 tells `c.mv` from `c.add`, and `c.jr` from `c.jalr`.
        (_, "Add" | "Jalr") => format!("{mnemonic}/{:#06x}", bits & 0xf003),
        _ => format!("{mnemonic}/{:#06x}", bits & 0xe003),
    }
}
