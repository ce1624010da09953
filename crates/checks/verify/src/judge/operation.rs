//! What an operator relies on: things come back by themselves, nothing is dropped for no reason, and they are told.

use std::collections::BTreeSet;

use super::{Episode, Evidence, Ruling, episodes};
use crate::fault::{Kind, Outcome};
use crate::history::{Entry, Event, Status};

pub fn everything_comes_back(evidence: &Evidence) -> Ruling {
    // The check of the results then says which exit statuses are right.
    let was_ended = episodes(evidence).any(|episode| episode.fault.kind.ends_the_job());
    let is_failure = |entry: &&Entry| match entry.event {
        Event::NodeDied(_) | Event::GaveUp(_) => true,
        Event::ClientExited(code) => code != Some(0) && !was_ended,
        _ => false,
    };
    let Some(failure) = evidence.entries.iter().find(is_failure) else { return Ok(()) };
    match episodes(evidence).last() {
        Some(episode) => Err(format!("{failure}, after {episode}")),
        None => Err(format!("{failure}, before any fault")),
    }
}

/// The client carries forwarded connections, so they may end with it.
pub fn connections_outlive_nodes(evidence: &Evidence) -> Ruling {
    let (mut may_end, mut is_suspension) = (false, false);
    for entry in evidence.entries {
        match entry.event {
            Event::Fault(fault) => {
                is_suspension = fault.kind.suspends();
                may_end = is_suspension || matches!(fault.kind, Kind::KillClient | Kind::OldClient);
            }
            Event::Healing if is_suspension => may_end = false,
            Event::Disconnected(_) if !may_end => return Err(entry.to_string()),
            _ => {}
        }
    }
    Ok(())
}

pub fn members_are_kept(evidence: &Evidence) -> Ruling {
    for episode in episodes(evidence) {
        let may_leave = match episode.fault.kind {
            Kind::Reset | Kind::SlowLinks | Kind::KillClient | Kind::OldClient | Kind::Redirect => 0,
            Kind::Drain => 1,
            _ => continue,
        };
        let Some(before) = statuses(episode.before).next_back() else { continue };
        for status in statuses(episode.after) {
            if members(before).difference(&members(status)).count() > may_leave {
                return Err(format!("view {} has dropped a healthy member after {episode}", status.view));
            }
            if !status.protected {
                return Err(format!("view {} is unprotected after {episode}", status.view));
            }
        }
    }
    Ok(())
}

pub fn the_operator_is_told(evidence: &Evidence) -> Ruling {
    for episode in episodes(evidence).filter(|episode| !was_abandoned(episode)) {
        let kind = episode.fault.kind;
        let freezes = kind.outcome() == Outcome::Freezes;
        let word = match kind {
            Kind::FullDisk => "disk",
            Kind::SuspendAndDamage => "goes on without it",
            _ => "",
        };
        let tells = |entry: &Entry| matches!(&entry.event, Event::Notice(text) if text.starts_with("spanvm: ") && text.contains(word));
        if (freezes || kind.loses_a_node() || !word.is_empty()) && !episode.after.iter().any(tells) {
            return Err(format!("the client said nothing of {episode}"));
        }
        if let Some(status) = statuses(episode.unhealed()).next_back()
            && freezes
            && (status.state != "frozen" || status.detail.is_none())
        {
            return Err(format!("status says {} ({:?}) long after {episode}", status.state, status.detail));
        }
    }
    Ok(())
}

/// `frozen` is what wakes the operator, so it may not be said even for a moment of a fault that must be survived.
pub fn failovers_raise_no_alarm(evidence: &Evidence) -> Ruling {
    let is_alarm = |entry: &&Entry| matches!(&entry.event, Event::Status(Status { state, .. }) | Event::Glimpsed { state, .. } if state == "frozen");
    for episode in episodes(evidence).filter(|episode| episode.fault.kind.outcome() == Outcome::Survives) {
        if let Some(alarm) = episode.after.iter().find(is_alarm) {
            return Err(format!("{episode} is no freeze, but: {alarm}"));
        }
    }
    Ok(())
}

fn was_abandoned(episode: &Episode) -> bool {
    episode.after.iter().any(|entry| matches!(entry.event, Event::GaveUp(_)))
}

pub(super) fn statuses(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &Status> {
    entries
        .iter()
        .filter_map(|entry| if let Event::Status(status) = &entry.event { Some(status) } else { None })
}

fn members(status: &Status) -> BTreeSet<u64> {
    status.nodes.iter().map(|member| member.id).collect()
}
