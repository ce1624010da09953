//! A walk over the parts of a copy that have data, for a fill or a scrub.

use std::io;

use crate::keeper::Keeper;
use crate::sparse::CHUNK_BYTES;
use crate::{Span, Storage};

#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    disk: usize,
    offset: u64,
}

impl Cursor {
    /// The next chunk that has data, unless the last disk has been passed.
    pub fn next_chunk(&mut self, copy: &mut Keeper<impl Storage>) -> io::Result<Option<Span>> {
        while let Some(end) = copy.catalog()?.disks.get(self.disk).map(|disk| disk.bytes) {
            match copy.storage.next_data(self.disk, self.offset)?.filter(|&offset| offset < end) {
                Some(offset) => {
                    return Ok(Some(Span { disk: self.disk, offset, bytes: CHUNK_BYTES.min(end - offset) }));
                }
                None => *self = Self { disk: self.disk + 1, offset: 0 },
            }
        }
        Ok(None)
    }

    /// Moves to the end of a span.
    pub fn pass(&mut self, span: Span) {
        *self = Self { disk: span.disk, offset: span.offset + span.bytes };
    }
}
