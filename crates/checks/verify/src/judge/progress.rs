//! Outside a freeze, no vCPU and no stream stands still for five seconds, at any time.
//!
//! The watch lasts from the boot until the guest is told to stop, through every rebuild, rejoin and drain. All that
//! while the client sends ten bytes of input a second or waits for a beacon to be heard, and under Linux it stores
//! records over TCP.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use super::availability::LONGEST_PAUSE;
use super::operation::statuses;
use super::{Episode, Evidence, Ruling, episodes};
use crate::fault::{Kind, Outcome};
use crate::history::{Entry, Event};

/// How long writes, and the output that follows them, may wait for a replica whose disk hangs.
const LONGEST_WAIT_FOR_REPLICA: Duration = Duration::from_secs(30);

/// What a client waits for.
#[derive(Debug, Clone, Copy)]
enum Awaited {
    /// The next line of a vCPU, and so stdout too.
    Vcpu(usize),
    /// Any line that has heard a byte.
    Stdin,
    /// A confirmed record.
    Tcp,
}

/// A wait, without the time that is excused.
#[derive(Debug, Clone, Copy)]
pub struct Stall {
    awaited: Awaited,
    began: Duration,
    /// How long it lasted.
    pub length: Duration,
}

impl fmt::Display for Stall {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.awaited {
            Awaited::Vcpu(cpu) => write!(out, "vCPU {cpu} released no work")?,
            Awaited::Stdin => write!(out, "input went unheard")?,
            Awaited::Tcp => write!(out, "no record was confirmed over TCP")?,
        }
        write!(out, " for {:.3?} from {:.3?}", self.length, self.began)
    }
}

pub fn nothing_stalls(evidence: &Evidence) -> Ruling {
    let Some(stall) = longest_stall(evidence).filter(|stall| stall.length > LONGEST_PAUSE) else {
        return Ok(());
    };
    match episodes(evidence).take_while(|episode| episode.at < stall.began + LONGEST_PAUSE).last() {
        Some(episode) => Err(format!("{stall}, after {episode}")),
        None => Err(format!("{stall}, before any fault")),
    }
}

pub(super) fn longest_stall(evidence: &Evidence) -> Option<Stall> {
    let booted = evidence.entries.iter().position(|entry| entry.event == Event::Booted)?;
    let watch =
        evidence.entries[booted..].split_inclusive(|entry| entry.event == Event::Sent(b'q')).next()?;
    let excuses: Vec<_> = episodes(evidence).filter_map(|episode| excuse(&episode)).collect();
    let stalls = waits(watch, evidence.cpus).into_iter().map(|(awaited, wait)| {
        let Range { start, end } = longest_unexcused(wait, &excuses);
        Stall { awaited, began: start, length: end.saturating_sub(start) }
    });
    stalls.max_by_key(|stall| stall.length)
}

/// No input is sent before `watch` begins. Whatever is still awaited when it ends has waited until then.
fn waits(watch: &[Entry], cpus: usize) -> Vec<(Awaited, Range<Duration>)> {
    let (began, ended) = (watch[0].at, watch[watch.len() - 1].at);
    let (mut waits, mut worked) = (Vec::new(), vec![began; cpus]);
    let (mut sent, mut heard, mut offered) = (Vec::new(), 0, None);
    for entry @ &Entry { at, ref event } in watch {
        match event {
            Event::Sent(_) => sent.push(at),
            Event::Offered(_) => offered = offered.or(Some(at)),
            Event::Confirmed(_) => waits.extend(offered.take().map(|since| (Awaited::Tcp, since..at))),
            _ => {}
        }
        let Some(line) = entry.sealed() else { continue };
        if line.heard > heard {
            waits.extend(sent.get(heard).map(|&since| (Awaited::Stdin, since..at)));
            heard = line.heard;
        }
        if let Some(cpu) = line.cpu().filter(|&cpu| cpu < cpus) {
            waits.push((Awaited::Vcpu(cpu), std::mem::replace(&mut worked[cpu], at)..at));
        }
    }
    waits.extend(worked.into_iter().enumerate().map(|(cpu, since)| (Awaited::Vcpu(cpu), since..ended)));
    waits.extend(sent.get(heard).map(|&since| (Awaited::Stdin, since..ended)));
    waits.extend(offered.map(|since| (Awaited::Tcp, since..ended)));
    waits
}

/// The time in which a fault lets the guest stand still. The five seconds begin anew at its end.
fn excuse(episode: &Episode) -> Option<Range<Duration>> {
    let healing = episode.after.iter().find(|entry| entry.event == Event::Healing);
    let (kind, until_healed) =
        (episode.fault.kind, episode.at..healing.map_or(Duration::MAX, |entry| entry.at));
    match kind {
        Kind::HungReplica => {
            Some(episode.at..until_healed.end.min(episode.at + LONGEST_WAIT_FOR_REPLICA - LONGEST_PAUSE))
        }
        // These strike one node. The guest may freeze, but may not stand still and call it running.
        Kind::Mute | Kind::Deafen | Kind::FullDisk => {
            statuses(episode.unhealed()).any(|status| status.state == "frozen").then_some(until_healed)
        }
        _ => (kind.outcome() != Outcome::Survives).then_some(until_healed),
    }
}

/// `excuses` are in order.
fn longest_unexcused(wait: Range<Duration>, excuses: &[Range<Duration>]) -> Range<Duration> {
    let starts = [wait.start].into_iter().chain(excuses.iter().map(|excuse| excuse.end.max(wait.start)));
    let ends = excuses.iter().map(|excuse| excuse.start.min(wait.end)).chain([wait.end]);
    let parts = starts.zip(ends).map(|(start, end)| start..end);
    parts.max_by_key(|part| part.end.saturating_sub(part.start)).unwrap_or(wait)
}
