//! What a vCPU's chunks and the homes of far pages say to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spanvm_chunks::Proposal;
use spanvm_memory::LineBytes;
use spanvm_units::{Access, LineNumber};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Each line with what the vCPU is likely to do to it.
    Peek(Vec<(LineNumber, Access)>),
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
    /// With the lines that are not as the chunk saw them.
    Stale(Lines),
    Busy,
    /// What made the home busy has gone.
    Ready,
}

/// Some lines, with their content.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lines {
    numbers: Vec<LineNumber>,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

impl Lines {
    pub fn blank(numbers: Vec<LineNumber>) -> Self {
        Self { content: vec![0; numbers.len() * size_of::<LineBytes>()], numbers }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (LineNumber, &mut LineBytes)> {
        self.numbers.iter().copied().zip(self.content.as_chunks_mut().0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LineNumber, &LineBytes)> + Clone {
        self.numbers.iter().copied().zip(self.content.as_chunks().0)
    }
}

impl FromIterator<(LineNumber, LineBytes)> for Lines {
    fn from_iter<I: IntoIterator<Item = (LineNumber, LineBytes)>>(lines: I) -> Self {
        let (numbers, content): (Vec<_>, Vec<_>) = lines.into_iter().unzip();
        Self { numbers, content: content.into_flattened() }
    }
}
