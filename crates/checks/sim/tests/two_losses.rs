//! A guest with a second parity. `spanvm-sim --faults pairs --seed N`, or `--faults second-parity`, replays a run.

use std::ops::Range;

use spanvm_sim::{Cores, Coverage, Faults, Frames, PAIR_SEEDS, Setup, Work, run};

fn run_all(seeds: Range<u64>, faults: Faults, frames: Frames) -> Coverage {
    run_setup(seeds, Setup { faults, work: Work::Mixed, cores: Cores::Many, frames })
}

fn run_setup(seeds: Range<u64>, setup: Setup) -> Coverage {
    let mut coverage = Coverage::default();
    for report in seeds.map(|seed| run(seed, setup)) {
        assert!(report.violation.is_none(), "{setup:?}\n{report}");
        coverage += report.coverage;
    }
    println!("{coverage:?}");
    coverage
}

fn lose_every_pair(seeds: Range<u64>, frames: Frames) {
    let coverage = run_all(seeds, Faults::Pairs, frames);
    assert_eq!(coverage.lost_pairs, PAIR_SEEDS, "a guest finished before its second loss");
    assert!(coverage.double_rebuilds > 30 && coverage.resumed_rebuilds > 10);
}

#[test]
fn every_pair_of_nodes_is_lost_together_and_the_younger_first() {
    lose_every_pair(0..PAIR_SEEDS, Frames::Plenty);
}

#[test]
fn every_pair_of_nodes_is_lost_together_and_the_older_first() {
    lose_every_pair(PAIR_SEEDS..2 * PAIR_SEEDS, Frames::Plenty);
}

#[test]
fn output_stays_protected_through_crashes_in_repairs_and_all_other_faults() {
    let coverage = run_all(0..150, Faults::SecondParity, Frames::Plenty);
    assert!(coverage.frozen_for_good == 0 && coverage.views > 300 && coverage.resumed_rebuilds > 0);
    assert!(coverage.copied_parities > 300);
}

#[test]
fn spare_parity_protects_output_when_new_parity_is_given_up() {
    let coverage = run_all(0..420, Faults::SecondParity, Frames::FickleDisk);
    assert_eq!(coverage.frozen_for_good, 0);
    assert!(coverage.failed_claims > 0 && coverage.outputs_on_spare_parity > 0);
}

#[test]
fn every_pair_of_nodes_is_lost_with_the_second_parity_on_disk() {
    lose_every_pair(2 * PAIR_SEEDS..3 * PAIR_SEEDS, Frames::Logged);
}

#[test]
fn parity_that_a_disk_has_lost_is_never_relied_on() {
    let coverage = run_all(0..200, Faults::SecondParity, Frames::FickleLogs);
    assert!(coverage.frozen_for_good == 0 && coverage.lost_logs > 26 && coverage.failed_claims > 0);
}

#[test]
fn two_parities_hold_with_few_frames() {
    assert_eq!(run_all(0..32, Faults::SecondParity, Frames::Few).frozen_for_good, 0);
}

/// See journal/bugs/second-eviction-stops-the-log.md.
#[test]
fn guest_goes_on_after_two_evictions_in_turn() {
    assert_eq!(run_all(32..33, Faults::SecondParity, Frames::Few).frozen_for_good, 0);
}

#[test]
fn two_parities_hold_for_a_guest_that_clears_memory() {
    let setup =
        Setup { faults: Faults::Promised, work: Work::Clearing, cores: Cores::Many, frames: Frames::Logged };
    let coverage = run_setup(0..40, setup);
    assert!(coverage.skipped_clears > 100 && coverage.double_rebuilds > 2);
}

fn lose_what_is_promised(frames: Frames) -> Coverage {
    let coverage = run_all(0..80, Faults::Promised, frames);
    assert!(coverage.lost_pairs > 20 && coverage.losses_beside_bad_disks > 20 && coverage.failed_claims > 0);
    coverage
}

#[test]
fn guest_survives_as_many_losses_as_status_says() {
    assert_eq!(lose_what_is_promised(Frames::FickleDisk).frozen_for_good, 0);
}

#[test]
fn guest_survives_as_many_losses_as_status_says_with_the_second_parity_on_disk() {
    assert_eq!(lose_what_is_promised(Frames::FickleLogs).frozen_for_good, 0);
}

/// See journal/bugs/parity-given-up-beside-a-loss.md.
#[test]
fn no_parity_is_given_up_between_a_loss_and_its_failover() {
    for seed in 0..400 {
        assert_eq!(
            run_all(seed..seed + 1, Faults::Promised, Frames::FickleLogs).frozen_for_good,
            0,
            "frozen for good"
        );
    }
}

/// A release build has no planted bugs.
#[cfg(debug_assertions)]
#[test]
fn wrong_coefficient_and_delta_that_is_applied_twice_are_caught() {
    for bug in ["wrong-coefficient", "repeated-delta"] {
        let mut sim = std::process::Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
        sim.env("SPANVM_PLANT", bug).args("--faults pairs --seed 36 --seeds 40 --threads 1".split(' '));
        let output = sim.output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(
            report.lines().any(|line| line.contains("WRONG") && line.contains("page")),
            "{bug} escaped: {report}"
        );
    }
}
