//! A member's word that it has the room which a view counts on.
//!
//! The room that a member has reported may be gone by the time of a view, or be on a disk that hangs. So no new stripe is
//! seeded until every [claimant](View::claimants) has told the log that it holds its blocks. If one cannot, or does not
//! say so in time, the new stripes are given up while they are still empty.

use std::time::Duration;

use spanvm_units::{View, ViewId};

/// It doubles each time that it runs out, so that a disk which is only slow is waited for in the end. A prompt answer resets it.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(60);

/// This node's claim in the view that it is in.
pub(crate) struct Claim {
    view: ViewId,
    due_at: Duration,
    is_met: Option<bool>,
    patience: Duration,
}

impl Claim {
    pub fn new() -> Self {
        Self { view: ViewId(0), due_at: Duration::MAX, is_met: None, patience: FIRST_PATIENCE }
    }

    pub fn begin(&mut self, view: &View, now: Duration) {
        (self.view, self.due_at, self.is_met) = (view.id, now + self.patience, None);
    }

    /// Only the first answer counts.
    pub fn handle_answer(&mut self, view: ViewId, is_met: bool, now: Duration) {
        if view == self.view && self.is_met.is_none() {
            self.is_met = Some(is_met);
            let began_at = self.due_at - self.patience;
            if is_met && now < began_at + FIRST_PATIENCE {
                self.patience = FIRST_PATIENCE;
            }
        }
    }

    /// Gives up on a disk that has not answered in time, and says whether it just has.
    pub fn expire(&mut self, now: Duration) -> bool {
        let has_expired = self.is_met.is_none() && now >= self.due_at;
        if has_expired {
            (self.is_met, self.patience) = (Some(false), MOST_PATIENCE.min(2 * self.patience));
        }
        has_expired
    }

    /// What to tell the log, if that is known.
    pub fn answer(&self) -> Option<(ViewId, bool)> {
        Some((self.view, self.is_met?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_comes_down_after_a_prompt_answer_but_not_after_a_slow_one() {
        for (took_s, patience) in [(1, FIRST_PATIENCE), (20, MOST_PATIENCE)] {
            let mut claim = Claim { due_at: MOST_PATIENCE, patience: MOST_PATIENCE, ..Claim::new() };
            claim.handle_answer(ViewId(0), true, Duration::from_secs(took_s));
            assert_eq!(claim.patience, patience);
        }
    }
}
