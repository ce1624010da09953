//! Writing a run: its blocks, and a second copy of the parts that have groups.
//!
//! A *block* is a part of a run that ends with a branch. It takes all of its instructions from the budget
//! before the first. When a group's lookup fails, control goes on in the copy, where each access looks up its own
//! bytes. It comes back at the first point where no group is open.

use std::ops::Range;

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

use super::groups::{Group, groups};
use super::memory::Access;
use super::select::Skipped;
use super::{Detour, Emitter};
use crate::assembler::Transfer;
use crate::region::Op;

pub(super) struct Run {
    ops: Vec<Op>,
    /// Each with the label of its first access in the copy.
    groups: Vec<(Group, DynamicLabel)>,
    /// The stretches that groups cover, each with the label of its end in line.
    copied: Vec<(Range<usize>, DynamicLabel)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Version {
    InLine,
    Copy,
}

impl Emitter<'_> {
    /// Writes a run, which the code for `next_head` will follow.
    pub(super) fn run(&mut self, ops: Vec<Op>, next_head: Option<i32>) {
        let mut run = Run { ops, groups: Vec::new(), copied: Vec::new() };
        for group in groups(&run.ops) {
            match (run.copied.last_mut(), group.extent()) {
                (Some((last, _)), extent) if extent.start < last.end => last.end = last.end.max(extent.end),
                (_, extent) => run.copied.push((extent, self.ops.new_dynamic_label())),
            }
            run.groups.push((group, self.ops.new_dynamic_label()));
        }
        self.stretch(&run, 0..run.ops.len(), Version::InLine);
        let last = run.ops.last().expect("a head has an instruction");
        let onward = if last.ends_run() { self.end_run(last) } else { Some(last.next) };
        if let Some(target) = onward.filter(|_| onward != next_head) {
            self.transfer(Transfer::Jump, target);
        }
        self.runs.push(run);
    }

    pub(super) fn copies(&mut self, run: &Run) {
        for (stretch, end) in &run.copied {
            self.stretch(run, stretch.clone(), Version::Copy);
            x64!(self.ops; jmp =>*end);
        }
    }

    fn stretch(&mut self, run: &Run, mut numbers: Range<usize>, version: Version) {
        let skipped = Skipped::ending(&run.ops);
        let selects = |op: &Op| skipped.as_ref().filter(|skipped| skipped.ops[0].offset == op.next);
        let ends_block = |op: &Op| op.branch().is_some() && selects(op).is_none();
        while !numbers.is_empty() {
            let (number, rest) = (numbers.start, &run.ops[numbers.start..]);
            self.prepaid = rest.iter().position(ends_block).map_or(rest.len(), |position| position + 1);
            if number == 0 || ends_block(&run.ops[number - 1]) {
                self.pay(&rest[0], number == 0 && version == Version::InLine);
            }
            numbers.start += if let Some(access) = Access::of(&rest[0]) {
                self.access_in(run, number, access, version);
                1
            } else if let Some(skipped) = selects(&rest[0]) {
                self.select(&rest[0], skipped);
                rest.len()
            } else {
                self.fuse(rest).unwrap_or_else(|| {
                    self.instruction(&rest[0]);
                    1
                })
            };
            self.end_reservation_after(&run.ops[..=number]);
            if let Some([_, resume]) = self.pending.take() {
                x64!(self.ops; =>resume);
            }
            let ended = run.copied.iter().find(|(stretch, _)| stretch.end == numbers.start);
            if let (Some((_, end)), Version::InLine) = (ended, version) {
                x64!(self.ops; =>*end);
            }
        }
    }

    fn pay(&mut self, first: &Op, is_head: bool) {
        x64!(self.ops; sub r15, BYTE self.prepaid as i8);
        if is_head {
            let resume = self.ops.new_dynamic_label();
            let refuel =
                self.detour(Detour::Refuel { offset: first.offset, instructions: self.prepaid, resume });
            x64!(self.ops; jl =>refuel; =>resume);
        }
    }

    fn access_in(&mut self, run: &Run, number: usize, access: Access, version: Version) {
        let op = &run.ops[number];
        let membership = run.groups.iter().find_map(|(group, copy)| {
            let position = group.members.iter().position(|&(member, _)| member == number)?;
            Some((group, position, *copy))
        });
        match (membership, version) {
            (Some((group, position, copy)), Version::InLine) => {
                if position == 0 {
                    self.open_group(group, access.base, copy);
                }
                self.access_in_group(op, access, group.keeper, group.members[position].1);
            }
            (Some((_, 0, copy)), Version::Copy) => {
                x64!(self.ops; =>copy);
                self.access_alone(op, access);
            }
            _ => self.access_alone(op, access),
        }
    }
}
