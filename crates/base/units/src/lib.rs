//! A type for each kind of number that more than one crate speaks of, and the [`View`], which says where
//! everything is.

mod allowances;
mod check;
mod fill;
mod footprint;
mod load;
mod room;
mod tolerance;
mod view;
mod words;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use allowances::{
    MOST_OUTPUT_WINDOW_BYTES, PEEKED_PER_OWNED_LINE, TLB_ENTRIES_PER_CHUNK_ENTRY, compression_table_bytes,
    line_cache_lines, output_window_bytes, translated_code_bytes,
};
pub use check::Violation;
pub use fill::Fill;
pub use footprint::{Footprint, Use};
pub use load::Load;
pub use room::Room;
pub use tolerance::{LOG_PAGES_PER_PARITY_PAGE, MIN_MEMBERS_FOR_TWO_LOSSES, Medium, Tolerance};
pub use view::{Code, DiskNews, Inheritance, Member, Parity, Replica, Resume, Ruling, Shape, Stripe, View};
pub use view::{MAX_STRIPE_WIDTH, MIN_COPIES, MIN_PROTECTED_MEMBERS, REPLICAS};
pub use words::{LINE_WORDS, Rights, WORD_BYTES, Words};

/// The size of a guest page, which is the unit of coherence.
pub const PAGE_BYTES: usize = 4096;
/// The size of a line, which is the part of a page that a node can hold by itself.
pub const LINE_BYTES: usize = 64;
/// How many lines a page has.
pub const PAGE_LINES: usize = PAGE_BYTES / LINE_BYTES;
/// The guest-physical address at which RAM starts.
pub const RAM_BASE: u64 = 0x8000_0000;
/// The most RAM that a guest can have.
pub const MAX_RAM_BYTES: u64 = 8 << 40;
/// The most vCPUs that a guest can have.
pub const MAX_VCPUS: usize = 4096;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl $name {
            /// The number after this one.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// This number as a position in a table.
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A page of guest RAM, counted from [`RAM_BASE`].
    PageNumber(u32)
}
number! {
    /// A line of guest RAM, counted from [`RAM_BASE`].
    LineNumber(u64)
}
number! {
    /// A virtual CPU. The guest sees this number as the hart id.
    VcpuId(u16)
}
number! {
    /// One life of a node process. It is drawn at random when the process starts, and is never zero.
    NodeId(u32)
}
number! {
    /// A run of pages that share a home.
    SlabId(u32)
}
number! {
    /// A group of slabs that share a parity. An id is never used for a second group.
    StripeId(u32)
}
number! {
    /// A view. The first is 1.
    ViewId(u32)
}
number! {
    /// A stretch of the guest's work that commits, or is undone, as a whole. The first is 1.
    Epoch(u64)
}
number! {
    /// The guest's clock, in ticks since it was switched on.
    GuestTime(u64)
}

impl PageNumber {
    /// The page that holds a guest-physical address, unless no guest could have RAM there.
    pub fn containing(address: u64) -> Option<Self> {
        let offset = address.checked_sub(RAM_BASE).filter(|&offset| offset < MAX_RAM_BYTES)?;
        Some(Self((offset / PAGE_BYTES as u64) as u32))
    }

    /// The guest-physical address of the page's first byte.
    pub const fn address(self) -> u64 {
        RAM_BASE + self.0 as u64 * PAGE_BYTES as u64
    }

    /// The line that holds the byte at an offset in the page.
    pub const fn line_at(self, offset: usize) -> LineNumber {
        assert!(offset < PAGE_BYTES);
        LineNumber(self.0 as u64 * PAGE_LINES as u64 + (offset / LINE_BYTES) as u64)
    }

    /// The page's lines, in order.
    pub fn lines(self) -> impl Iterator<Item = LineNumber> {
        (0..PAGE_BYTES).step_by(LINE_BYTES).map(move |offset| self.line_at(offset))
    }
}

impl LineNumber {
    /// The line that holds a guest-physical address, unless no guest could have RAM there.
    pub fn containing(address: u64) -> Option<Self> {
        Some(PageNumber::containing(address)?.line_at(address as usize % PAGE_BYTES))
    }

    /// The page that the line is in.
    pub const fn page(self) -> PageNumber {
        PageNumber((self.0 / PAGE_LINES as u64) as u32)
    }

    /// Where in its page the line starts.
    pub const fn offset(self) -> usize {
        self.0 as usize % PAGE_LINES * LINE_BYTES
    }

    /// The guest-physical address of the line's first byte.
    pub const fn address(self) -> u64 {
        RAM_BASE + self.0 * LINE_BYTES as u64
    }
}

impl GuestTime {
    /// The timebase frequency.
    pub const TICKS_PER_SECOND: u64 = 10_000_000;
    /// The length of a tick.
    pub const NANOS_PER_TICK: u64 = 1_000_000_000 / Self::TICKS_PER_SECOND;
}

/// What may be done with a page. Writing includes reading, and `None < Some(Read) < Some(Write)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Access {
    /// Loads, fetches and page walks.
    Read,
    /// Stores and atomics too.
    Write,
}

/// One of the three ordered streams between two nodes, which never queue behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Interrupts, fences, device registers and membership.
    Urgent,
    /// Coherence.
    Pages,
    /// Checkpoints, parity and disks.
    Bulk,
}

impl Lane {
    /// Every lane, the most urgent first.
    pub const ALL: [Self; 3] = [Self::Urgent, Self::Pages, Self::Bulk];
}
