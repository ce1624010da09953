//! Who the members are, and what each of them holds.
//!
//! A [`View`] says where everything is; [`first_view`] makes the one that a guest boots in. After that,
//! each node's [`Membership`] agrees with the others on commits and on views, through one Raft log. It
//! has no socket, thread, clock or randomness of its own. Time decides only when a member is given up
//! on: whether a commit or a view stands is decided by its place in the log.

mod check;
mod connections;
mod detector;
mod event;
mod failover;
mod forecast;
mod hub;
mod leader;
mod ledger;
mod log;
mod membership;
mod message;
mod placement;
mod planner;
mod roll_call;
mod room;
mod stagings;
mod status;
mod store;
mod stripes;
mod view;

pub use check::Violation;
pub use event::{Departure, Event, FreezeReason, Staged};
pub use forecast::{Aftermath, Layout};
pub use ledger::DrainRefused;
pub use membership::Membership;
pub use message::Message;
pub use placement::{DoesNotFit, MIN_PROTECTED_MEMBERS, NumaRange, first_view, place};
pub use room::Room;
pub use status::{State, Status};
pub use stripes::MAX_STRIPE_WIDTH;
pub use view::{Inheritance, Member, Replica, Resume, Shape, Stripe, View};
