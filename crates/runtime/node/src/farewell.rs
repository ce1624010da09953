//! What a node does on SIGTERM, which is how a service manager stops it: it has itself drained.
//!
//! To just exit would be a crash. That costs a rollback, and during a rebuild it costs the guest. So the node stays for
//! as long as staying leads somewhere, and a second SIGTERM ends it at once.
//!
//! A client reads the disks only once the guest has ended, from the node's next life. So the signal is handed on to that
//! life, and an idle node stays while its copy is wanted. It takes no other guest meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, Signal, raise};
use parking_lot::Mutex;
use signal_hook::consts::SIGTERM;
use signal_hook::flag;
use spanvm_control::GuestState;
use spanvm_membership::{DrainRefused, State};
use spanvm_units::MIN_PROTECTED_MEMBERS;

use crate::account;
use crate::node::{Node, Parting};

const INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a failover. A guest that is frozen for longer cannot drain anyone.
const PATIENCE: Duration = Duration::from_secs(6);
/// Longer than a loss takes to be noticed, or a restarted node to apply. Until then a refusal may rest on old news.
const DOUBT: Duration = Duration::from_millis(2500);
/// Longer than a client waits for the slowest node to leave the guest, before it reads the first copy.
const CLIENT_PATIENCE: Duration = Duration::from_secs(30);

/// Whether the node has been told to stop, and what keeps it.
#[derive(Default)]
pub(crate) struct Farewell {
    is_told: Arc<AtomicBool>,
    /// When a client was last known to want the copy of the disks in the folder.
    copy_wanted_at: Mutex<Option<Instant>>,
}

impl Farewell {
    pub fn is_told(&self) -> bool {
        self.is_told.load(SeqCst)
    }

    /// A client is reading the copy, or is about to.
    pub fn handle_copy_wanted(&self) {
        *self.copy_wanted_at.lock() = Some(Instant::now());
    }

    pub fn handle_copy_discarded(&self) {
        *self.copy_wanted_at.lock() = None;
    }

    /// Leaves the signal pending for the next life, whether it has come or comes before that life listens. To be called
    /// on the thread that executes the program anew.
    pub fn hand_on(&self) -> io::Result<()> {
        SigSet::from(Signal::SIGTERM).thread_block()?;
        Ok(if self.is_told() { raise(Signal::SIGTERM) } else { Ok(()) }?)
    }

    fn is_copy_wanted(&self) -> bool {
        self.copy_wanted_at.lock().is_some_and(|at| at.elapsed() < CLIENT_PATIENCE)
    }
}

/// Starts to listen for the signal, and takes one that the last life has handed on.
pub(crate) fn heed_sigterm(node: Arc<Node>) -> io::Result<()> {
    flag::register_conditional_default(SIGTERM, node.farewell.is_told.clone())?;
    flag::register(SIGTERM, node.farewell.is_told.clone())?;
    SigSet::from(Signal::SIGTERM).thread_unblock()?;
    thread::spawn(move || {
        while !node.farewell.is_told() {
            thread::sleep(INTERVAL);
        }
        stay_while_copy_is_wanted(&node);
        ask_until_refused(&node);
        node.part(Parting::Terminated);
    });
    Ok(())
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

/// A drain that succeeds ends the process meanwhile. A request can be lost, and asking twice does no harm.
fn ask_until_refused(node: &Node) {
    let Some((run, guest)) = node.guest() else { return };
    tracing::info!(
        "told to stop: waiting to be drained, once the guest is protected; a second SIGTERM ends this node"
    );
    let (mut ran_at, mut hoped_at, mut halted_at) = (Instant::now(), Instant::now(), None);
    while let Some(status) = account::status(run, &guest) {
        let has_halted = status.state == GuestState::Stopped;
        if status.state == GuestState::Running || has_halted && guest.membership().state != State::Frozen {
            ran_at = Instant::now();
        }
        let membership = guest.membership();
        let has_enough = status.roster.assignments.len() >= MIN_PROTECTED_MEMBERS && !membership.lacks_room;
        let awaits_protection = !status.protected && (has_enough || !membership.joining.is_empty());
        let awaits_end = has_halted
            && !status.protected
            && halted_at.get_or_insert_with(Instant::now).elapsed() < CLIENT_PATIENCE;
        match guest.drain(node.me.id) {
            _ if awaits_end => {}
            _ if ran_at.elapsed() > PATIENCE => {
                return tracing::warn!("cannot drain a guest that does not run");
            }
            Ok(()) | Err(DrainRefused::Busy(_)) => hoped_at = Instant::now(),
            Err(refusal) => {
                let may_change = !matches!(refusal, DrainRefused::Unprotected | DrainRefused::NoMember(_));
                if awaits_protection {
                    hoped_at = Instant::now();
                }
                if !may_change || hoped_at.elapsed() > DOUBT {
                    return tracing::warn!("leaving as if by a crash, since {refusal}");
                }
            }
        }
        thread::sleep(4 * INTERVAL);
    }
}
