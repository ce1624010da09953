//! The guest's lines are one history: that of the guest which printed the last of them.

use super::{Evidence, Ruling};
use crate::history::Event;
use crate::seal::digest;

/// The programs check interrupts, timers, shootdowns, litmus tests and memory themselves.
pub fn guest_found_nothing_wrong(evidence: &Evidence) -> Ruling {
    let mut last_line = "";
    for entry in evidence.entries {
        if let Event::Line(line) = &entry.event {
            if line.starts_with("WRONG") {
                return Err(entry.to_string());
            }
            last_line = line;
        }
    }
    let ended_well = evidence.entries.iter().any(|entry| entry.event == Event::ClientExited(Some(0)));
    if ended_well && !last_line.starts_with("ok ") {
        return Err(format!("the client exited with 0, but the last line is {last_line:?}"));
    }
    Ok(())
}

pub fn nothing_is_contradicted(evidence: &Evidence) -> Ruling {
    let mut seen = 0;
    for entry in evidence.entries.iter().filter(|entry| matches!(entry.event, Event::Line(_))) {
        let line = entry.sealed().ok_or_else(|| format!("a line has no seal: {entry}"))?;
        seen = digest(seen, line.covered.as_bytes());
        if seen != line.output_digest {
            return Err(format!("the guest remembers other output than we saw before {entry}"));
        }
    }
    Ok(())
}

pub fn input_is_read_once(evidence: &Evidence) -> Ruling {
    let (mut digests, mut heard) = (vec![0], 0);
    for entry in evidence.entries {
        if let Event::Sent(byte) = entry.event {
            digests.push(digest(digests[digests.len() - 1], &[byte]));
        } else if let Some(line) = entry.sealed() {
            if line.heard < heard || digests.get(line.heard) != Some(&line.input_digest) {
                return Err(format!(
                    "{} bytes were sent, and the guest heard others: {entry}",
                    digests.len() - 1
                ));
            }
            heard = line.heard;
        }
    }
    Ok(())
}

/// Lines are stamped under a lock, and records one after the other.
pub fn time_runs_forwards(evidence: &Evidence) -> Ruling {
    let (mut line_time, mut record_time) = (0, 0);
    for entry in evidence.entries {
        let (latest, time) = match (&entry.event, entry.sealed()) {
            (Event::Confirmed(record), _) => (&mut record_time, record.stamp),
            (_, Some(line)) => (&mut line_time, line.time),
            _ => continue,
        };
        if time < *latest {
            return Err(format!("the guest's clock had already read {latest:x} before {entry}"));
        }
        *latest = time;
    }
    Ok(())
}
