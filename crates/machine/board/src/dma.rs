//! How devices reach guest memory, when any page may be on another node.
//!
//! A device's work is a set of tasks, each of which keeps all of its progress in the board. A task that
//! misses a page stops, and begins its next turn with the very same access, so a page that has served
//! once is never needed again for that access. Each task gets a turn of bounded length in every
//! [`Pass`], whatever happens to the others.

use serde::{Deserialize, Serialize};
use spanvm_units::{Access, PAGE_BYTES, PageNumber, RAM_BASE};

/// How many accesses a task may make in one pass: at most 1 MiB of copying.
const STEPS_PER_TURN: u32 = 256;

/// Guest RAM, as the node with the devices has it. The board only names pages that exist, and never
/// crosses a page's end. A call that misses does nothing.
pub trait Dma {
    /// Copies out of a page.
    fn read(&mut self, page: PageNumber, offset: usize, into: &mut [u8]) -> Result<(), Miss>;
    /// Copies into a page.
    fn write(&mut self, page: PageNumber, offset: usize, from: &[u8]) -> Result<(), Miss>;
    /// Loads an aligned ring index atomically, with a full fence on each side.
    fn load_u16(&mut self, page: PageNumber, offset: usize) -> Result<u16, Miss>;
    /// Stores an aligned ring index atomically, with a full fence on each side.
    fn store_u16(&mut self, page: PageNumber, offset: usize, value: u16) -> Result<(), Miss>;
    /// Says that a page is likely to be used soon. Nothing need come of it.
    fn expect(&mut self, _page: PageNumber, _access: Access) {}
}

/// A page that a device needs and this node lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Miss {
    /// The page.
    pub page: PageNumber,
    /// What the device wants to do with it.
    pub access: Access,
}

/// Whether the devices have work left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// None, until the board is next told something or its deadline comes.
    Idle,
    /// Some, so advance again soon.
    More,
}

/// Why a task's turn ended before its work did.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stop {
    Miss(Miss),
    OutOfSteps,
    /// The driver broke the device's rules.
    Violation,
}

/// The guest-physical addresses that are RAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RamExtent {
    pub bytes: u64,
}

impl RamExtent {
    pub fn contains(self, address: u64, len: u64) -> bool {
        let end = address.checked_sub(RAM_BASE).and_then(|offset| offset.checked_add(len));
        end.is_some_and(|end| end <= self.bytes)
    }
}

/// Guest RAM for the length of one task's turn, by checked guest-physical address.
pub(crate) struct Ram<'a> {
    dma: &'a mut dyn Dma,
    pub extent: RamExtent,
    steps_left: u32,
}

impl Ram<'_> {
    /// Fills as much of `into` as lies in the first page, and says how much that was.
    pub fn read_some(&mut self, address: u64, into: &mut [u8]) -> Result<usize, Stop> {
        let (page, offset, len) = self.step(address, into.len())?;
        self.dma.read(page, offset, &mut into[..len]).map_err(Stop::Miss)?;
        Ok(len)
    }

    /// Writes as much of `from` as lies in the first page, and says how much that was.
    pub fn write_some(&mut self, address: u64, from: &[u8]) -> Result<usize, Stop> {
        let (page, offset, len) = self.step(address, from.len())?;
        self.dma.write(page, offset, &from[..len]).map_err(Stop::Miss)?;
        Ok(len)
    }

    pub fn load_u16(&mut self, aligned_address: u64) -> Result<u16, Stop> {
        let (page, offset, _) = self.step(aligned_address, 2)?;
        self.dma.load_u16(page, offset).map_err(Stop::Miss)
    }

    pub fn store_u16(&mut self, aligned_address: u64, value: u16) -> Result<(), Stop> {
        let (page, offset, _) = self.step(aligned_address, 2)?;
        self.dma.store_u16(page, offset, value).map_err(Stop::Miss)
    }

    /// Says that so many bytes, which are in RAM, are likely to be used soon.
    pub fn expect(&mut self, address: u64, len: u64, access: Access) {
        let starts = (address - address % PAGE_BYTES as u64..address + len).step_by(PAGE_BYTES);
        starts.filter_map(PageNumber::containing).for_each(|page| self.dma.expect(page, access));
    }

    /// Spends a step on an access, and cuts the access at the end of its first page.
    fn step(&mut self, address: u64, len: usize) -> Result<(PageNumber, usize, usize), Stop> {
        let page = PageNumber::containing(address)
            .filter(|_| self.extent.contains(address, len as u64))
            .ok_or(Stop::Violation)?;
        self.steps_left = self.steps_left.checked_sub(1).ok_or(Stop::OutOfSteps)?;
        let offset = address as usize % PAGE_BYTES;
        Ok((page, offset, len.min(PAGE_BYTES - offset)))
    }
}

/// One turn for every task.
pub(crate) struct Pass<'a> {
    ram: Ram<'a>,
    misses: Vec<Miss>,
    progress: Progress,
    violated: bool,
}

impl<'a> Pass<'a> {
    pub fn new(dma: &'a mut dyn Dma, extent: RamExtent) -> Self {
        let ram = Ram { dma, extent, steps_left: 0 };
        Self { ram, misses: Vec::new(), progress: Progress::Idle, violated: false }
    }

    /// Gives a task its turn.
    pub fn run(&mut self, task: impl FnOnce(&mut Ram) -> Result<(), Stop>) {
        self.ram.steps_left = STEPS_PER_TURN;
        match task(&mut self.ram) {
            Ok(()) => {}
            Err(Stop::Miss(miss)) => self.misses.push(miss),
            Err(Stop::OutOfSteps) => self.ask_for_another(),
            Err(Stop::Violation) => self.violated = true,
        }
    }

    /// Notes that a task which has had its turn may have new work.
    pub fn ask_for_another(&mut self) {
        self.progress = Progress::More;
    }

    /// Whether a task has met a [`Stop::Violation`] since this was last asked.
    pub fn take_violation(&mut self) -> bool {
        std::mem::take(&mut self.violated)
    }

    /// Only one miss can be reported, so the tasks that missed take turns, and none starves.
    pub fn finish(self, misses_reported: &mut u8) -> Result<Progress, Miss> {
        if self.misses.is_empty() {
            return Ok(self.progress);
        }
        *misses_reported = misses_reported.wrapping_add(1);
        Err(self.misses[usize::from(*misses_reported) % self.misses.len()])
    }
}
