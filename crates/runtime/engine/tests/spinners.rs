//! Whose turn it is among vCPUs that spin.

#![allow(dead_code, reason = "the scheduler uses the rest")]

#[path = "../src/scheduler/spinners.rs"]
mod spinners;

use spinners::{Laps, Spinners, WordWait};

const VCPUS: usize = 384;

fn first_wait(word: u64, now: u64) -> WordWait {
    let mut laps = Laps::default();
    laps.handle_wait(word, 0, &[0; _], || now);
    laps.wait(0).unwrap()
}

/// The slots come to two words in an order that is not theirs.
fn crowd() -> (Spinners<usize>, Vec<WordWait>) {
    let wait = |slot: usize| first_wait(slot as u64 % 2 * 8, (slot * 101 % VCPUS) as u64);
    let (spinners, waits) = (Spinners::default(), Vec::from_iter((0..VCPUS).map(wait)));
    (0..VCPUS).for_each(|slot| spinners.push_waiter(slot, slot, waits[slot]));
    (spinners, waits)
}

#[test]
fn a_fair_lock_is_handed_over_within_a_few_turns() {
    let (spinners, waits) = crowd();
    let mut tickets = Vec::from_iter((0..VCPUS).step_by(2));
    tickets.sort_by_key(|slot| slot * 101 % VCPUS);
    for holder in tickets {
        let turns = std::iter::from_fn(|| spinners.pop()).take_while(|&slot| slot != holder);
        assert!(turns.map(|slot| spinners.push_waiter(slot, slot, waits[slot])).take(4).count() < 4);
    }
}

#[test]
fn every_spinner_has_a_turn_within_four_rounds() {
    let (spinners, waits) = crowd();
    (VCPUS..VCPUS + 10).for_each(|slot| spinners.push(slot));
    let mut has_run = [false; VCPUS + 10];
    for _ in 0..4 * VCPUS {
        let slot = spinners.pop().unwrap();
        has_run[slot] = true;
        waits.get(slot).map_or_else(|| spinners.push(slot), |&wait| spinners.push_waiter(slot, slot, wait));
    }
    assert_eq!(has_run, [true; _]);
}

#[test]
fn no_task_is_lost_though_a_vcpu_has_two() {
    let (spinners, waits) = crowd();
    spinners.push_waiter(7, 7, waits[7]);
    assert_eq!(std::iter::from_fn(|| spinners.pop()).count(), VCPUS + 1);
    assert!(spinners.is_empty());
}

#[test]
fn a_vcpu_keeps_its_place_through_laps_and_interrupts_and_loses_it_with_a_new_ticket() {
    let registers = |seen, ticket| std::array::from_fn(|number| [seen, ticket, 0][number.min(2)]);
    for (word, retired, ticket, keeps) in
        [(8, 1020, 9, true), (8, 5000, 9, true), (8, 5000, 10, false), (16, 1020, 9, false)]
    {
        let (spinners, mut laps) = (Spinners::default(), Laps::default());
        laps.handle_wait(8, 1000, &registers(1, 9), || 1);
        laps.handle_wait(8, 1010, &registers(2, 9), || 1);
        laps.handle_wait(word, retired, &registers(3, ticket), || 3);
        spinners.push_waiter(0, 0, laps.wait(retired).unwrap());
        spinners.push_waiter(1, 1, first_wait(word, 2));
        // The first turn is the round's.
        let slot = spinners.pop().unwrap();
        spinners.push_waiter(slot, slot, [laps.wait(retired).unwrap(), first_wait(word, 2)][slot]);
        assert_eq!(spinners.pop(), Some(usize::from(!keeps)));
    }
}
