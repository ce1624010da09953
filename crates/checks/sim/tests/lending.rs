//! Harts that are lent and recalled at random, in the simulator. The guest checks its counts, its interrupts and its shootdowns.

use std::ops::Range;
use std::process::Command;

use spanvm_sim::{Cores, Coverage, Faults, Frames, Lending, LineUse, Setup, Switches, Work, run_with};

fn at_random(without: &str, lines: LineUse) -> Switches {
    let mut switches: Switches = without.parse().unwrap();
    (switches.lending, switches.lines) = (Lending::Random, lines);
    switches
}

fn lend(seeds: Range<u64>, faults: Faults, cores: Cores, frames: Frames, switches: Switches) -> Coverage {
    let (setup, mut coverage) =
        (Setup { faults, work: Work::CallingThreads, cores, frames }, Coverage::default());
    for seed in seeds {
        let report = run_with(seed, setup, switches);
        assert!(report.violation.is_none(), "{setup:?}, {switches:?}\n{report}");
        coverage += report.coverage;
    }
    assert!(coverage.loans > 2000 && coverage.crossing_loans > 100, "{coverage:?}");
    assert!(faults == Faults::Network || coverage.views > 10, "{coverage:?}");
    coverage
}

#[test]
fn lent_harts_get_their_interrupts_and_fences_on_any_network() {
    lend(0..20, Faults::Network, Cores::One, Frames::Plenty, at_random("", LineUse::Adaptive));
}

#[test]
fn lent_harts_outlive_all_faults() {
    lend(0..30, Faults::All, Cores::Unequal, Frames::Plenty, at_random("", LineUse::Adaptive));
}

#[test]
fn lent_harts_outlive_second_faults() {
    lend(0..15, Faults::Late, Cores::Unequal, Frames::Few, at_random("", LineUse::Eager));
    lend(
        0..15,
        Faults::InRepair,
        Cores::DedicatedPoller,
        Frames::NoDisk,
        at_random("gathering", LineUse::Never),
    );
    lend(0..15, Faults::SecondParity, Cores::One, Frames::Plenty, at_random("", LineUse::Adaptive));
}

#[test]
fn lending_rests_on_no_heuristic() {
    lend(0..20, Faults::Survivable, Cores::Many, Frames::Plenty, at_random("all", LineUse::Never));
}

#[test]
fn lent_harts_run_chunks() {
    let coverage = lend(0..30, Faults::All, Cores::One, Frames::Plenty, at_random("", LineUse::EagerChunks));
    assert!(coverage.chunks > 2000 && coverage.stale_chunks > 200, "{coverage:?}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for bug in ["unsaved-loan", "untold-fence", "fence-passes-loan", "interrupt-left-behind"] {
        let is_caught = (0..100).any(|seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug).args("--work calling-threads --lending random --seed".split(' '));
            String::from_utf8(sim.arg(seed.to_string()).output().unwrap().stdout).unwrap().contains("WRONG")
        });
        assert!(is_caught, "{bug} has escaped");
    }
}
