//! A delta: the XOR of two versions of a page, with only the 64-byte lines that differ.

use serde::{Deserialize, Serialize};
use spanvm_memory::{Frame, PageBytes};
use spanvm_units::PAGE_BYTES;

use crate::Violation;

const LINE_BYTES: usize = 64;
type Line = [u8; LINE_BYTES];

/// The difference between two versions of a page.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delta {
    /// One bit for each line in `bytes`.
    lines: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Delta {
    /// The difference between two frames that nothing is writing. A missing frame is zero.
    pub fn between(old: Option<Frame>, new: Option<Frame>) -> Self {
        let mut difference = content(old);
        xor(&mut difference, &content(new));
        let changed = |(_, line): &(usize, &Line)| line.iter().fold(0, |any, byte| any | byte) != 0;
        let all = difference.as_chunks::<LINE_BYTES>().0;
        let lines =
            all.iter().enumerate().filter(changed).fold(0u64, |lines, (number, _)| lines | 1 << number);
        let mut bytes = Vec::with_capacity(lines.count_ones() as usize * LINE_BYTES);
        numbers(lines).for_each(|number| bytes.extend_from_slice(&all[number]));
        Self { lines, bytes }
    }

    /// A frame's whole content: its difference from zero.
    pub fn of(frame: Option<Frame>) -> Self {
        Self::between(None, frame)
    }

    /// Whether the versions are the same.
    pub fn is_empty(&self) -> bool {
        self.lines == 0
    }

    /// Checks a delta that came from a peer.
    pub fn check(&self) -> Result<(), Violation> {
        let sound = self.bytes.len() == self.lines.count_ones() as usize * LINE_BYTES;
        sound.then_some(()).ok_or(Violation::MalformedDelta)
    }

    /// XORs the delta into a frame that nothing else is using.
    pub fn apply(&self, frame: Frame) {
        for (number, change) in numbers(self.lines).zip(self.bytes.as_chunks::<LINE_BYTES>().0) {
            let mut line = [0; LINE_BYTES];
            frame.read(number * LINE_BYTES, &mut line);
            xor(&mut line, change);
            frame.write(number * LINE_BYTES, &line);
        }
    }
}

/// XORs one frame into another. Nothing else may be using them.
pub(crate) fn xor_frames(into: Frame, from: Frame) {
    let mut sum = into.to_bytes();
    xor(&mut sum, &from.to_bytes());
    into.write(0, &sum);
}

fn content(frame: Option<Frame>) -> PageBytes {
    frame.map_or([0; PAGE_BYTES], Frame::to_bytes)
}

fn xor<const N: usize>(into: &mut [u8; N], from: &[u8; N]) {
    into.iter_mut().zip(from).for_each(|(into, from)| *into ^= from);
}

fn numbers(lines: u64) -> impl Iterator<Item = usize> {
    (0..PAGE_BYTES / LINE_BYTES).filter(move |number| lines >> number & 1 == 1)
}
