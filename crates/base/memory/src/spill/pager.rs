//! Paging frames to a file, with a checksum for each that stays in RAM.
//!
//! The host could page a mapped file by itself, but would then hand over whatever the disk returned. Here a frame that
//! is not in RAM is [absent](super::traps), and the thread that touches it reads it back. It becomes present only once
//! it matches its checksum, so no damaged, misplaced or outdated page is ever seen.
//!
//! The other nodes cannot give a page back while one of them is lost. So absent frames form *groups*, whose XOR stays in RAM, and
//! a page that is damaged or unreadable is worked out from the rest of its group. Two damaged pages in one group stop the process.
//!
//! Frames leave RAM in the order in which they came. A frame is write-protected before it is copied out, so a store
//! either comes before the copy, or faults and waits for the shard's lock. It leaves only once the disk has taken it, since
//! the host forgets a page whose write-back has failed.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, RwLock};
use spanvm_units::{Access, PAGE_BYTES};

use super::traps::{self, Traps};
use super::{Failures, SpillError, SpillFile, signal};
use crate::region::Region;
use crate::{Frame, PageBytes};

const SHARDS: usize = 64;
/// An instruction can need several frames at once, and so can that of every other thread.
const LEAST_RESIDENT_PER_SHARD: usize = 16;
/// So many frames may share one wait for the disk.
const MOST_CLEANED_AT_ONCE: usize = 32;
/// A group is so many consecutive pages of a shard, so neighbours in the file are in different groups.
const GROUP_PAGES: usize = 1024;

pub(super) struct Pager {
    file: Arc<SpillFile>,
    is_on_overlay: bool,
    traps: Box<dyn Traps>,
    failures: Arc<Failures>,
    /// In the order of the file.
    extents: RwLock<Vec<Extent>>,
    /// Page `n` of the file belongs to shard `n % SHARDS`. No absent frame is touched under a shard's lock.
    shards: [Mutex<Shard>; SHARDS],
    most_resident_per_shard: usize,
    /// The host reports a failed write-back once, to any thread that waits. So one waits at a time, and counts them for all.
    write_back: Mutex<()>,
    failed_write_backs: AtomicU64,
}

/// The frames for a stretch of the file.
struct Extent {
    region: Region,
    first_page: usize,
}

/// A frame, and its page in the file.
#[derive(Clone, Copy)]
struct Slot {
    frame: Frame,
    page: usize,
}

#[derive(Default)]
struct Shard {
    states: Vec<State>,
    /// For each group, the XOR of its stored pages, unless one has left it unread. So what it yields must match the page's checksum.
    parities: Vec<PageBytes>,
    /// The oldest first.
    resident: VecDeque<Slot>,
}

#[derive(Clone, Copy)]
enum State {
    /// Absent, and its content does not matter.
    Unused,
    /// Absent, and in the file.
    Stored { checksum: u32 },
    /// Write-protected, and the same as in the file.
    Clean { checksum: u32 },
    /// Writable.
    Dirty,
    /// It has no block, and nobody will touch it. If it is present, it leaves in its turn, unwritten.
    Retired,
}

impl Pager {
    /// A pager lasts for ever, as its frames do.
    pub fn start(file: Arc<SpillFile>, cache_pages: usize, failures: Arc<Failures>) -> &'static Self {
        // A fault may hold locks, and by default the host reads megabytes ahead.
        // SAFETY: a plain system call on a descriptor that is open.
        unsafe { libc::posix_fadvise(file.as_file().as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
        let traps = traps::best();
        let cache_pages = cache_pages.min(traps.most_present_pages());
        let pager = Box::leak(Box::new(Self {
            is_on_overlay: is_on_overlay(file.as_file()),
            file,
            traps,
            failures,
            extents: RwLock::default(),
            shards: std::array::from_fn(|_| Mutex::default()),
            most_resident_per_shard: LEAST_RESIDENT_PER_SHARD.max(cache_pages / SHARDS),
            write_back: Mutex::default(),
            failed_write_backs: AtomicU64::default(),
        }));
        signal::send_faults_to(pager, pager.traps.signal());
        pager
    }

    /// More frames. Their blocks are allocated now, so that a disk which fills up later need not stop the node.
    pub fn grow(&self, pages: usize) -> io::Result<Region> {
        let first_page = self.pages();
        self.file.grow(((first_page + pages) * PAGE_BYTES) as u64)?;
        let region = Region::for_paging(pages)?;
        self.traps.watch(region.frame(0), pages)?;
        let states = (first_page + pages).div_ceil(SHARDS);
        for mut shard in self.shards.iter().map(Mutex::lock) {
            shard.states.resize(states, State::Unused);
            shard.parities.resize(states.div_ceil(GROUP_PAGES), [0; PAGE_BYTES]);
        }
        self.extents.write().push(Extent { region: region.alias(), first_page });
        Ok(region)
    }

    /// Makes the frame at an address present. Says whether it is one of this pager's.
    pub fn page_in(&self, address: usize, writes: bool) -> bool {
        let Some(slot) = self.slot_at(address) else { return false };
        let shard = &mut *self.shards[slot.page % SHARDS].lock();
        self.failures.outlast(|| self.make_present(shard, slot, writes));
        true
    }

    /// Makes a free frame writable. Its old content is read only to take it out of its group, so the loss of that stops nothing.
    pub fn reuse(&self, frame: Frame) {
        let Some(slot) = self.slot_at(frame.as_ptr().addr()) else { return };
        let shard = &mut *self.shards[slot.page % SHARDS].lock();
        self.forget_stored(shard, slot);
        self.failures.outlast(|| self.make_present(shard, slot, true));
    }

    /// Gives back the blocks of some free frames, and removes those frames from the list. They must never be used again.
    ///
    /// Neighbours in the file go in one call, since each call may wait for the disk.
    pub fn retire(&self, frames: &mut Vec<Frame>) -> io::Result<()> {
        let slot_of = |frame: &Frame| self.slot_at(frame.as_ptr().addr()).expect("the frame is this pager's");
        frames.sort_by_cached_key(|frame| slot_of(frame).page);
        let slots = Vec::from_iter(frames.iter().map(slot_of));
        for run in slots.chunk_by(|a, b| a.page + 1 == b.page).rev() {
            run.iter().for_each(|slot| self.read_ahead(slot.frame));
            // No frame of the run may be written out meanwhile. Nobody else holds two of these locks.
            let numbers = BTreeSet::from_iter(run.iter().map(|slot| slot.page % SHARDS));
            let mut shards = BTreeMap::from_iter(numbers.into_iter().map(|at| (at, self.shards[at].lock())));
            for (at, shard) in &mut shards {
                run.iter()
                    .filter(|slot| slot.page % SHARDS == *at)
                    .for_each(|&slot| self.forget_stored(shard, slot));
            }
            self.file.punch(run[0].offset()..run[0].offset() + (run.len() * PAGE_BYTES) as u64)?;
            for (at, shard) in &mut shards {
                run.iter()
                    .filter(|slot| slot.page % SHARDS == *at)
                    .for_each(|&slot| *shard.state_of(slot) = State::Retired);
            }
            frames.truncate(frames.len() - run.len());
        }
        Ok(())
    }

    fn forget_stored(&self, shard: &mut Shard, slot: Slot) {
        if let State::Stored { checksum } = *shard.state_of(slot) {
            if let Ok((bytes, _)) = self.load(shard, slot.page, checksum) {
                shard.toggle(slot.page, &bytes);
            }
            *shard.state_of(slot) = State::Unused;
        }
    }

    /// Has the host start to read a frame's page, and does not wait for it.
    pub fn read_ahead(&self, frame: Frame) {
        let Some(slot) = self.slot_at(frame.as_ptr().addr()) else { return };
        let (descriptor, offset) = (self.file.as_file().as_raw_fd(), slot.offset() as libc::off_t);
        // SAFETY: a plain system call on a descriptor that is open.
        unsafe { libc::posix_fadvise(descriptor, offset, PAGE_BYTES as _, libc::POSIX_FADV_WILLNEED) };
    }

    /// Mends what is damaged among some pages, or else stops the process if it may. Returns the page to go on from.
    pub fn scrub(&self, first_page: usize, pages: usize, may_stop: impl Fn() -> bool) -> usize {
        let end = self.pages().min(first_page + pages);
        let mut bytes = vec![0; end.saturating_sub(first_page) * PAGE_BYTES];
        // No lock is held meanwhile, since the disk may hang. One that fails has lost nothing yet.
        if self.file.as_file().read_exact_at(&mut bytes, (first_page * PAGE_BYTES) as u64).is_ok() {
            let may_stop = LazyCell::new(may_stop);
            for (page, bytes) in (first_page..).zip(bytes.chunks(PAGE_BYTES)) {
                if let Err(error @ SpillError::Damaged(_)) = self.mend(page, checksum_of(bytes))
                    && *may_stop
                {
                    (self.failures.stop)(error);
                }
            }
        }
        if end == self.pages() { 0 } else { end }
    }

    /// Takes the checksum that a page was found to have. It may have been written since.
    fn mend(&self, page: usize, found: u32) -> Result<(), SpillError> {
        let shard = self.shards[page % SHARDS].lock();
        if let State::Stored { checksum } = shard.states[page / SHARDS]
            && checksum != found
            && let (bytes, State::Dirty) = self.load(&shard, page, checksum)?
        {
            let offset = (page * PAGE_BYTES) as u64;
            self.file.as_file().write_all_at(&bytes, offset).map_err(|why| SpillError::Write(page, why))?;
        }
        Ok(())
    }

    fn pages(&self) -> usize {
        self.extents.read().last().map_or(0, |last| last.first_page + last.region.pages())
    }

    fn slot_at(&self, address: usize) -> Option<Slot> {
        self.extents.read().iter().rev().find_map(|Extent { region, first_page }| {
            let index = region.index_of(address)?;
            Some(Slot { frame: region.frame(index), page: first_page + index })
        })
    }

    /// After an error of the file, it can be tried again.
    fn make_present(&self, shard: &mut Shard, slot: Slot, writes: bool) -> Result<(), SpillError> {
        let (bytes, state) = match *shard.state_of(slot) {
            State::Unused => ([0; PAGE_BYTES], State::Dirty),
            State::Stored { checksum } => match self.load(shard, slot.page, checksum)? {
                (bytes, _) if writes => (bytes, State::Dirty),
                loaded => loaded,
            },
            State::Clean { .. } if writes => {
                *shard.state_of(slot) = State::Dirty;
                return self.traps.allow(slot.frame, Access::Write).map_err(SpillError::Map);
            }
            // Another thread has come first.
            State::Clean { .. } | State::Dirty => return Ok(()),
            State::Retired => unreachable!("a retired frame is in use"),
        };
        if shard.resident.len() == self.most_resident_per_shard {
            self.evict_oldest(shard)?;
        }
        let access = if matches!(state, State::Dirty) { Access::Write } else { Access::Read };
        self.traps.fill(slot.frame, &bytes, access).map_err(SpillError::Map)?;
        if let State::Stored { .. } = std::mem::replace(shard.state_of(slot), state) {
            shard.toggle(slot.page, &bytes);
        }
        shard.resident.push_back(slot);
        Ok(())
    }

    /// A stored page, which is dirty if the file has not given it back.
    fn load(&self, shard: &Shard, page: usize, checksum: u32) -> Result<(PageBytes, State), SpillError> {
        let error = match self.read(page, checksum) {
            Ok(bytes) => return Ok((bytes, State::Clean { checksum })),
            Err(error) => error,
        };
        let Some(bytes) = self.work_out(shard, page).filter(|bytes| checksum_of(bytes) == checksum) else {
            return Err(error);
        };
        tracing::warn!("{error}; it has been worked out from others");
        Ok((bytes, State::Dirty))
    }

    /// A stored page, from the others of its group.
    fn work_out(&self, shard: &Shard, page: usize) -> Option<PageBytes> {
        let group = page / SHARDS / GROUP_PAGES;
        let mut bytes = shard.parities[group];
        for (index, state) in shard.states.iter().enumerate().skip(group * GROUP_PAGES).take(GROUP_PAGES) {
            if let State::Stored { checksum } = *state
                && index != page / SHARDS
            {
                xor(&mut bytes, &self.read(index * SHARDS + page % SHARDS, checksum).ok()?);
            }
        }
        Some(bytes)
    }

    fn evict_oldest(&self, shard: &mut Shard) -> Result<(), SpillError> {
        let slot = *shard.resident.front().expect("a full shard has a frame");
        if matches!(shard.state_of(slot), State::Dirty) {
            self.clean_oldest(shard)?;
        }
        match *shard.state_of(slot) {
            State::Clean { checksum } => {
                *shard.state_of(slot) = State::Stored { checksum };
                shard.toggle(slot.page, &slot.frame.to_bytes());
            }
            State::Retired => {}
            _ => unreachable!("the frame is resident"),
        }
        shard.resident.pop_front();
        self.traps.empty(slot.frame).map_err(SpillError::Map)
    }

    /// The newest frames are left out, since they are likely to be written again.
    fn clean_oldest(&self, shard: &mut Shard) -> Result<(), SpillError> {
        let oldest = shard.resident.iter().take(MOST_CLEANED_AT_ONCE.min(shard.resident.len() * 3 / 4));
        let mut slots = Vec::from_iter(oldest.copied());
        slots.retain(|&slot| matches!(shard.state_of(slot), State::Dirty));
        let failed_before = self.failed_write_backs.load(SeqCst);
        let checksums = slots.iter().map(|&slot| self.write(slot)).collect::<Result<Vec<_>, _>>()?;
        self.await_write_back(failed_before).map_err(|why| SpillError::Write(slots[0].page, why))?;
        for (slot, checksum) in slots.into_iter().zip(checksums) {
            *shard.state_of(slot) = State::Clean { checksum };
        }
        Ok(())
    }

    fn await_write_back(&self, failed_before: u64) -> io::Result<()> {
        let _alone = self.write_back.lock();
        self.write_back().inspect_err(|_| _ = self.failed_write_backs.fetch_add(1, SeqCst))?;
        let is_good = self.failed_write_backs.load(SeqCst) == failed_before;
        is_good.then_some(()).ok_or_else(|| io::Error::other("a write-back has failed meanwhile"))
    }

    /// The file does not outlive the process, so where it can this asks for no journal entry and no flush of the disk's cache.
    fn write_back(&self) -> io::Result<()> {
        use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};
        // overlayfs reports the cheaper call as done, and does not pass it on.
        if self.is_on_overlay {
            return self.file.as_file().sync_data();
        }
        let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: a plain system call on a descriptor that is open.
        if unsafe { libc::sync_file_range(self.file.as_file().as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { self.file.as_file().sync_data() } else { Err(error) }
    }

    fn read(&self, page: usize, checksum: u32) -> Result<PageBytes, SpillError> {
        let mut bytes = [0; PAGE_BYTES];
        self.file
            .as_file()
            .read_exact_at(&mut bytes, (page * PAGE_BYTES) as u64)
            .map_err(|why| SpillError::Read(page, why))?;
        if checksum_of(&bytes) == checksum { Ok(bytes) } else { Err(SpillError::Damaged(page)) }
    }

    /// Returns the checksum.
    fn write(&self, slot: Slot) -> Result<u32, SpillError> {
        self.traps.allow(slot.frame, Access::Read).map_err(SpillError::Map)?;
        let bytes = slot.frame.to_bytes();
        self.file
            .as_file()
            .write_all_at(&bytes, slot.offset())
            .map_err(|why| SpillError::Write(slot.page, why))?;
        Ok(checksum_of(&bytes))
    }
}

impl Shard {
    fn state_of(&mut self, slot: Slot) -> &mut State {
        &mut self.states[slot.page / SHARDS]
    }

    /// Puts a page into its group, or takes it out.
    fn toggle(&mut self, page: usize, bytes: &PageBytes) {
        xor(&mut self.parities[page / SHARDS / GROUP_PAGES], bytes);
    }
}

impl Slot {
    fn offset(self) -> u64 {
        (self.page * PAGE_BYTES) as u64
    }
}

/// A CRC would not do: all pages that hold their own CRC have the same one, so an outdated page could pass.
pub(crate) fn checksum_of(bytes: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(bytes) as u32
}

fn xor(sum: &mut PageBytes, term: &PageBytes) {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum ^= term);
}

fn is_on_overlay(file: &File) -> bool {
    // SAFETY: the structure holds only integers, and the call writes only to it.
    unsafe {
        let mut about: libc::statfs = std::mem::zeroed();
        libc::fstatfs(file.as_raw_fd(), &mut about) == 0 && about.f_type == libc::OVERLAYFS_SUPER_MAGIC
    }
}
