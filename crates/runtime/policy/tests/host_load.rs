//! Telling a loaded host from one whose cores are merely shared.

use std::time::Duration;

use spanvm_policy::workers::{CoreTime, HostLoad, LoadLook};

const STEP: Duration = Duration::from_millis(100);

/// Whether the host counts as loaded after each phase of two seconds, in which a worker runs and waits for these percentages.
/// It is given a core so many times in each step.
fn loaded_after<const N: usize>(turns: u64, phases: [(u32, u32); N]) -> [bool; N] {
    let (load, mut look) = (HostLoad::default(), LoadLook::default());
    let (mut time, mut now) = (CoreTime::default(), Duration::ZERO);
    phases.map(|(running, waiting)| {
        for _ in 0..20 {
            now += STEP;
            time.running += STEP * running / 100;
            time.waiting += STEP * waiting / 100;
            time.turns += turns;
            load.on_time(&mut look, now, || time);
        }
        assert_eq!(load.is_starved(now), load.is_loaded(now));
        load.is_loaded(now)
    })
}

#[test]
fn one_rival_or_a_few_slow_wakes_are_no_load() {
    assert_eq!(loaded_after(5, [(100, 0), (45, 55), (1, 10)]), [false; 3]);
}

#[test]
fn host_stays_loaded_while_its_workers_sleep_and_until_they_get_cores_again() {
    assert_eq!(loaded_after(5, [(16, 84), (1, 10), (1, 1)]), [true, true, false]);
}

#[test]
fn workers_that_pass_their_cores_among_themselves_are_no_load() {
    assert_eq!(loaded_after(2000, [(24, 75)]), [false]);
}
