//! The life of a node process.
//!
//! A process is one life of a node: it draws an identity, and takes part in one guest at most. To be idle again,
//! or to come back after being dropped, it executes itself anew. So nothing of an old life can leak into the
//! next, and a restart by hand, by a service manager or by the node itself are all the same thing.

use std::collections::HashMap;
use std::fs;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::Mode;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};
use spanvm_confinement::Confinement;
use spanvm_control::folder::{NodeFolder, create_private};
use spanvm_control::key_file;
use spanvm_disk::Whereabouts;
use spanvm_membership::{Departure, Member};
use spanvm_transport::{KeyError, Keys, VERSION, lengthen_queue};
use spanvm_units::{NodeId, PAGE_BYTES};

use crate::heritage::{Heritage, any_path};
use crate::log::Log;
use crate::node::{Node, Parting};
use crate::spill_room::{SpillRoom, is_out_of_room};
use crate::{backlog, disk_watch, farewell, lookout, past, spending, suspending, workers};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the last process on this node's address may take to let go of it.
const DYING_TIME: Duration = Duration::from_secs(10);

/// All that `spanvm node` is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeOptions {
    /// Where it listens. Without this, at the first of `peers` that is this server's and is free.
    pub listen: Option<SocketAddr>,
    /// The address that others know it by, if that is another.
    pub advertise: Option<SocketAddr>,
    /// Nodes whose guest it joins.
    pub peers: Vec<SocketAddr>,
    /// For a peer's address, another address to dial instead.
    pub routes: HashMap<SocketAddr, SocketAddr>,
    /// The folder with the cluster's keys.
    #[serde(with = "any_path")]
    pub keys: PathBuf,
    /// Its own folder.
    #[serde(with = "any_path")]
    pub state: PathBuf,
    /// How much it may hold for a guest, if not as much as the server has room for.
    pub budget_pages: Option<u32>,
    /// How much RAM it may count on in all, if not what its server and its control group have.
    pub server_bytes: Option<u64>,
    /// The only cores that it runs on, unless this is empty.
    pub cores: Vec<usize>,
    /// How much longer a round trip is made, to measure with.
    pub added_round_trip: Duration,
    /// Whether it exits when its guest ends, and does not wait for another.
    pub once: bool,
    /// The program's build id, which the node tells whoever asks.
    pub build: String,
}

impl NodeOptions {
    /// The RAM of its server, unless a client has started it on a machine that the guest may well be larger than.
    pub(crate) fn own_server_bytes(&self) -> Option<u64> {
        self.memory_bytes().filter(|_| !self.once)
    }

    pub(crate) fn spill_room(&self, folder: Whereabouts, budget_pages: u32) -> SpillRoom {
        let budget_bytes = u64::from(budget_pages.max(1)) * PAGE_BYTES as u64;
        let budgets_in_ram =
            self.once.then(|| spanvm_capacity::memory_bytes().unwrap_or(u64::MAX) / budget_bytes);
        SpillRoom { folder, budgets_in_ram }
    }

    fn memory_bytes(&self) -> Option<u64> {
        self.server_bytes.into_iter().chain(spanvm_capacity::memory_bytes()).min()
    }

    /// The largest budget that leaves its overhead room.
    fn safe_budget_pages(&self) -> u32 {
        let bytes =
            spanvm_capacity::budget_within(self.memory_bytes().unwrap_or(0), spanvm_capacity::cores());
        (bytes / PAGE_BYTES as u64).try_into().unwrap_or(u32::MAX)
    }
}

/// Why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NodeError {
    #[error("cannot listen on {0}: {1}; give --listen another address")]
    Listen(SocketAddr, io::Error),
    #[error("none of the cluster's addresses is this server's and free: say with --listen where to listen")]
    NoAddress,
    #[error("other nodes cannot dial {0}: say with --advertise what they should")]
    Unspecified(SocketAddr),
    #[error("cannot write in {path}: {1}; give --state another folder", path = .0.display())]
    Folder(PathBuf, io::Error),
    #[error("another node runs in {}: give each its own --state", .0.display())]
    FolderTaken(PathBuf),
    #[error("{} is no longer the folder that this node is confined to: start the node again", .0.display())]
    FolderReplaced(PathBuf),
    #[error("this node cannot join the guest, since {0}")]
    Unfit(String),
    #[error("{0}")]
    Settings(String),
    #[error("cannot run on these --cores: give some that this server has")]
    Cores,
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error("cannot {0}: {1}")]
    Host(&'static str, io::Error),
}

/// Runs a node. It returns only if the node is to stay away.
pub fn run_node(options: NodeOptions) -> Result<(), NodeError> {
    // All that a node writes is about the guest, and its folder may be one that others can enter.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    if options.once && rustix::net::sockopt::socket_acceptconn(io::stdin()) == Ok(true) {
        // A client started this node, and its terminal's signals are not for us.
        let _ = rustix::process::setsid();
    }
    let keys = Keys::load(&key_file(&options.keys))?;
    let (listener, me) = prepare(&options)?;
    lengthen_queue(&listener).map_err(|error| NodeError::Host("listen", error))?;
    let state = options.state.clone();
    let heritage = create_private(&state).and_then(|()| Heritage::found(options));
    live(heritage.map_err(|error| NodeError::Folder(state, error))?, keys, listener, me)
}

/// Goes on with a node that has executed itself anew.
pub fn run_later_life(mut heritage: Heritage) -> Result<(), NodeError> {
    heritage.confinement.renew().map_err(|error| NodeError::Host("stay confined", error))?;
    heritage.find_folder()?;
    let keys =
        heritage.take_keys().map_err(|error| NodeError::Host("take the key from its last life", error))?;
    let (listener, me) = prepare(&heritage.options)?;
    live(heritage, keys, listener, me)
}

/// Starts no thread, since confinement would not bind it.
fn prepare(options: &NodeOptions) -> Result<(TcpListener, Member), NodeError> {
    pin(&options.cores)?;
    workers::ask_for_short_slices();
    spanvm_capacity::allow_many_files();
    spanvm_memory::return_large_blocks();
    spanvm_disk::survive_file_size_limit();
    let listener = listen(options)?;
    let me = introduce(options, &listener)?;
    Ok((listener, me))
}

fn live(heritage: Heritage, keys: Keys, listener: TcpListener, me: Member) -> Result<(), NodeError> {
    let bequest = heritage.bequeath().map_err(|error| NodeError::Host("prepare its next life", error))?;
    let options = heritage.options.clone();
    let folder = NodeFolder(options.state.clone());
    let unwritable = |error| NodeError::Folder(options.state.clone(), error);
    let _claim = folder.claim().map_err(unwritable)?.ok_or(NodeError::FolderTaken(options.state.clone()))?;
    let deaf = |error| NodeError::Host("listen for signals", error);
    farewell::block_sigterm().map_err(deaf)?;
    let log = Log::start(&folder.log()).map_err(unwritable)?;
    // Only now is the folder there.
    let room = options.spill_room(Whereabouts::of(&options.state), me.budget_pages);
    let me = Member { spill_pages: room.pages(0, 0, 1), file_system: room.file_system(), ..me };
    announce(&folder, me, &options).map_err(unwritable)?;
    tracing::info!("node {} listens at {}", me.id, me.address);
    tracing::info!("it is build {}, and speaks version {VERSION} of the protocol", options.build);
    tell_of(&heritage.confinement);
    warn_if_exposed(&options.keys);
    warn_if_greedy(&options, &me);

    let (sender, partings) = mpsc::channel();
    let once = options.once;
    let settings = spanvm_control::GuestSettings::from_environment().map_err(NodeError::Settings)?;
    let start = || Node::start(me, options, settings, keys.clone(), listener.try_clone()?, sender);
    let node = start().map_err(|error| NodeError::Host("start the transport", error))?;
    if heritage.has_left_copy {
        node.farewell.handle_copy_wanted();
    }
    let signals = farewell::heed_sigterm(node.clone()).map_err(deaf)?;
    let lookout = node.clone();
    thread::spawn(move || lookout::run(&lookout));
    let watched = node.clone();
    thread::spawn(move || backlog::watch(&watched));
    let watched = node.clone();
    thread::spawn(move || suspending::watch(&watched));
    let watched = node.clone();
    thread::spawn(move || spending::watch(&watched));
    let watched = node.clone();
    thread::spawn(move || past::watch(&watched));
    let watched = node.clone();
    thread::spawn(move || disk_watch::relay(&watched));
    let watched = node.clone();
    thread::spawn(move || disk_watch::watch_for_mending(&watched));

    let parting = wait_for_parting(&node, &partings);
    tracing::info!("node {} leaves: {parting}", me.id);
    if matches!(parting, Parting::Dropped(_)) {
        node.past.forget_guest();
    }
    drop(log);
    signals.end();
    let has_left_copy = matches!(parting, Parting::GuestEnded) && !once && node.is_replica();
    if has_left_copy {
        node.farewell.hand_on().map_err(|error| NodeError::Host("hand a signal on", error))?;
    }
    match parting {
        Parting::Failed(error) => Err(error),
        Parting::Dropped(Departure::Drained) | Parting::Terminated => Ok(()),
        _ if node.farewell.is_told() && !has_left_copy => Ok(()),
        Parting::GuestEnded | Parting::Suspended if once => Ok(()),
        Parting::GuestEnded | Parting::Dropped(_) | Parting::NobodyToJoin | Parting::Deserted => {
            Err(bequest.start_anew(listener, &keys, has_left_copy))
        }
        Parting::Suspended | Parting::NotResumed => Err(bequest.start_anew(listener, &keys, has_left_copy)),
    }
}

/// A server whose disk is full can still run vCPUs and give out its replica, so its record waits for room. A client that has
/// started a node finds it by that record.
fn announce(folder: &NodeFolder, me: Member, options: &NodeOptions) -> io::Result<()> {
    match folder.announce(&me) {
        Err(error) if is_out_of_room(&error) && !options.once => {
            let folder = folder.clone();
            thread::spawn(move || {
                while folder.announce(&me).is_err() {
                    thread::sleep(ANNOUNCE_INTERVAL);
                }
            });
            Ok(())
        }
        outcome => outcome,
    }
}

fn pin(cores: &[usize]) -> Result<(), NodeError> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).map_err(|_| NodeError::Cores)
}

/// Takes the socket on stdin if it has an address that will do, as a client or this node's last life leaves it.
fn listen(options: &NodeOptions) -> Result<TcpListener, NodeError> {
    let choices = if options.listen.is_some() { options.listen.as_slice() } else { &options.peers };
    let will_do = |bound: SocketAddr| {
        choices.iter().any(|choice| bound.ip() == choice.ip() && [0, bound.port()].contains(&choice.port()))
    };
    let inherited = io::stdin().as_fd().try_clone_to_owned().map(TcpListener::from);
    match (inherited, options.listen) {
        (Ok(listener), _) if listener.local_addr().is_ok_and(will_do) => Ok(listener),
        (_, Some(address)) => bind(choices).map_err(|error| NodeError::Listen(address, error)),
        (_, None) => bind(choices).map_err(|_| NodeError::NoAddress),
    }
}

/// Binds the first address that it can, and waits a while if one is taken: a process that was killed gives back
/// its memory before its sockets, and may be restarted in between.
fn bind(choices: &[SocketAddr]) -> io::Result<TcpListener> {
    let deadline = Instant::now() + DYING_TIME;
    let is_taken =
        |address| TcpListener::bind(address).is_err_and(|it| it.kind() == io::ErrorKind::AddrInUse);
    while Instant::now() < deadline {
        match TcpListener::bind(choices) {
            Err(_) if choices.iter().any(is_taken) => thread::sleep(WATCH_INTERVAL),
            Err(_) => break,
            bound => return bound,
        }
    }
    TcpListener::bind(choices)
}

fn tell_of(confinement: &Confinement) {
    confinement.gaps.iter().for_each(|gap| tracing::warn!("{gap}"));
    if confinement.gaps.is_empty() {
        tracing::info!("it is confined by Landlock and seccomp");
    }
}

/// A copy of the key may have lost its mode on the way. Refusing it now would not take it back from anyone.
fn warn_if_exposed(keys: &Path) {
    let is_open = |path: &Path| fs::metadata(path).is_ok_and(|metadata| metadata.mode() & 0o055 != 0);
    if is_open(keys) && is_open(&key_file(keys)) {
        tracing::warn!("other users can read the cluster's key: `chmod -R go= {}`", keys.display());
    }
}

fn warn_if_greedy(options: &NodeOptions, me: &Member) {
    if options.own_server_bytes().is_some() && me.budget_pages > options.safe_budget_pages() {
        let safe_mib = (u64::from(options.safe_budget_pages()) * PAGE_BYTES as u64) >> 20;
        tracing::warn!(
            "with a --node-memory over {safe_mib}M, this server may run out of memory and kill the node"
        );
    }
}

fn introduce(options: &NodeOptions, listener: &TcpListener) -> Result<Member, NodeError> {
    let bound = listener.local_addr().map_err(|error| NodeError::Host("listen", error))?;
    let address = options.advertise.unwrap_or(bound);
    if address.ip().is_unspecified() {
        return Err(NodeError::Unspecified(address));
    }
    Ok(Member {
        id: NodeId(rand::random_range(1..=u32::MAX)),
        address,
        pid: std::process::id(),
        budget_pages: options.budget_pages.unwrap_or_else(|| options.safe_budget_pages()),
        spill_pages: 0,
        file_system: 0,
    })
}

fn wait_for_parting(node: &Arc<Node>, partings: &Receiver<Parting>) -> Parting {
    loop {
        if let Ok(parting) = partings.recv_timeout(WATCH_INTERVAL) {
            return parting;
        }
        if let Some(departure) = node.guest().and_then(|(_, guest)| guest.departure()) {
            return Parting::Dropped(departure);
        }
    }
}
