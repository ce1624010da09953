//! The ordered queue behind both front ends.
//!
//! Each sender has a stream, in which repeats are kept as a count. Only the head of a stream is raised, so no
//! interrupt passes an earlier one of its sender, and a masked head blocks nobody else. Senders whose heads
//! are the same interrupt wait in line for its one pending bit, so none merge and none starves.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spanvm_units::VcpuId;

use super::Interrupt;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    /// The streams, end to end in the order of their senders. A stream may be a single run, so it has no room of its own.
    runs: Vec<Run>,
    /// Who has raised each interrupt, oldest first. Never holds an empty line.
    lines: BTreeMap<Interrupt, VecDeque<Raiser>>,
    /// Which interrupts have a line: a bit for each, by [`bit_of`].
    raised: [u64; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    sender: VcpuId,
    interrupt: Interrupt,
    count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Raiser {
    /// The head of this sender's stream.
    Sender(VcpuId),
    /// The hart itself, which set the pending bit through a CSR.
    Hart,
}

/// An interrupt's word and bit. No vector is 0, so that place is the software interrupt's.
fn bit_of(interrupt: Interrupt) -> (usize, u64) {
    let number = match interrupt {
        Interrupt::Software => 0,
        Interrupt::Vector(vector) => vector,
    };
    (usize::from(number / 64), 1 << (number % 64))
}

impl Queue {
    pub fn push(&mut self, from: VcpuId, interrupt: Interrupt) {
        let stream = self.stream_of(from);
        match self.runs[stream.clone()].last_mut() {
            Some(run) if run.interrupt == interrupt => run.count += 1,
            _ => self.runs.insert(stream.end, Run { sender: from, interrupt, count: 1 }),
        }
        if stream.is_empty() {
            self.raise(interrupt, Raiser::Sender(from));
        }
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    pub fn runs_from(&self, from: VcpuId) -> usize {
        self.stream_of(from).len()
    }

    fn stream_of(&self, sender: VcpuId) -> Range<usize> {
        self.runs.partition_point(|run| run.sender < sender)
            ..self.runs.partition_point(|run| run.sender <= sender)
    }

    pub fn is_raised(&self, interrupt: Interrupt) -> bool {
        let (word, bit) = bit_of(interrupt);
        self.raised[word] & bit != 0
    }

    /// A bit for each raised vector.
    pub fn raised_vectors(&self) -> [u64; 4] {
        let mut vectors = self.raised;
        vectors[0] &= !1;
        vectors
    }

    /// The guest writes a pending bit. Writing the value that it already has does nothing.
    pub fn write(&mut self, interrupt: Interrupt, is_set: bool) {
        match (self.is_raised(interrupt), is_set) {
            (false, true) => self.raise(interrupt, Raiser::Hart),
            (true, false) => self.take(interrupt),
            _ => {}
        }
    }

    fn raise(&mut self, interrupt: Interrupt, raiser: Raiser) {
        let (word, bit) = bit_of(interrupt);
        self.raised[word] |= bit;
        self.lines.entry(interrupt).or_default().push_back(raiser);
    }

    fn take(&mut self, interrupt: Interrupt) {
        let line = self.lines.get_mut(&interrupt).expect("a raised interrupt has a line");
        let raiser = line.pop_front();
        if line.is_empty() {
            let (word, bit) = bit_of(interrupt);
            self.raised[word] &= !bit;
            self.lines.remove(&interrupt);
        }
        if let Some(Raiser::Sender(sender)) = raiser {
            self.advance(sender);
        }
    }

    /// Drops the head of a stream, and raises the next.
    fn advance(&mut self, sender: VcpuId) {
        let head = self.stream_of(sender).next().expect("a sender in line has a stream");
        self.runs[head].count -= 1;
        if self.runs[head].count == 0 {
            self.runs.remove(head);
        }
        if let Some(next) = self.runs.get(head).filter(|next| next.sender == sender) {
            self.raise(next.interrupt, Raiser::Sender(sender));
        }
    }
}
