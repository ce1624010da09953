//! User programs and libraries, found by the content of their pages of code.

use rustc_hash::FxHashMap;
use spanvm_profile::{Code, CodePage};
use spanvm_units::PAGE_BYTES;

use crate::elf::{Elf, Segment};
use crate::{Place, Sources, files};

const PAGE: u64 = PAGE_BYTES as u64;
const MOST_SEEN_PAGES: usize = 1 << 16;
/// What all files together may cost, since one file may have any number of names. Later ones go by their addresses.
const MOST_BYTES: usize = 1 << 30;
const PAGE_ENTRY_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct Programs {
    files: Vec<(String, Elf)>,
    /// For each content, a file and the address that it has there. Of two files, the first found has it.
    pages: FxHashMap<CodePage, (usize, u64)>,
    /// What was last seen in each virtual page.
    seen: FxHashMap<u64, CodePage>,
    spent_bytes: usize,
}

impl Programs {
    pub fn load(sources: &Sources) -> Self {
        let mut programs = Self::default();
        files::for_each_elf(sources, &mut |name, bytes| programs.add(name, bytes));
        programs
    }

    fn add(&mut self, name: &str, bytes: &[u8]) {
        if self.spent_bytes + self.pages.len() * PAGE_ENTRY_BYTES > MOST_BYTES {
            return;
        }
        let Some(elf) = Elf::parse(bytes) else { return };
        self.spent_bytes += elf.table.spent_bytes() + size_of_val(&elf.segments[..]);
        for Segment { addresses, in_file, .. } in elf.segments.iter().filter(|segment| segment.is_code) {
            let offsets = in_file.start / PAGE * PAGE..in_file.end.min(bytes.len() as u64);
            for offset in offsets.step_by(PAGE_BYTES) {
                let address = addresses.start.wrapping_add(offset).wrapping_sub(in_file.start);
                self.pages.entry(as_mapped(&bytes[offset as usize..])).or_insert((self.files.len(), address));
            }
        }
        self.files.push((name.to_owned(), elf));
    }

    pub fn learn(&mut self, seen: impl Iterator<Item = Code>) {
        if self.seen.len() > MOST_SEEN_PAGES {
            self.seen.clear();
        }
        self.seen.extend(seen.filter_map(|code| Some((code.pc / PAGE, code.page?))));
    }

    /// Where an address is, if it is in the same file as `code`.
    pub fn place(&self, code: Code, address: u64) -> Option<Place> {
        let content = code.page.or_else(|| self.seen.get(&(code.pc / PAGE)).copied())?;
        let &(file, page_address) = self.pages.get(&content)?;
        let (name, elf) = &self.files[file];
        let address = address.wrapping_sub(code.pc / PAGE * PAGE).wrapping_add(page_address);
        elf.contains(address).then(|| elf.table.place(name, address))
    }
}

/// The first page of some bytes. Beyond the end of its file, a mapping is zero.
fn as_mapped(bytes: &[u8]) -> CodePage {
    let (mut page, length) = ([0; PAGE_BYTES], bytes.len().min(PAGE_BYTES));
    page[..length].copy_from_slice(&bytes[..length]);
    CodePage::of(|offset| u64::from_le_bytes(page.as_chunks().0[offset / 8]))
}
