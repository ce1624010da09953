//! Guests that are given more RAM shortly before each fault. The simulated guest leaves it blank, so these are about views, parity and logs.

use spanvm_sim::{Cores, Coverage, FIRST_GROWING_SEED, Faults, Frames, Setup, Work, run};

fn grow_amid(faults: Faults, work: Work, frames: Frames) {
    let (setup, mut coverage) = (Setup { faults, work, cores: Cores::Many, frames }, Coverage::default());
    for report in (FIRST_GROWING_SEED..).take(48).map(|seed| run(seed, setup)) {
        assert!(report.violation.is_none(), "{setup:?}\n{report}");
        coverage += report.coverage;
    }
    println!("{coverage:?}");
    assert!(coverage.growths > 4 && coverage.frozen_for_good == 0, "{coverage:?}");
}

#[test]
fn growth_outlives_crashes_pauses_cuts_joins_and_drains() {
    grow_amid(Faults::Survivable, Work::Mixed, Frames::Plenty);
}

#[test]
fn new_slabs_have_a_second_parity_too() {
    grow_amid(Faults::SecondParity, Work::Mixed, Frames::Logged);
}

#[test]
fn growth_outlives_suspensions_and_power_cuts() {
    grow_amid(Faults::PowerAndAll, Work::Exchanging, Frames::Plenty);
}
