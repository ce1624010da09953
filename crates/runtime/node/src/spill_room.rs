//! The room that a node's folder has for its spill file.
//!
//! The node tells the log how much there is, and no view asks for more. What a view does ask for is allocated as the
//! view begins, so that neither a replica nor anything else on that disk can take it. This has a thread of its own,
//! since the disk may hang.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use spanvm_engine::Engine;
use spanvm_units::{Member, PAGE_BYTES};

const INTERVAL: Duration = Duration::from_millis(250);
/// One part in so many of the free space is left for records, the log, and what changes between two looks.
const MARGIN_SHARE: u64 = 16;
/// The room is rounded down to so many leading bits, so that the log hears only of a change that matters.
const SIGNIFICANT_BITS: u32 = 5;

/// Where a node's spill file is.
#[derive(Clone)]
pub(crate) struct SpillRoom {
    pub folder: PathBuf,
    /// If a client has started the node on its own machine: how many such budgets that machine's RAM would hold.
    pub budgets_in_ram: Option<u64>,
}

/// What a view asks of the file.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub pages: u64,
    /// How many members have their files on this file system.
    pub sharers: usize,
}

/// How many nodes would have their files on `me`'s file system, if it were among some members.
pub(crate) fn sharers<'a>(me: &Member, members: impl IntoIterator<Item = &'a Member>) -> usize {
    let is_another = |member: &&Member| member.address != me.address && member.file_system == me.file_system;
    1 + members.into_iter().filter(is_another).count()
}

impl SpillRoom {
    /// A number for the folder's file system, which no other machine is likely to have.
    pub fn file_system(&self) -> u32 {
        let machine =
            fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_else(|_| rand::random::<[u8; 16]>().into());
        let device = fs::metadata(&self.folder).map_or(0, |folder| folder.dev());
        crc32fast::hash(&[&machine[..], &device.to_le_bytes()].concat())
    }

    /// How large the file of one of so many `sharers` could grow, if it has `held_bytes` now.
    pub fn pages(&self, held_bytes: u64, sharers: usize) -> u32 {
        if self.outlasts_ram(sharers) {
            return u32::MAX;
        }
        let free = statvfs(&self.folder).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        let most_bytes = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        rounded_pages(most_bytes.min(held_bytes + (free - free / MARGIN_SHARE) / sharers as u64))
    }

    /// Runs for as long as the process, and takes a claim for each view.
    pub fn watch(&self, engine: &Engine, claims: &Receiver<Claim>) {
        let pool = engine.pool();
        let (Some(file), Ok(mut claim)) = (pool.spill_file(), claims.recv()) else { return };
        let (mut was_refused, mut was_overdrawn) = (false, false);
        loop {
            let held_bytes = || file.metadata().map_or(0, |metadata| metadata.blocks() * 512);
            let bytes = if self.outlasts_ram(claim.sharers) { 0 } else { claim.pages * PAGE_BYTES as u64 };
            // The free space does not show a quota, so a refusal has the last word.
            let is_refused = held_bytes() < bytes
                && matches!(
                    fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes),
                    Err(Errno::NOSPC | Errno::DQUOT | Errno::FBIG)
                );
            if is_refused && !was_refused {
                tracing::warn!(
                    "the folder has too little room for the {} MiB that this node may spill",
                    bytes >> 20
                );
            }
            was_refused = is_refused;
            if !was_overdrawn && pool.overdrawn_pages() > 0 {
                was_overdrawn = true;
                tracing::warn!(
                    "the spill file cannot grow, so this node holds a little more than its --node-memory"
                );
            }
            let held = held_bytes();
            engine.set_spill_room(if is_refused {
                rounded_pages(held)
            } else {
                self.pages(held, claim.sharers)
            });
            claim = claims.recv_timeout(INTERVAL).unwrap_or(claim);
        }
    }

    /// A guest may be larger than the machine that all its nodes are on. It cannot then fill their budgets.
    fn outlasts_ram(&self, sharers: usize) -> bool {
        self.budgets_in_ram.is_some_and(|budgets| budgets < sharers as u64)
    }
}

fn rounded_pages(bytes: u64) -> u32 {
    let pages = u32::try_from(bytes / PAGE_BYTES as u64).unwrap_or(u32::MAX);
    let dropped_bits = (u32::BITS - pages.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
    pages >> dropped_bits << dropped_bits
}
