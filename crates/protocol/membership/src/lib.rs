//! Who the members are, and what each of them holds.
//!
//! A [`View`] says where everything is; [`first_view`] makes the one that a guest boots in. After that,
//! each node's [`Membership`] agrees with the others on commits and on views, through one Raft log. It
//! has no socket, thread, clock or randomness of its own. Time decides only when a member is given up
//! on: whether a commit or a view stands is decided by its place in the log.

mod assign;
mod batch;
mod claim;
mod columns;
mod connections;
mod detector;
mod event;
mod failover;
mod fit;
mod forecast;
mod gaps;
mod growth;
mod hub;
mod leader;
mod ledger;
mod log;
mod margin;
mod membership;
mod message;
mod placement;
mod planner;
mod record;
mod replicas;
mod roll_call;
mod stagings;
mod status;
mod store;
mod stripes;
mod suspension;
mod warrant;

pub use detector::SILENCE;
pub use event::{Departure, Event, FreezeReason, Gate, Staged};
pub use fit::DoesNotFit;
pub use forecast::{Aftermath, Layout, aftermath_of, awaited_repair_pages, layout_of};
pub use gaps::{Gaps, KEEPALIVE, keepalive_peers};
pub use growth::{GrowthRefused, first_view_with_ram};
pub use hub::hub_of;
pub use ledger::DrainRefused;
pub use membership::Membership;
pub use message::Message;
pub use placement::{NumaRange, first_view, numa_ranges, place};
pub use replicas::place_replicas;
pub use spanvm_units::{Inheritance, Member, Replica, Resume, Room, Shape, Stripe, View, Violation};
pub use spanvm_units::{MAX_STRIPE_WIDTH, MIN_PROTECTED_MEMBERS};
pub use status::{State, Status};
pub use suspension::{LastSnapshot, Suspension, SuspensionStep, view_after_suspension};
pub use warrant::Warrant;
