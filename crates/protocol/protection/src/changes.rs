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

    pub(crate) fn push(&mut self, page: PageNumber, delta: &Delta) {
        self.0.extend_from_slice([page.0, delta.0.len() as u32].map(u32::to_le_bytes).as_flattened());
        self.0.extend_from_slice(&delta.0);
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
