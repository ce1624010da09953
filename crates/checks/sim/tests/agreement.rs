//! Nodes agree on where each vCPU runs whatever policy tells them, and no epoch commits if they disagree on anything.

use std::ops::Range;

use spanvm_sim::{Cores, Coverage, Faults, Frames, Lending, Setup, Switches, Work, run_damaged};

fn erratic() -> Switches {
    let mut switches = Switches::default();
    (switches.lending, switches.erratic_seed) = (Lending::Random, Some(0));
    switches
}

fn run(seeds: Range<u64>, faults: Faults, work: Work, switches: Switches, damaged: usize) -> Coverage {
    let setup = Setup { faults, work, cores: Cores::Unequal, frames: Frames::Plenty };
    let mut coverage = Coverage::default();
    for seed in seeds {
        let report = run_damaged(seed, setup, switches, damaged);
        assert!(report.violation.is_none(), "{setup:?}, {switches:?}\n{report}");
        coverage += report.coverage;
    }
    coverage
}

#[test]
fn each_vcpu_runs_in_one_place_though_every_node_is_advised_otherwise() {
    // The second million of seeds counts markers by census.
    for (seeds, faults) in
        [(0..10, Faults::Network), (0..10, Faults::All), (1_000_000..1_000_010, Faults::All)]
    {
        let coverage = run(seeds, faults, Work::CallingThreads, erratic(), 0);
        assert!(coverage.gatherings > 5 && coverage.moves > 50 && coverage.loans > 100, "{coverage:?}");
    }
}

#[test]
fn a_refused_message_is_undone_and_the_guest_ends_right() {
    for faults in [Faults::Survivable, Faults::SecondParity] {
        let coverage = run(0..20, faults, Work::Mixed, Switches::default(), 2);
        assert!(coverage.refusals > 30 && coverage.frozen_by_refusals == 0, "{coverage:?}");
    }
}

#[test]
fn refusals_that_repeat_freeze_the_guest_with_or_without_protection() {
    for faults in [Faults::Network, Faults::Survivable] {
        let runs = (0..8).map(|seed| run(seed..seed + 1, faults, Work::Mixed, Switches::default(), 100_000));
        let damaged = Vec::from_iter(runs.filter(|coverage| coverage.refusals > 0));
        assert!(damaged.len() > 4 && damaged.iter().all(|it| it.frozen_by_refusals == 1), "{damaged:?}");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn an_epoch_that_leaves_a_vcpu_out_never_commits() {
    let mut sim = std::process::Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
    let output =
        sim.env("SPANVM_PLANT", "unsaved-vcpu").args(["--faults", "survivable", "--seed", "10"]).output();
    let timeline = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(timeline.contains("view 2 of [1, 2, 3, 4] starts from epoch 3\n"), "{timeline}");
    assert!(timeline.contains("seed 10: ok"), "{timeline}");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build has planted bugs")]
fn a_disk_write_that_a_checkpoint_repeats_is_restored_as_it_was() {
    let passes = |plant: &str| {
        let mut sim = std::process::Command::new(env!("CARGO_BIN_EXE_spanvm-sim"));
        sim.env("SPANVM_PLANT", plant).args([
            "--faults",
            "survivable",
            "--work",
            "exchanging",
            "--seeds",
            "24",
        ]);
        sim.args(["--threads", "1"]).output().unwrap().status.success()
    };
    assert!(passes("") && !passes("shifted-repeat"));
}
