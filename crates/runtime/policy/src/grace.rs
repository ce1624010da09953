//! The *recovery grace*: the first second of a failover's view, which belongs to the guest.
//!
//! The pause lasts until every vCPU has been heard from, and each starts with no copies, so each has hundreds of misses
//! to get through, one after another. Nothing that can wait should slow those down or undo them. So for that second:
//!
//! - only pages that are missed are rebuilt, since a sweep of the rest makes every miss wait milliseconds;
//! - nothing is seeded, since staging runs before the guest, and commits wait for it;
//! - load control is off.
//!
//! A planned view would empty the caches again, and protects nothing. So it waits until even a slow host's pause is over.

use std::time::Duration;

const GRACE_FROM_VIEWS: Duration = Duration::from_secs(3);

/// What a node still puts off after a failover, and until which host time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RecoveryGrace {
    /// Rebuilding, seeding and planned views, since this time.
    Full(Duration),
    /// Only planned views, since the same time.
    FromViews(Duration),
    /// Nothing.
    #[default]
    Over,
}

impl RecoveryGrace {
    /// How long the full grace lasts.
    pub const LENGTH: Duration = Duration::from_secs(1);

    /// Whether rebuilding and seeding should wait.
    pub fn defers_rebuild(self) -> bool {
        matches!(self, Self::Full(_))
    }

    /// Whether a planned view should wait.
    pub fn defers_views(self) -> bool {
        self != Self::Over
    }

    /// When to call [`RecoveryGrace::advance`].
    pub fn next_step_at(self) -> Option<Duration> {
        match self {
            Self::Full(since) => Some(since + Self::LENGTH),
            Self::FromViews(since) => Some(since + GRACE_FROM_VIEWS),
            Self::Over => None,
        }
    }

    /// Goes on to the next stage.
    pub fn advance(&mut self) {
        *self = if let Self::Full(since) = *self { Self::FromViews(since) } else { Self::Over };
    }
}
