//! The client: starts a guest, carries its streams, and follows it from node to node.
//!
//! The guest does not need its client. All that a client knows is in the state folder before it is acted on,
//! so a client may be killed at any moment and another can take its place. Where the folder and the nodes
//! disagree, the nodes are right.
//!
//! A run's life is the state machine in `lifecycle`, over its `record`. The `commands` give it to the `driver`, which takes its
//! steps with the modules between. Each module uses only those that are declared above it.

mod node_name;
mod size;

mod error;

mod record;

mod lifecycle;

mod host;

mod folder;
pub mod outlet;
mod sizing;

mod cluster;

mod recovery;
mod streams;
mod watch;

mod driver;

mod commands;

pub use cluster::report::{Subject, status};
pub use commands::attach::{attach, attend_in_background};
pub use commands::copy::{copy, copy_from};
pub use commands::exec::{ExecOptions, exec};
pub use commands::list::{Listing, list};
pub use commands::logs::logs;
pub use commands::maintenance::{add_node, drain, evict};
pub use commands::recover::{recover_disk, remove};
pub use commands::resize::resize;
pub use commands::resume::resume;
pub use commands::run::run;
pub use commands::stop::stop;
pub use commands::suspend::suspend;
pub use driver::{NodeOptions, RunOptions};
pub use error::Error;
pub use folder::state::StateFolder;
pub use host::keys::keygen;
pub use host::messages::say;
pub use host::terminal;
pub use lifecycle::Leniency;
pub use node_name::NodeName;
pub use outlet::exit;
pub use record::status::OWN_ERROR;
pub use recovery::folders::Folders;
pub use recovery::stored::Status;
pub use size::{NotASize, Size};
pub use sizing::machine::MachineOptions;
pub use sizing::plan::{Forecast, PlanOptions, plan};
pub use sizing::protection::{Parities, Protection};
pub use sizing::storage::StorageOptions;
pub use spanvm_disk::redo::Durable;
pub use spanvm_disk::{RunId, Unchecked};
pub use streams::host_files::pass_read_errors;
pub use streams::stdin::OtherStdin;
pub use watch::{metrics, profile, serve_metrics, top};
