//! Finding every ELF file that the guest was given. No link is followed, and only ELF files are read whole.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use spanvm_job::{Ext4, InodeKind};
use spanvm_units::PAGE_BYTES;

use crate::Sources;
use crate::elf::MAGIC;

const MOST_FILE_BYTES: u64 = 1 << 30;
const MOST_DISK_ENTRIES: u64 = 1 << 20;
const LEAST_INODE_BYTES: u64 = 128;
/// A file is read once for each of its names. This many are allowed on average.
const MOST_LINKS: u64 = 4;

/// Takes a file's name and its bytes.
type Visit<'a> = &'a mut dyn FnMut(&str, &[u8]);

pub(crate) fn for_each_elf(sources: &Sources, visit: Visit) {
    sources.inputs.iter().for_each(|path| _ = on_host(&fs::canonicalize(path).unwrap_or_default(), visit));
    if let Some(Ok(disk)) = sources.root_disk.as_deref().map(Ext4::open) {
        on_disk(&disk, visit);
    }
    // Linux carries the library that it maps into every process.
    let kernel = fs::read(&sources.kernel).unwrap_or_default();
    let pages = (PAGE_BYTES..kernel.len()).step_by(PAGE_BYTES).map(|start| &kernel[start..]);
    pages.filter(|rest| rest.starts_with(&MAGIC)).for_each(|rest| visit("vdso", rest));
}

fn on_host(path: &Path, visit: Visit) -> Option<()> {
    let metadata = fs::symlink_metadata(path).ok()?;
    if metadata.is_dir() {
        fs::read_dir(path).ok()?.flatten().for_each(|entry| _ = on_host(&entry.path(), visit));
    } else if metadata.is_file() && metadata.len() <= MOST_FILE_BYTES && is_elf(File::open(path).ok()?) {
        visit(&path.file_name()?.to_string_lossy(), &fs::read(path).ok()?);
    }
    Some(())
}

/// Folders may contain themselves, and files may claim any size. So the work is held to what the disk has room for.
fn on_disk(disk: &Ext4, visit: Visit) {
    let mut folders = Vec::from_iter(disk.find(b"/"));
    let mut entries_left = 0..MOST_DISK_ENTRIES.min(disk.bytes() / LEAST_INODE_BYTES);
    let mut bytes_left = disk.bytes().saturating_mul(MOST_LINKS);
    while let Some(folder) = folders.pop().filter(|folder| folder.bytes <= bytes_left) {
        bytes_left -= folder.bytes;
        for (entry, _) in disk.list(&folder).zip(&mut entries_left) {
            let Ok((name, Ok(inode))) = entry else { continue };
            if inode.kind() == InodeKind::Folder {
                folders.push(inode);
            } else if inode.kind() == InodeKind::File
                && inode.bytes <= MOST_FILE_BYTES.min(bytes_left)
                && disk.read(&inode, 0, MAGIC.len() as u64).is_ok_and(|start| start == MAGIC)
            {
                bytes_left -= inode.bytes;
                visit(
                    &String::from_utf8_lossy(&name),
                    &disk.read(&inode, 0, inode.bytes).unwrap_or_default(),
                );
            }
        }
    }
}

fn is_elf(mut file: impl Read) -> bool {
    let mut magic = [0; MAGIC.len()];
    file.read_exact(&mut magic).is_ok() && magic == MAGIC
}
