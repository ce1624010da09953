//! The guest's disks.
//!
//! A **replica** is a node that the view tells to keep the disks, and its **copy** is a sparse file for each of
//! them, with checksums, in the node's own folder. A copy is **sealed** once it is complete and synced. The node with the devices
//! is the **primary**: it serves reads from its own copy, and sends every change to all the replicas.
//!
//! | When | What |
//! |---|---|
//! | Before boot | The client reads [`Extents`] and each replica of the first view writes them to an [`Import`]. |
//! | While the guest runs | [`Disks`] runs the [`Replication`] state machine over a [`Folder`], on a thread. |
//! | When it is suspended | Each node has a [`ShareWriter`] put its memory beside its copy. A later life may [`adopt_copy`]. |
//! | When it has stopped | The client gathers the nodes' [`Holdings`], and has [`recover_from`] feed an [`Export`]. [`discard`] frees them. |
//! | With only the folders left | [`recover`] does the same. |

mod audit;
mod catalog;
mod checksums;
mod cursor;
mod disks;
mod error;
mod fetch;
mod fill;
mod folder;
mod follower;
mod holdings;
mod image;
mod intent;
mod keeper;
mod layout;
mod ledger;
mod manifest;
mod message;
mod paced_file;
mod primary;
mod proof;
mod pulse;
mod recovery;
mod redo_files;
mod replication;
mod rescue;
mod salvage;
mod seal;
mod share;
mod sparse;
mod stamp;
mod storage;
mod stored;
mod transfer;
mod whereabouts;

pub use catalog::{Catalog, CopySize, DiskSpec, RunId};
pub use disks::Disks;
pub use error::Error;
pub use folder::Folder;
pub use holdings::{Holdings, SealedCopy};
pub use image::Piece;
pub use layout::survive_file_size_limit;
pub use message::Message;
pub use proof::Evidence;
pub use recovery::{Recovered, discard, find_run, recover, recover_from};
pub use redo_files::{RedoAppender, RedoFiles, RedoReport, remove_redo_log};
pub use replication::{Health, Outside, Replication};
pub use rescue::{CopyPart, RemovedCopy, Rescue};
pub use salvage::{Sink, Source, Unchecked};
pub use share::{
    Manifest, ShareReader, ShareReport, ShareWriter, adopt_copy, free_spent_share, note_spent, settle_copy,
    spend_share,
};
pub use spanvm_protection::redo;
pub use sparse::{Extent, Extents};
pub use stamp::{FlushNumber, Stamp};
pub use storage::{Damage, Edit, Seal, Span, Storage, ViewRecord};
pub use stored::Stored;
pub use transfer::{Export, Import, Target};
pub use whereabouts::{Whereabouts, name_of};
