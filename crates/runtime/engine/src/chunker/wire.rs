//! What a vCPU's chunks and the homes of far pages say to each other.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use spanvm_chunks::{Proposal, plain};
use spanvm_memory::LineBytes;
use spanvm_units::{Access, LineNumber};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Each line with what the vCPU is likely to do to it.
    Peek(#[serde(with = "wanted_lines")] Vec<(LineNumber, Access)>),
    Prepare(Arc<Proposal>),
    Commit {
        keeps_holds: bool,
    },
    /// A later chunk has committed under those holds.
    Store(Arc<Proposal>),
    /// Ends the holds, whether their chunk has committed or not.
    Release,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Peeked(Lines),
    Yes,
    /// With the lines that are not as the chunk saw them, unless they have changed back.
    Stale(Lines),
    Busy,
    /// What made the home busy has gone.
    Ready,
}

/// Some lines, with their content.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lines(#[serde(with = "plain")] Vec<Line>);

#[derive(Clone, Copy, Debug, Pod, Zeroable, Deserialize)]
#[repr(C)]
struct Line {
    number: u64,
    #[serde(with = "serde_bytes")]
    content: LineBytes,
}

impl Lines {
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
    use spanvm_chunks::plain;
    use spanvm_units::{Access, LineNumber};

    pub fn serialize<S: Serializer>(lines: &[(LineNumber, Access)], to: S) -> Result<S::Ok, S::Error> {
        let pack = |&(line, access): &(LineNumber, Access)| line.0 << 1 | u64::from(access == Access::Write);
        plain::serialize(&Vec::from_iter(lines.iter().map(pack)), to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<(LineNumber, Access)>, D::Error> {
        let unpack = |it: u64| (LineNumber(it >> 1), if it & 1 == 0 { Access::Read } else { Access::Write });
        Ok(plain::deserialize(from)?.into_iter().map(unpack).collect())
    }
}
