//! Traces: short stretches of the real run, which are interpreted so that every access is seen.
//!
//! No value is tracked through the registers. A word counts as a pointer that is followed if an access soon afterwards is just
//! beyond the address that it holds.

use std::sync::atomic::AtomicBool;

use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_units::PAGE_BYTES;

use super::WORD;
use super::shapes::{Shapes, Site, Target, Visit, word_address};
use crate::inspect::accessed_by;
use crate::instruction::{Instruction, Register};
use crate::interpreter::run_stretch;
use crate::{Bus, Exit, Hart, Tlb};

const TRACE_INSTRUCTIONS: u32 = 12_288;
const MOST_ACCESSES: usize = 1024;
/// What it has seen by then is worth having at once.
const MOST_ROUND_TRIPS: u32 = 64;
/// A trace that ends in what may be an array is followed by another, up to so many times.
const MOST_SEQUELS: u32 = 6;
/// A pointer is used within so many accesses of its load.
const REACH_ACCESSES: usize = 48;
/// A pointer's first use is at most so far beyond it.
const MOST_OFFSET_BYTES: u64 = 128;
/// A site goes through an array if so many of its steps in a row are forward, and none is longer than this.
const LEAST_STEPS: u32 = 4;
const LONGEST_STEP_BYTES: u64 = 512;

#[derive(Default)]
pub(super) struct Trace {
    /// How many instructions it has yet to run.
    left: u32,
    round_trips: u32,
    accesses: Vec<Step>,
    /// How many more may follow.
    sequels: u32,
    /// By the address of the instruction. They last through the sequels.
    arrays: FxHashMap<u64, Array>,
}

#[derive(Clone, Copy)]
struct Step {
    pc: u64,
    address: u64,
    /// What a load of a whole word has got, and otherwise zero.
    value: u64,
    /// Whether a line has served it.
    is_far: bool,
}

/// A site that is going through an array of pointers.
#[derive(Clone, Copy)]
pub(super) struct Array {
    pub site: Site,
    /// The last address that it has read.
    pub reached: u64,
    pub stride: u64,
    steps: u32,
    /// How many of those have led to far items.
    items: u32,
}

/// What a trace has taught.
pub(super) struct Lesson {
    pub has_new_link: bool,
    pub array: Option<Array>,
}

impl Trace {
    pub fn begin(&mut self, seeks_array: bool) {
        *self = Self {
            left: TRACE_INSTRUCTIONS,
            sequels: if seeks_array { MOST_SEQUELS } else { 0 },
            ..Self::default()
        };
    }

    /// The hart must wait, and the trace may be running.
    pub fn handle_round_trip(&mut self) {
        self.round_trips += u32::from(self.is_running());
        if self.round_trips >= MOST_ROUND_TRIPS {
            self.left = self.left.min(1);
        }
    }

    pub fn is_running(&self) -> bool {
        self.left > 0
    }

    /// Runs the real hart, until the trace ends at the latest.
    pub fn run(&mut self, hart: &mut Hart, tlb: &mut Tlb, bus: &mut dyn Bus, limit: u64) -> Exit {
        static AT_ONCE: AtomicBool = AtomicBool::new(true);
        for _ in 0..limit.min(self.left.into()) {
            hart.take_interrupt();
            let (pc, retired, instruction) = (hart.pc, hart.retired, tlb.next_instruction(hart));
            let is_on_stack =
                |address: &u64| address.wrapping_sub(hart.get(Register::SP)) < PAGE_BYTES as u64;
            let address = instruction.and_then(|it| accessed_by(it, hart)).filter(|it| !is_on_stack(it));
            if let (_, Some(exit)) = run_stretch(hart, tlb, bus, 1, &AT_ONCE) {
                return exit;
            }
            self.left -= 1;
            let Some(address) = address.filter(|_| hart.retired != retired) else { continue };
            let value = match instruction {
                Some(Instruction::Ld(load)) if address.is_multiple_of(WORD) => hart.get(load.rd),
                _ => 0,
            };
            let is_far = tlb.far_line_at(address).and_then(|line| bus.lines()?.way_of(line)).is_some();
            self.accesses.push(Step { pc, address, value, is_far });
            if self.accesses.len() == MOST_ACCESSES {
                self.left = 0;
                break;
            }
        }
        Exit::Limit
    }

    /// Learns from a trace that has ended. `has_pointer` says whether the word at an address holds one now.
    pub fn teach(&mut self, shapes: &mut Shapes, mut has_pointer: impl FnMut(u64) -> bool) -> Lesson {
        let steps = std::mem::take(&mut self.accesses);
        let (mut targets, mut is_led_to) = (vec![None; steps.len()], vec![false; steps.len()]);
        for position in 0..steps.len() {
            if let Some((distance, target)) = target_of(&steps[position..], shapes) {
                (targets[position], is_led_to[position + distance]) = (Some(target), true);
            }
        }
        let (mut seen, mut visit, mut has_new_link) = (FxHashSet::default(), Visit::default(), false);
        // The last few have had no time to show anything.
        for (position, first) in steps[..steps.len().saturating_sub(REACH_ACCESSES / 4)].iter().enumerate() {
            // Only a word's first access could have missed. A loop that reads a key comes to its item once.
            let is_first = (first.is_far || targets[position].is_some()) && seen.insert(first.address / WORD);
            let mut earlier = steps[..position].iter().rev().take(REACH_ACCESSES / 4);
            let is_visit = is_first && (targets[position].is_some() || !earlier.any(|it| it.loops_to(first)));
            let Some(site) = is_visit.then(|| shapes.add(first.pc)).flatten() else { continue };
            visit.clear();
            visit.handle_use(0, targets[position]);
            // The visit lasts until the site comes to another item. If pointers lead it to those, the rest may be any work of
            // a function such as `memcpy`.
            let mut last = first;
            for (later, (step, &target)) in steps.iter().zip(&targets).enumerate().skip(position + 1) {
                let target = target.filter(|_| step.pc != first.pc);
                let mut is_other_item = || match is_led_to[position] {
                    true => is_led_to[later],
                    false => !std::mem::replace(&mut last, step).loops_to(step),
                };
                if step.pc == first.pc && is_other_item() {
                    break;
                }
                Visit::word_of(first.address, step.address).inspect(|&word| visit.handle_use(word, target));
            }
            has_new_link |= shapes.learn(site, &visit, |word| has_pointer(word_address(first.address, word)));
        }
        self.find_arrays(&steps, &targets, shapes);
        let arrays = self.arrays.values().filter(|array| array.steps > 0 && array.items > 0);
        let likeliest = arrays.max_by_key(|array| (array.is_proven(), array.items)).copied();
        if likeliest.is_some_and(|array| !array.is_proven()) && self.sequels > 0 {
            (self.left, self.round_trips, self.sequels) = (TRACE_INSTRUCTIONS, 0, self.sequels - 1);
        }
        Lesson { has_new_link, array: likeliest.filter(Array::is_proven) }
    }

    fn find_arrays(&mut self, steps: &[Step], targets: &[Option<Target>], shapes: &Shapes) {
        for (step, target) in steps.iter().zip(targets) {
            let Some(site) = shapes.site_at(step.pc) else { continue };
            let start =
                Array { site, reached: step.address, stride: 0, steps: 0, items: target.is_some().into() };
            let array = self.arrays.entry(step.pc).or_insert(start);
            match step.address.wrapping_sub(array.reached) {
                0 => {}
                length @ 1..=LONGEST_STEP_BYTES => {
                    (array.reached, array.stride) =
                        (step.address, greatest_common_divisor(array.stride, length));
                    (array.steps, array.items) = (array.steps + 1, array.items + start.items);
                }
                _ => *array = start,
            }
        }
    }
}

impl Step {
    /// Whether a later step is the same instruction's, at the next word.
    fn loops_to(&self, later: &Self) -> bool {
        self.pc == later.pc && later.address.wrapping_sub(self.address) <= WORD
    }
}

impl Array {
    fn is_proven(&self) -> bool {
        self.steps >= LEAST_STEPS && self.items > 1
    }
}

/// After how many steps the program has followed the value of the first to a far item, and where, if it has.
fn target_of(steps: &[Step], shapes: &mut Shapes) -> Option<(usize, Target)> {
    let (Step { value: pointer, .. }, later) = steps.split_first().filter(|(first, _)| first.value != 0)?;
    let is_within = |step: &Step| step.address.wrapping_sub(*pointer) < MOST_OFFSET_BYTES;
    let position = later.iter().take(REACH_ACCESSES).position(is_within).filter(|&it| later[it].is_far)?;
    let Step { pc, address, .. } = later[position];
    Some((position + 1, Target { site: shapes.add(pc)?, offset: address.wrapping_sub(*pointer) as u8 }))
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
