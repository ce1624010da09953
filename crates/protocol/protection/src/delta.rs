//! A delta: the XOR of two versions of a page, with only the bytes that differ.
//!
//! It is empty, or it is a mask of the 64-byte lines that differ, followed by each of them in one of two forms:
//!
//! ```text
//! sparse   a mask of its words that differ, a mask of bytes for each of those, then those bytes
//! dense    a zero, then all 64 bytes
//! ```
//!
//! So one changed byte takes 11, and a whole page 4,168. Deltas of a page may be applied in any order.
//! A page that is new and full, or that a repair reads, may also go *verbatim*, behind a mask of no lines, which takes no work to make or to check.
//! If all lines differ alike, such a mask may be followed by just one of them, which is *repeated*.
//!
//! This file is part of the wire format: see `make protocol`.

use serde::{Deserialize, Serialize};
use spanvm_memory::{Frame, PageBytes};
use spanvm_units::PAGE_BYTES;

use crate::Violation;
use crate::code::Factor;
use crate::word_log::WordChange;

/// A longer delta would take about a page of a shelf, so a frame is kept in its place.
pub(crate) const LONGEST_KEPT_BYTES: usize = PAGE_BYTES * 7 / 8;

const LINE_BYTES: usize = 64;
const PAGE_LINES: usize = PAGE_BYTES / LINE_BYTES;
const DENSE: u8 = 0;
pub(crate) const VERBATIM: [u8; 8] = [0; 8];
/// A page with more words that are zero is worth the work of leaving them out.
const MOST_VERBATIM_ZEROS: usize = PAGE_BYTES / 8 / 4;
/// The same for bytes, of a change that may go either way.
const MOST_DENSE_ZEROS: usize = PAGE_BYTES / 4;
/// Picking out more bytes than this would save little room, and take long.
const MOST_SPARSE_BYTES: u8 = 24;
const MOST_SINGLY_MULTIPLIED_BYTES: usize = 4;

type Line = [u8; LINE_BYTES];
const ZEROS: Line = [0; LINE_BYTES];

/// The difference between two versions of a page. One that is made again and again keeps its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delta(#[serde(with = "serde_bytes")] pub(crate) Vec<u8>);

impl Delta {
    /// Whether the versions are the same.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks a delta that came from a peer.
    pub fn check(&self) -> Result<(), Violation> {
        check(&self.0)
    }

    /// XORs the delta into a frame that nothing else is using.
    pub fn apply(&self, frame: Frame) {
        apply(&self.0, Factor::ONE, frame);
    }

    /// Becomes the difference between two frames that nothing is writing. A missing frame is zero.
    pub(crate) fn compare(&mut self, old: Option<Frame>, new: Option<Frame>) {
        self.0.clear();
        (0..PAGE_LINES).for_each(|number| self.push(number, &difference(old, number, &line_of(new, number))));
    }

    /// Becomes a frame's difference from zero, verbatim, if no other form would be much shorter. Nothing may be writing it.
    pub(crate) fn take_if_dense(&mut self, frame: Frame) -> bool {
        self.0.resize(VERBATIM.len() + PAGE_BYTES, 0);
        let (mask, page) = self.0.split_at_mut(VERBATIM.len());
        mask.copy_from_slice(&VERBATIM);
        frame.read(0, page);
        is_dense(page) && page[LINE_BYTES..] != page[..PAGE_BYTES - LINE_BYTES]
    }

    /// Becomes the difference between a frame and what is to replace its content.
    pub(crate) fn compare_with_bytes(&mut self, frame: Frame, new: &PageBytes) {
        self.0.clear();
        for (number, new) in new.as_chunks().0.iter().enumerate() {
            self.push(number, &difference(Some(frame), number, new));
        }
    }

    /// Becomes the sum of some changes to the words of one page.
    pub(crate) fn add_up(&mut self, changes: impl Iterator<Item = WordChange>) {
        self.0.clear();
        let mut changes = changes.peekable();
        if changes.peek().is_some() {
            let mut sum = [0; PAGE_BYTES];
            for change in changes {
                sum[change.offset()..].iter_mut().zip(change.xor).for_each(|(byte, xor)| *byte ^= xor);
            }
            sum.as_chunks().0.iter().enumerate().for_each(|(number, line)| self.push(number, line));
        }
    }

    /// Becomes the XOR of two sound deltas.
    pub(crate) fn combine(&mut self, first: &[u8], second: &[u8]) {
        self.0.clear();
        if first.is_empty() || second.is_empty() {
            return self.0.extend_from_slice(if first.is_empty() { second } else { first });
        }
        let mut sources = [Lines::of(first), Lines::of(second)];
        for number in ones(sources[0].numbers | sources[1].numbers) {
            let having = sources.iter_mut().filter(|lines| lines.numbers >> number & 1 == 1);
            let mut sum = ZEROS;
            having.filter_map(Lines::next).for_each(|(_, change)| change.add_to(&mut sum));
            self.push(number, &sum);
        }
    }

    /// Takes the repeated form, if it can.
    pub(crate) fn condense(&mut self) {
        let Some(lines) = self.0.strip_prefix(&[u8::MAX; 8]) else { return };
        let each = lines.len() / PAGE_LINES;
        if lines.len() % PAGE_LINES == 0
            && lines[each..] == lines[..lines.len() - each]
            && let Some((change, [])) = decode(&lines[..each])
        {
            let mut line = ZEROS;
            change.add_to(&mut line);
            self.0.clear();
            self.0.extend_from_slice(&of_repeated(&line));
        }
    }

    /// Adds a line, which must come after all the others.
    #[inline(always)]
    fn push(&mut self, number: usize, change: &Line) {
        if change.as_chunks().0.iter().fold(0, |any, word| any | u64::from_le_bytes(*word)) == 0 {
            return;
        }
        if self.0.is_empty() {
            self.0.extend_from_slice(&0u64.to_le_bytes());
        }
        self.0[number / 8] |= 1 << (number % 8);
        encode(change, &mut self.0);
    }
}

/// The delta of a page whose lines all differ like this.
pub(crate) fn of_repeated(change: &Line) -> [u8; VERBATIM.len() + LINE_BYTES] {
    let mut delta = [0; _];
    delta[VERBATIM.len()..].copy_from_slice(change);
    delta
}

/// As [`Delta::apply`], for a multiple of the bytes of a sound delta.
pub(crate) fn apply(delta: &[u8], factor: Factor, frame: Frame) {
    if let Some(changes) = verbatim(delta) {
        // One copy has many of the frame's lines on their way from RAM at once.
        let mut page = frame.to_bytes();
        let lines = page.as_chunks_mut().0.iter_mut().zip(changes.as_chunks().0);
        lines.for_each(|(line, change)| xor(line, &factor.times(*change)));
        return frame.write(0, &page);
    }
    if let Some(change) = repeated(delta).map(|change| factor.times(*change)) {
        let mut page = frame.to_bytes();
        page.as_chunks_mut().0.iter_mut().for_each(|line| xor(line, &change));
        return frame.write(0, &page);
    }
    for (number, change) in Lines::of(delta) {
        let start = number * LINE_BYTES;
        match change {
            Change::Dense(change) => {
                frame.write(start, &difference(Some(frame), number, &factor.times(*change)))
            }
            // One multiplication of a line takes as long as those of a few bytes.
            Change::Sparse(_, bytes)
                if bytes.len() > MOST_SINGLY_MULTIPLIED_BYTES && factor != Factor::ONE =>
            {
                let mut line = ZEROS;
                change.add_to(&mut line);
                frame.write(start, &difference(Some(frame), number, &factor.times(line)))
            }
            Change::Sparse(mask, bytes) => {
                for (at, &byte) in ones(mask).map(|at| start + at).zip(bytes) {
                    frame.store::<1>(at, frame.load::<1>(at) ^ u64::from(factor.times([byte])[0]));
                }
            }
        }
    }
}

/// Checks that bytes are exactly one delta.
pub(crate) fn check(delta: &[u8]) -> Result<(), Violation> {
    if verbatim(delta).is_some() || repeated(delta).is_some() {
        return Ok(());
    }
    let mut lines = Lines::of(delta);
    while lines.next().is_some() {}
    (lines.numbers == 0 && lines.rest.is_empty()).then_some(()).ok_or(Violation::MalformedDelta)
}

pub(crate) fn is_best_verbatim(page: &[u8]) -> bool {
    page.as_chunks().0.iter().filter(|&&word| u64::from_ne_bytes(word) == 0).count() <= MOST_VERBATIM_ZEROS
}

/// Whether few of a page's bytes are zero.
pub(crate) fn is_dense(page: &[u8]) -> bool {
    // Sums that fit a byte are made many at a time.
    let zeros = |part: &[u8; 128]| usize::from(part.iter().map(|&byte| u8::from(byte == 0)).sum::<u8>());
    page.as_chunks().0.iter().map(zeros).sum::<usize>() <= MOST_DENSE_ZEROS
}

fn verbatim(delta: &[u8]) -> Option<&PageBytes> {
    delta.strip_prefix(&VERBATIM)?.try_into().ok()
}

pub(crate) fn repeated(delta: &[u8]) -> Option<&Line> {
    delta.strip_prefix(&VERBATIM)?.try_into().ok()
}

#[inline(always)]
fn encode(change: &Line, out: &mut Vec<u8>) {
    if change.iter().map(|&byte| u8::from(byte != 0)).sum::<u8>() > MOST_SPARSE_BYTES {
        out.push(DENSE);
        return out.extend_from_slice(change);
    }
    let masks: [u8; 8] = std::array::from_fn(|word| nonzero_bytes(change.as_chunks().0[word]));
    let (mut sparse, mut length) = (ZEROS, 1);
    sparse[0] = nonzero_bytes(masks);
    // Without a branch, since which words differ cannot be predicted.
    for mask in masks {
        sparse[length] = mask;
        length += usize::from(mask != 0);
    }
    for byte in ones(u64::from_le_bytes(masks)) {
        sparse[length] = change[byte];
        length += 1;
    }
    // A copy of a fixed size needs no call.
    let end = out.len() + length;
    out.extend_from_slice(&sparse);
    out.truncate(end);
}

/// How one line differs.
enum Change<'a> {
    Dense(&'a Line),
    /// A bit for each of the bytes.
    Sparse(u64, &'a [u8]),
}

impl Change<'_> {
    fn add_to(&self, line: &mut Line) {
        match *self {
            Self::Dense(change) => xor(line, change),
            Self::Sparse(mask, bytes) => ones(mask).zip(bytes).for_each(|(at, byte)| line[at] ^= byte),
        }
    }
}

/// The lines of a delta, with their numbers. It ends early, and stays where it is, at one that is malformed.
struct Lines<'a> {
    numbers: u64,
    rest: &'a [u8],
    form: Form,
}

#[derive(Clone, Copy)]
enum Form {
    Masked,
    Verbatim,
    Repeated,
}

impl<'a> Lines<'a> {
    fn of(delta: &'a [u8]) -> Self {
        let (numbers, rest, form) = match delta.split_first_chunk() {
            Some((_, rest)) if verbatim(delta).is_some() => (u64::MAX, rest, Form::Verbatim),
            Some((_, rest)) if repeated(delta).is_some() => (u64::MAX, rest, Form::Repeated),
            Some((numbers, rest)) => (u64::from_le_bytes(*numbers), rest, Form::Masked),
            None => (0, delta, Form::Masked),
        };
        Self { numbers, rest, form }
    }
}

impl<'a> Iterator for Lines<'a> {
    type Item = (usize, Change<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let number = ones(self.numbers).next()?;
        let (change, rest) = match self.form {
            Form::Masked => decode(self.rest)?,
            Form::Verbatim => decode_dense(self.rest)?,
            Form::Repeated => (decode_dense(self.rest)?.0, self.rest),
        };
        (self.numbers, self.rest) = (self.numbers & (self.numbers - 1), rest);
        Some((number, change))
    }
}

#[inline(always)]
fn decode(bytes: &[u8]) -> Option<(Change<'_>, &[u8])> {
    let (&words, rest) = bytes.split_first()?;
    if words == DENSE {
        return decode_dense(rest);
    }
    let (mut rest, mut mask) = (rest.iter(), 0);
    for word in ones(words.into()) {
        mask |= u64::from(*rest.next()?) << (8 * word);
    }
    let (bytes, rest) = rest.as_slice().split_at_checked(mask.count_ones() as usize)?;
    Some((Change::Sparse(mask, bytes), rest))
}

#[inline(always)]
fn decode_dense(bytes: &[u8]) -> Option<(Change<'_>, &[u8])> {
    bytes.split_first_chunk().map(|(line, rest)| (Change::Dense(line), rest))
}

#[inline(always)]
fn line_of(frame: Option<Frame>, number: usize) -> Line {
    let mut line = ZEROS;
    frame.inspect(|frame| frame.read(number * LINE_BYTES, &mut line));
    line
}

#[inline(always)]
fn difference(frame: Option<Frame>, number: usize, other: &Line) -> Line {
    let mut line = line_of(frame, number);
    xor(&mut line, other);
    line
}

#[inline(always)]
fn xor(line: &mut Line, other: &Line) {
    for (word, other) in line.as_chunks_mut().0.iter_mut().zip(other.as_chunks().0) {
        *word = (u64::from_ne_bytes(*word) ^ u64::from_ne_bytes(*other)).to_ne_bytes();
    }
}

/// A bit for each byte that is not zero.
#[inline(always)]
fn nonzero_bytes(word: [u8; 8]) -> u8 {
    const LOW_SEVEN: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    /// Moves the top bit of every byte into the top byte.
    const GATHER: u64 = 0x0002_0408_1020_4081;
    let word = u64::from_le_bytes(word);
    let top_bits = (((word & LOW_SEVEN) + LOW_SEVEN) | word) & !LOW_SEVEN;
    (top_bits.wrapping_mul(GATHER) >> 56) as u8
}

/// The positions of a mask's set bits, the lowest first.
#[inline(always)]
fn ones(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(lowest)
    })
}
