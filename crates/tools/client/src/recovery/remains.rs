//! The root disk of a job that failed, or whose results did not reach `--out`.
//!
//! From the moment that a job starts, its replicas are kept at any ending, until the job has succeeded and the client
//! has all the results, or the user lets them go. So an ending that nobody foresaw loses nothing that the guest had synced.

use std::io::{self, IsTerminal};
use std::path::Path;

use spanvm_disk::{Recovered, Target};
use spanvm_job::{CHANGES_PATH, Ext4, Job, Outlets, RESULTS_PATH, Results, Verdict, salvage};

use super::archives;
use crate::folder::links;
use crate::record::run::Run;
use crate::{Error, StateFolder, say};

/// Judges what a job has left on its root disk, and tells the user if that is to be kept. If not, its archive is.
/// A count that cannot be read may be of work.
pub(crate) fn judge(state: &StateFolder, run: &Run, outlets: Outlets) -> Verdict {
    let tally = match Job::tally(&state.job()) {
        Ok(Some(tally)) => tally,
        Ok(None) => return Verdict::Free,
        Err(error) => {
            say(error);
            return Verdict::Keep;
        }
    };
    let verdict = tally.judge(outlets);
    match verdict {
        Verdict::Free => match archives::keep(state, run) {
            Ok(Some(path)) if io::stderr().is_terminal() => {
                say(format_args!("{tally}; see {}", path.display()))
            }
            Ok(_) => {}
            Err(error) => {
                say(format_args!("{tally}; {error}"));
                return Verdict::Keep;
            }
        },
        Verdict::Keep => say(tally),
        Verdict::Fail => {
            say(format_args!("--out has no result, since only {RESULTS_PATH} goes there, and {tally}"))
        }
    }
    verdict
}

/// How to get at a root disk that was kept.
pub(crate) fn advice(state: &StateFolder) -> String {
    let job = state.job();
    let tally = Job::tally(&job).ok().flatten().filter(|_| !Job::has_left_results(&job));
    let own = if Job::has_workdir(&job) && Job::out_folder(&job).is_none() && !Job::has_synced_root_disk(&job)
    {
        CHANGES_PATH
    } else {
        RESULTS_PATH
    };
    let spot = tally.as_ref().and_then(|it| it.likeliest_spot()).unwrap_or(own);
    let (path, spot) = (state.path().display(), shlex::try_quote(spot).unwrap_or_default());
    format!(
        "the guest's disk is kept: `spanvm cp --state {path} {spot} DIR` fetches its files, \
         and `spanvm rm --state {path}` frees it"
    )
}

/// Moves an earlier run out of the next one's way, and tells the user where it is.
pub(crate) fn set_aside(state: &StateFolder, earlier: &Run) -> Result<(), Error> {
    let kept = state.set_aside(earlier)?;
    links::register(&kept, &Run { temporary: false, ..earlier.clone() });
    let path = kept.path().display();
    let reason = match earlier.holds_results {
        true => advice(&kept),
        false => format!(
            "no `attach` has taken its output: `spanvm logs --state {path}` prints it, and `spanvm rm --state {path}` frees it"
        ),
    };
    say(format_args!("the last run in this folder has been moved, since {reason}"));
    Ok(())
}

/// Copies what is at `origin` on a root disk, which `export` writes to the file that it is given.
pub(crate) fn fetch(
    origin: &Path,
    results: &Results,
    export: impl FnOnce(Target) -> Result<Recovered, Error>,
) -> Result<(), Error> {
    // Where there is room for the results is the likeliest place to have room for the disk.
    let scratch = tempfile::tempfile_in(results.path()).map_err(Error::file("write in", results.path()))?;
    let recovered = export(Target::Scratch(&scratch, results.path()))?;
    let unread = salvage(&scratch, origin, results, recovered.was_synced)?;
    results.take_remarks().into_iter().for_each(say);
    unread.iter().for_each(say);
    if !recovered.was_synced
        && !Ext4::new(scratch).map_err(Error::host("read the copy of the disk"))?.is_consistent()
    {
        return Err(Error::NoJournal);
    }
    say("if the guest ended before it had synced a file, that file may be missing, short or partly zeros");
    if unread.is_empty() {
        Ok(results.check_all_delivered()?)
    } else {
        Err(Error::PartlySalvaged(unread.len()))
    }
}
