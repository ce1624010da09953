//! Every state that small clusters of the production state machines can reach.
//!
//! Run with `--nocapture` to see how many there are.

mod chunks;
mod directory;
mod leases;
mod lines;
mod pair;
mod printed;
mod recovery;
mod search;
mod words;
