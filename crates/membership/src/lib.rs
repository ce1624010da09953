//! Who the members are, and what each of them holds.

mod view;

pub use view::{Inheritance, Member, Replica, Resume, Shape, Stripe, View};
