//! However a job ends, a file in `--out` has the right bytes, and the exit status says truly whether all are there.

use std::collections::BTreeMap;

use super::{Evidence, Ruling, episodes};
use crate::fault::Kind;
use crate::history::Event;
use crate::workload::{LATE_RESULTS, SIGNALLED_STATUS};

const TERMINATED_STATUS: i32 = 128 + 15;

/// What went into the [job](crate::workload::Workload::Job), and what came out.
#[derive(Debug, Clone, Default)]
pub struct Results {
    /// The file that it was given.
    pub reads: Vec<u8>,
    /// The files in `--out`, by name.
    pub files: BTreeMap<String, Vec<u8>>,
}

pub(super) fn results_are_right(evidence: &Evidence) -> Ruling {
    let exit = |event: &Event| if let &Event::ClientExited(code) = event { Some(code) } else { None };
    let status = evidence.entries.iter().find_map(|entry| exit(&entry.event));
    let (Some(results), Some(status)) = (evidence.results, status) else { return Ok(()) };
    let ending = episodes(evidence).last().map(|episode| episode.fault.kind);
    let (is_fitting, promises_all) = match ending {
        Some(Kind::Terminate | Kind::Interrupt) => (status == Some(SIGNALLED_STATUS), true),
        Some(Kind::TerminateInCopyOut) => (matches!(status, Some(0 | TERMINATED_STATUS)), true),
        // A job that meets an error may itself leave a short file.
        Some(Kind::FullDisks | Kind::DamagedLastReplica) if status != Some(0) => return Ok(()),
        Some(Kind::FullDisks | Kind::ForceInCopyOut | Kind::DamagedLastReplica) => (true, status == Some(0)),
        _ => (status == Some(0), true),
    };
    for (name, wanted) in wanted_files(&results.reads, ending) {
        match results.files.get(&name) {
            None if promises_all => {
                return Err(format!("`{name}` is missing, and the exit status is {status:?}"));
            }
            Some(found) if *found != wanted => {
                let right = found.iter().zip(&wanted).take_while(|(found, wanted)| found == wanted).count();
                return Err(format!(
                    "`{name}` has {} bytes of {}, of which the first {right} are right, and the exit status is {status:?}",
                    found.len(),
                    wanted.len()
                ));
            }
            _ => {}
        }
    }
    if is_fitting { Ok(()) } else { Err(format!("the exit status is {status:?}, which is not the job's")) }
}

fn wanted_files(reads: &[u8], ending: Option<Kind>) -> Vec<(String, Vec<u8>)> {
    let mut files = vec![("early".into(), reads.to_vec())];
    match ending {
        Some(Kind::Terminate) => files.push(("signals".into(), b"TERM\n".to_vec())),
        Some(Kind::Interrupt) => files.push(("signals".into(), b"INT\n".to_vec())),
        _ => files.extend((1..=LATE_RESULTS).map(|number| (format!("late{number}"), reads.repeat(2)))),
    }
    files
}
