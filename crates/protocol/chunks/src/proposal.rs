//! What a chunk has done to the lines of one home.
//!
//! A word that ends as it began is only read, which elides a lock. A word that was only added to is a [`Counter`], and
//! chunks that add to the same one do not conflict.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use spanvm_planted::planted;
use spanvm_units::{Access, Footprint, LINE_BYTES, LineNumber, PAGE_LINES, PageNumber, Words};

use crate::LineWords;
use crate::holds::Hold;

/// A chunk's changes at one home. Each line is in it once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    #[serde(with = "crate::plain")]
    lines: Vec<Entry>,
    /// For each line, the words that were read, then those that are stored, and then what is added to others.
    #[serde(with = "crate::plain")]
    values: Vec<u32>,
    /// In the order of their lines.
    bounds: Vec<Bound>,
}

/// The masks are those of a [`Hold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable, Deserialize)]
#[repr(C)]
struct Entry {
    page: u32,
    first_value: u32,
    read: u16,
    stored: u16,
    counted: u16,
    added: u16,
    wide: u16,
    line_in_page: u8,
    bounds: u8,
}

/// What a chunk has assumed of a counter that it looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Bound {
    /// The position of its line in the proposal.
    position: u32,
    words: Words,
    seen: u64,
    slack: Slack,
}

/// One line of a [`Proposal`].
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    proposal: &'a Proposal,
    entry: &'a Entry,
    position: u32,
}

/// An aligned integer of one or two words, whose exact value made no difference to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// An empty one, with room for about so many lines.
    pub fn with_capacity(lines: usize) -> Self {
        Self { lines: Vec::with_capacity(lines), values: Vec::with_capacity(4 * lines), bounds: Vec::new() }
    }

    /// Adds a line that a chunk has used, as it was `seen` and as it is `now`. `slack_of` says what the chunk has assumed
    /// of a counter, if anything.
    #[inline]
    pub fn push(
        &mut self,
        line: LineNumber,
        Footprint { read, stored, added: [narrow, wide] }: Footprint,
        [seen, now]: [&LineWords; 2],
        slack_of: impl Fn(Words) -> Option<Slack>,
    ) {
        let mixed = (narrow | wide) & (read | stored) | narrow & wide;
        let exact = mixed | mixed.whole_pairs() & wide;
        let (read, stored) = (read | exact, stored | exact);
        let stored = if stored.is_empty() { stored } else { stored - (read - Words::differing(seen, now)) };
        let (first_value, first_bound) = (self.values.len() as u32, self.bounds.len());
        read.positions().for_each(|word| self.values.push(seen[word]));
        stored.positions().for_each(|word| self.values.push(now[word]));

        let (counted, wide, mut added) = ((narrow | wide) - exact, wide - exact, Words::NONE);
        for words in integers(counted, wide) {
            let [seen, now] = [seen, now].map(|line| value_of(words, line));
            if seen != now {
                added = added | words;
                self.values
                    .extend(words.positions().zip(halves(now.wrapping_sub(seen))).map(|(_, half)| half));
            }
            let position = self.lines.len() as u32;
            self.bounds.extend(slack_of(words).map(|slack| Bound { position, words, seen, slack }));
        }
        self.lines.push(Entry {
            page: line.page().0,
            first_value,
            read: read.0,
            stored: stored.0,
            counted: counted.0,
            added: added.0,
            wide: wide.0,
            line_in_page: (line.offset() / LINE_BYTES) as u8,
            bounds: (self.bounds.len() - first_bound) as u8,
        });
    }

    /// Whether its parts agree. One that a peer has sent must pass this before anything else is done with it.
    pub fn is_well_formed(&self) -> bool {
        let (mut values, mut bounds) = (0, &self.bounds[..]);
        let are_lines_sound = self.changes().all(|change @ Change { entry, position, .. }| {
            let Hold { read, stored, counted, added, wide } = change.hold();
            let is_counter =
                |it: &Bound| it.position == position && integers(counted, wide).any(|of| of == it.words);
            let first_value = values;
            values += (u64::from(read.0) | u64::from(stored.0) << 16 | u64::from(added.0) << 32).count_ones()
                as usize;
            first_value == entry.first_value as usize
                && usize::from(entry.line_in_page) < PAGE_LINES
                && (counted & (read | stored)).is_empty()
                && counted.contains(added | wide.whole_pairs())
                && (wide, added & wide) == (wide.whole_pairs(), (added & wide).whole_pairs())
                && bounds.split_off(..entry.bounds.into()).is_some_and(|own| own.iter().all(is_counter))
        });
        are_lines_sound && values == self.values.len() && bounds.is_empty()
    }

    /// The numbers of its lines.
    pub fn lines(&self) -> impl ExactSizeIterator<Item = LineNumber> + Clone {
        self.changes().map(Change::line)
    }

    /// What it does to each.
    #[inline]
    pub fn changes(&self) -> impl ExactSizeIterator<Item = Change<'_>> + Clone {
        (0..self.lines.len() as u32).map(|position| self.change_at(position))
    }

    /// What it does to the line at a position.
    #[inline]
    pub fn change_at(&self, position: u32) -> Change<'_> {
        Change { proposal: self, entry: &self.lines[position as usize], position }
    }

    /// Whether its holds keep others from changing what a later one reads, and from using what that stores.
    pub fn covers(&self, later: &Self) -> bool {
        later.changes().all(|change| {
            let (held, new) = (self.changes().find(|it| it.line() == change.line()), change.hold());
            held.map(Change::hold).is_some_and(|Hold { read, stored, .. }| {
                ((read | stored).contains(new.read) || planted("unheld-read")) && stored.contains(new.stored)
            }) && new.added.is_empty()
                && !change.has_bounds()
        })
    }
}

impl<'a> Change<'a> {
    /// The line.
    #[inline]
    pub fn line(self) -> LineNumber {
        LineNumber(u64::from(self.entry.page) * PAGE_LINES as u64 + u64::from(self.entry.line_in_page))
    }

    /// The page of the line.
    #[inline]
    pub fn page(self) -> PageNumber {
        PageNumber(self.entry.page)
    }

    /// Where it is in its proposal.
    pub fn position(self) -> u32 {
        self.position
    }

    /// Whether it changes its line.
    #[inline]
    pub fn writes(self) -> bool {
        self.entry.stored | self.entry.added != 0
    }

    /// What it needs of its page.
    #[inline]
    pub fn access(self) -> Access {
        if self.writes() { Access::Write } else { Access::Read }
    }

    /// Whether the chunk would have done the same on a line with this content.
    #[inline]
    pub fn holds_for(self, line: &LineWords) -> bool {
        Words(self.entry.read).positions().zip(self.values()).all(|(word, &seen)| line[word] == seen)
            && (!self.has_bounds() || self.counters().all(|counter| counter.allows(line, (0, 0))))
    }

    /// Makes its stores and additions.
    #[inline]
    pub fn apply(self, line: &mut LineWords) {
        let Hold { read, stored, added, wide, .. } = self.hold();
        let mut values = self.values()[read.len()..].iter();
        stored.positions().zip(&mut values).for_each(|(word, &new)| line[word] = new);
        for words in integers(added, wide) {
            let sum = value_of(words, line).wrapping_add(take_addend(words, &mut values));
            words.positions().zip(halves(sum)).for_each(|(word, half)| line[word] = half);
        }
    }

    /// Its counters, which have none of the words that it reads or stores.
    pub fn counters(self) -> impl Iterator<Item = Counter> + 'a {
        let Hold { read, stored, counted, added, wide } = self.hold();
        let mut values = self.values()[read.len() + stored.len()..].iter();
        let first_bound = self.proposal.bounds.partition_point(|bound| bound.position < self.position);
        let bounds = &self.proposal.bounds[first_bound..][..self.entry.bounds.into()];
        integers(counted, wide).map(move |words| Counter {
            words,
            addend: if added.contains(words) {
                distance(words, 0, take_addend(words, &mut values))
            } else {
                0
            },
            bound: bounds.iter().find(|bound| bound.words == words).map(|bound| (bound.seen, bound.slack)),
        })
    }

    #[inline]
    pub(crate) fn has_bounds(self) -> bool {
        self.entry.bounds > 0
    }

    #[inline]
    pub(crate) fn hold(self) -> Hold {
        let Entry { read, stored, counted, added, wide, .. } = *self.entry;
        let [read, stored, counted, added, wide] = [read, stored, counted, added, wide].map(Words);
        Hold { read, stored, counted, added, wide }
    }

    /// Its own, and those of the lines after it.
    #[inline]
    fn values(self) -> &'a [u32] {
        &self.proposal.values[self.entry.first_value as usize..]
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

/// The integers that some words make up, in order. Those that are `wide` go in pairs.
#[inline]
fn integers(mut words: Words, wide: Words) -> impl Iterator<Item = Words> {
    std::iter::from_fn(move || {
        let first = Words(words.0 & words.0.wrapping_neg());
        let integer = if wide.contains(first) { first.whole_pairs() } else { first };
        words = words - integer;
        (!integer.is_empty()).then_some(integer)
    })
}

#[inline]
fn halves(value: u64) -> [u32; 2] {
    [value as u32, (value >> u32::BITS) as u32]
}

#[inline]
fn join(halves: impl Iterator<Item = u32>) -> u64 {
    halves.zip([0, u32::BITS]).map(|(half, shift)| u64::from(half) << shift).sum()
}

#[inline]
fn value_of(words: Words, line: &LineWords) -> u64 {
    join(words.positions().map(|word| line[word]))
}

#[inline]
fn take_addend<'a>(words: Words, values: &mut impl Iterator<Item = &'a u32>) -> u64 {
    join(words.positions().zip(values).map(|(_, &half)| half))
}

/// What must be added to get from one value of a counter to another.
fn distance(words: Words, from: u64, to: u64) -> i64 {
    let difference = to.wrapping_sub(from);
    if words.len() == 1 { (difference as i32).into() } else { difference as i64 }
}
