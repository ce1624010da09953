//! Every state that small clusters of the production state machines can reach.
//!
//! Run with `--nocapture` to see how many there are.

mod directory;
mod recovery;
mod search;
