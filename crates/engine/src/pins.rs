//! The pages that a vCPU has waited for, and how long it may keep other nodes from them.
//!
//! A granted page stays pinned for the instruction that missed it. That instruction may need several, so a
//! vCPU that misses again without progress keeps its pins below the page that it now waits for. Pinning in
//! rising order cannot deadlock, and the instruction gets all of its pages in the end.
//!
//! A page that was granted for writing is held for longer, across further misses, since it often has a lock
//! or a count that will be written again in a moment. Holding it while waiting for a lower page can close a
//! cycle, so that lasts only for about the time of a miss or two.

use spanvm_units::{Access, GuestTime, PageNumber};

pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|v| v.parse().ok()).unwrap_or(default)
}
pub static HOLD: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("K_HOLD", 1000));
pub static MODE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("K_MODE", 2));
pub static PATIENCE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("K_PAT", 3));
pub static SPAN: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("K_SPAN", 8));

/// One vCPU's pins.
#[derive(Default)]
pub(crate) struct Pins {
    pins: Vec<Pin>,
    /// The miss that the vCPU waits for, and when it began.
    awaited: Option<(PageNumber, Access, GuestTime)>,
    /// How many misses have been served.
    misses: u64,
    /// About how long a miss takes when nothing is in its way.
    usual_wait_ticks: u64,
}

struct Pin {
    page: PageNumber,
    access: Access,
    /// The counts of retired instructions and of misses when it came.
    retired: u64,
    misses: u64,
}

impl Pins {
    pub fn is_empty(&self) -> bool {
        self.pins.is_empty()
    }

    /// How many more instructions the newest pin is for.
    pub fn instructions_left(&self, retired: u64) -> Option<u64> {
        self.pins.last().map(|pin| HOLD.saturating_sub(retired - pin.retired).max(1))
    }

    pub fn handle_grant(&mut self, retired: u64, now: GuestTime) {
        let (page, access, since) = self.awaited.take().expect("a grant answers a miss");
        let wait = now.0 - since.0;
        if wait > 50 {
            self.usual_wait_ticks = if self.usual_wait_ticks == 0 {
                wait
            } else if wait > self.usual_wait_ticks {
                self.usual_wait_ticks + self.usual_wait_ticks / 16 + 1
            } else {
                self.usual_wait_ticks - self.usual_wait_ticks / 16
            };
            self.misses += 1;
        }
        self.pins.push(Pin { page, access, retired, misses: self.misses });
    }

    /// The vCPU has missed. Gives up what it may not keep, and says when to call [`Pins::lose_patience`].
    pub fn handle_miss(
        &mut self,
        page: PageNumber,
        access: Access,
        retired: u64,
        now: GuestTime,
        unpin: impl FnMut(PageNumber),
    ) -> Option<GuestTime> {
        self.awaited = Some((page, access, now));
        let misses = self.misses;
        let is_held = |pin: &Pin| {
            *MODE > 0
                && (pin.access == Access::Write || *MODE == 3)
                && retired - pin.retired < *HOLD
                && misses - pin.misses < *SPAN
        };
        self.keep(
            |pin| {
                pin.page != page
                    && (pin.retired == retired && pin.page < page
                        || is_held(pin) && (*MODE > 1 || pin.page < page))
            },
            unpin,
        );
        self.pins
            .iter()
            .any(|pin| pin.page > page)
            .then_some(GuestTime(now.0 + *PATIENCE * self.usual_wait_ticks))
    }

    /// The miss is taking long, perhaps because of these pins.
    pub fn lose_patience(&mut self, unpin: impl FnMut(PageNumber)) {
        if let Some((awaited, ..)) = self.awaited {
            self.keep(|pin| pin.page < awaited, unpin);
        }
    }

    /// The vCPU was called back, and will run on.
    pub fn handle_pause(&mut self, retired: u64, unpin: impl FnMut(PageNumber)) {
        self.keep(|pin| retired - pin.retired < *HOLD, unpin);
    }

    pub fn clear(&mut self, unpin: impl FnMut(PageNumber)) {
        self.keep(|_| false, unpin);
    }

    fn keep(&mut self, keep: impl Fn(&Pin) -> bool, unpin: impl FnMut(PageNumber)) {
        self.pins.extract_if(.., |pin| !keep(pin)).map(|pin| pin.page).for_each(unpin);
    }
}
