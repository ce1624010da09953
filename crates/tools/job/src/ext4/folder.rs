//! Folders and paths. A folder's index looks like unused entries, so every folder is read from end to end.

use std::io;

use super::{Ext4, Inode, InodeKind, damaged, field};
use crate::paths::MOST_LINKS;

const ROOT_INODE: u64 = 2;
/// An entry has the inode's number (4 bytes), its own length (2), the name's length (1) and a kind (1), and then the name.
const HEADER_BYTES: usize = 8;
/// The last entry of a block holds its checksum, and has this header.
const TAIL: [u8; HEADER_BYTES] = [0, 0, 0, 0, 12, 0, 0, 0xde];

impl Ext4 {
    /// What is at an absolute path. Links are followed, within the disk.
    pub fn find(&self, path: &[u8]) -> io::Result<Inode> {
        self.follow(self.inode(ROOT_INODE)?, path, &mut { MOST_LINKS }, None)
    }

    /// The same, if the way there leads through no entry of the root but these `tops`.
    pub fn find_within(&self, path: &[u8], tops: &[&[u8]]) -> io::Result<Inode> {
        self.follow(self.inode(ROOT_INODE)?, path, &mut { MOST_LINKS }, Some(tops))
    }

    /// Each name in a folder but `.` and `..`, with its inode. An error costs one name, or the names in one block.
    pub fn list<'a>(
        &'a self,
        folder: &'a Inode,
    ) -> impl Iterator<Item = io::Result<(Vec<u8>, io::Result<Inode>)>> {
        let entries = self
            .entries(folder)
            .filter(|entry| !entry.as_ref().is_ok_and(|(name, _)| name == b"." || name == b".."));
        let entries = entries.map(|entry| entry.map(|(name, number)| (name, self.inode(number))));
        // A folder that was not synced may still name what has been removed.
        entries.filter(|entry| !matches!(entry, Ok((_, Ok(inode))) if inode.is_removed))
    }

    fn follow(
        &self,
        start: Inode,
        path: &[u8],
        links_left: &mut usize,
        tops: Option<&[&[u8]]>,
    ) -> io::Result<Inode> {
        let mut place = if path.starts_with(b"/") { self.inode(ROOT_INODE)? } else { start };
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            if place.number == ROOT_INODE && tops.is_some_and(|tops| !tops.contains(&name)) {
                return Err(io::ErrorKind::NotFound.into());
            }
            let next = self.look_up(&place, name)?;
            next.check_uncovered()?;
            place = if next.kind() == InodeKind::Link {
                *links_left = links_left.checked_sub(1).ok_or(damaged("its links have no end"))?;
                self.follow(place, &self.link_target(&next)?, links_left, tops)?
            } else {
                next
            };
        }
        Ok(place)
    }

    fn look_up(&self, folder: &Inode, name: &[u8]) -> io::Result<Inode> {
        let mut reason = io::Error::new(io::ErrorKind::NotFound, "file not found");
        for entry in self.entries(folder) {
            match entry {
                Ok((found, number)) if found == name => {
                    return Some(self.inode(number)?).filter(|inode| !inode.is_removed).ok_or(reason);
                }
                Ok(_) => {}
                Err(error) => reason = error,
            }
        }
        Err(reason)
    }

    fn entries<'a>(&'a self, folder: &'a Inode) -> impl Iterator<Item = io::Result<(Vec<u8>, u64)>> {
        let is_sound = folder.kind() == InodeKind::Folder && (1..=self.bytes).contains(&folder.bytes);
        let blocks = if is_sound { folder.bytes.div_ceil(self.block_bytes()) } else { 0 };
        let entries = (0..blocks).flat_map(|block| match self.entries_in(folder, block) {
            Ok(entries) => Vec::from_iter(entries.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        });
        entries.chain((!is_sound).then(|| Err(damaged("it is not a sound folder"))))
    }

    fn entries_in(&self, folder: &Inode, block: u64) -> io::Result<Vec<(Vec<u8>, u64)>> {
        let unsound = || damaged("a block of the folder is damaged");
        let bytes = self.block(self.locate(folder, block)?.place.ok_or_else(unsound)?)?;
        let (mut entries, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            let header = rest.first_chunk::<HEADER_BYTES>().ok_or_else(unsound)?;
            let entry = rest.get(..field(header, 4, 2) as usize).ok_or_else(unsound)?;
            let name = entry.get(HEADER_BYTES..HEADER_BYTES + usize::from(header[6])).ok_or_else(unsound)?;
            if *header == TAIL && entry.len() == rest.len() {
                let covered = &bytes[..bytes.len() - rest.len()];
                self.verify(folder, covered, field(entry, HEADER_BYTES, 4), "a block of the folder")?;
                return Ok(entries);
            } else if let number @ 1.. = field(header, 0, 4) {
                if name.is_empty() || name.contains(&b'/') || name.contains(&0) {
                    return Err(unsound());
                }
                entries.push((name.to_vec(), number));
            }
            rest = &rest[entry.len()..];
        }
        // Only a block of the index has no tail, and only the first of those has names.
        let is_of_index = folder.has_index() && entries.len() == if block == 0 { 2 } else { 0 };
        if is_of_index || !self.superblock.has_checksums() { Ok(entries) } else { Err(unsound()) }
    }
}
