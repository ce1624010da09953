//! The ordered queue behind both front ends.
//!
//! Each sender has a stream, in which repeats are kept as a count. Only the head of a stream is raised, so no
//! interrupt passes an earlier one of its sender, and a masked head blocks nobody else. Senders whose heads
//! are the same interrupt wait in line for its one pending bit, so none merge and none starves.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use spanvm_units::VcpuId;

use super::Interrupt;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    /// Never holds an empty stream.
    streams: BTreeMap<VcpuId, VecDeque<Run>>,
    /// Who has raised each interrupt, oldest first. Never holds an empty line.
    lines: BTreeMap<Interrupt, VecDeque<Raiser>>,
    /// Which interrupts have a line: a bit for each, by [`bit_of`].
    raised: [u64; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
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
        let stream = self.streams.entry(from).or_default();
        let is_head = stream.is_empty();
        match stream.back_mut() {
            Some(run) if run.interrupt == interrupt => run.count += 1,
            _ => stream.push_back(Run { interrupt, count: 1 }),
        }
        if is_head {
            self.raise(interrupt, Raiser::Sender(from));
        }
    }

    pub fn runs_from(&self, from: VcpuId) -> usize {
        self.streams.get(&from).map_or(0, VecDeque::len)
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
        let stream = self.streams.get_mut(&sender).expect("a sender in line has a stream");
        stream[0].count -= 1;
        if stream[0].count == 0 {
            stream.pop_front();
        }
        match stream.front().copied() {
            Some(next) => self.raise(next.interrupt, Raiser::Sender(sender)),
            None => drop(self.streams.remove(&sender)),
        }
    }
}
