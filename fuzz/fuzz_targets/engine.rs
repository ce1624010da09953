//! A damaged message in the first view is taken or refused.

#![no_main]

mod damage;
#[allow(dead_code)]
mod engines;
#[allow(dead_code)]
mod small_guest;

use damage::Edit;
use engines::{Cluster, Settings, allow_deliberate_stop};

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (Settings, u8, Vec<Edit>)| {
    let (settings, sound_messages, edits) = input;
    let mut cluster = Cluster::boot(3, settings);
    cluster.pass(sound_messages.into());
    cluster.damage_next(&edits, 0);
});
