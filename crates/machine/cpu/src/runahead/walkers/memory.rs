//! Memory as a walker sees it: its own stores, then the pages that the crowd has frozen, and then what the node has.
//!
//! A fork shares its lines with the leader until either writes one. The stack is copied whole, so that a window can show it.
//! The real hart goes on meanwhile, and an allocator's lists would be torn if a walker saw some of its stores. So a near
//! page is *frozen* when the first walker writes it.
//!
//! A walker writes only frames that the crowd owns.

use std::sync::Mutex;

use rustc_hash::FxHashMap;
use spanvm_memory::{Frame, LineFrame};
use spanvm_units::{Access, LINE_BYTES, LineNumber, PAGE_BYTES, PAGE_LINES};

use crate::mmu::{Mmu, Obstacle, offset_of};
use crate::runahead::Found;
use crate::runahead::buffer::Content;
use crate::runahead::memory::Sight;
use crate::runahead::policy::Guess;

const LINE: u64 = LINE_BYTES as u64;
const PAGE: u64 = PAGE_BYTES as u64;
/// The pages that are copied for each walker begin with the one that is so far below the first stack pointer.
const STACK_PAGES: usize = 2;
const DEEPER_STACK_BYTES: u64 = 1024;
/// With these a crowd takes 1.7 MiB at most. Each fork copies the list of the leader's lines.
const MOST_LINES: usize = 16_384;
const MOST_LINES_PER_WALKER: usize = 2048;
const MOST_FROZEN_PAGES: usize = 64;
/// A line that a walker comes to in several steps is listed once, if it is among so many of the latest.
const LATEST_LINES: usize = 8;

/// Frames are never freed, so those of crowds that have ended are used again.
static SPARE: Mutex<Vec<Frame>> = Mutex::new(Vec::new());

/// What one walker has written. It must be [released](CrowdMemory::release).
#[derive(Default)]
pub(super) struct Stores {
    /// The positions of its copies, by the numbers of their virtual lines.
    lines: FxHashMap<u64, u16>,
    stack: [Option<Frame>; STACK_PAGES],
}

pub(in crate::runahead) struct CrowdMemory {
    /// Those of the walker that is running.
    pub(super) stores: Stores,
    /// The lines that it has come to, and the real hart has not.
    pub(super) unused_lines: Vec<LineNumber>,
    /// The addresses at which it ends, and whether it has come to one.
    pub(super) meetings: Vec<u64>,
    pub(super) has_met: bool,
    /// The address that it has stopped for, and its line unless a page table is absent.
    pub(super) miss: Option<(u64, Option<LineNumber>)>,
    first_stack_page: u64,
    /// By their virtual addresses.
    frozen: FxHashMap<u64, Frame>,
    copies: Copies,
}

/// The crowd's own memory.
#[derive(Default)]
struct Copies {
    /// Every frame that it has taken, those that are free, and those that are divided into lines.
    frames: Vec<Frame>,
    free_frames: Vec<Frame>,
    line_frames: Vec<Frame>,
    /// For each line, how many walkers share it.
    users: Vec<u8>,
    free_lines: Vec<u16>,
}

impl CrowdMemory {
    pub(super) fn new(stack_pointer: u64) -> Self {
        let (stores, unused_lines, meetings, has_met, miss, frozen, copies) = Default::default();
        let first_stack_page = page_of(stack_pointer.wrapping_sub(DEEPER_STACK_BYTES));
        Self { stores, unused_lines, meetings, has_met, miss, first_stack_page, frozen, copies }
    }

    pub(super) fn stack_pages(&self) -> [u64; STACK_PAGES] {
        std::array::from_fn(|number| self.first_stack_page.wrapping_add(number as u64 * PAGE))
    }

    /// The stores of a fork.
    pub(super) fn share(&mut self, stores: &Stores) -> Stores {
        stores.lines.values().for_each(|&position| self.copies.users[usize::from(position)] += 1);
        let stack = stores.stack.map(|page| page.map(|page| self.copies.copy_page(page)));
        Stores { lines: stores.lines.clone(), stack }
    }

    pub(super) fn release(&mut self, Stores { lines, stack }: Stores) {
        lines.into_values().for_each(|position| self.copies.release(position));
        self.copies.free_frames.extend(stack.into_iter().flatten());
    }

    /// Puts zeros in the place of an address's line. Says whether there was room.
    pub(super) fn guess_zeros(&mut self, stores: &mut Stores, address: u64) -> bool {
        self.copies.replace(stores, address, Guess::Zeros.line()).is_some()
    }

    /// The running walker's own copy of an address's page.
    fn stack_page(&self, address: u64) -> Option<Frame> {
        *self.stores.stack.get((address.wrapping_sub(self.first_stack_page) / PAGE) as usize)?
    }

    /// Serves the running walker from a line that others may use too.
    #[inline]
    fn borrow(&mut self, address: u64, line: LineFrame, access: Access) -> Result<Found, Obstacle> {
        let frame = match access {
            Access::Read => line,
            Access::Write => self.copies.replace(&mut self.stores, address, line).ok_or(Obstacle::DeadEnd)?,
        };
        Ok(Found::Line(Content { frame, is_writable: access == Access::Write }))
    }
}

impl Copies {
    #[inline]
    fn line(&self, position: u16) -> LineFrame {
        let position = usize::from(position);
        LineFrame::containing(self.line_frames[position / PAGE_LINES], position % PAGE_LINES * LINE_BYTES)
    }

    /// Gives a walker a copy of its own in the place of an address's line, if there is room.
    fn replace(&mut self, stores: &mut Stores, address: u64, original: LineFrame) -> Option<LineFrame> {
        let position = (stores.lines.len() < MOST_LINES_PER_WALKER).then(|| self.take_line())??;
        self.users[usize::from(position)] = 1;
        self.line(position).write(&original.to_bytes());
        stores.lines.insert(address / LINE, position).inspect(|&shared| self.release(shared));
        Some(self.line(position))
    }

    fn take_line(&mut self) -> Option<u16> {
        if self.free_lines.is_empty() && self.users.len() < MOST_LINES {
            let (frame, first) = (self.take_frame(), self.users.len());
            self.line_frames.push(frame);
            self.users.resize(first + PAGE_LINES, 0);
            self.free_lines.extend((first..self.users.len()).map(|position| position as u16));
        }
        self.free_lines.pop()
    }

    fn release(&mut self, position: u16) {
        let users = &mut self.users[usize::from(position)];
        *users -= 1;
        self.free_lines.extend((*users == 0).then_some(position));
    }

    fn copy_page(&mut self, original: Frame) -> Frame {
        let copy = self.take_frame();
        copy.copy_from(original);
        copy
    }

    fn take_frame(&mut self) -> Frame {
        self.free_frames.pop().unwrap_or_else(|| {
            let frame =
                SPARE.lock().expect("nothing panics under the lock").pop().unwrap_or_else(Frame::leak);
            self.frames.push(frame);
            frame
        })
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        SPARE.lock().expect("nothing panics under the lock").append(&mut self.frames);
    }
}

impl Mmu<'_> {
    /// As [`Mmu::find_ahead`], for the walker that is running.
    pub(in crate::runahead) fn find_for_walker(
        &mut self,
        address: u64,
        access: Access,
    ) -> Result<Found, Obstacle> {
        let crowd = self.crowd();
        if let Some(copy) = crowd.stack_page(address) {
            return Ok(self.show_copy(address, copy));
        } else if crowd.meetings.contains(&address) {
            crowd.has_met = true;
            return Err(Obstacle::DeadEnd);
        } else if let Some(&position) = crowd.stores.lines.get(&(address / LINE)) {
            let frame = crowd.copies.line(position);
            return match crowd.copies.users[usize::from(position)] {
                1 => Ok(Found::Line(Content { frame, is_writable: true })),
                _ => crowd.borrow(address, frame, access),
            };
        }
        let line = match crowd.frozen.get(&page_of(address)).copied() {
            Some(page) => LineFrame::containing(page, offset_of(address)),
            // The leader goes on through the null pointers that it has guessed.
            None if !self.could_be_mapped(address) => Guess::Zeros.line(),
            None => match self.look_for_walker(address) {
                Sight::Line(line, _) => line,
                Sight::Unmapped => Guess::Zeros.line(),
                Sight::Page(frame, _) if access == Access::Read => {
                    self.tlb.show_data(address, self.reach);
                    return Ok(Found::Page(frame));
                }
                Sight::Page(frame, _) => {
                    LineFrame::containing(self.freeze(address, frame)?, offset_of(address))
                }
                Sight::Absent(_) | Sight::NotRam => return Err(Obstacle::DeadEnd),
            },
        };
        self.crowd().borrow(address, line, access)
    }

    /// A pass may have shown them since the last round.
    pub(super) fn hide_crowds_pages(&mut self) {
        let pages = Vec::from_iter(self.crowd().frozen.keys().copied());
        pages.into_iter().for_each(|page| self.tlb.hide_from_runahead(page));
    }

    /// The stores that the first leader starts with. A stack that is far is used by the line.
    pub(super) fn copy_stack(&mut self) -> Stores {
        let stack = self.crowd().stack_pages().map(|page| match self.look(page) {
            Ok(Sight::Page(frame, _)) => Some(self.crowd().copies.copy_page(frame)),
            _ => None,
        });
        Stores { stack, ..Stores::default() }
    }

    fn look_for_walker(&mut self, address: u64) -> Sight {
        let unused_before = self.speculation().unused_lines;
        let sight = self.look(address).unwrap_or(Sight::Absent(None));
        let (is_unused, crowd) = (self.speculation().unused_lines != unused_before, self.crowd());
        match sight {
            Sight::Absent(origin) => crowd.miss = Some((address, origin.map(|origin| origin.line))),
            Sight::Line(_, origin) if is_unused => {
                let is_new = !crowd.unused_lines.iter().rev().take(LATEST_LINES).any(|&it| it == origin.line);
                crowd.unused_lines.extend(is_new.then_some(origin.line));
            }
            _ => {}
        }
        sight
    }

    fn freeze(&mut self, address: u64, frame: Frame) -> Result<Frame, Obstacle> {
        self.tlb.hide_from_runahead(address);
        let crowd = self.crowd();
        if crowd.frozen.len() == MOST_FROZEN_PAGES {
            return Err(Obstacle::DeadEnd);
        }
        Ok(*crowd.frozen.entry(page_of(address)).or_insert(crowd.copies.copy_page(frame)))
    }

    #[inline]
    fn crowd(&mut self) -> &mut CrowdMemory {
        self.speculation().crowd.as_mut().expect("a round is running")
    }
}

fn page_of(address: u64) -> u64 {
    address & !(PAGE - 1)
}
