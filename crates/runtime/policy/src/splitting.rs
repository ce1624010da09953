//! Finding pages that are shared falsely, so that they are served by the line and the word.
//!
//! A node cannot see what its rivals do with a page. So any page that a program keeps fighting for is *split* on trial, and
//! stays so while it is missed at most half as often as it was whole.
//!
//! One node that wants the page whole spoils the trial for all. So trials begin only at the start of an *era* of the guest's
//! clock, and after each failure only in every fourth of the eras that were left. The nodes then begin together, with no message.
//!
//! While harts are lent, threads that share truly are grounded. So a page is then split at once, and with no trial.
//!
//! False sharing leaves no trace once the words are shared out, so a page that has been quiet for a while is tried whole again.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use spanvm_sync::Mutex;
use spanvm_units::{GuestTime, PageNumber};

const PLACES: usize = 1021;
const NO_PAGE: u32 = u32::MAX;
const ERA_TICKS: u64 = GuestTime::TICKS_PER_SECOND / 50;
const QUIET_ERAS: u64 = 100;
/// In an era, for a trial to follow.
const ENOUGH_MISSES: u32 = 4;
const ENOUGH_WITHOUT_TRIAL: u32 = 12;
const ENDLESS_MISSES: u32 = 1 << 24;
/// Each vCPU may miss so often while the words are being shared out.
const ALLOWED_MISSES: u32 = 64;
/// A vCPU that spins on a word shares it truly. It also misses less the longer it has to wait, so its misses count many times.
const SPINNERS_MISS: u32 = 32;
const MOST_FAILURES: u32 = 4;

/// Pages share the places.
pub(crate) struct Splits {
    /// The page that is split in each place. Every miss asks, so that is kept apart.
    split: Box<[AtomicU32]>,
    trials: Box<[Mutex<Trial>]>,
    pub skips_trials: bool,
}

#[derive(Default)]
struct Trial {
    page: PageNumber,
    /// That of the last miss.
    era: u64,
    failures: u32,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// With the misses of this era.
    Whole(u32),
    /// It earns so many misses in each era, and has so many left.
    Split { rate: u32, left: u32 },
    /// It is whole after a quiet while, until a rival takes it again.
    Lapsed { rate: u32 },
}

impl Default for Stage {
    fn default() -> Self {
        Self::Whole(0)
    }
}

impl Default for Splits {
    fn default() -> Self {
        let split = (0..PLACES).map(|_| NO_PAGE.into()).collect();
        Self { split, trials: (0..PLACES).map(|_| Mutex::default()).collect(), skips_trials: false }
    }
}

impl Splits {
    pub fn has(&self, page: PageNumber) -> bool {
        self.split.get(page.index() % PLACES).is_some_and(|split| split.load(Relaxed) == page.0)
    }

    /// One of so many vCPUs has missed a page that is split, or that its program fights for.
    pub fn handle_miss(&self, page: PageNumber, now: GuestTime, vcpus: usize, was_spinning: bool) {
        let (trial, era) = (&mut *self.trials[page.index() % PLACES].lock(), now.0 / ERA_TICKS);
        if trial.page != page {
            if trial.is_worth_its_place(era) {
                return;
            }
            *trial = Trial { page, ..Trial::default() };
        }
        trial.handle_miss(era, ALLOWED_MISSES * vcpus as u32, if was_spinning { SPINNERS_MISS } else { 1 });
        if self.skips_trials
            && matches!(trial.stage, Stage::Whole(ENOUGH_WITHOUT_TRIAL..) | Stage::Split { .. })
        {
            trial.stage = Stage::Split { rate: ENDLESS_MISSES, left: ENDLESS_MISSES };
        }
        self.publish(trial);
    }

    /// A line of a page is in use. Says whether the page has just stopped being split.
    pub fn lapses(&self, page: PageNumber, now: GuestTime) -> bool {
        let Some(mut trial) = self.has(page).then(|| self.trials[page.index() % PLACES].lock()) else {
            return false;
        };
        if let Stage::Split { rate, .. } = trial.stage
            && now.0 / ERA_TICKS >= trial.era + QUIET_ERAS
        {
            trial.stage = Stage::Lapsed { rate };
            self.publish(&trial);
        }
        !self.has(page)
    }

    fn publish(&self, trial: &Trial) {
        let page = if matches!(trial.stage, Stage::Split { .. }) { trial.page.0 } else { NO_PAGE };
        let split = &self.split[trial.page.index() % PLACES];
        if split.load(Relaxed) != page {
            split.store(page, Relaxed);
        }
    }
}

impl Trial {
    fn handle_miss(&mut self, era: u64, allowance: u32, cost: u32) {
        let eras = era.saturating_sub(std::mem::replace(&mut self.era, era));
        let may_begin = eras == 1 && era.is_multiple_of(1 << (2 * self.failures));
        self.stage = match self.stage {
            Stage::Whole(misses) if eras == 0 => Stage::Whole(misses + 1),
            Stage::Whole(misses) if misses >= ENOUGH_MISSES && may_begin => {
                Stage::Split { rate: misses / 2, left: allowance }
            }
            Stage::Whole(_) => Stage::Whole(1),
            Stage::Lapsed { rate } => Stage::Split { rate, left: allowance },
            Stage::Split { rate, left } => {
                let left = (u64::from(left) + eras * u64::from(rate)).min((allowance + rate).into()) as u32;
                self.failures =
                    if left < cost { MOST_FAILURES.min(self.failures + 1) } else { self.failures };
                left.checked_sub(cost).map_or(Stage::Whole(0), |left| Stage::Split { rate, left })
            }
        };
    }

    fn is_worth_its_place(&self, era: u64) -> bool {
        match self.stage {
            Stage::Whole(misses) => era <= self.era + 1 && (misses > 1 || self.failures > 0),
            Stage::Split { .. } | Stage::Lapsed { .. } => era < self.era + 2 * QUIET_ERAS,
        }
    }
}
