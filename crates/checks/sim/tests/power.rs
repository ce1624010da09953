//! Suspensions and power cuts. `spanvm-sim --faults power-and-all --work exchanging --seed N` replays a run, and `--seeds` searches on.

use std::ops::Range;

use spanvm_sim::{Cores, Coverage, Faults, Frames, LineUse, Setup, Switches, Work, run_with};

fn run_all(seeds: Range<u64>, faults: Faults, work: Work, frames: Frames, switches: Switches) -> Coverage {
    let (setup, mut coverage) = (Setup { faults, work, cores: Cores::Many, frames }, Coverage::default());
    for report in seeds.map(|seed| run_with(seed, setup, switches)) {
        assert!(report.violation.is_none(), "{setup:?}\n{report}");
        coverage += report.coverage;
    }
    println!("{coverage:?}");
    assert_eq!(coverage.frozen_for_good, 0);
    coverage
}

fn exchange(seeds: Range<u64>, faults: Faults, frames: Frames) -> Coverage {
    let coverage = run_all(seeds, faults, Work::Exchanging, frames, Switches::default());
    assert!(coverage.confirmed_input > 1000 && coverage.disk_writes > 50);
    coverage
}

#[test]
fn suspended_guest_resumes_from_its_shares_without_any_one() {
    let coverage = exchange(0..16, Faults::Suspensions, Frames::Logged);
    assert!(coverage.suspensions > 8 && coverage.resumes_without_a_folder > 3);
}

#[test]
fn nothing_that_was_seen_is_lost_or_repeated_through_power_cuts() {
    let coverage = exchange(0..24, Faults::Power, Frames::Plenty);
    assert!(coverage.resumes > 50 && coverage.torn_folders > 50 && coverage.replays > 2000);
    assert!(
        coverage.resumes_without_a_folder > 20 && coverage.cuts_in_replay > 10 && coverage.suspensions > 0
    );
}

#[test]
fn logs_hold_through_failovers_joins_and_drains() {
    let coverage = exchange(0..48, Faults::PowerAndAll, Frames::Logged);
    assert!(coverage.resumes > 30 && coverage.resumes_in_repair > 0 && coverage.unlogged_rebuilds > 0);
}

#[test]
fn output_goes_on_without_one_bad_log_and_never_without_two() {
    let coverage = exchange(0..48, Faults::PowerAndBadLogs, Frames::Plenty);
    assert!(coverage.spared_marks > 50 && coverage.mended_logs > 5 && coverage.resumes_without_own_copy > 0);
    assert!(coverage.spared_shares > 0);
}

#[test]
fn logs_that_may_lapse_never_hold_output_and_are_good_again_afterwards() {
    let coverage = exchange(0..24, Faults::PowerAndLapses, Frames::Plenty);
    assert!(coverage.lapses > 3 && coverage.noted_lapses > 0 && coverage.resumes > 5);
}

#[test]
fn logs_carry_the_writes_of_chunks() {
    let mut switches: Switches = "gathering".parse().unwrap();
    switches.lines = "eager-chunks".parse::<LineUse>().unwrap();
    let coverage = run_all(0..4, Faults::Power, Work::Threads, Frames::Plenty, switches);
    assert!(coverage.resumes > 4 && coverage.chunks > 100);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_are_caught() {
    let seen = ["was taken back", "input was lost", "the disk has a write"].as_slice();
    let mark = ["behind the mark", "there is no recovery"].as_slice();
    let page = ["has a wrong page"].as_slice();
    for (bug, signs) in [
        ("unsynced-output", seen),
        ("undurable-view", seen),
        ("sync-covers-later-writes", mark),
        ("early-free", mark),
        ("older-commit", mark),
        ("unnamed-folder", mark),
        ("mark-without-rows", &["rows that no log has"]),
        ("swept-uncommitted", page),
        ("rows-after-deltas", page),
        ("half-summed-row", page),
        ("replayed-void-batch", page),
    ] {
        assert_caught(bug, "power-and-all", signs);
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn planted_bugs_beside_bad_logs_are_caught() {
    assert_caught("hasty-lateness", "power-and-all", &["calls its log late"]);
    assert_caught("never-lapses", "power-and-lapses", &["hold the output"]);
    assert_caught("unnoted-lapse", "power-and-lapses", &["behind their notes"]);
    assert_caught("spared-on-its-own-word", "power-and-bad-logs", &["has lost work"]);
    assert_caught("unconfirmed-input", "power-and-all", &["asked for again"]);
    for bug in
        ["spared-in-repair", "spared-log-decides", "dropped-log-freed", "restore-point-beside-late-log"]
    {
        assert_caught(bug, "power-and-bad-logs", &["behind the mark", "there is no recovery"]);
    }
}

fn assert_caught(bug: &str, faults: &str, signs: &[&str]) {
    let first = (0..200).find(|seed: &u64| {
        let mut sim = std::process::Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
        sim.env("SPANVM_PLANT", bug).args(["--faults", faults, "--work", "exchanging", "--seed"]);
        let report = String::from_utf8(sim.arg(seed.to_string()).output().unwrap().stdout).unwrap();
        report.lines().any(|line| line.contains("WRONG") && signs.iter().any(|sign| line.contains(sign)))
    });
    println!("{bug}: seed {}", first.unwrap_or_else(|| panic!("{bug} has escaped")));
}
