//! What a node does on SIGTERM, which is how a service manager stops it: it has itself drained.
//!
//! To just exit would be a crash. That costs a rollback, and during a rebuild it costs the guest. So the node stays for
//! as long as staying leads somewhere, and a second SIGTERM ends it at once.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::SIGTERM;
use signal_hook::flag;
use spanvm_control::GuestState;
use spanvm_membership::DrainRefused;
use spanvm_units::MIN_PROTECTED_MEMBERS;

use crate::account;
use crate::node::{Node, Parting};

const INTERVAL: Duration = Duration::from_millis(50);
/// Longer than a failover. A guest that is frozen for longer cannot drain anyone.
const PATIENCE: Duration = Duration::from_secs(6);

/// Starts to listen for the signal. The flag says whether it has come.
pub(crate) fn heed_sigterm(node: Arc<Node>) -> io::Result<Arc<AtomicBool>> {
    let is_told = Arc::new(AtomicBool::new(false));
    flag::register_conditional_default(SIGTERM, is_told.clone())?;
    flag::register(SIGTERM, is_told.clone())?;
    let flag = is_told.clone();
    thread::spawn(move || {
        while !flag.load(SeqCst) {
            thread::sleep(INTERVAL);
        }
        ask_until_refused(&node);
        node.part(Parting::Terminated);
    });
    Ok(is_told)
}

/// A drain that succeeds ends the process meanwhile. A request can be lost, and asking twice does no harm.
fn ask_until_refused(node: &Node) {
    let Some((run, guest)) = node.guest() else { return };
    tracing::info!("told to stop: asking to be drained");
    let mut ran_at = Instant::now();
    while let Some(status) = account::status(run, &guest).filter(|status| status.state != GuestState::Stopped)
    {
        if status.state == GuestState::Running {
            ran_at = Instant::now();
        }
        let awaits_protection = !status.protected && status.roster.assignments.len() >= MIN_PROTECTED_MEMBERS;
        match guest.drain(node.me.id) {
            _ if ran_at.elapsed() > PATIENCE => {
                return tracing::warn!("cannot drain a guest that does not run");
            }
            Ok(()) | Err(DrainRefused::Busy(_)) => {}
            Err(DrainRefused::TooFew | DrainRefused::NoRoom(_)) if awaits_protection => {}
            Err(refusal) => return tracing::warn!("leaving as if by a crash, since {refusal}"),
        }
        thread::sleep(4 * INTERVAL);
    }
}
