//! What a node does on SIGTERM, which is how a service manager stops it: it has itself drained,
//! unless the whole cluster is being [shut down](crate::shutdown).
//!
//! To just exit would be a crash. That costs a rollback, and during a rebuild it costs the guest. A node that cannot be
//! drained goes only once the log has *excused* it, which that does for one member at a time, and only if the guest can
//! spare it. Otherwise it has the guest suspended, or stays and says why. It is then *resigned*, and goes when
//! all the others are too, since nobody is left to run the guest. A second SIGTERM ends it at once.
//!
//! A refused call does not show that a member is gone, since a firewall can fake it. So a resigned node lingers until the others have heard it.
//!
//! A client reads the disks only once the guest has ended, from the node's next life. So the signal is handed on to that
//! life, and an idle node stays while its copy is wanted. It takes no other guest meanwhile.
//!
//! One thread takes the signal, and ends before the life does. A signal that comes later stays pending for the next.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use nix::sys::signal::{SigSet, Signal, raise};
use parking_lot::Mutex;
use signal_hook::consts::SIGTERM;
use signal_hook::flag;
use spanvm_control::{GuestState, GuestStatus};
use spanvm_membership::{DrainRefused, Member, State, SuspensionStep};
use spanvm_units::{MIN_PROTECTED_MEMBERS, NodeId};

use crate::node::{Node, Parting};
use crate::shutdown::{Shutdown, Step};
use crate::{account, lookout};

const INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a failover. A guest that is frozen for longer cannot drain anyone.
const PATIENCE: Duration = Duration::from_secs(6);
/// Longer than a loss takes to be noticed, or a restarted node to apply. Until then a refusal may rest on old news.
const DOUBT: Duration = Duration::from_millis(2500);
/// How long a guest that cannot spare this node is given to find another, before it is suspended.
const HOPE: Duration = Duration::from_secs(10);
/// Longer than a client waits for the slowest node to leave the guest, before it reads the first copy.
const CLIENT_PATIENCE: Duration = Duration::from_secs(30);

/// Whether the node has been told to stop, and what keeps it.
#[derive(Default)]
pub(crate) struct Farewell {
    is_told: Arc<AtomicBool>,
    is_resigned: AtomicBool,
    /// When a client was last known to want the copy of the disks in the folder.
    copy_wanted_at: Mutex<Option<Instant>>,
}

impl Farewell {
    pub fn is_told(&self) -> bool {
        self.is_told.load(SeqCst)
    }

    pub fn is_resigned(&self) -> bool {
        self.is_resigned.load(SeqCst)
    }

    /// A client is reading the copy, or is about to.
    pub fn handle_copy_wanted(&self) {
        *self.copy_wanted_at.lock() = Some(Instant::now());
    }

    pub fn handle_copy_discarded(&self) {
        *self.copy_wanted_at.lock() = None;
    }

    /// Leaves the signal pending for the next life, if it has come. To be called on the thread that executes the program anew.
    pub fn hand_on(&self) -> io::Result<()> {
        Ok(if self.is_told() { raise(Signal::SIGTERM) } else { Ok(()) }?)
    }

    fn is_copy_wanted(&self) -> bool {
        self.copy_wanted_at.lock().is_some_and(|at| at.elapsed() < CLIENT_PATIENCE)
    }
}

/// The thread that takes the signal.
pub(crate) struct Listener(Sender<()>, JoinHandle<()>);

impl Listener {
    /// After this, [`Farewell::is_told`] does not change.
    pub fn end(self) {
        drop(self.0);
        self.1.join().expect("a panic ends the process");
    }
}

/// Keeps the signal from this thread, and from all that it starts.
pub(crate) fn block_sigterm() -> io::Result<()> {
    Ok(SigSet::from(Signal::SIGTERM).thread_block()?)
}

/// Starts to listen for the signal, and takes one that the last life has handed on.
pub(crate) fn heed_sigterm(node: Arc<Node>) -> io::Result<Listener> {
    flag::register_conditional_default(SIGTERM, node.farewell.is_told.clone())?;
    flag::register(SIGTERM, node.farewell.is_told.clone())?;
    // One that is pending for this thread alone can be taken nowhere else.
    SigSet::from(Signal::SIGTERM).thread_unblock()?;
    let (end, ended) = mpsc::channel();
    let listener = thread::spawn(move || _ = ended.recv());
    block_sigterm()?;
    thread::spawn(move || {
        let mut others = Others { node: &node, resigned: HashSet::new(), was_here: HashMap::new() };
        while !node.farewell.is_told() {
            others.look_for_processes();
            thread::sleep(INTERVAL);
        }
        stay_while_copy_is_wanted(&node);
        stay_while_guest_needs_it(&node, others);
        node.part(Parting::Terminated);
    });
    Ok(Listener(end, listener))
}

fn stay_while_copy_is_wanted(node: &Node) {
    let is_wanted = || node.is_idle() && node.farewell.is_copy_wanted();
    if is_wanted() {
        tracing::info!(
            "told to stop: waiting for a client to read the disks; a second SIGTERM ends this node"
        );
    }
    while is_wanted() {
        thread::sleep(INTERVAL);
    }
}

/// Returns when the node can stop at no cost to the guest. A drain or a suspension that succeeds ends the process meanwhile.
/// A request can be lost, and asking twice does no harm.
fn stay_while_guest_needs_it(node: &Node, mut others: Others) {
    let Some((run, guest)) = node.guest() else { return };
    tracing::info!(
        "told to stop: waiting to be drained, once the guest is protected; a second SIGTERM ends this node"
    );
    let (mut ran_at, mut hoped_at, mut halted_at) = (Instant::now(), Instant::now(), None);
    let (mut said, mut shutdown) = (String::new(), Shutdown::begin());
    let mut stay = |why: String| {
        if why != said {
            tracing::warn!(
                "told to stop, but staying, since {why}; a second SIGTERM ends this node, and can lose the guest"
            );
            said = why;
        }
    };
    while let Some(status) = account::status(run, &guest) {
        others.look_for_processes();
        let step = shutdown.handle_status(node, &status);
        let (has_halted, membership) = (status.state == GuestState::Stopped, guest.membership());
        // A member that is late may be dead, and this node would be the second loss.
        if membership.excused == Some(node.me.id) && !guest.expects_loss() {
            return tracing::warn!(
                "leaving as if by a crash, which the guest survives, since it cannot be drained"
            );
        }
        if status.state == GuestState::Running || has_halted && membership.state != State::Frozen {
            ran_at = Instant::now();
        }
        let has_enough = status.roster.assignments.len() >= MIN_PROTECTED_MEMBERS && !membership.lacks_room;
        let awaits_protection = !status.protected && (has_enough || !membership.joining.is_empty());
        let awaits_end = has_halted
            && !status.protected
            && halted_at.get_or_insert_with(Instant::now).elapsed() < CLIENT_PATIENCE;
        if step == Step::Suspend {
            guest.request_suspension(status.roster.view, SuspensionStep::Ask);
        }
        if step != Step::Leave {
            node.farewell.is_resigned.store(false, SeqCst);
            if awaits_protection || step == Step::Suspend {
                hoped_at = Instant::now();
            }
            thread::sleep(4 * INTERVAL);
            continue;
        }
        let may_suspend = shutdown.may_suspend();
        let drain = guest.drain(node.me.id);
        let has_tried_all = drain == Err(DrainRefused::Unprotected)
            || drain.is_err() && !may_suspend && membership.joining.is_empty();
        node.farewell.is_resigned.store(has_tried_all && !awaits_end, SeqCst);
        match drain {
            _ if awaits_end => {}
            _ if has_tried_all && others.are_all_resigned(&status) => {
                thread::sleep(DOUBT);
                return tracing::warn!(
                    "leaving a guest that cannot be saved, since all its nodes are told to stop"
                );
            }
            _ if ran_at.elapsed() > PATIENCE && others.are_awaited_in_vain(&status) => {
                return tracing::warn!("leaving a guest that has lost nodes which it cannot do without");
            }
            _ if ran_at.elapsed() > PATIENCE => stay("the guest does not run, and may yet go on".into()),
            Ok(()) | Err(DrainRefused::Busy(_)) => hoped_at = Instant::now(),
            Err(DrainRefused::NoMember(_)) => return,
            Err(refusal @ DrainRefused::Unprotected) => stay(refusal.to_string()),
            Err(_) if awaits_protection => hoped_at = Instant::now(),
            Err(_) if hoped_at.elapsed() < DOUBT => {}
            Err(refusal) if hoped_at.elapsed() < HOPE || !may_suspend => {
                guest.ask_to_be_excused();
                let failed = if may_suspend { "" } else { "the guest could not be suspended, and " };
                (hoped_at.elapsed() > 2 * DOUBT).then(|| stay(format!("{failed}{refusal}")));
            }
            Err(_) => guest.request_suspension(status.roster.view, SuspensionStep::Ask),
        }
        thread::sleep(4 * INTERVAL);
    }
}

/// What this node learns of the other members by calling them, and from their processes.
struct Others<'a> {
    node: &'a Node,
    /// Those whose last word was that they are resigned.
    resigned: HashSet<NodeId>,
    /// Whether each one's process could be seen when it became a member. It cannot in another container, or on another machine.
    was_here: HashMap<NodeId, bool>,
}

impl Others<'_> {
    fn look_for_processes(&mut self) {
        let Some(view) = self.node.guest().and_then(|(_, guest)| guest.view()) else { return };
        for member in &view.members {
            self.was_here.entry(member.id).or_insert_with(|| is_a_node(member.pid));
        }
    }

    /// Whether every member that the guest waits for is known to be gone, and not only silent.
    fn are_awaited_in_vain(&mut self, status: &GuestStatus) -> bool {
        let mut awaited = status.roster.members().filter(|it| status.awaited.contains(&it.id));
        !status.awaited.is_empty() && awaited.all(|member| self.is_gone(member))
    }

    /// Whether no member is left that would go on with the guest.
    fn are_all_resigned(&mut self, status: &GuestStatus) -> bool {
        let me = self.node.me.id;
        let mut others = status.roster.members().filter(|it| it.id != me);
        // The last of a pair can go on with any new node, such as the one that has taken a dead member's address.
        let is_pair = status.roster.protect && status.roster.assignments.len() < MIN_PROTECTED_MEMBERS;
        others.all(|member| self.is_gone(member) && !is_pair || self.resigned.contains(&member.id))
    }

    /// Only the address that a node gives as its own counts, since the network can lead any call to any node.
    fn is_gone(&mut self, member: &Member) -> bool {
        match lookout::call(self.node, member.address).and_then(|mut it| it.describe()) {
            Ok(found) if found.member.id == member.id => {
                self.resigned.remove(&member.id);
                self.resigned.extend(found.is_resigned.then_some(member.id));
                false
            }
            Ok(found) => found.member.address == member.address,
            Err(error) => {
                error.is_nobody_there() && (self.resigned.contains(&member.id) || self.has_died_here(member))
            }
        }
    }

    /// No sign is enough alone: a process id may have been a stranger's, and a node whose tunnel is down has no listener.
    fn has_died_here(&self, member: &Member) -> bool {
        self.was_here.get(&member.id) == Some(&true)
            && has_ended(member.pid)
            && is_vacant_here(member.address)
    }
}

/// Whether an id is that of a node's process, and not of one of its threads. Its name says nothing, since a program can be renamed or replaced.
fn is_a_node(pid: u32) -> bool {
    let read = |file| fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default();
    String::from_utf8_lossy(&read("status")).contains(&format!("\nTgid:\t{pid}\n"))
        && String::from_utf8_lossy(&read("cmdline")).contains("\0node\0")
}

fn has_ended(pid: u32) -> bool {
    // A zombie has no memory left.
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| !it.contains("VmSize"))
}

/// Whether an address is on loopback, and Linux lists no listener there.
fn is_vacant_here(address: SocketAddr) -> bool {
    const LISTENS: &str = "0A";
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    // The tables show an address as words in the machine's own order.
    let words = octets.as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word)));
    let (ip, port) = (String::from_iter(words), format!(":{:04X}", address.port()));
    let is_its_listener = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, _, LISTENS, ..] => local
            .strip_suffix(&port)
            .is_some_and(|it| it.ends_with(&ip) || it.bytes().all(|digit| digit == b'0')),
        _ => false,
    };
    let lists_none = |table| fs::read_to_string(table).map(|text| !text.lines().any(is_its_listener));
    address.ip().is_loopback()
        && lists_none("/proc/net/tcp").unwrap_or(false)
        && lists_none("/proc/net/tcp6").unwrap_or_else(|error| error.kind() == io::ErrorKind::NotFound)
}
