//! One file's symbols, in the order of their addresses.

use std::collections::BTreeMap;
use std::fmt;

use cpp_demangle::{DemangleOptions, Symbol};

use crate::Place;

/// A symbol of unknown size reaches to the next.
pub(crate) const UNKNOWN_SIZE: u64 = u64::MAX;

/// What one file's symbols may cost. A small file can give one long name to any number of them.
const MOST_BYTES: usize = 128 << 20;
/// What an entry costs beside its name.
const ENTRY_BYTES: usize = 96;
/// A mangled name refers to its own parts, so its plain form can be exponentially longer.
const MOST_DEMANGLED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Table {
    entries: BTreeMap<u64, Entry>,
    /// The cost of all that it was offered, kept or not.
    spent_bytes: usize,
}

/// A string that refuses to grow beyond [`MOST_DEMANGLED_BYTES`].
struct Bounded(String);

impl fmt::Write for Bounded {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        if self.0.len() + more.len() > MOST_DEMANGLED_BYTES {
            Err(fmt::Error)
        } else {
            self.0.write_str(more)
        }
    }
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
        let symbol = name.map_or_else(|| format!("{start:#x}"), demangled);
        Place { file: printable(file), symbol: printable(&symbol), offset: address - start }
    }
}

/// Without parameters or the arguments of templates, which can fill a screen.
fn demangled(name: &str) -> String {
    let options = DemangleOptions::new().no_params().no_return_type();
    let mut symbol = Bounded(String::new());
    let parsed = name.starts_with("_Z").then(|| Symbol::new(name).ok()).flatten();
    if parsed.is_none_or(|it| it.structured_demangle(&mut symbol, &options).is_err()) {
        return name.to_owned();
    }
    let (mut short, mut depth) = (String::new(), 0usize);
    for character in symbol.0.chars() {
        match character {
            '<' if !short.trim_end_matches('<').ends_with("operator") => depth += 1,
            '>' if depth > 0 => depth -= 1,
            _ if depth == 0 => short.push(character),
            _ => {}
        }
    }
    short
}

/// Names come from files that anyone may have written, and go to a terminal.
fn printable(name: &str) -> String {
    name.replace(char::is_control, "?")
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
    fn name_that_doubles_at_each_step_stays_mangled() {
        let steps: String =
            "123456789ABCDEFGHIJ".chars().map(|last| format!("S0_IS{last}_S{last}_E")).collect();
        let name = format!("_Z1fI1aIiE{steps}Evv");
        assert_eq!(demangled("_Z1fI1aIiES0_IS1_S1_EEvv"), "f");
        assert_eq!(demangled(&name), name);
    }
}
