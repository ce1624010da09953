//! Who the members are, and what each of them holds.

mod event;
mod placement;
mod stripes;
mod view;

pub use event::{Departure, Event, FreezeReason, Staged};
pub use placement::{DoesNotFit, MIN_PROTECTED_MEMBERS, NumaRange, first_view};
pub use stripes::MAX_STRIPE_WIDTH;
pub use view::{Inheritance, Member, Replica, Resume, Shape, Stripe, View};
