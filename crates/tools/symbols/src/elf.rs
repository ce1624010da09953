//! What an ELF file says of its code: its segments, its symbols, and where its nameless functions start.
//!
//! Debian's binaries are stripped of all but the symbols that they export. They keep the table for unwinding,
//! which has the start of nearly every function.

use std::ops::Range;

use object::elf::{EM_RISCV, PF_X, PT_GNU_EH_FRAME, PT_LOAD};
use object::read::elf::{ElfFile64, FileHeader, ProgramHeader};
use object::{LittleEndian as Le, Object, ObjectSymbol};

use crate::table::{Table, UNKNOWN_SIZE};

pub(crate) const MAGIC: [u8; 4] = *b"\x7fELF";
/// The start of an `.eh_frame_hdr` as linkers write it (LSB 5.0, section 10.6.2): version 1, and then the
/// encodings of a 32-bit pointer, of a 32-bit count, and of pairs of 32-bit offsets from the header.
const UNWIND_HEADER: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
const UNWIND_TABLE_AT: usize = 12;
/// Linkers write about ten. Each may name the whole file.
const MOST_HEADERS: usize = 64;

pub(crate) struct Elf {
    pub segments: Vec<Segment>,
    pub table: Table,
}

pub(crate) struct Segment {
    pub addresses: Range<u64>,
    pub physical_address: u64,
    pub in_file: Range<u64>,
    pub is_code: bool,
}

impl Elf {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let file =
            ElfFile64::<Le>::parse(bytes).ok().filter(|file| file.elf_header().e_machine(Le) == EM_RISCV)?;
        let mut elf = Self { segments: Vec::new(), table: Table::default() };
        for header in file.elf_program_headers().iter().take(MOST_HEADERS) {
            let (address, offset) = (header.p_vaddr(Le), header.p_offset(Le));
            match header.p_type(Le) {
                PT_LOAD => elf.segments.push(Segment {
                    addresses: address..address.checked_add(header.p_memsz(Le))?,
                    physical_address: header.p_paddr(Le),
                    in_file: offset..offset.checked_add(header.p_filesz(Le))?,
                    is_code: header.p_flags(Le).contains(PF_X),
                }),
                PT_GNU_EH_FRAME => elf.add_unwound(address, header.data(Le, bytes).unwrap_or_default()),
                _ => {}
            }
        }
        for symbol in file.symbols().chain(file.dynamic_symbols()).filter(ObjectSymbol::is_definition) {
            let size = Some(symbol.size()).filter(|&size| size > 0).unwrap_or(UNKNOWN_SIZE);
            // Finding a name's end takes time, whether or not it is of use.
            let Ok(name) = symbol.name_bytes() else { break };
            match str::from_utf8(name).ok().filter(|name| !name.is_empty() && !name.starts_with(['$', '.'])) {
                Some(name) => elf.table.insert(symbol.address(), size, Some(name)),
                None => elf.table.spend(name.len()),
            }
            if elf.table.is_full() {
                break;
            }
        }
        Some(elf)
    }

    pub fn contains(&self, address: u64) -> bool {
        self.segments.iter().any(|segment| segment.addresses.contains(&address))
    }

    fn add_unwound(&mut self, address: u64, header: &[u8]) {
        let pairs = header.get(UNWIND_TABLE_AT..).filter(|_| header.starts_with(&UNWIND_HEADER));
        for &[a, b, c, d, ..] in pairs.unwrap_or_default().as_chunks::<8>().0 {
            if self.table.is_full() {
                return;
            }
            let start = address.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]).into());
            self.table.insert(start, UNKNOWN_SIZE, None);
        }
        // So that the last function does not reach into the data.
        self.table.insert(address, 0, None);
    }
}
