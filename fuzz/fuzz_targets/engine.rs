//! A damaged message in the first view is taken or refused.

#![no_main]

mod damage;
mod small_guest;
#[allow(dead_code)]
mod three_engines;

use damage::Edit;
use spanvm_engine::LineUse;
use three_engines::{Cluster, allow_deliberate_stop};

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (bool, u8, Vec<Edit>)| {
    let (uses_lines, sound_messages, edits) = input;
    let mut cluster = Cluster::boot(3, if uses_lines { LineUse::Eager } else { LineUse::Never });
    cluster.pass(sound_messages.into());
    cluster.damage_next(&edits, 0);
});
