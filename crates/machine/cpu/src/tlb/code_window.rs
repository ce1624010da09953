//! Windows for code: the pages whose translations a hart may run at once, and its recent jumps into them.
//!
//! As with [data](super::window), a window serves one address space and one privilege, and each row ends no later
//! than its entry in the table. Translated code fills in the *jumps* from the rows, and they end with them.

use spanvm_units::PAGE_BYTES;

use crate::assist::Code;

pub(crate) const JUMPS: usize = 2048;
pub(crate) const ROWS: usize = 1024;
/// Keys that match nothing, since they are even. An item is on the list of filled ones unless it is blank.
const BLANK: u64 = 0;
const HIDDEN: u64 = 2;

/// A row or a jump.
#[derive(Clone, Copy)]
#[repr(C, align(16))]
pub(crate) struct Item {
    /// One more than a virtual address: a page's for a row, and an instruction's for a jump.
    pub key: u64,
    /// The page's [`Code`], or whatever the translator keeps for the instruction.
    pub target: Option<Code>,
}

#[repr(C)]
pub(crate) struct Items {
    /// The jumps, and then the rows, which are chosen by the low bits of the page's number.
    items: [Item; JUMPS + ROWS],
    pub filled_count: u32,
    pub filled: [u16; JUMPS + ROWS],
}

#[derive(Default)]
pub(crate) struct CodeWindow(Option<Box<Items>>);

impl CodeWindow {
    pub fn items(&mut self) -> &mut Items {
        let blank = Item { key: BLANK, target: None };
        self.0.get_or_insert_with(|| Box::new(Items { items: [blank; _], filled_count: 0, filled: [0; _] }))
    }

    #[inline]
    pub fn hit(&self, address: u64) -> Option<Code> {
        let row = self.0.as_ref()?.items[row_of(address)];
        row.target.filter(|_| row.key == page_of(address) + 1)
    }

    pub fn show(&mut self, page: u64, code: Code) {
        let (Items { items, filled_count, filled }, row) = (self.items(), row_of(page));
        if std::mem::replace(&mut items[row], Item { key: page + 1, target: Some(code) }).key == BLANK {
            filled[*filled_count as usize] = row as u16;
            *filled_count += 1;
        }
    }

    pub fn hide(&mut self, page: u64) {
        self.for_each_filled(|item| {
            if page_of(item.key) == page {
                item.key = HIDDEN;
            }
        });
    }

    pub fn clear(&mut self) {
        self.for_each_filled(|item| item.key = BLANK);
        self.0.iter_mut().for_each(|items| items.filled_count = 0);
    }

    fn for_each_filled(&mut self, change: impl Fn(&mut Item)) {
        let Some(Items { items, filled_count, filled }) = self.0.as_deref_mut() else { return };
        filled[..*filled_count as usize].iter().for_each(|&index| change(&mut items[usize::from(index)]));
    }
}

fn row_of(address: u64) -> usize {
    JUMPS + (address / PAGE_BYTES as u64) as usize % ROWS
}

fn page_of(address: u64) -> u64 {
    address & !(PAGE_BYTES as u64 - 1)
}
