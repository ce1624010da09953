//! The lines of split pages that one vCPU may use without asking its shard. Each is on loan, as a TLB's frames are.

use spanvm_memory::Frame;
use spanvm_units::{Access, Block, PageNumber};

const ENTRIES: usize = 2048;
/// So many checked accesses take about as long as a miss.
const ACCESSES_PER_COMPLAINT: u32 = 2048;

#[derive(Default)]
pub(crate) struct LineTlb {
    /// Direct-mapped, and empty until a line is first used.
    entries: Vec<Option<(Block, Access, Frame)>>,
    recent: [Option<Block>; 2],
    accesses: u32,
}

fn slot_of(line: Block) -> usize {
    (line.page.index() * 67 + usize::from(line.line.unwrap_or(0))) % ENTRIES
}

impl LineTlb {
    pub fn frame(&self, line: Block, access: Access) -> Option<Frame> {
        let (held, allowed, frame) = (*self.entries.get(slot_of(line))?)?;
        (held == line && allowed >= access).then_some(frame)
    }

    pub fn insert(&mut self, line: Block, access: Access, frame: Frame) {
        self.entries.resize(ENTRIES, None);
        self.entries[slot_of(line)] = Some((line, access, frame));
    }

    pub fn forget(&mut self, line: Block, keep: Option<Access>) {
        if let Some(entry) = self.entries.get_mut(slot_of(line))
            && let Some((_, access, frame)) = entry.filter(|&(held, ..)| held == line)
        {
            *entry = keep.map(|keep| (line, keep.min(access), frame));
        }
    }

    /// Counts a checked access, and now and then blames its page. Spinning on a line or two loses no time.
    pub fn count(&mut self, line: Block) -> Option<PageNumber> {
        if self.recent.contains(&Some(line)) {
            return None;
        }
        (self.recent, self.accesses) = ([Some(line), self.recent[0]], self.accesses.wrapping_add(1));
        self.accesses.is_multiple_of(ACCESSES_PER_COMPLAINT).then_some(line.page)
    }
}
