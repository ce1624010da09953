//! What can befall the files of a folder: they are backed up, put back, emptied, or their bytes rot.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::fs::{SeekFrom, seek};

pub const BLOCK_BYTES: usize = 4096;

/// Makes `to` what `from` is, with its modes and holes.
pub fn replace(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir_all(to.parent().unwrap_or(to))?;
    ensure!(
        Command::new("cp").arg("-a").args([from, to]).status()?.success(),
        "cannot copy {}",
        from.display()
    );
    Ok(())
}

/// The files at any depth whose names have `word` in them.
pub fn named(folder: &Path, word: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let found = |entry: fs::DirEntry| match entry.path() {
        path if path.is_dir() => named(&path, word),
        path => Vec::from_iter(entry.file_name().to_string_lossy().contains(word).then_some(path)),
    };
    entries.flat_map(found).collect()
}

/// The files of `folder` that a process has open, and that have no name any more.
pub fn nameless(pid: u32, folder: &Path) -> io::Result<Vec<PathBuf>> {
    let folder = folder.canonicalize()?;
    let is_one = |link: &PathBuf| {
        fs::read_link(link)
            .is_ok_and(|it| it.starts_with(&folder) && it.to_string_lossy().ends_with("(deleted)"))
    };
    Ok(fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().map(|entry| entry.path()).filter(is_one).collect())
}

/// How far a process has got in a file of this name, if it has one open.
pub fn position(pid: u32, name: &str) -> Option<u64> {
    let mut links = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let link = links.find(|link| fs::read_link(link.path()).is_ok_and(|file| file.ends_with(name)))?;
    let facts = fs::read_to_string(Path::new(&format!("/proc/{pid}/fdinfo")).join(link.file_name())).ok()?;
    facts.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
}

/// Cuts each file to no bytes, as a power cut may.
pub fn empty(files: &[PathBuf]) -> Result<()> {
    ensure!(!files.is_empty(), "found no file to empty");
    Ok(files.iter().try_for_each(|file| fs::write(file, b""))?)
}

/// Inverts one bit in the middle of each file, however short.
pub fn damage_middle(files: &[PathBuf]) -> Result<()> {
    ensure!(!files.is_empty(), "found no file to damage");
    for file in files {
        let (file, mut byte) = (File::options().read(true).write(true).open(file)?, [0]);
        let middle = file.metadata()?.len() / 2;
        file.read_exact_at(&mut byte, middle)?;
        file.write_all_at(&[byte[0] ^ 1], middle)?;
    }
    Ok(())
}

/// Inverts the first byte of every block that is chosen and not all zeros, and returns how many there were.
pub fn damage(files: &[PathBuf], is_chosen: impl Fn(&[u8]) -> bool) -> Result<usize> {
    let (mut damaged, mut block) = (0, [0; BLOCK_BYTES]);
    for file in files {
        let (file, mut next) = (File::options().read(true).write(true).open(file)?, 0);
        while let Ok(at) = seek(&file, SeekFrom::Data(next)) {
            if file.read_at(&mut block, at)? == BLOCK_BYTES && block != [0; BLOCK_BYTES] && is_chosen(&block)
            {
                file.write_all_at(&[!block[0]], at)?;
                damaged += 1;
            }
            next = at + BLOCK_BYTES as u64;
        }
    }
    ensure!(damaged > 0, "found nothing to damage in {files:?}");
    Ok(damaged)
}
