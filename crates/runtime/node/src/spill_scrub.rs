//! Looking for damage in the spill file and in the second parity, before it adds up.
//!
//! Damage that cannot be mended ends its node. A rebuild reads every page, so any that had lain unread would then be a second loss.
//! So the node stops for it sooner, while the guest can spare it. Damage to the second parity costs only that parity, which is
//! kept while a rebuild may need it, since its disk may yet be mended.

use std::thread::sleep;
use std::time::Duration;

use spanvm_engine::Engine;
use spanvm_units::{NodeId, PAGE_BYTES};

const INTERVAL: Duration = Duration::from_millis(250);
/// 2.5 MiB/s, as for a replica.
const PAGES_AT_ONCE: usize = 160;

/// Runs for as long as the process, and may hang with the disk.
pub(crate) fn run(engine: &Engine, me: NodeId) {
    let (mut next_page, can_be_spared) = (0, || engine.is_protected() && !engine.expects_loss());
    loop {
        sleep(INTERVAL);
        next_page = engine.pool().scrub(next_page, PAGES_AT_ONCE, || may_stop(engine, me, can_be_spared));
        engine.pool().logs().scrub(PAGES_AT_ONCE * PAGE_BYTES, can_be_spared);
    }
}

/// Another member's scrub may find damage at the same time, so this node needs the log's excuse, which one member has at a time.
fn may_stop(engine: &Engine, me: NodeId, can_be_spared: impl Fn() -> bool) -> bool {
    let (is_excused, mut has_asked) = (|| engine.membership().excused == Some(me), false);
    loop {
        if is_excused() {
            // An excuse cannot be given back, so it is used as soon as it can be.
            if holds_for_two_commits(engine, &can_be_spared) {
                return true;
            }
        } else if can_be_spared() {
            engine.ask_to_be_excused_for_damage();
            has_asked = true;
        } else if !has_asked {
            // After asking, this node may have an excuse that a loss hides. No other member gets one until that is used.
            return false;
        }
        sleep(INTERVAL);
    }
}

/// Another member may have died unnoticed, and to stop would then be a second loss. Every member cuts the epoch after next
/// only after this is called, so its commit rules that out.
fn holds_for_two_commits(engine: &Engine, holds: impl Fn() -> bool) -> bool {
    let proof = engine.membership().epoch.next().next();
    while holds() {
        if engine.membership().epoch >= proof {
            return true;
        }
        sleep(INTERVAL);
    }
    false
}
