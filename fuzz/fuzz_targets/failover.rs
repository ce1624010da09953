//! A damaged message of a failover is taken or refused: the new view, a checkpoint, or a piece of a lost page.

#![no_main]

mod damage;
mod small_guest;
mod three_engines;

use damage::Edit;
use spanvm_engine::LineUse;
use spanvm_units::NodeId;
use three_engines::{Cluster, allow_deliberate_stop};

/// Two for each node, so that one of the lost goes to a node that does not have its checkpoint.
const VCPUS: u16 = 6;
/// Enough for the guest to have written its pages, and for that to have committed.
const MESSAGES_BEFORE_LOSS: usize = 255;

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (u8, u8, Vec<Edit>)| {
    let (mut cluster, (victim, sound_messages, edits)) = (Cluster::boot(VCPUS, LineUse::Never), input);
    cluster.pass(MESSAGES_BEFORE_LOSS);
    cluster.lose(NodeId(1 + u32::from(victim % 3)));
    cluster.pass(usize::from(sound_messages % 16));
    cluster.damage_next(&edits, 4);
});
