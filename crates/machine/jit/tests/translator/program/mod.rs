//! Random programs that run hot and never end.
//!
//! A program is a ring of *cases*. A case picks a mode and an address space, and runs loops, branches and calls
//! full of random instructions. Results and traps are added into one register, so that a wrong one lasts.
//!
//! Nothing depends on what a TLB happens to keep, so every right machine goes through the same states.

mod flow;
mod operations;
mod privileged;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random::code::Code;
use crate::random::data::{self, Window};
use crate::random::{ARENA, CODE, OPERANDS};

const CASES: usize = 6;
const FUNCTIONS: usize = 6;
/// How deep statements nest in a case's loop.
const DEPTH: u32 = 2;
/// A loop moves through the pool of operands, 32 bytes at each turn.
const POOL_BYTES: u64 = 32 << 10;
const ARENA_BYTES: u64 = 28 << 12;
/// All of a program lies below this.
pub const END: u64 = CODE + (256 << 10);

pub struct Program {
    pub entry: u64,
    /// What to load, by physical address.
    pub segments: Vec<(u64, Vec<u8>)>,
    /// Instructions whose second half is an immediate that anyone may change at any time.
    pub patches: Vec<u64>,
}

pub fn generate(seed: u64) -> Program {
    let mut generator = Generator::new(ChaCha8Rng::seed_from_u64(seed));
    generator.handler();
    let gap = 2 * generator.random.random_range(0..2048);
    generator.code.pad_to(generator.code.here() + gap);
    let counters = generator.free.split_off(generator.free.len() - DEPTH as usize - 1);
    (0..FUNCTIONS).for_each(|_| generator.function());
    generator.free.extend(&counters);
    generator.counters = counters;
    let entry = generator.code.here();
    (0..CASES).for_each(|_| generator.case());
    generator.code.jump_to(entry);
    generator.finish(entry)
}

/// The registers that random instructions only read. They differ from program to program.
#[derive(Clone, Copy)]
struct Reserved {
    sum: u32,
    /// Points into the pool of operands.
    pool: u32,
    /// Points into the arena, where any offset is safe.
    data: u32,
    /// Also where the handler goes after a fetch fault or a user's `ecall`.
    scratch: u32,
    handler: u32,
}

struct Function {
    address: u64,
    link: u32,
}

struct Generator {
    random: ChaCha8Rng,
    code: Code,
    window: Window,
    reserved: Reserved,
    /// What may be written now: not reserved, and no loop's counter or function's link.
    free: Vec<u32>,
    /// For the loops of cases. No function writes them.
    counters: Vec<u32>,
    /// A few registers that are drawn often, so that neighbouring instructions depend on each other.
    favourites: [u32; 4],
    /// Code that may run in user mode leaves the page tables and the SBI alone.
    is_supervisor: bool,
    /// How much of this program is floating point, and how much traps or leaves the hart.
    float_share: f64,
    rare_share: f64,
    functions: Vec<Function>,
    patches: Vec<u64>,
}

impl Generator {
    fn new(mut random: ChaCha8Rng) -> Self {
        let mut free: Vec<u32> = (1..32).collect();
        free.shuffle(&mut random);
        let [sum, pool, data, scratch, handler] = [(); 5].map(|()| free.pop().unwrap());
        Self {
            code: Code::default(),
            window: Window::new(&mut random),
            reserved: Reserved { sum, pool, data, scratch, handler },
            favourites: free.choose_multiple_array(&mut random).unwrap(),
            free,
            counters: Vec::new(),
            is_supervisor: false,
            float_share: *[0.0, 0.05, 0.4].choose(&mut random).unwrap(),
            rare_share: *[0.003, 0.02, 0.1].choose(&mut random).unwrap(),
            functions: Vec::new(),
            patches: Vec::new(),
            random,
        }
    }

    fn finish(mut self, entry: u64) -> Program {
        assert!(self.code.here() <= END);
        let random = &mut self.random;
        let pool = (0..POOL_BYTES / 32).flat_map(|_| self.window.operands(random));
        let mut segments = vec![(CODE, self.code.0), (OPERANDS, pool.flat_map(u64::to_le_bytes).collect())];
        segments
            .push((ARENA, (0..ARENA_BYTES / 8).flat_map(|_| data::integer(random).to_le_bytes()).collect()));
        let tables = self.window.tables(random).into_iter();
        segments.extend(tables.map(|(address, entry)| (address, entry.to_le_bytes().into())));
        Program { entry, segments, patches: self.patches }
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }

    fn source(&mut self) -> u32 {
        match self.random.random_range(0..20) {
            0..13 => self.pick(&{ self.favourites }),
            13 => 0,
            _ => self.random.random_range(0..32),
        }
    }

    fn destination(&mut self) -> u32 {
        loop {
            let register = self.source();
            if register == 0 || self.free.contains(&register) {
                return register;
            }
        }
    }

    /// Keeps a register from everything that `work` emits.
    fn with_register(&mut self, preferred: u32, work: impl FnOnce(&mut Self, u32)) {
        let position = self.free.iter().position(|&register| register == preferred);
        let position = position.unwrap_or_else(|| self.random.random_range(0..self.free.len()));
        let register = self.free.swap_remove(position);
        work(self, register);
        self.free.push(register);
    }

    fn add_to_sum(&mut self, register: u32) {
        self.code.add(self.reserved.sum, self.reserved.sum, register);
    }
}

fn i_type(opcode: u32, funct3: u32, rd: u32, rs1: u32, immediate: i32) -> u32 {
    (immediate as u32) << 20 | rs1 << 15 | funct3 << 12 | rd << 7 | opcode
}

fn s_type(opcode: u32, funct3: u32, rs1: u32, rs2: u32, offset: i32) -> u32 {
    i_type(opcode, funct3, offset as u32 & 31, rs1, offset & !31 | rs2 as i32)
}

fn branch(funct3: u32, rs1: u32, rs2: u32, offset: i32) -> u32 {
    assert!((-4096..4096).contains(&offset));
    s_type(0x63, funct3, rs1, rs2, offset >> 1 & !0x7ff | offset & 0x7fe | offset >> 11 & 1)
}
