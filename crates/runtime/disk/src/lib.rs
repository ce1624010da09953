//! The guest's disks.
//!
//! A **replica** is a node that the view tells to keep the disks, and its **copy** is a sparse file for each of
//! them, in the node's own folder. A copy is **sealed** once it is complete and synced. The node with the devices
//! is the **primary**: it serves reads from its own copy, and sends every change to all the replicas.
//!
//! | When | What |
//! |---|---|
//! | Before boot | The client reads [`Extents`] and each replica of the first view writes them to an [`Import`]. |
//! | While the guest runs | [`Disks`] runs the [`Replication`] state machine over a [`Folder`], on a thread. |
//! | When it has stopped | The client has [`choose_copy`] pick one, and [`read_copy`] feed an [`Export`]. [`discard`] frees them. |
//! | With only the folders left | [`recover`] does the choosing and the export in one. |

mod catalog;
mod disks;
mod error;
mod fill;
mod folder;
mod keeper;
mod layout;
mod message;
mod primary;
mod recovery;
mod replication;
mod sparse;
mod storage;
mod transfer;

pub use catalog::{Catalog, DiskSpec, RunId};
pub use disks::Disks;
pub use error::Error;
pub use folder::Folder;
pub use layout::survive_file_size_limit;
pub use message::Message;
pub use recovery::{Holdings, Recovered, choose_copy, discard, read_copy, recover};
pub use replication::{Health, Outside, Replication};
pub use sparse::{Extent, Extents};
pub use storage::{Seal, Storage, ViewRecord};
pub use transfer::{Export, Import};
