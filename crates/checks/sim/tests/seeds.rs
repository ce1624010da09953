//! The simulator, over a fixed range of seeds. `spanvm-sim --seed N`, with the same setup, replays one that fails.

use std::ops::Range;
use std::thread;

use spanvm_sim::{Cores, Coverage, Faults, Frames, LineUse, Setup, Switches, Work, run, run_with};

/// With whole pages only, so that what a seed reaches does not change with the policy for lines.
fn run_one(seed: u64, setup: Setup) -> Coverage {
    run_using(LineUse::Never, seed, setup)
}

fn run_using(lines: LineUse, seed: u64, setup: Setup) -> Coverage {
    let mut switches = Switches::default();
    switches.lines = lines;
    let report = run_with(seed, setup, switches);
    assert!(report.violation.is_none(), "--lines {lines:?}, {setup:?}\n{report}");
    report.coverage
}

fn run_all(seeds: Range<u64>, faults: Faults, work: Work, cores: Cores) -> Coverage {
    let (setup, mut coverage) = (Setup { faults, work, cores, frames: Frames::Plenty }, Coverage::default());
    seeds.for_each(|seed| coverage += run_one(seed, setup));
    println!("{setup:?}: {coverage:?}");
    coverage
}

fn on_any_network(work: Work, cores: Cores) -> Coverage {
    let coverage = run_all(0..300, Faults::Network, work, cores);
    assert!(coverage.handovers > 100_000);
    coverage
}

fn through_all_faults(work: Work, cores: Cores) -> Coverage {
    let coverage = run_all(0..200, Faults::All, work, cores);
    assert!(coverage.faults > 200 && coverage.views > 200 && coverage.rebuilds > 20);
    assert!(coverage.outputs_after_repair > 50, "{coverage:?}");
    assert!(coverage.gatherings > 20 && coverage.credited_writes > 100);
    assert!(coverage.working_set_pages > 100, "{coverage:?}");
    // The faults' own dice excuse 6% of the runs, and any change to the engine casts them anew. Fewer seeds could not tell that from a tenth.
    let excused = coverage.frozen_for_good + run_all(200..600, Faults::All, work, cores).frozen_for_good;
    assert!(excused < 52, "too many runs were excused from finishing");
    coverage
}

fn without_room(faults: Faults) -> Coverage {
    let setup = Setup { faults, work: Work::Mixed, cores: Cores::Many, frames: Frames::NoDisk };
    let mut coverage = Coverage::default();
    (0..200).for_each(|seed| coverage += run_one(seed, setup));
    println!("{setup:?}: {coverage:?}");
    assert!(coverage.views > 200 && coverage.views_without_parity > 20);
    coverage
}

/// Most delegations are by vCPUs whose lock's holder waits for the next epoch, which its share of writes mostly spares it.
fn until_delegations_are_many(work: Work, cores: Cores) {
    delegate_within(0..400, "write-share", work, cores);
    delegate_within(0..1000, "", work, cores);
}

fn delegate_within(seeds: Range<u64>, without: &str, work: Work, cores: Cores) {
    let (mut coverage, mut switches) = (Coverage::default(), without.parse::<Switches>().unwrap());
    switches.lines = LineUse::Never;
    for (seed, faults) in seeds.flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
        // A few seeds make most of the delegations, so how many are needed changes with the engine.
        if seed >= 100 && coverage.delegations > 10_000 {
            break;
        }
        let report = run_with(seed, Setup { faults, work, cores, frames: Frames::Plenty }, switches);
        assert!(report.violation.is_none(), "--without {without:?}, {work:?}, {faults:?}\n{report}");
        coverage += report.coverage;
    }
    println!("{work:?} without {without:?}: {coverage:?}");
    assert!(coverage.delegations > 10_000 && coverage.delegation_waits > 1_000, "{coverage:?}");
    assert!(coverage.crossing_delegations > 100 && coverage.time_slices > 10, "{coverage:?}");
}

#[test]
fn memory_and_interrupts_are_right_on_any_network() {
    on_any_network(Work::Mixed, Cores::Many);
}

#[test]
fn the_guest_outlives_crashes_pauses_cuts_joins_and_drains() {
    through_all_faults(Work::Mixed, Cores::Many);
}

fn after_failovers(faults: Faults) -> [Coverage; 2] {
    [(Work::Mixed, Cores::Many), (Work::Sweeping, Cores::One)].map(|(work, cores)| {
        let coverage = run_all(0..220, faults, work, cores);
        assert!(coverage.faults > 200 && coverage.views > 100 && coverage.rebuilds > 20);
        // A second crash is more often a second loss here.
        assert!(220 - coverage.frozen_for_good > 180, "too many runs were excused from finishing");
        coverage
    })
}

#[test]
fn the_guest_outlives_faults_in_the_rebuild_and_the_seeding() {
    for coverage in after_failovers(Faults::InRepair) {
        assert!(coverage.faults_in_repair > 150 && coverage.outputs_after_repair > 60, "{coverage:?}");
    }
}

#[test]
fn the_guest_outlives_faults_at_the_end_of_the_recovery_grace() {
    for coverage in after_failovers(Faults::Late) {
        assert!(coverage.faults_at_end_of_grace > 300, "{coverage:?}");
    }
}

#[test]
fn the_guest_outlives_faults_where_folders_have_no_room_for_parity() {
    assert_eq!(without_room(Faults::Survivable).frozen_for_good, 0, "a run was excused from finishing");
}

#[test]
fn the_guest_outlives_faults_where_a_view_finds_less_room_than_was_reported() {
    for faults in [Faults::Survivable, Faults::Late, Faults::InRepair] {
        let setup = Setup { faults, work: Work::Mixed, cores: Cores::Many, frames: Frames::FickleDisk };
        let mut coverage = Coverage::default();
        (0..150).for_each(|seed| coverage += run_one(seed, setup));
        println!("{setup:?}: {coverage:?}");
        assert!(
            coverage.failed_claims > 15 && (faults != Faults::Survivable || coverage.frozen_for_good == 0)
        );
    }
}

/// Such a guest stays unprotected for long, so many of these crashes are of a node whose slabs have no parity.
#[test]
fn a_loss_while_there_is_no_room_for_parity_never_gives_a_wrong_answer() {
    assert!(without_room(Faults::All).frozen_for_good > 0);
}

#[test]
fn both_hold_where_vcpus_share_tlbs() {
    on_any_network(Work::Mixed, Cores::One);
    through_all_faults(Work::Mixed, Cores::One);
}

#[test]
fn both_hold_where_a_worker_is_kept_for_boosted_vcpus() {
    run_all(0..60, Faults::Network, Work::Mixed, Cores::DedicatedPoller);
    assert!(run_all(0..60, Faults::All, Work::Mixed, Cores::DedicatedPoller).views > 30);
}

#[test]
fn both_hold_where_pages_are_fetched_ahead() {
    for coverage in [on_any_network, through_all_faults].map(|test| test(Work::Sweeping, Cores::One)) {
        assert!(coverage.prefetches > 1000 && coverage.runahead_pages > 1000);
    }
}

#[test]
fn vcpus_move_between_shared_tlbs_and_their_own() {
    assert!(through_all_faults(Work::Sweeping, Cores::Unequal).prefetches > 1000);
}

#[test]
fn delegations_and_time_slices_lose_no_count_through_any_fault() {
    until_delegations_are_many(Work::Contended, Cores::One);
}

#[test]
fn delegations_and_time_slices_lose_no_count_where_pages_are_fetched_ahead() {
    until_delegations_are_many(Work::ContendedSweeping, Cores::One);
}

#[test]
fn delegations_and_time_slices_lose_no_count_where_vcpus_have_their_own_tlbs() {
    for faults in [Faults::Network, Faults::All] {
        assert!(run_all(0..40, faults, Work::Contended, Cores::Many).delegations > 0);
    }
}

#[test]
fn all_of_that_holds_where_markers_are_counted_by_census() {
    assert!(run_all(1_000_000..1_000_100, Faults::Network, Work::Sweeping, Cores::One).handovers > 30_000);
    let coverage = run_all(1_000_000..1_000_100, Faults::All, Work::Sweeping, Cores::One);
    assert!(coverage.views > 100 && coverage.rebuilds > 10 && coverage.gatherings > 10);
    assert!(coverage.frozen_for_good < 10, "too many runs were excused from finishing");
    run_all(1_000_000..1_000_030, Faults::All, Work::ContendedSweeping, Cores::One);
}

#[test]
fn all_of_that_holds_where_copies_are_compressed_and_evicted() {
    with_few_frames(LineUse::Never);
}

#[test]
fn all_of_that_holds_where_a_cache_that_thrashes_turns_to_lines() {
    assert!(with_few_frames(LineUse::default()).line_handovers > 2000);
}

fn with_few_frames(lines: LineUse) -> Coverage {
    let mut coverage = Coverage::default();
    for (work, cores) in
        [(Work::Sweeping, Cores::Unequal), (Work::Mixed, Cores::Many), (Work::Contended, Cores::One)]
    {
        for (seed, faults) in (0..60).flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
            coverage += run_using(lines, seed, Setup { faults, work, cores, frames: Frames::Few });
        }
    }
    assert!(
        coverage.evictions > 1000 && coverage.temporary_frames > 1000 && coverage.promotions > 1000,
        "{coverage:?}"
    );
    assert!(coverage.views > 100 && coverage.rebuilds > 10, "{coverage:?}");
    coverage
}

/// Runs seeds with lines in use, with and without faults.
fn by_lines(seeds: Range<u64>, lines: LineUse, work: Work, cores: Cores, frames: Frames) -> Coverage {
    let (mut coverage, mut switches) = (Coverage::default(), Switches::default());
    switches.lines = lines;
    for (seed, faults) in seeds.flat_map(|seed| {
        [Faults::Network, Faults::All, Faults::Late, Faults::InRepair].map(|faults| (seed, faults))
    }) {
        let report = run_with(seed, Setup { faults, work, cores, frames }, switches);
        assert!(
            report.violation.is_none(),
            "{lines:?}, {work:?}, {cores:?}, {frames:?}, {faults:?}\n{report}"
        );
        // The limits are for three kinds of fault.
        if faults != Faults::InRepair {
            coverage += report.coverage;
        }
    }
    assert!(coverage.views > 40 && coverage.rebuilds > 10 && coverage.gatherings > 10, "{coverage:?}");
    coverage
}

#[test]
fn all_of_that_holds_where_nodes_fight_over_lines() {
    for (seeds, work, cores) in
        [(0..40, Work::Sweeping, Cores::Unequal), (1_000_000..1_000_030, Work::Contended, Cores::One)]
    {
        let coverage = by_lines(seeds, LineUse::Eager, work, cores, Frames::Plenty);
        assert!(coverage.line_recalls > 2000 && coverage.line_write_backs > 2000, "{coverage:?}");
        assert!(coverage.word_handovers > 2000, "{coverage:?}");
    }
}

#[test]
fn all_of_that_holds_where_evicted_pages_come_back_by_the_line() {
    let coverage = by_lines(0..60, LineUse::Adaptive, Work::Sweeping, Cores::Unequal, Frames::Few);
    assert!(coverage.line_handovers > 2000 && coverage.line_write_backs > 200, "{coverage:?}");
}

#[test]
fn all_of_that_holds_with_the_settings_that_are_shipped() {
    let mut coverage = Coverage::default();
    for (work, cores) in [(Work::Mixed, Cores::Many), (Work::ContendedSweeping, Cores::One)] {
        for (seed, faults) in (0..50).flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
            coverage +=
                run_using(LineUse::default(), seed, Setup { faults, work, cores, frames: Frames::Plenty });
        }
    }
    assert!(coverage.views > 40 && coverage.rebuilds > 10, "{coverage:?}");
}

#[test]
fn all_of_that_holds_while_the_vcpus_keep_moving() {
    let mut coverage = Coverage::default();
    for (without, lines, work) in
        [("", LineUse::Adaptive, Work::Contended), ("gathering", LineUse::Eager, Work::Sweeping)]
    {
        let mut switches: Switches = without.parse().unwrap();
        (switches.lines, switches.erratic_seed) = (lines, Some(0));
        for (seed, faults) in (0..25).flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
            let report = run_with(
                seed,
                Setup { faults, work, cores: Cores::Unequal, frames: Frames::Plenty },
                switches,
            );
            assert!(report.violation.is_none(), "{lines:?}, {work:?}, {faults:?}\n{report}");
            coverage += report.coverage;
        }
    }
    assert!(coverage.gatherings > 100 && coverage.moves > 500 && coverage.views > 20, "{coverage:?}");
}

/// In these, a round of the vCPUs takes longer than an epoch.
#[test]
fn a_vcpu_writes_the_page_that_it_waited_for_however_many_cuts_come_first() {
    for (seed, faults) in [(492, Faults::Network), (49, Faults::All)] {
        let setup = Setup { faults, work: Work::Scattering, cores: Cores::Unequal, frames: Frames::Plenty };
        run_using(LineUse::Eager, seed, setup);
    }
}

#[test]
fn all_of_that_holds_where_runahead_finds_the_lines() {
    let coverage = by_lines(0..40, LineUse::Eager, Work::Scattering, Cores::Unequal, Frames::Plenty);
    assert!(coverage.runahead_instructions > 100_000 && coverage.line_handovers > 1000, "{coverage:?}");
}

#[test]
fn safety_rests_on_no_heuristic() {
    let mut coverage = Coverage::default();
    for (work, cores, frames) in
        [(Work::Sweeping, Cores::Unequal, Frames::Few), (Work::Contended, Cores::One, Frames::Plenty)]
    {
        for (seed, faults) in (0..40).flat_map(|seed| [(seed, Faults::Network), (seed, Faults::All)]) {
            let report = run_with(seed, Setup { faults, work, cores, frames }, Switches::ALL_OFF);
            assert!(report.violation.is_none(), "{work:?}, {faults:?}\n{report}");
            coverage += report.coverage;
        }
    }
    assert!(coverage.views > 40 && coverage.evictions > 1000, "{coverage:?}");
    assert_eq!(
        coverage.gatherings + coverage.prefetches + coverage.promotions + coverage.delegations,
        0,
        "{coverage:?}"
    );
}

#[test]
fn a_seed_replays_exactly_even_on_another_thread() {
    for (work, cores) in [(Work::Mixed, Cores::Many), (Work::Sweeping, Cores::One)] {
        for setup in
            [Faults::Network, Faults::All].map(|faults| Setup { faults, work, cores, frames: Frames::Plenty })
        {
            let mut fingerprints = Vec::new();
            for seed in 1000..1020 {
                let report = run(seed, setup);
                assert_eq!(report, thread::spawn(move || run(seed, setup)).join().unwrap());
                fingerprints.push(report.fingerprint);
            }
            fingerprints.dedup();
            assert!(fingerprints.len() > 10, "the fingerprint does not tell runs apart");
        }
    }
}
