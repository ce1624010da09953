//! Noticing a vCPU of a booting kernel that *fills* memory: it writes page after page.
//!
//! Spread fillers add to one global counter now and then, and every tick tries one global lock. If each fetched such a page they would all wait in one
//! queue, so they *delegate* their writes to contested pages. One that comes back at once fetches the page after all, and [keeps it](crate::PinHold) for long.
//! But a fetch waits for two round trips of every other node. So among many nodes, a loop goes on delegating its one instruction.

use spanvm_units::PageNumber;

use crate::Cpu;

/// A vCPU fills once it has written so many pages in a row.
const PAGES_TO_START: u32 = 8;
/// A page that is written sooner than this after a delegation is worth fetching.
const INSTRUCTIONS_BETWEEN_COUNTS: u64 = 1000;
/// A delegation does not wait long for its page, and a vCPU that then fetched it would keep the others waiting.
/// So many outlast a queue in which every node fetches it once.
const MOST_DELEGATIONS_IN_VAIN: u16 = 1024;

/// One vCPU's writes.
#[derive(Default)]
pub struct Filler {
    /// The last page and the length of its two latest runs, so that a write elsewhere does not end one.
    runs: [(PageNumber, u32); 2],
    pages: u64,
    /// Its count of retired instructions at its last delegation, and how many it has made there.
    delegated: (u64, u16),
    delegated_pc: u64,
}

impl Filler {
    /// The vCPU wants to write a page that its TLB lacks.
    pub fn handle_write(&mut self, page: PageNumber) {
        let Some(found) = self.runs.iter().position(|&(last, _)| page.0.wrapping_sub(last.0) <= 1) else {
            self.runs[1] = (page, 1);
            return;
        };
        let (last, length) = self.runs[found];
        if page != last {
            self.runs.swap(0, found);
            self.runs[0] = (page, length.saturating_add(1));
            self.pages += u64::from(length >= PAGES_TO_START);
        }
    }

    /// It would write a contested page. Says whether to do that at the page's home.
    pub fn delegates(&mut self, Cpu { retired, pc, .. }: Cpu, has_many_nodes: bool) -> bool {
        let (last_retired, tries) = self.delegated;
        let since = retired.wrapping_sub(last_retired);
        let tries = if since == 0 { tries.saturating_add(1) } else { 1 };
        let delegates = match since {
            0 => tries <= MOST_DELEGATIONS_IN_VAIN,
            1..INSTRUCTIONS_BETWEEN_COUNTS => has_many_nodes && pc == self.delegated_pc,
            _ => true,
        };
        if delegates {
            (self.delegated, self.delegated_pc) = ((retired, tries), pc);
        }
        delegates
    }

    /// How many pages it has filled since the last call.
    pub fn take_pages(&mut self) -> u64 {
        std::mem::take(&mut self.pages)
    }
}
