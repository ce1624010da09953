//! The kernel's symbols, by virtual and by physical address.

use std::fs;
use std::path::Path;

use spanvm_board::layout::KERNEL_BASE;

use crate::Place;
use crate::elf::{Elf, Segment};
use crate::table::{Table, UNKNOWN_SIZE};

pub(crate) const NAME: &str = "kernel";

pub(crate) struct Kernel(Option<Elf>);

impl Kernel {
    pub fn load(path: &Path) -> Self {
        let from_map = || parse_map(&fs::read_to_string(path.with_file_name("System.map")).ok()?);
        Self(fs::read(path).ok().and_then(|bytes| Elf::parse(&bytes)).or_else(from_map))
    }

    pub fn place(&self, address: u64) -> Option<Place> {
        self.0.as_ref().filter(|elf| elf.contains(address)).map(|elf| elf.table.place(NAME, address))
    }

    pub fn place_physical(&self, address: u64) -> Option<Place> {
        self.place(self.0.as_ref()?.segments.iter().find_map(
            |Segment { addresses, physical_address, .. }| {
                let offset = address.checked_sub(*physical_address)?;
                addresses.start.checked_add(offset).filter(|address| addresses.contains(address))
            },
        )?)
    }
}

/// Each line is an address, a letter and a name. An `Image` is one segment, from `_start` to `_end`.
fn parse_map(map: &str) -> Option<Elf> {
    let (mut table, mut start, mut end) = (Table::default(), None, None);
    for line in map.lines() {
        let [address, _, name] = line.split(' ').collect::<Vec<_>>()[..] else { continue };
        let address = u64::from_str_radix(address, 16).ok()?;
        table.insert(address, UNKNOWN_SIZE, Some(name));
        match name {
            "_start" => start = Some(address),
            "_end" => end = Some(address),
            _ => {}
        }
    }
    let image =
        Segment { addresses: start?..end?, physical_address: KERNEL_BASE, in_file: 0..0, is_code: true };
    Some(Elf { segments: vec![image], table })
}
