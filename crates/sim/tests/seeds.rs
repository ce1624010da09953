//! The simulator, over a fixed range of seeds. `spanvm-sim --seed N` replays one that fails.

use std::ops::Range;
use std::thread;

use spanvm_sim::{Coverage, Faults, Work, run, run_with};

fn run_all(seeds: Range<u64>, faults: Faults) -> Coverage {
    let mut coverage = Coverage::default();
    for seed in seeds {
        let report = run(seed, faults);
        assert!(report.violation.is_none(), "{report}");
        coverage += report.coverage;
    }
    println!("{faults:?}: {coverage:?}");
    coverage
}

#[test]
fn memory_and_interrupts_are_right_on_any_network() {
    let coverage = run_all(0..300, Faults::Network);
    assert!(coverage.handovers > 100_000 && coverage.prefetches > 1000 && coverage.scouted_pages > 1000);
}

#[test]
fn the_guest_outlives_crashes_pauses_cuts_joins_and_drains() {
    let coverage = run_all(0..200, Faults::All);
    assert!(coverage.faults > 200 && coverage.views > 200 && coverage.rebuilds > 20);
    assert!(coverage.gatherings > 20 && coverage.prefetches > 1000 && coverage.scouted_pages > 1000);
    assert!(coverage.frozen_for_good < 20, "too many runs were excused from finishing");
}

#[test]
fn visits_and_turns_lose_no_count_through_any_fault() {
    let mut coverage = Coverage::default();
    for (seed, faults) in (0..400).flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
        // A few seeds make most of the visits, so how many are needed changes with the engine.
        if seed >= 100 && coverage.visits > 10_000 {
            break;
        }
        let report = run_with(seed, faults, Work::Contended);
        assert!(report.violation.is_none(), "{report}");
        coverage += report.coverage;
    }
    assert!(coverage.visits > 10_000 && coverage.visit_waits > 1_000, "{coverage:?}");
    assert!(coverage.crossing_visits > 100 && coverage.turns > 10, "{coverage:?}");
}

#[test]
fn all_of_that_holds_where_markers_are_counted_by_census() {
    assert!(run_all(1_000_000..1_000_100, Faults::Network).handovers > 30_000);
    let coverage = run_all(1_000_000..1_000_100, Faults::All);
    assert!(coverage.views > 100 && coverage.rebuilds > 10 && coverage.gatherings > 10);
    assert!(coverage.frozen_for_good < 10, "too many runs were excused from finishing");
    for seed in 1_000_000..1_000_030 {
        let report = run_with(seed, Faults::All, Work::Contended);
        assert!(report.violation.is_none(), "{report}");
    }
}

#[test]
fn a_seed_replays_exactly_even_on_another_thread() {
    for faults in [Faults::Network, Faults::All] {
        let mut fingerprints = Vec::new();
        for seed in 1000..1020 {
            let report = run(seed, faults);
            assert_eq!(report, thread::spawn(move || run(seed, faults)).join().unwrap());
            fingerprints.push(report.fingerprint);
        }
        fingerprints.dedup();
        assert!(fingerprints.len() > 10, "the fingerprint does not tell runs apart");
    }
}
