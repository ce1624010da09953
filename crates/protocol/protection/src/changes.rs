//! Many pages' deltas in one message, since most are far smaller than a message's own cost.
//!
//! This file is part of the wire format: see `make protocol`.

use serde::{Deserialize, Serialize};
use spanvm_memory::Frame;
use spanvm_units::{PAGE_BYTES, PageNumber};

use crate::scratch::Scratch;
use crate::{Delta, Violation, delta};

/// Records of a page, a length, and that page's delta. All are of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Changes(#[serde(with = "serde_bytes")] pub(crate) Vec<u8>);

impl Changes {
    pub(crate) fn with_room_for(pages: usize) -> Self {
        Self(Vec::with_capacity(pages * (PAGE_BYTES + PAGE_BYTES / 32)))
    }

    /// Adds a frame's difference from zero.
    pub(crate) fn push_frame(&mut self, page: PageNumber, frame: Frame) {
        Scratch::with(|Scratch { sum, .. }| {
            sum.compare(None, Some(frame));
            self.push(page, sum);
        });
    }

    /// Adds a frame verbatim, unless much of it is zero. Says whether it did.
    pub(crate) fn push_if_full(&mut self, page: PageNumber, frame: Frame) -> bool {
        let content = frame.to_bytes();
        let is_full = delta::is_best_verbatim(&content);
        if is_full {
            self.push_record(page, [&delta::VERBATIM, &content]);
        }
        is_full
    }

    pub(crate) fn push(&mut self, page: PageNumber, delta: &Delta) {
        self.push_record(page, [&delta.0]);
    }

    fn push_record<const PARTS: usize>(&mut self, page: PageNumber, parts: [&[u8]; PARTS]) {
        let length = parts.iter().map(|part| part.len() as u32).sum();
        self.0.extend_from_slice([page.0, length].map(u32::to_le_bytes).as_flattened());
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
    }

    /// Checks records that came from a peer.
    pub(crate) fn check(&self) -> Result<(), Violation> {
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            delta::check(split_record(&mut rest).ok_or(Violation::MalformedDelta)?.1)?;
        }
        Ok(())
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = (PageNumber, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || split_record(&mut rest))
    }
}

fn split_record<'a>(rest: &mut &'a [u8]) -> Option<(PageNumber, &'a [u8])> {
    let mut number = || rest.split_off(..4)?.try_into().ok().map(u32::from_le_bytes);
    let (page, length) = (number()?, number()?);
    Some((PageNumber(page), rest.split_off(..length as usize)?))
}
