//! Stride prefetch: *streams* of consecutive pages, upwards or downwards, are requested before a vCPU comes to them.
//!
//! A stream starts when a vCPU waits for the third page in a row. From then on it follows the pages that enter the
//! vCPU's TLB, since those that were fetched in time are not missed. It asks for no more pages ahead than it has
//! behind it, so at most half of what it fetches is wasted, and it asks for many at once, so that messages batch.
//!
//! A stream may also *stride* over a few pages at each step, as a walk through large records does. That takes more to start.
//!
//! A program's next huge page may lie anywhere. So a stream that has come to the end of one *jumps* to the start of the next that its vCPU
//! waits for. It then asks for nothing beyond a huge page, which is likely to be another thread's, until it has run straight on twice.

use spanvm_units::{Access, PageNumber};

use crate::{Guess, Situation};

const STREAMS: usize = 8;
const REMEMBERED_WAITS: usize = 128;
const PAGES_TO_START: i32 = 3;
const STRIDES_TO_START: i32 = 5;
const LONGEST_STRIDE: u32 = 16;
const HUGE_PAGE_PAGES: u32 = 512;
const CROSSINGS_AFTER_JUMP: u8 = 2;
/// The most pages that one stream is ahead, and that a node's vCPUs are if each follows one.
const WIDEST_WINDOW: usize = 128;
const MOST_AHEAD_PER_NODE: usize = 2560;
/// A cut takes back what was fetched for writing, so a window is small beside what an epoch may write.
const WINDOWS_PER_EPOCH: usize = 4;

/// One vCPU's streams.
pub struct Streams {
    /// The one that moved last comes first.
    streams: Vec<Stream>,
    waited_for: [Option<PageNumber>; REMEMBERED_WAITS],
    /// Two, since a walk may touch both ends of each record.
    last_waits: [PageNumber; 2],
}

struct Stream {
    /// The page that the vCPU has reached, and the most that it has done with it.
    page: PageNumber,
    used: Access,
    /// In pages, and negative downwards.
    step: i32,
    behind: u32,
    /// How many further pages have been asked for, and for what.
    ahead: u32,
    asked: Access,
    /// How often it must yet run straight into the next huge page.
    doubts: u8,
}

impl Default for Streams {
    fn default() -> Self {
        Self { streams: Vec::new(), waited_for: [None; REMEMBERED_WAITS], last_waits: [PageNumber(0); 2] }
    }
}

impl Streams {
    pub(crate) fn widest_window(access: Access, situation: Situation) -> u32 {
        let limit = situation.write_limit_pages.filter(|_| access == Access::Write);
        let room = limit.map_or(usize::MAX, |limit| limit.div_ceil(WINDOWS_PER_EPOCH));
        WIDEST_WINDOW.min(MOST_AHEAD_PER_NODE / situation.vcpus).min(room) as u32
    }

    /// The vCPU wants a page in its TLB. Says whether that is within a stream.
    pub fn handle_use(&mut self, page: PageNumber, access: Access) -> bool {
        let found = self.streams.iter_mut().position(|stream| stream.reach(page, access));
        found.inspect(|&position| self.streams[..=position].rotate_right(1)).is_some()
    }

    /// The vCPU must wait for the page that it wanted last. Says whether that is within a stream.
    pub fn handle_wait(&mut self, page: PageNumber, access: Access) -> bool {
        self.waited_for[page.index() % REMEMBERED_WAITS] = Some(page);
        let strides = self.last_waits.map(|last| page.0.wrapping_sub(last.0) as i32);
        self.last_waits = [page, self.last_waits[0]];
        if self.streams.first().is_some_and(|stream| stream.page == page) {
            return true;
        }
        if let Some(position) = self.streams.iter_mut().position(|stream| stream.jump(page, access)) {
            self.streams[..=position].rotate_right(1);
            return true;
        }
        let was_waited_for =
            |other: PageNumber| self.waited_for[other.index() % REMEMBERED_WAITS] == Some(other);
        let leads_here = |step: &i32| {
            let pages = if step.abs() == 1 { PAGES_TO_START } else { STRIDES_TO_START };
            (1..pages).all(|back| was_waited_for(beside(page, -step * back)))
        };
        let strides =
            strides.into_iter().filter(|stride| (2..=LONGEST_STRIDE).contains(&stride.unsigned_abs()));
        let Some(step) = [1, -1].into_iter().chain(strides).find(leads_here) else { return false };
        self.streams.truncate(STREAMS - 1);
        let behind = PAGES_TO_START as u32;
        self.streams
            .insert(0, Stream { page, used: access, step, behind, ahead: 0, asked: access, doubts: 0 });
        true
    }

    /// Fills the window of the stream that moved last, once half of it has been used. It stops short at a page for which `ask` says no.
    pub fn extend(&mut self, widest: impl FnOnce(Access) -> u32, mut ask: impl FnMut(Guess) -> bool) {
        let Some(stream) = self.streams.first_mut() else { return };
        let window = stream.behind.min(widest(stream.asked));
        if stream.ahead <= window / 2 {
            let most = if stream.doubts > 0 { window.min(stream.pages_left_at(stream.page)) } else { window };
            let asked = (stream.ahead + 1..=most)
                .take_while(|&pages| ask((beside(stream.page, stream.step * pages as i32), stream.asked)));
            stream.ahead += asked.count() as u32;
        }
    }
}

impl Stream {
    /// Moves on to a page, if it is expected. Later ones should be used as the last was, or as this one is.
    fn reach(&mut self, page: PageNumber, access: Access) -> bool {
        let distance = page.0.wrapping_sub(self.page.0).wrapping_mul(self.step.signum() as u32);
        let stride = self.step.unsigned_abs();
        if distance > (self.ahead + 1) * stride || !distance.is_multiple_of(stride) {
            return false;
        }
        let pages = distance / stride;
        let expected = self.used.max(access);
        self.ahead = if expected > self.asked { 0 } else { self.ahead.saturating_sub(pages) };
        self.behind = self.behind.saturating_add(pages.min(1));
        self.doubts = self.doubts.saturating_sub((distance > self.pages_left_at(self.page)).into());
        (self.page, self.used, self.asked) = (page, if pages == 0 { expected } else { access }, expected);
        true
    }

    /// Moves on to a page at the start of a huge page, if it is at the end of one.
    fn jump(&mut self, page: PageNumber, access: Access) -> bool {
        let jumps = self.step.abs() == 1
            && self.pages_left_at(self.page) == 0
            && self.pages_left_at(page) == HUGE_PAGE_PAGES - 1;
        if jumps {
            let asked = self.used.max(access);
            *self = Self { page, used: access, ahead: 0, asked, doubts: CROSSINGS_AFTER_JUMP, ..*self };
        }
        jumps
    }

    /// How many pages of a huge page lie beyond one, in its direction.
    fn pages_left_at(&self, page: PageNumber) -> u32 {
        (if self.step > 0 { !page.0 } else { page.0 }) % HUGE_PAGE_PAGES
    }
}

fn beside(page: PageNumber, pages: i32) -> PageNumber {
    PageNumber(page.0.wrapping_add_signed(pages))
}
