//! What a vCPU's chunks and the homes of far pages say to each other.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use spanvm_units::{Access, LINE_BYTES, LineNumber};

use crate::{Proposal, plain};

type LineBytes = [u8; LINE_BYTES];

/// From a vCPU to a home.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ask {
    /// Each line with what the vCPU is likely to do to it.
    Peek(#[serde(with = "wanted_lines")] Vec<(LineNumber, Access)>),
    /// Asks for a vote.
    Prepare(Arc<Proposal>),
    /// Every home has said yes.
    Commit {
        /// Whether the holds last until a `Release`.
        keeps_holds: bool,
    },
    /// A later chunk has committed under those holds.
    Store(Arc<Proposal>),
    /// Ends the holds, whether their chunk has committed or not.
    Release,
}

/// From a home to a vCPU.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The lines that were asked for.
    Peeked(Lines),
    /// The proposal's words are held.
    Yes,
    /// With the lines that are not as the chunk saw them, unless they have changed back.
    Stale(Lines),
    /// Something is in the proposal's way.
    Busy,
    /// What made the home busy has gone.
    Ready,
}

/// Some lines, with their content.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lines(#[serde(with = "plain")] Vec<Line>);

#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
struct Line {
    number: u64,
    #[serde(with = "serde_bytes")]
    content: LineBytes,
}

impl Lines {
    /// Each, in the order in which they were asked for.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (LineNumber, &LineBytes)> + Clone {
        self.0.iter().map(|line| (LineNumber(line.number), &line.content))
    }
}

impl FromIterator<(LineNumber, LineBytes)> for Lines {
    fn from_iter<I: IntoIterator<Item = (LineNumber, LineBytes)>>(lines: I) -> Self {
        Self(lines.into_iter().map(|(LineNumber(number), content)| Line { number, content }).collect())
    }
}

/// Each line is one number, whose lowest bit is set for writing.
mod wanted_lines {
    use serde::{Deserializer, Serializer};
    use spanvm_units::{Access, LineNumber};

    use crate::plain;

    pub fn serialize<S: Serializer>(lines: &[(LineNumber, Access)], to: S) -> Result<S::Ok, S::Error> {
        let pack = |&(line, access): &(LineNumber, Access)| line.0 << 1 | u64::from(access == Access::Write);
        plain::serialize(&Vec::from_iter(lines.iter().map(pack)), to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<(LineNumber, Access)>, D::Error> {
        let unpack = |it: u64| (LineNumber(it >> 1), if it & 1 == 0 { Access::Read } else { Access::Write });
        Ok(plain::deserialize(from)?.into_iter().map(unpack).collect())
    }
}
