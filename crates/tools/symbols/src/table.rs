//! One file's symbols, in the order of their addresses.

use std::collections::BTreeMap;

use cpp_demangle::{DemangleOptions, Symbol};

use crate::Place;

/// A symbol of unknown size reaches to the next.
pub(crate) const UNKNOWN_SIZE: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Table(BTreeMap<u64, Entry>);

struct Entry {
    bytes: u64,
    name: Option<String>,
}

impl Table {
    /// Of several names for one address, the plainest stays: `malloc`, and not `__libc_malloc`.
    pub fn insert(&mut self, address: u64, bytes: u64, name: Option<&str>) {
        let plainness = |name: &str| (name.starts_with('_'), name.len());
        let old = self.0.get(&address).and_then(|entry| entry.name.as_deref());
        if old.is_none_or(|old| name.is_some_and(|name| plainness(name) < plainness(old))) {
            self.0.insert(address, Entry { bytes, name: name.map(str::to_owned) });
        }
    }

    /// The symbol that covers an address, or else the address itself.
    pub fn place(&self, file: &str, address: u64) -> Place {
        let below = self.0.range(..=address).next_back();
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
    let symbol = name.starts_with("_Z").then(|| Symbol::new(name).ok()?.demangle(&options).ok()).flatten();
    let Some(symbol) = symbol else { return name.to_owned() };
    let (mut short, mut depth) = (String::new(), 0usize);
    for character in symbol.chars() {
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
