//! Threads that share far pages, in the simulator, which replays every chunk that commits.

use std::ops::Range;
use std::process::Command;

use spanvm_sim::{Cores, Coverage, Faults, Frames, LineUse, Setup, Switches, Work, run_with};

fn without(heuristics: &str) -> Switches {
    let mut switches: Switches = heuristics.parse().unwrap();
    switches.lines = LineUse::EagerChunks;
    switches
}

fn run_all(seeds: Range<u64>, faults: Faults, cores: Cores, frames: Frames, switches: Switches) -> Coverage {
    let (setup, mut coverage) = (Setup { faults, work: Work::Threads, cores, frames }, Coverage::default());
    for seed in seeds {
        let report = run_with(seed, setup, switches);
        assert!(report.violation.is_none(), "{setup:?}, {switches:?}\n{report}");
        coverage += report.coverage;
    }
    println!("{setup:?}: {coverage:?}");
    coverage
}

/// Chunks have raced if some have failed for each other, and others have committed though a counter had moved.
fn race(seeds: Range<u64>, faults: Faults, cores: Cores, frames: Frames, switches: Switches) -> Coverage {
    let coverage = run_all(seeds, faults, cores, frames, switches);
    assert!(coverage.chunks > 2000 && coverage.near_chunks > 100 && coverage.repeated_votes > 100);
    assert!(coverage.stale_chunks > 200 && coverage.drifted_chunks > 200 && coverage.followed_loads > 2000);
    assert!(faults == Faults::Network || coverage.views > 20 && coverage.rebuilds > 2);
    coverage
}

#[test]
fn chunks_are_atomic_on_any_network() {
    race(0..40, Faults::Network, Cores::Many, Frames::Plenty, without("gathering"));
}

#[test]
fn chunks_are_atomic_through_all_faults() {
    assert!(race(0..40, Faults::All, Cores::Unequal, Frames::Plenty, without("")).gatherings > 5);
    race(1_000_000..1_000_030, Faults::Survivable, Cores::One, Frames::Plenty, without("gathering"));
}

#[test]
fn chunks_are_atomic_through_second_faults() {
    race(0..30, Faults::Late, Cores::Unequal, Frames::Few, without(""));
    race(0..30, Faults::InRepair, Cores::DedicatedPoller, Frames::NoDisk, without("gathering"));
}

#[test]
fn chunks_are_atomic_with_no_heuristics() {
    race(0..30, Faults::All, Cores::Many, Frames::Plenty, without("all"));
}

#[test]
fn chunks_are_atomic_while_vcpus_move() {
    let mut erratic = without("");
    erratic.erratic_seed = Some(0);
    assert!(race(0..30, Faults::All, Cores::Unequal, Frames::Plenty, erratic).gatherings > 30);
}

/// Most pages are then near, and the same pages are used by owned lines while the vCPUs are gathered.
#[test]
fn chunks_are_atomic_where_policy_chooses_the_far_pages() {
    let (mut spread, mut free) = (without("gathering"), without(""));
    (spread.lines, free.lines) = (LineUse::Chunks, LineUse::Chunks);
    let mut coverage = run_all(0..40, Faults::Survivable, Cores::One, Frames::Plenty, spread);
    coverage += run_all(0..30, Faults::Late, Cores::Unequal, Frames::Few, free);
    assert!(coverage.near_chunks > 100 && coverage.stale_chunks > 100);
}

/// A node with eight frames evicts a chunk's code for its page tables. An access across two far pages must then get both whole.
#[test]
fn thread_goes_on_where_no_chunk_can() {
    race(0..60, Faults::Network, Cores::One, Frames::Few, without("gathering"));
}

#[test]
fn chunks_are_atomic_under_holds_that_outlast_a_trap() {
    let mut coverage = Coverage::default();
    for (seed, heuristics) in (0..45).zip(["gathering", "", "all"].into_iter().cycle()) {
        let setup = Setup {
            faults: Faults::All,
            work: Work::TrappingThreads,
            cores: Cores::Unequal,
            frames: Frames::Plenty,
        };
        let report = run_with(seed, setup, without(heuristics));
        assert!(report.violation.is_none(), "without {heuristics}\n{report}");
        coverage += report.coverage;
    }
    println!("{coverage:?}");
    assert!(coverage.held_chunks > 500 && coverage.stale_chunks > 200 && coverage.views > 20);
    assert!(coverage.turns > 10, "{coverage:?}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    let arguments = "--lines eager-chunks --without gathering --seed".split(' ');
    let bugs = ["no-read-hold", "chunk-in-wrong-epoch", "escaped-hot-value", "siblings-write"];
    for (bug, work) in
        bugs.map(|bug| (bug, "threads")).into_iter().chain([("unheld-read", "trapping-threads")])
    {
        let is_caught = (0..100).any(|seed: u64| {
            let mut sim = Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
            sim.env("SPANVM_PLANT", bug).args(["--work", work]).args(arguments.clone()).arg(seed.to_string());
            let report = String::from_utf8(sim.output().unwrap().stdout).unwrap();
            report.contains("its replay") || report.contains("has a stale word")
        });
        assert!(is_caught, "{bug} has escaped");
    }
}
