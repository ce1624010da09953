//! Who uses a home's far pages. Only the home sees every peek and every vote, so only it can tell a thread's stack or
//! heap from a table that threads share.
//!
//! A page is a vCPU's *own* once several of that vCPU's requests have named it, in close succession and with no other's
//! between them. Its node then takes it whole. It takes four times as many in a region where vCPUs take turns, and four
//! times as many again each time that another has come for a page that was called somebody's own.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};

use spanvm_memory::{prefetch, sparse_table};
use spanvm_units::{LineNumber, PageNumber, VcpuId};

use crate::regions::{REGION_PAGES, adjust};

/// What a streak must be worth. A batch or a vote counts as one.
const PRICE: u32 = 7;
/// A request for so few lines is a miss for which the vCPU has stopped, and counts as more.
const MOST_LINES_OF_A_MISS: usize = 2;
const WORTH_OF_A_MISS: u32 = 3;
/// A streak ends if its vCPU makes more requests than this without the page, as a lone thread does in a large table.
const LONGEST_GAP_REQUESTS: u32 = 64;
const MOST_STRIKES: u32 = 3;
/// A region's *turns* rise by two when a page changes its user, and fall by one when a streak goes on beyond a peek and its vote.
const SHARED_TURNS: u8 = 8;
const MOST_TURNS: u8 = 64;

const USER_BITS: u32 = 9;
const SERIAL_BITS: u32 = 12;
const STREAK_BITS: u32 = 8;
const STRIKE_BITS: u32 = 2;

/// What one home has seen. Its cores race to update this, which at worst lengthens or ends a streak.
#[derive(Default)]
pub struct Users {
    /// Pages share entries if there are more of them.
    pages: Box<[AtomicU32]>,
    turns: Box<[AtomicU8]>,
}

/// The last use of a page.
#[derive(Clone, Copy)]
struct Use {
    /// Zero for nobody. vCPUs share the other numbers if there are more of them.
    user: u32,
    serial: u32,
    streak: u32,
    strikes: u32,
    was_called_own: bool,
}

impl Users {
    /// With so many entries, for a guest of so many pages.
    pub fn new(entries: usize, ram_pages: usize) -> Self {
        Self { pages: sparse_table(entries), turns: sparse_table(ram_pages.div_ceil(REGION_PAGES)) }
    }

    /// A vCPU peeks at some lines or proposes them, in its request with this serial. Returns the pages that are its own.
    pub fn handle_request(
        &self,
        vcpu: VcpuId,
        serial: u32,
        lines: impl ExactSizeIterator<Item = LineNumber> + Clone,
    ) -> Vec<PageNumber> {
        let worth = if lines.len() <= MOST_LINES_OF_A_MISS { WORTH_OF_A_MISS } else { 1 };
        let (user, serial) = (vcpu.index() as u32 % mask(USER_BITS) + 1, serial & mask(SERIAL_BITS));
        let pages = lines.map(|line| line.page());
        for entry in pages.clone().filter_map(|page| crate::grain::entry(&self.pages, page)) {
            prefetch(entry.as_ptr().addr());
        }
        pages.filter(|&page| self.note(page, user, serial, worth).unwrap_or(false)).collect()
    }

    /// Whether vCPUs have lately taken turns with the pages of a page's region.
    pub fn is_shared(&self, page: PageNumber) -> bool {
        self.turns.get(page.index() / REGION_PAGES).is_none_or(|turns| turns.load(Relaxed) >= SHARED_TURNS)
    }

    /// Says whether the page has become the user's own.
    fn note(&self, page: PageNumber, user: u32, serial: u32, worth: u32) -> Option<bool> {
        let (entry, turns) =
            (crate::grain::entry(&self.pages, page)?, self.turns.get(page.index() / REGION_PAGES)?);
        let last = Use::unpack(entry.load(Relaxed));
        let gap = serial.wrapping_sub(last.serial) & mask(SERIAL_BITS);
        let mut now = Use { user, serial, streak: worth, ..last };
        if last.user == user && gap == 0 {
            return Some(false);
        } else if last.user == user {
            now.streak += if gap <= LONGEST_GAP_REQUESTS { last.streak } else { 0 };
            adjust(turns, |turns| turns.saturating_sub((last.streak > WORTH_OF_A_MISS).into()));
        } else if last.user != 0 {
            now.strikes = MOST_STRIKES.min(last.strikes + u32::from(last.was_called_own));
            now.was_called_own = false;
            adjust(turns, |turns| MOST_TURNS.min(turns + 2));
        }
        let doubts = now.strikes + u32::from(turns.load(Relaxed) >= SHARED_TURNS);
        let is_own = now.streak >= mask(STREAK_BITS).min(PRICE << (2 * doubts));
        entry
            .store(if is_own { Use { streak: 0, was_called_own: true, ..now } } else { now }.pack(), Relaxed);
        Some(is_own)
    }
}

impl Use {
    fn unpack(mut bits: u32) -> Self {
        let [user, serial, streak, strikes] =
            [USER_BITS, SERIAL_BITS, STREAK_BITS, STRIKE_BITS].map(|width| {
                let field = bits & mask(width);
                bits >>= width;
                field
            });
        Self { user, serial, streak, strikes, was_called_own: bits != 0 }
    }

    fn pack(self) -> u32 {
        let fields = [
            (self.strikes, STRIKE_BITS),
            (self.streak, STREAK_BITS),
            (self.serial, SERIAL_BITS),
            (self.user, USER_BITS),
        ];
        fields.into_iter().fold(self.was_called_own.into(), |bits, (field, width)| bits << width | field)
    }
}

const fn mask(bits: u32) -> u32 {
    (1 << bits) - 1
}
