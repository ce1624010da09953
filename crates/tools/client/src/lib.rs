//! The client: starts a guest, carries its streams, and follows it from node to node.
//!
//! The guest does not need its client. All that a client knows is in the state folder before it is acted on,
//! so a client may be killed at any moment and another can take its place. Where the folder and the nodes
//! disagree, the nodes are right. A client ends a guest only when it is told to, or when the guest is over.
//!
//! [`run`] checks a `machine`, starts `local` nodes or takes a cluster's, and has `launch` load them. Then it
//! does what [`attach`] does: a `follower` keeps a `session` open to the node with the devices, with a `canvass`
//! to find that node, and moves bytes to and from the `streams`, until the `ending`.
//!
//! [`suspend`] has the nodes write a `snapshot`, and [`resume`] makes a guest of that in the place of `launch`.
//!
//! Other commands find a `target`, and some then `visit` the guest's runner, whether or not there is a client.

mod attend;
mod backup;
mod canvass;
mod console;
mod copied;
mod copy;
mod data_disk;
mod detach;
mod dismissal;
mod doorbell;
mod ending;
mod error;
mod evidence;
mod fanout;
mod folders;
mod follower;
mod generation;
mod host_files;
mod kernel_log;
mod keys;
mod launch;
mod list;
mod local;
mod logs;
mod loss;
mod machine;
mod maintenance;
mod narrator;
mod node_name;
mod notice;
pub mod outlet;
mod pipe_end;
mod plan;
mod protected;
mod protection;
mod reach;
mod read_ahead;
mod recover;
mod recruit;
mod redo;
mod remains;
mod replicas;
mod report;
mod rescue;
mod resume;
mod root_disk;
mod route;
mod run;
mod session;
mod shares;
mod shutdown;
mod signals;
mod size;
mod snapshot;
mod state;
mod stdin;
mod stdin_version;
mod steps;
mod stop;
mod stopping;
mod storage;
mod stored;
mod streams;
mod survivor;
mod suspend;
mod target;
mod tenure;
pub mod terminal;
mod trusted;
mod visit;
mod waiting;
mod watch;
mod window;
mod witness;

pub use attend::attach;
pub use copy::{copy, copy_from};
pub use detach::attend_in_background;
pub use ending::OWN_ERROR;
pub use error::Error;
pub use evidence::Leniency;
pub use folders::Folders;
pub use host_files::pass_read_errors;
pub use keys::keygen;
use keys::load_keys;
pub use list::{Listing, list};
pub use logs::logs;
pub use machine::MachineOptions;
pub use maintenance::{add_node, drain, evict};
pub use narrator::say;
pub use node_name::NodeName;
pub use plan::{Forecast, PlanOptions, plan};
pub use protection::{Parities, Protection};
pub use recover::recover_disk;
pub use remains::remove;
pub use report::{Subject, status};
pub use resume::resume;
pub use run::{NodeOptions, RunOptions, run};
pub use signals::exit;
pub use size::{NotASize, Size};
pub use spanvm_disk::{RunId, Unchecked};
pub use state::StateFolder;
pub use stdin::OtherStdin;
pub use stop::stop;
pub use storage::StorageOptions;
pub use stored::Status;
pub use suspend::suspend;
pub use visit::{ExecOptions, exec};
pub use watch::{metrics, profile, serve_metrics, top};
