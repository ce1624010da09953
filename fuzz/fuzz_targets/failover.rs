//! A damaged message of a failover is taken or refused: the new view, a checkpoint, or a piece of a lost page.

#![no_main]

mod damage;
mod engines;
#[allow(dead_code)]
mod small_guest;

use damage::Edit;
use engines::{Cluster, Settings, allow_deliberate_stop};
use spanvm_units::NodeId;

/// Two, so that one of the lost goes to a node that does not have its checkpoint.
const VCPUS_PER_NODE: u16 = 2;
/// Enough for the guest to have written its pages, and for that to have committed.
const MESSAGES_PER_PAIR: usize = 85;

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (Settings, u8, u8, Vec<Edit>)| {
    let (settings, victim, sound_messages, edits) = input;
    let nodes = settings.nodes();
    let mut cluster = Cluster::boot(VCPUS_PER_NODE * nodes as u16, settings);
    cluster.pass(MESSAGES_PER_PAIR * (nodes * (nodes - 1) / 2) as usize);
    cluster.lose(NodeId(1 + u32::from(victim) % nodes));
    cluster.pass(usize::from(sound_messages % 16));
    cluster.damage_next(&edits, 4);
});
