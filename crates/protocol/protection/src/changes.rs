//! Many pages' deltas in one message, since most are far smaller than a message's own cost.
//!
//! This file is part of the wire format: see `make protocol`.

use serde::{Deserialize, Serialize};
use spanvm_units::{PageNumber, StripeId};

use crate::{Delta, Violation, delta};

/// A lane's other traffic never waits behind much more than this.
const FULL_BYTES: usize = 32 << 10;

/// Records of a stripe, a page of one of its slabs, a length, and that page's delta. All are of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Changes(#[serde(with = "serde_bytes")] Vec<u8>);

type Record<'a> = (StripeId, PageNumber, &'a [u8]);

impl Changes {
    pub(crate) fn push(&mut self, stripe: StripeId, page: PageNumber, delta: &Delta) {
        self.0
            .extend_from_slice([stripe.0, page.0, delta.0.len() as u32].map(u32::to_le_bytes).as_flattened());
        self.0.extend_from_slice(&delta.0);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// Visits each record that a peer has sent, once it is checked.
    pub(crate) fn try_for_each(
        &self,
        mut visit: impl FnMut(Record) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let record @ (.., delta) = split_record(&mut rest).ok_or(Violation::MalformedDelta)?;
            delta::check(delta)?;
            visit(record)?;
        }
        Ok(())
    }
}

fn split_record<'a>(rest: &mut &'a [u8]) -> Option<Record<'a>> {
    let mut number = || rest.split_off(..4)?.try_into().ok().map(u32::from_le_bytes);
    let (stripe, page, length) = (number()?, number()?, number()?);
    Some((StripeId(stripe), PageNumber(page), rest.split_off(..length as usize)?))
}
