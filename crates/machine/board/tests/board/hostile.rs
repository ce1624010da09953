//! A fixed sample of what the fuzz targets explore.

use crate::rig::attack::{Target, attack};
use crate::rig::noise;

fn survives(target: Target) {
    (0..500).for_each(|seed| attack(target, &noise(seed, 2000)));
}

#[test]
fn junk_in_registers_harms_nothing() {
    [Target::Uart, Target::Plic, Target::Rtc].into_iter().for_each(survives);
}

#[test]
fn junk_sbi_calls_harm_nothing() {
    survives(Target::Sbi);
}

#[test]
fn junk_in_virtio_rings_harms_nothing() {
    [Target::Block, Target::Net, Target::Ports].into_iter().for_each(survives);
}

#[test]
fn junk_for_the_file_system_harms_nothing() {
    survives(Target::Fs);
}
