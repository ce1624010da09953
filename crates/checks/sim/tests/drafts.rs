//! Reading and filling memory under leases, through every kind of fault.

use std::process::Command;

use spanvm_sim::{Cores, Coverage, Faults, Frames, LineUse, Setup, Switches, Work, run_with};

fn fill(without: &str, lines: LineUse, cores: Cores, frames: Frames, faults: &[Faults]) {
    let (mut coverage, mut switches) = (Coverage::default(), without.parse::<Switches>().unwrap());
    switches.lines = lines;
    for &faults in faults {
        for seed in 0..30 {
            let setup = Setup { faults, work: Work::Filling, cores, frames };
            let report = run_with(seed, setup, switches);
            assert!(
                report.violation.is_none(),
                "--without {without:?} --lines {lines:?}, {setup:?}\n{report}"
            );
            coverage += report.coverage;
        }
    }
    println!("{coverage:?}");
    assert!(coverage.repeated_pages > 500 && coverage.blank_reads > 20, "{coverage:?}");
    assert!(coverage.views > 30 && coverage.rebuilds > 10, "{coverage:?}");
}

#[test]
fn no_draft_is_lost_or_seen_late() {
    fill(
        "",
        LineUse::Adaptive,
        Cores::Many,
        Frames::Plenty,
        &[Faults::Network, Faults::All, Faults::InRepair],
    );
}

#[test]
fn that_holds_beside_lines_and_in_shared_tlbs() {
    fill("gathering", LineUse::Eager, Cores::One, Frames::Few, &[Faults::Network, Faults::All, Faults::Late]);
}

#[test]
fn runs_reach_a_second_parity_on_disk() {
    fill("", LineUse::Adaptive, Cores::Unequal, Frames::Logged, &[Faults::SecondParity, Faults::Pairs]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for (bug, sign) in [
        ("read-under-lease", "has a stale word"),
        ("sole-lease-beside-reader", "beside"),
        ("sent-draft-taken-for-blank", "has a stale word"),
        ("run-of-unlike-pages", "has a stale word"),
        ("clear-of-draft-skipped", "beside"),
    ] {
        let is_caught = (0..300).any(|seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug)
                .args("--work filling --faults network --without gathering --seed".split(' '));
            String::from_utf8(sim.arg(seed.to_string()).output().unwrap().stdout).unwrap().contains(sign)
        });
        assert!(is_caught, "{bug} has escaped");
    }
}
