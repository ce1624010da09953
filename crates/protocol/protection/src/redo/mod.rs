//! The redo log: what a node appends to its folder, so that the guest outlives a loss of power on every node.
//!
//! A log holds some *columns*: the node's slabs, and its XOR parities. Each epoch adds a *batch*, which counts only once its
//! [`Record::Commit`] follows. A batch has the deltas that the node has made or received, its checkpoints, and some rows of a
//! *sweep*. The sweep copies every column once in each *lap*, so a replay begins where the last whole lap did.
//!
//! A commit is a *restore point* of a log that has every slab of its node, or the XOR that the slab is being rebuilt from. The
//! *durable mark* is the last commit that every member has synced as one, or all but one that it spares. Output waits for it, and so does
//! the freeing of segments.
//!
//! Logs that may *lapse* never hold output for bad disks. While they cannot do without those, every commit is taken for the mark. Whoever
//! passes anything of the guest on, be it a client or a copy of the disks, first notes the mark behind it. So the older logs are refused.
//! A command that has nowhere to note it waits until two logs have, since a recovery may lack one.
//!
//! | File | |
//! |---|---|
//! | `record` | What is in a log, and its bytes. |
//! | `sweep` | Which columns a log has, and which rows come next. |
//! | `writer` | One node's log, as things for its disk to do. |
//! | `marks` | How the members agree on the durable mark. |
//! | `lateness` | Doing without the log of a member whose disk is full, failing or hung. |
//! | `survey` | What a folder holds after a power cut. |
//! | `recovery` | The commit that the folders can go on from. |
//! | `replay` | One node's memory as of that commit. |

mod lateness;
mod marks;
mod record;
mod recovery;
mod replay;
mod survey;
mod sweep;
mod writer;

pub use marks::{Durable, News};
pub use record::{Commit, Decoder, Encoder, FORMAT, Header, Link, Point, Record, Rows, SegmentId};
pub use recovery::{Recovery, Unrecoverable};
pub use replay::{Replay, ReplayError, Replayed};
pub use survey::{Origin, Survey};
pub use sweep::{LOG_BYTES_PER_BYTE, Request, Swept, most_log_bytes, most_log_bytes_in, most_log_bytes_of};
pub use writer::{Durability, Io, Standing, Tuning, Writer};
