//! A C project to build, drawn from a seed, whose program prints a number that the host knows.
//!
//! Each file includes the usual headers and has some dozens of small functions, so that a compiler spends its time
//! as on a real one: starting processes, reading headers and optimising.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FUNCTIONS_PER_FILE: usize = 40;
const HEADERS: [&str; 6] = ["math.h", "pthread.h", "stdio.h", "stdlib.h", "string.h", "unistd.h"];
const MAKEFILE: &str = "\
CC = gcc
CFLAGS = -O2
../out/printed: ../out/answer ; $< >$@
../out/answer: $(patsubst %.c,%.o,$(sort $(wildcard *.c))) ; $(CC) -o $@ $^
";

/// A function that stirs a number.
struct Function {
    rounds: u64,
    factor: u64,
    shift: u32,
}

impl Function {
    fn draw(random: &mut impl Rng) -> Self {
        let (rounds, shift) = (random.random_range(20..100), random.random_range(20..40));
        Self { rounds, factor: random.random::<u64>() | 1, shift }
    }

    fn apply(&self, value: u64) -> u64 {
        (0..self.rounds).fold(value, |value, round| match value % 3 {
            0 => value.wrapping_mul(self.factor).wrapping_add(round),
            1 => (value ^ value >> self.shift).wrapping_add(round),
            _ => value.wrapping_add(self.factor),
        })
    }

    fn in_c(&self, name: &str) -> String {
        let Self { rounds, factor, shift } = self;
        format!(
            "u64 {name}(u64 value) {{
    for (u64 round = 0; round < {rounds}; round++)
        switch (value % 3) {{
        case 0: value = value * {factor}ul + round; break;
        case 1: value = (value ^ value >> {shift}) + round; break;
        default: value += {factor}ul;
        }}
    return value;
}}\n"
        )
    }
}

/// Writes so many files, a `main.c` and a makefile in `folder`, and gives what the program must print.
pub(super) fn write(files: usize, seed: u64, folder: &Path) -> Result<u64> {
    fs::create_dir_all(folder)?;
    let preamble =
        HEADERS.map(|header| format!("#include <{header}>\n")).concat() + "typedef unsigned long u64;\n";
    let (mut random, mut value, mut calls) = (ChaCha8Rng::seed_from_u64(seed), 1, String::new());
    for file in 0..files {
        let (mut text, mut body) = (preamble.clone(), String::new());
        for number in 0..FUNCTIONS_PER_FILE {
            let (function, name) = (Function::draw(&mut random), format!("stir_{file}_{number}"));
            value = function.apply(value);
            text += &function.in_c(&name);
            body += &format!("    value = {name}(value);\n");
        }
        text += &format!("u64 part_{file}(u64 value) {{\n{body}    return value;\n}}\n");
        fs::write(folder.join(format!("part_{file}.c")), text)?;
        calls += &format!("    u64 part_{file}(u64);\n    value = part_{file}(value);\n");
    }
    let main = format!("int main(void) {{\n    u64 value = 1;\n{calls}    printf(\"%lu\\n\", value);\n}}\n");
    fs::write(folder.join("main.c"), preamble + &main)?;
    fs::write(folder.join("Makefile"), MAKEFILE)?;
    Ok(value)
}
