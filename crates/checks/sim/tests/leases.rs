//! Clearing memory under leases, through every kind of fault.

use std::process::Command;

use spanvm_sim::{Cores, Coverage, Faults, Frames, LineUse, Setup, Switches, Work, run_with};

fn clear(without: &str, lines: LineUse, cores: Cores, frames: Frames) {
    let (mut coverage, mut switches) = (Coverage::default(), without.parse::<Switches>().unwrap());
    switches.lines = lines;
    for faults in [Faults::Network, Faults::All, Faults::InRepair] {
        for seed in 0..40 {
            let setup = Setup { faults, work: Work::Clearing, cores, frames };
            let report = run_with(seed, setup, switches);
            assert!(
                report.violation.is_none(),
                "--without {without:?} --lines {lines:?}, {setup:?}\n{report}"
            );
            coverage += report.coverage;
        }
    }
    println!("{coverage:?}");
    assert!(coverage.skipped_clears > 5000 && coverage.views > 40 && coverage.rebuilds > 10, "{coverage:?}");
}

#[test]
fn a_clear_is_skipped_only_where_memory_is_blank() {
    clear("", LineUse::Adaptive, Cores::Many, Frames::Plenty);
}

#[test]
fn that_holds_where_the_first_write_is_of_a_line() {
    clear("gathering", LineUse::Eager, Cores::One, Frames::Plenty);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for (bug, sign) in [("write-under-lease", "beside"), ("lost-taken-for-blank", "has a stale word")] {
        let is_caught = (0..1000).any(|seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug).args("--work clearing --without gathering --seed".split(' '));
            String::from_utf8(sim.arg(seed.to_string()).output().unwrap().stdout).unwrap().contains(sign)
        });
        assert!(is_caught, "{bug} has escaped");
    }
}
