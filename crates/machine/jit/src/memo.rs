//! The memo: the lines that translated code has found last, by their virtual addresses.
//!
//! An item says which of its line's bytes are *covered*: an access to them has passed every check, and has left its marks and
//! its footprint. Another would only do the same, and so goes ahead at once. That holds until a translation changes or the
//! cache takes something away, and neither happens while translated code runs.

use std::mem::{MaybeUninit, offset_of};

use spanvm_cpu::assist::Leaves;
use spanvm_units::LINE_BYTES;

use crate::context::at;

/// A line's item is chosen by the low bits of its number.
pub(crate) const ITEMS: usize = 128;
const LINE: u64 = LINE_BYTES as u64;

/// Each array has the items for loads, and then those for anything that writes.
#[repr(C)]
pub(crate) struct Memo {
    /// The line's virtual address. An empty item has one that belongs in another.
    keys: [[u64; ITEMS]; 2],
    /// A bit for each byte.
    covered: [[MaybeUninit<u64>; ITEMS]; 2],
    /// What turns a virtual address into the host's.
    addends: [[MaybeUninit<u64>; ITEMS]; 2],
    /// The host address of the line's record in the cache. A runahead's items cover all, and have none.
    records: [[MaybeUninit<u64>; ITEMS]; 2],
    /// The revisions of the leaves and of the cache that the items come from, and the checks that they have passed.
    made_by: (u64, u64, [[u32; 2]; 2]),
}

/// Where the arrays for one access are, from the host register that points into the context.
pub(crate) struct Places {
    pub keys: i32,
    pub covered: i32,
    pub addends: i32,
    pub records: i32,
}

impl Default for Memo {
    #[inline(always)]
    fn default() -> Self {
        let mut keys = [[0; ITEMS]; 2];
        keys.iter_mut().for_each(|keys| keys[0] = LINE);
        let unset = [[MaybeUninit::uninit(); ITEMS]; 2];
        Self { keys, covered: unset, addends: unset, records: unset, made_by: Default::default() }
    }
}

impl Memo {
    pub fn places(writes: bool) -> Places {
        let place = |array| at::MEMO + (array + usize::from(writes) * size_of::<[u64; ITEMS]>()) as i32;
        Places {
            keys: place(offset_of!(Self, keys)),
            covered: place(offset_of!(Self, covered)),
            addends: place(offset_of!(Self, addends)),
            records: place(offset_of!(Self, records)),
        }
    }

    pub fn forget(&mut self) {
        self.keys.as_flattened_mut().fill(0);
        self.keys.iter_mut().for_each(|keys| keys[0] = LINE);
    }

    /// Forgets all, unless the leaves and the cache are as they were.
    #[inline]
    pub fn keep_if_made_by(&mut self, leaves: &Leaves, cache_revision: u64) {
        let now = (leaves.arrays.revision, cache_revision, leaves.checks);
        if std::mem::replace(&mut self.made_by, now) != now {
            self.forget();
        }
    }

    /// A runahead has the byte of a virtual address at one of the host's.
    #[inline]
    pub fn keep_for_runahead(&mut self, address: u64, at: usize, is_writable: bool) {
        let item = (address / LINE) as usize % ITEMS;
        for access in 0..=usize::from(is_writable) {
            self.keys[access][item] = address & !(LINE - 1);
            self.covered[access][item].write(u64::MAX);
            self.addends[access][item].write((at as u64).wrapping_sub(address));
        }
    }
}
