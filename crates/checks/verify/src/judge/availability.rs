//! The guest runs when it must, and stands still when it must.
//!
//! Output that was committed before a fault may arrive after it. So only a line that has heard the beacon, which was
//! sent after the fault, counts as new work.

use std::time::Duration;

use super::{Episode, Evidence, Ruling, episodes};
use crate::fault::Outcome;
use crate::history::Event;

pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A client tries another node after a silent second, and at most two are silent. What comes later than this is new,
/// even if it comes from a side that the beacon never reached.
const LAST_OLD_OUTPUT: Duration = Duration::from_secs(4);

/// From a fault that must be survived until every vCPU's new work has been seen.
pub(super) fn pause(episode: &Episode, cpus: usize) -> Option<Duration> {
    if episode.fault.kind.outcome() != Outcome::Survives {
        return None;
    }
    Some(back_at_work(episode, cpus)? - episode.at)
}

/// When every vCPU's new work had been seen.
pub(super) fn back_at_work(episode: &Episode, cpus: usize) -> Option<Duration> {
    let (input_before, mut working) = (episode.input_before(), vec![false; cpus]);
    let last = episode.after.iter().find(|entry| {
        let cpu = entry.sealed().filter(|line| line.heard > input_before).and_then(|line| line.cpu());
        if let Some(working) = cpu.and_then(|cpu| working.get_mut(cpu)) {
            *working = true;
        }
        !working.contains(&false)
    })?;
    Some(last.at)
}

pub fn pauses_are_short(evidence: &Evidence) -> Ruling {
    for episode in episodes(evidence).filter(|episode| episode.fault.kind.outcome() == Outcome::Survives) {
        let watched = episode.after.last().map_or(Duration::ZERO, |entry| entry.at - episode.at);
        match pause(&episode, evidence.cpus) {
            Some(pause) if pause > LONGEST_PAUSE => return Err(format!("{pause:.3?} after {episode}")),
            None if watched > LONGEST_PAUSE => {
                return Err(format!("a vCPU never worked again after {episode}"));
            }
            _ => {}
        }
    }
    Ok(())
}

pub fn frozen_guests_release_nothing(evidence: &Evidence) -> Ruling {
    for episode in episodes(evidence).filter(|episode| episode.fault.kind.outcome() == Outcome::Freezes) {
        let input_before = episode.input_before();
        let (mut is_struck, mut first_new_record) = (false, u64::MAX);
        for entry in episode.unhealed() {
            let is_new = match &entry.event {
                Event::Line(_) => entry.sealed().is_some_and(|line| line.heard > input_before),
                Event::Confirmed(record) => record.number >= first_new_record,
                Event::Offered(record) if is_struck => {
                    first_new_record = first_new_record.min(record.number);
                    continue;
                }
                other => {
                    is_struck |= matches!(other, Event::Sent(_));
                    continue;
                }
            };
            if is_new || entry.at > episode.at + LAST_OLD_OUTPUT {
                return Err(format!("{episode} must freeze the guest, which released {entry}"));
            }
        }
    }
    Ok(())
}
