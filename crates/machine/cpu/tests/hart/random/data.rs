//! Operands, addresses and page tables, drawn so that corner cases are common.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{ARENA, Random, TABLES, USER_OFFSET};
use spanvm_units::RAM_BASE;

const PAGE: u64 = 4096;
const SUPERPAGE: u64 = 2 << 20;
const WINDOW_PAGES: u64 = 24;
const WINDOW_SUPERPAGES: u64 = 4;
/// A physical address with neither RAM nor a device.
const NOWHERE: u64 = 0x30_0000_0000;
const SV39_ROOT: u64 = TABLES;
const SV48_ROOT: u64 = TABLES + PAGE;
const SUPERPAGE_TABLE: u64 = TABLES + 2 * PAGE;
const PAGE_TABLE: u64 = TABLES + 3 * PAGE;
pub const ASIDS: [u64; 2] = [0, 0x8001];

/// The pool of operands repeats these four kinds, eight bytes each.
#[derive(Clone, Copy)]
pub enum Operand {
    Integer,
    Single,
    Double,
    Address,
}

/// Virtual addresses with random mappings onto the arena: some pages, then some superpages.
#[derive(Clone, Copy)]
pub struct Window(u64);

impl Window {
    pub fn new(random: &mut Random) -> Self {
        Self(*[0x20_0000_0000, 0xffff_ffe0_0000_0000].choose(random).unwrap())
    }

    /// Every page-table entry, by its physical address.
    pub fn tables(self, random: &mut Random) -> Vec<(u64, u64)> {
        let mut entries = vec![
            (SV48_ROOT, entry(SV39_ROOT, 1)),
            (SV48_ROOT + 8 * 511, entry(SV39_ROOT, 1)),
            (SV39_ROOT + 8 * (RAM_BASE >> 30), entry(RAM_BASE, 0xef)),
            (SV39_ROOT + 8 * ((RAM_BASE + USER_OFFSET) >> 30), entry(RAM_BASE, 0xdf)),
            (SV39_ROOT + 8 * (self.0 >> 30 & 511), entry(SUPERPAGE_TABLE, 1)),
            (SUPERPAGE_TABLE, entry(PAGE_TABLE, 1)),
            (PAGE_TABLE + 8 * (WINDOW_PAGES + 3), entry(NOWHERE, 0xdf)),
        ];
        for _ in 0..200 {
            let (_, at, bits) = self.mapping(random);
            entries.push((at, bits));
        }
        entries
    }

    /// A virtual address in the window, where its leaf is, and a new value for the leaf.
    pub fn mapping(self, random: &mut Random) -> (u64, u64, u64) {
        let usual = 0x07 | random.random::<u64>() & 0x3f8;
        let flags = if random.random_bool(0.7) { usual } else { random.random::<u64>() & 0x3ff };
        let reserved = if random.random_bool(0.03) { 1 << random.random_range(54..64) } else { 0 };
        if random.random_bool(0.8) {
            let page = random.random_range(0..WINDOW_PAGES);
            let target = ARENA + PAGE * random.random_range(0..WINDOW_PAGES);
            return (self.0 + page * PAGE, PAGE_TABLE + 8 * page, entry(target, flags) | reserved);
        }
        let superpage = random.random_range(1..=WINDOW_SUPERPAGES);
        let target = ARENA + if random.random_bool(0.1) { PAGE << random.random_range(0..9) } else { 0 };
        let leaf_flags = if flags & 0b1110 == 0 { flags | 0b1000 } else { flags };
        let address = self.0 + superpage * SUPERPAGE + random.random_range(0..SUPERPAGE);
        (address, SUPERPAGE_TABLE + 8 * superpage, entry(target, leaf_flags) | reserved)
    }

    pub fn operands(self, random: &mut Random) -> [u64; 4] {
        let is_boxed = random.random_bool(0.97);
        let single =
            float(random, 8, 23) | if is_boxed { u64::MAX << 32 } else { random.random::<u64>() << 32 };
        [integer(random), single, float(random, 11, 52), self.address(random)]
    }

    fn address(self, random: &mut Random) -> u64 {
        let offset = match random.random_range(0..10) {
            0..6 => PAGE * random.random_range(0..WINDOW_PAGES) + 8 * random.random_range(0..PAGE / 8),
            6..8 => PAGE * random.random_range(1..WINDOW_PAGES) - random.random_range(0..9),
            _ => random.random_range(0..WINDOW_PAGES * PAGE),
        };
        match random.random_range(0..40) {
            0 => (self.0 + offset) ^ 1 << random.random_range(38..64),
            1 => self.0 + (WINDOW_PAGES + 3) * PAGE + 2048,
            2..8 => ARENA + PAGE + offset,
            8..12 => ARENA + USER_OFFSET + PAGE + offset,
            12..18 => self.0 + SUPERPAGE * random.random_range(1..=WINDOW_SUPERPAGES) + offset,
            _ => self.0 + offset,
        }
    }
}

fn entry(target: u64, flags: u64) -> u64 {
    target >> 2 | flags
}

pub fn satp(random: &mut Random) -> u64 {
    let asid = ASIDS.choose(random).unwrap() << 44;
    match random.random_range(0..9) {
        0 => 0,
        1..5 => 8 << 60 | asid | (SV39_ROOT / PAGE),
        _ => 9 << 60 | asid | (SV48_ROOT / PAGE),
    }
}

pub fn integer(random: &mut Random) -> u64 {
    let edge = *[0, 1 << 31, 1 << 32, 1 << 63].choose(random).unwrap();
    let magnitude = match random.random_range(0..5) {
        0 | 1 => u64::wrapping_add(edge, random.random_range(-1..=1_i64) as u64),
        2 => u64::wrapping_add(1 << random.random_range(0..64), random.random_range(-2..=2_i64) as u64),
        3 => random.random::<u64>() >> random.random_range(0..64),
        _ => random.random(),
    };
    if random.random() { magnitude } else { magnitude.wrapping_neg() }
}

fn float(random: &mut Random, exponent_bits: u32, fraction_bits: u32) -> u64 {
    let top = (1_u64 << exponent_bits) - 1;
    let bias = top / 2;
    // Around zero, infinity, one, the integers' limits, and the limits of a single.
    let edges = [0, 0, top, top, bias, bias, bias + 31, bias + 63, bias - 126, bias + 127, bias / 2];
    let edge = *edges.choose(random).unwrap();
    let exponent = match random.random_range(0..8) {
        0..2 => edge,
        2..5 => edge.saturating_add_signed(random.random_range(-2..=2)).min(top),
        5..7 => bias + random.random_range(0..40) - 20,
        _ => random.random_range(0..=top),
    };
    let fraction = match random.random_range(0..4) {
        0 => 0,
        1 => random.random::<u64>() << random.random_range(0..fraction_bits),
        _ => integer(random),
    };
    (random.random_range(0..2) << exponent_bits | exponent) << fraction_bits
        | fraction & ((1 << fraction_bits) - 1)
}
