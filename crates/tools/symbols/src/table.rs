//! One file's symbols, in the order of their addresses.

use std::collections::BTreeMap;

use crate::Place;
use crate::names::{plain, printable};

/// A symbol of unknown size reaches to the next.
pub(crate) const UNKNOWN_SIZE: u64 = u64::MAX;

/// What one file's symbols may cost. A small file can give one long name to any number of them.
const MOST_BYTES: usize = 128 << 20;
/// What an entry costs beside its name.
const ENTRY_BYTES: usize = 96;

#[derive(Default)]
pub(crate) struct Table {
    entries: BTreeMap<u64, Entry>,
    /// The cost of all that it was offered, kept or not.
    spent_bytes: usize,
}

struct Entry {
    bytes: u64,
    name: Option<String>,
}

impl Table {
    /// Of several names for one address, the plainest stays: `malloc`, and not `__libc_malloc`.
    pub fn insert(&mut self, address: u64, bytes: u64, name: Option<&str>) {
        self.spend(name.map_or(0, str::len));
        if self.is_full() {
            return;
        }
        let plainness = |name: &str| (name.starts_with('_'), name.len());
        let old = self.entries.get(&address).and_then(|entry| entry.name.as_deref());
        if old.is_none_or(|old| name.is_some_and(|name| plainness(name) < plainness(old))) {
            self.entries.insert(address, Entry { bytes, name: name.map(str::to_owned) });
        }
    }

    /// Counts an entry with a name of this length.
    pub fn spend(&mut self, name_bytes: usize) {
        self.spent_bytes = self.spent_bytes.saturating_add(ENTRY_BYTES + name_bytes);
    }

    pub fn spent_bytes(&self) -> usize {
        self.spent_bytes
    }

    /// If so, it takes no more, and further addresses go by their numbers.
    pub fn is_full(&self) -> bool {
        self.spent_bytes > MOST_BYTES
    }

    /// The symbol that covers an address, or else the address itself.
    pub fn place(&self, file: &str, address: u64) -> Place {
        let below = self.entries.range(..=address).next_back();
        let (start, name) = match below.filter(|&(start, entry)| address - start < entry.bytes) {
            Some((&start, entry)) => (start, entry.name.as_deref()),
            None => (address, None),
        };
        let symbol = name.map_or_else(|| format!("{start:#x}"), plain);
        Place { file: printable(file), symbol, offset: address - start }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_name_is_not_kept_for_any_number_of_symbols() {
        let (mut table, name) = (Table::default(), "x".repeat(1 << 20));
        (0..300).for_each(|address| table.insert(address, 1, Some(&name)));
        assert!(table.entries.len() * name.len() <= MOST_BYTES);
    }

    #[test]
    fn long_name_is_not_copied_whole_for_each_instruction() {
        let mut table = Table::default();
        table.insert(0, UNKNOWN_SIZE, Some(&"é".repeat(1 << 20)));
        assert_eq!(table.place("file", 4).symbol.chars().count(), 1024);
    }
}
