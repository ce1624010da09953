//! Staging and committing are done in pieces, since a shard is locked meanwhile and its worker hears nothing.

/// What finding a page costs, in bytes that could be gone through meanwhile.
const PAGE_OVERHEAD_BYTES: usize = 512;

/// A bound on the work of one call. The page that crosses it is the last.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    bytes_left: usize,
}

impl Piece {
    /// All that there is to do.
    pub const WHOLE: Self = Self { bytes_left: usize::MAX };

    /// As much as it takes to go through so many bytes of pages or deltas, and at least one page.
    pub fn of_bytes(bytes: usize) -> Self {
        Self { bytes_left: bytes.max(1) }
    }

    pub(crate) fn is_done(self) -> bool {
        self.bytes_left == 0
    }

    /// A page has taken so many bytes.
    pub(crate) fn count(&mut self, bytes: usize) {
        self.bytes_left = self.bytes_left.saturating_sub(bytes + PAGE_OVERHEAD_BYTES);
    }
}
