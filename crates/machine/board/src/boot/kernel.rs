//! Kernel files: ELF executables and Linux `Image`s, plain, gzipped or in Linux's EFI wrapper.
//!
//! The file may be anything. Nothing in it decides how much is allocated, beyond a fixed bound.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Read;

use flate2::read::GzDecoder;
use object::LittleEndian as Le;
use object::elf::{ELFCLASS64, ELFDATA2LSB, EM_RISCV, FileHeader64, PT_LOAD, ProgramHeader64};
use object::read::elf::{FileHeader, ProgramHeader};
use spanvm_units::{MAX_RAM_BYTES, RAM_BASE};

use super::{BootError, Segment};
use crate::dma::RamExtent;
use crate::layout::KERNEL_BASE;

const MAX_KERNEL_BYTES: u64 = 512 << 20;
const LARGEST_RAM: RamExtent = RamExtent { bytes: MAX_RAM_BYTES };

const ELF_MAGIC: &[u8] = b"\x7fELF";
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const OTHER_COMPRESSIONS: [(&[u8], &str); 4] =
    [(b"\xfd7zXZ\0", "xz"), (b"\x28\xb5\x2f\xfd", "zstd"), (b"BZh", "bzip2"), (b"\x02\x21\x4c\x18", "lz4")];

/// The header of an `Image` (Linux's `Documentation/arch/riscv/boot-image-header.rst`).
const IMAGE_SIZE_AT: usize = 16;
const IMAGE_MAGIC_AT: usize = 56;
const IMAGE_PE_HEADER_AT: usize = 60;
const IMAGE_MAGIC: [u8; 4] = *b"RSC\x05";
const ARM64_IMAGE_MAGIC: [u8; 4] = *b"ARM\x64";
const X86_IMAGE_MAGIC_AT: usize = 0x202;
const X86_IMAGE_MAGIC: [u8; 4] = *b"HdrS";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    Elf,
    LinuxImage,
}

pub(super) struct Kernel {
    pub format: Format,
    /// In rising order.
    pub segments: Vec<Segment>,
    pub entry: u64,
    /// The end of the RAM that it claims, which takes in its zeroed data.
    pub end: u64,
}

pub(super) fn load(file: &[u8]) -> Result<Kernel, BootError> {
    let file = unpack(file)?;
    if file.starts_with(ELF_MAGIC) {
        return load_elf(&file);
    }
    match (field(&file, IMAGE_MAGIC_AT), field(&file, X86_IMAGE_MAGIC_AT)) {
        (Some(IMAGE_MAGIC), _) => load_image(file.into_owned()),
        (Some(ARM64_IMAGE_MAGIC), _) | (_, Some(X86_IMAGE_MAGIC)) => Err(BootError::WrongArchitecture),
        _ => Err(BootError::UnknownFormat),
    }
}

fn unpack(file: &[u8]) -> Result<Cow<'_, [u8]>, BootError> {
    let file = if file.starts_with(b"MZ\0\0zimg") { zboot_payload(file)? } else { file };
    if let Some((_, name)) = OTHER_COMPRESSIONS.iter().find(|(magic, _)| file.starts_with(magic)) {
        return Err(BootError::UnsupportedCompression((*name).to_owned()));
    }
    let mut unpacked = Cow::Borrowed(file);
    if file.starts_with(GZIP_MAGIC) {
        let mut bytes = Vec::new();
        GzDecoder::new(file).take(MAX_KERNEL_BYTES + 1).read_to_end(&mut bytes).map_err(damaged)?;
        unpacked = Cow::Owned(bytes);
    }
    if unpacked.len() as u64 > MAX_KERNEL_BYTES {
        return Err(BootError::KernelTooLarge { max_bytes: MAX_KERNEL_BYTES });
    }
    Ok(unpacked)
}

/// The compressed `Image` inside a `vmlinuz.efi`.
fn zboot_payload(file: &[u8]) -> Result<&[u8], BootError> {
    let payload = || {
        let (offset, len) = (word(file, 8)?, word(file, 12)?);
        file.get(offset..offset + len)
    };
    payload().ok_or_else(cut_short)
}

fn load_image(image: Vec<u8>) -> Result<Kernel, BootError> {
    if pe_file_bytes(&image).is_none_or(|needed| image.len() < needed) {
        return Err(cut_short());
    }
    let claimed = field(&image, IMAGE_SIZE_AT).map_or(0, u64::from_le_bytes);
    if !LARGEST_RAM.contains(KERNEL_BASE, claimed) {
        return Err(damaged("its header gives an impossible size"));
    }
    let end = KERNEL_BASE + claimed.max(image.len() as u64);
    let segments = vec![Segment { address: KERNEL_BASE, bytes: image }];
    Ok(Kernel { format: Format::LinuxImage, segments, entry: KERNEL_BASE, end })
}

/// How long an `Image` must be. Only one built for EFI says, in the PE header's table of sections.
fn pe_file_bytes(image: &[u8]) -> Option<usize> {
    const SECTION_BYTES: usize = 40;
    if !image.starts_with(b"MZ") {
        return Some(0);
    }
    let half = |at| field(image, at).map(|bytes| usize::from(u16::from_le_bytes(bytes)));
    let header = word(image, IMAGE_PE_HEADER_AT)?;
    let (sections, optional_header_bytes) = (half(header + 6)?, half(header + 20)?);
    let table = header + 24 + optional_header_bytes;
    (0..sections).map(|section| table + section * SECTION_BYTES).try_fold(0, |end, section| {
        let (len, offset) = (word(image, section + 16)?, word(image, section + 20)?);
        Some((offset + len).max(end))
    })
}

fn load_elf(file: &[u8]) -> Result<Kernel, BootError> {
    if field(file, ELF_MAGIC.len()).is_some_and(|kind| kind != [ELFCLASS64.0, ELFDATA2LSB.0]) {
        return Err(BootError::WrongArchitecture);
    }
    let header = FileHeader64::<Le>::parse(file).map_err(damaged)?;
    if header.e_machine(Le) != EM_RISCV {
        return Err(BootError::WrongArchitecture);
    }
    let mut loads: Vec<_> = header.program_headers(Le, file).map_err(damaged)?.iter().collect();
    loads.retain(|load| load.p_type(Le) == PT_LOAD && load.p_memsz(Le) > 0);
    loads.sort_by_key(|load| load.p_paddr(Le));
    let end = check_loads(&loads)?;
    let entry = loads.iter().find_map(|load| physical_address(load, header.e_entry(Le)));
    let entry = entry.ok_or_else(|| damaged("its entry point is in none of its segments"))?;
    let segments = loads.iter().map(|load| {
        let bytes = load.data(Le, file).map_err(|()| cut_short())?;
        Ok(Segment { address: load.p_paddr(Le), bytes: bytes.to_vec() })
    });
    Ok(Kernel { format: Format::Elf, segments: segments.collect::<Result<_, BootError>>()?, entry, end })
}

/// Checks that sorted segments lie apart where RAM can be, and returns the end of the last.
fn check_loads(loads: &[&ProgramHeader64<Le>]) -> Result<u64, BootError> {
    let (mut end, mut file_bytes) = (RAM_BASE, 0);
    for load in loads {
        let (address, len) = (load.p_paddr(Le), load.p_memsz(Le));
        if !LARGEST_RAM.contains(address, len) {
            return Err(BootError::OutsideRam(address));
        }
        if address < end || load.p_filesz(Le) > len {
            return Err(damaged("its segments overlap"));
        }
        end = address + len;
        file_bytes += load.p_filesz(Le);
    }
    if file_bytes > MAX_KERNEL_BYTES {
        return Err(BootError::KernelTooLarge { max_bytes: MAX_KERNEL_BYTES });
    }
    Ok(end)
}

/// Where an entry point lands if it is in this segment. Kernels give it as either kind of address.
fn physical_address(load: &ProgramHeader64<Le>, entry: u64) -> Option<u64> {
    let offset_from = |base| entry.checked_sub(base).filter(|&offset| offset < load.p_filesz(Le));
    let offset = offset_from(load.p_paddr(Le)).or(offset_from(load.p_vaddr(Le)))?;
    Some(load.p_paddr(Le) + offset)
}

fn field<const N: usize>(file: &[u8], at: usize) -> Option<[u8; N]> {
    file.get(at..)?.first_chunk().copied()
}

fn word(file: &[u8], at: usize) -> Option<usize> {
    field(file, at).map(|bytes| u32::from_le_bytes(bytes) as usize)
}

fn cut_short() -> BootError {
    damaged("the file is cut short")
}

fn damaged(reason: impl Display) -> BootError {
    BootError::Damaged(reason.to_string())
}
