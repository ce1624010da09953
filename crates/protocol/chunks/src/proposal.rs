//! What a chunk has done to the lines of one home.
//!
//! A word that ends as it began is only read, which elides a lock. A word that was only added to is a [`Counter`], and
//! chunks that add to the same one do not conflict.

use serde::{Deserialize, Serialize};
use spanvm_planted::planted;
use spanvm_units::{Footprint, LINE_WORDS, LineNumber, WORD_BYTES, Words};

use crate::LineWords;

/// A chunk's changes at one home. Each line is in it once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    lines: Vec<Entry>,
    /// For each line, the words that were read, and then those that are stored.
    #[serde(with = "serde_bytes")]
    values: Vec<u8>,
    counters: Vec<Counter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Entry {
    line: LineNumber,
    read: Words,
    stored: Words,
    counters: u8,
}

/// One line of a [`Proposal`].
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// The line.
    pub line: LineNumber,
    /// The words that must be as they were seen.
    pub read: Words,
    /// The words that get new values.
    pub stored: Words,
    /// They have none of those words.
    pub counters: &'a [Counter],
    seen: &'a [[u8; WORD_BYTES]],
    new: &'a [[u8; WORD_BYTES]],
}

/// An aligned integer of one or two words, whose exact value made no difference to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counter {
    /// Where it is in its line.
    pub words: Words,
    /// What the chunk adds to it.
    pub addend: i64,
    /// If the chunk looked at it, the value that it started from, and how far the true one may be from that.
    pub bound: Option<(u64, Slack)>,
}

/// The least and the most that may be added to a value without changing what a chunk does. Zero is between them.
pub type Slack = (i64, i64);

impl Proposal {
    /// Adds a line that a chunk has used, as it was `seen` and as it is `now`. `slack_of` says what the chunk has assumed
    /// of a counter, if anything.
    pub fn push(
        &mut self,
        line: LineNumber,
        Footprint { read, stored, added: [narrow, wide] }: Footprint,
        [seen, now]: [&LineWords; 2],
        slack_of: impl Fn(Words) -> Option<Slack>,
    ) {
        let mixed = (narrow | wide) & (read | stored) | narrow & wide;
        let exact = mixed | mixed.whole_pairs() & wide;
        let read = read | exact;
        let stored = (stored | exact) - (read - Words::differing(seen, now));
        read.positions().for_each(|word| self.values.extend_from_slice(&seen[word].to_le_bytes()));
        stored.positions().for_each(|word| self.values.extend_from_slice(&now[word].to_le_bytes()));

        let before = self.counters.len();
        let narrow = (narrow - exact).positions().map(Words::single);
        let wide = (wide - exact).positions().step_by(2).map(|word| Words::single(word).whole_pairs());
        self.counters.extend(narrow.chain(wide).map(|words| {
            let [seen, now] = [seen, now].map(|line| value_of(words, line));
            Counter { words, addend: distance(words, seen, now), bound: slack_of(words).map(|it| (seen, it)) }
        }));
        self.lines.push(Entry { line, read, stored, counters: (self.counters.len() - before) as u8 });
    }

    /// Whether its parts agree. One that a peer has sent must pass this before anything else is done with it.
    pub fn is_well_formed(&self) -> bool {
        let sum = |count: fn(&Entry) -> usize| self.lines.iter().map(count).sum::<usize>();
        let is_integer = |words: Words| words.len() == 1 || words.len() == 2 && words == words.whole_pairs();
        sum(|entry| entry.read.len() + entry.stored.len()) * WORD_BYTES == self.values.len()
            && sum(|entry| entry.counters.into()) == self.counters.len()
            && self.counters.iter().all(|counter| is_integer(counter.words))
    }

    /// The numbers of its lines.
    pub fn lines(&self) -> impl ExactSizeIterator<Item = LineNumber> {
        self.lines.iter().map(|entry| entry.line)
    }

    /// What it does to one of them.
    pub fn change_of(&self, line: LineNumber) -> Option<Change<'_>> {
        self.changes().nth(self.lines().position(|it| it == line)?)
    }

    /// Whether its holds keep others from changing what a later one reads, and from using what that stores.
    pub fn covers(&self, later: &Self) -> bool {
        later.changes().all(|change| {
            let held = self.change_of(change.line).map(|held| (held.read | held.stored, held.stored));
            held.is_some_and(|(readable, writable)| {
                (readable.contains(change.read) || planted("unheld-read")) && writable.contains(change.stored)
            }) && change.counters.iter().all(|counter| counter.addend == 0 && counter.bound.is_none())
        })
    }

    /// What it does to each.
    #[inline]
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let (mut values, mut counters) = (self.values.as_chunks().0, &self.counters[..]);
        self.lines.iter().map_while(move |&Entry { line, read, stored, counters: count }| {
            let (seen, new) = (values.split_off(..read.len())?, values.split_off(..stored.len())?);
            Some(Change { line, read, stored, seen, new, counters: counters.split_off(..count.into())? })
        })
    }
}

impl Change<'_> {
    /// The words of the counters that it changes.
    #[inline]
    pub fn added(&self) -> Words {
        self.counters.iter().filter(|it| it.addend != 0).fold(Words::NONE, |words, it| words | it.words)
    }

    /// Whether it changes its line.
    #[inline]
    pub fn writes(&self) -> bool {
        !(self.stored | self.added()).is_empty()
    }

    /// Whether the chunk would have done the same on a line with this content.
    #[inline]
    pub fn holds_for(&self, line: &LineWords) -> bool {
        self.read.positions().zip(self.seen).all(|(word, &seen)| line[word] == u32::from_le_bytes(seen))
            && self.counters.iter().all(|counter| counter.allows(line, (0, 0)))
    }

    /// Makes its stores and additions.
    pub fn apply(&self, line: &mut LineWords) {
        self.stored.positions().zip(self.new).for_each(|(word, &new)| line[word] = u32::from_le_bytes(new));
        for &Counter { words, addend, .. } in self.counters {
            let sum = value_of(words, line).wrapping_add_signed(addend);
            words.positions().zip([sum, sum >> u32::BITS]).for_each(|(word, half)| line[word] = half as u32);
        }
    }
}

impl Counter {
    /// Whether its bound is kept in a line to which others may yet add any sum from `least` to `most`.
    pub(crate) fn allows(&self, line: &LineWords, (least, most): (i128, i128)) -> bool {
        self.bound.is_none_or(|(seen, slack)| {
            let drift = i128::from(distance(self.words, seen, value_of(self.words, line)));
            drift + least >= slack.0.into() && drift + most <= slack.1.into()
        })
    }
}

fn value_of(words: Words, line: &[u32; LINE_WORDS]) -> u64 {
    words.positions().zip([0, u32::BITS]).map(|(word, shift)| u64::from(line[word]) << shift).sum()
}

/// What must be added to get from one value of a counter to another.
fn distance(words: Words, from: u64, to: u64) -> i64 {
    let difference = to.wrapping_sub(from);
    if words.len() == 1 { (difference as i32).into() } else { difference as i64 }
}
