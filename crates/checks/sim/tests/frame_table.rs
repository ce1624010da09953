//! Every other TLB takes its frames from its node's table, through every kind of fault.

use std::process::Command;

use spanvm_sim::{Cores, Faults, Frames, LineUse, Setup, Switches, Work, run_with};

fn run_all(work: Work, without: &str, lines: LineUse, cores: Cores, frames: Frames) {
    let mut switches = without.parse::<Switches>().unwrap();
    (switches.lines, switches.widens_tlbs) = (lines, true);
    for faults in [Faults::Network, Faults::All] {
        for seed in 0..15 {
            let setup = Setup { faults, work, cores, frames };
            let report = run_with(seed, setup, switches);
            assert!(
                report.violation.is_none(),
                "--wide-tlbs --without {without:?} --lines {lines:?}, {setup:?}\n{report}"
            );
        }
    }
}

#[test]
fn memory_stays_coherent() {
    run_all(Work::Mixed, "", LineUse::Adaptive, Cores::Many, Frames::Plenty);
    run_all(Work::ContendedSweeping, "gathering", LineUse::Adaptive, Cores::Unequal, Frames::Few);
    run_all(Work::Clearing, "", LineUse::Adaptive, Cores::Many, Frames::Plenty);
}

#[test]
fn it_does_beside_lines_and_chunks() {
    run_all(Work::Scattering, "", LineUse::Eager, Cores::Many, Frames::Plenty);
    run_all(Work::Threads, "gathering", LineUse::EagerChunks, Cores::Many, Frames::Plenty);
    run_all(Work::TrappingThreads, "", LineUse::EagerChunks, Cores::Unequal, Frames::Plenty);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    for (bug, arguments) in [
        ("unheard-frame-table", "--work mixed"),
        ("frame-table-outlives-cut", "--work mixed"),
        ("frame-table-beside-chunk", "--work trapping-threads --lines eager-chunks"),
    ] {
        let fails = |bug: &str, seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug)
                .args(arguments.split(' '))
                .args("--wide-tlbs --without gathering --seed".split(' '));
            !sim.arg(seed.to_string()).output().unwrap().status.success()
        };
        let seed = (0..200).find(|&seed| fails(bug, seed)).unwrap_or_else(|| panic!("{bug} has escaped"));
        assert!(!fails("", seed), "seed {seed} fails without {bug} too");
    }
}
