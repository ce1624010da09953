//! A damaged message in the first view is taken or refused.

#![no_main]

mod damage;
mod small_guest;
#[allow(dead_code)]
mod three_engines;

use damage::Edit;
use three_engines::{Cluster, allow_deliberate_stop};

libfuzzer_sys::fuzz_target!(init: allow_deliberate_stop(), |input: (u8, Vec<Edit>)| {
    let (mut cluster, (sound_messages, edits)) = (Cluster::boot(3), input);
    cluster.pass(sound_messages.into());
    cluster.damage_next(&edits, 0);
});
