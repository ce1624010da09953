//! Filling new memory with dense data on credit, through every kind of fault.

use std::process::Command;

use spanvm_sim::{Cores, Coverage, Faults, Frames, Setup, Work, run_with};

fn fill(without: &str, cores: Cores, frames: Frames, faults: &[Faults]) {
    let mut coverage = Coverage::default();
    for &faults in faults {
        for seed in 0..20 {
            let setup = Setup { faults, work: Work::Streaming, cores, frames };
            let report = run_with(seed, setup, without.parse().unwrap());
            assert!(report.violation.is_none(), "--without {without:?}, {setup:?}\n{report}");
            coverage += report.coverage;
        }
    }
    println!("{coverage:?}");
    assert!(coverage.filled_pages > 300 && coverage.views > 20 && coverage.rebuilds > 5, "{coverage:?}");
}

#[test]
fn no_page_of_a_fill_is_lost_or_seen_late() {
    fill("", Cores::Many, Frames::Plenty, &[Faults::All, Faults::InRepair]);
}

#[test]
fn a_fill_goes_on_through_full_epochs() {
    fill("gathering", Cores::One, Frames::Few, &[Faults::Network, Faults::All]);
}

#[test]
fn a_fill_reaches_a_second_parity_on_disk() {
    fill("", Cores::Unequal, Frames::Logged, &[Faults::SecondParity, Faults::Pairs]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for (bug, flags, sign) in [
        ("forgotten-credit", "--faults network --frames few", "has not finished"),
        ("new-page-staged-late", "--faults all", "has a stale word"),
    ] {
        let is_caught = (0..300).any(|seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug)
                .args(format!("--work streaming --without gathering {flags} --seed {seed}").split(' '));
            String::from_utf8(sim.output().unwrap().stdout).unwrap().contains(sign)
        });
        assert!(is_caught, "{bug} has escaped");
    }
}
