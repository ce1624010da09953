//! The event log: one line of JSON for each thing that befalls a run, in the state folder.
//!
//! The guest's client writes it. A client that attaches reads it first, so it adds what happened meanwhile, as far
//! as the nodes remember, and repeats nothing. A line that cannot be written is lost, and the run goes on.
//!
//! When the log is full its lines move to a second file, in place of those that were there.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::Serialize;
use spanvm_control::{GuestState, GuestStatus};
use spanvm_units::ViewId;

use crate::record::entry::{Entry, Member};
use crate::{Error, StateFolder};

const MOST_BYTES: u64 = 16 << 20;

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    #[serde(flatten)]
    event: &'a Entry,
}

/// Makes events of the changes in a guest's status.
#[derive(Default)]
pub(crate) struct Chronicle {
    view: ViewId,
    rollback: ViewId,
    state: Option<(GuestState, bool)>,
    news: HashSet<String>,
}

/// Starts a run's log.
pub(crate) fn begin(state: &StateFolder, first: &Entry) -> Result<(), Error> {
    let path = state.event_log();
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
    file.map(|_| record(state, first)).map_err(Error::file("write", &path))
}

pub(crate) fn record(state: &StateFolder, event: &Entry) {
    let line = Line { time: humantime::format_rfc3339_millis(SystemTime::now()).to_string(), event };
    append(state, &(serde_json::to_string(&line).expect("an event is plain data") + "\n"));
}

/// It never makes the file, so a straggling thread leaves nothing in a folder that is being removed.
fn append(state: &StateFolder, text: &str) {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let _ = File::options().append(true).open(state.event_log()).and_then(|mut log| -> io::Result<()> {
        if log.metadata()?.len() >= MOST_BYTES {
            // On a full disk the newer lines are worth more than these.
            let _ = fs::copy(state.event_log(), older_log(state));
            log.set_len(0)?;
        }
        log.write_all(text.as_bytes())
    });
}

fn older_log(state: &StateFolder) -> PathBuf {
    state.event_log().with_added_extension("1")
}

impl Chronicle {
    /// Goes on from where the log ends. A damaged line is passed over, and a torn one is ended.
    pub fn resume(state: &StateFolder) -> Self {
        let mut chronicle = Self::default();
        let [older, log] =
            [older_log(state), state.event_log()].map(|path| fs::read(path).unwrap_or_default());
        for line in [&older, &log].into_iter().flat_map(|text| text.split(|&byte| byte == b'\n')) {
            serde_json::from_slice(line).into_iter().for_each(|event| _ = chronicle.is_new(&event));
        }
        if log.last().is_some_and(|&byte| byte != b'\n') {
            append(state, "\n");
        }
        chronicle
    }

    pub fn handle_status(&mut self, state: &StateFolder, status: &GuestStatus) {
        let members = status.roster.members().map(|member| Member { id: member.id, address: member.address });
        let view = Entry::View { view: status.roster.view, members: members.collect() };
        let rollback = status.rollback.map(|last| Entry::Rollback {
            view: last.view,
            epoch: last.epoch,
            seconds_lost: last.work_lost.as_secs_f64(),
        });
        let news = status.history.iter().map(|text| Entry::News { text: text.clone() });
        let now = Entry::State { state: status.state, protected: status.protected };
        let events = [view].into_iter().chain(rollback).chain(news).chain([now]);
        events.filter(|event| self.is_new(event)).for_each(|event| record(state, &event));
    }

    /// Notes an event, and says whether it adds anything.
    fn is_new(&mut self, event: &Entry) -> bool {
        let advance = |last: &mut ViewId, view: ViewId| std::mem::replace(last, view.max(*last)) < view;
        match *event {
            Entry::View { view, .. } => advance(&mut self.view, view),
            Entry::Rollback { view, .. } => advance(&mut self.rollback, view),
            Entry::State { state, protected } => {
                self.state.replace((state, protected)) != Some((state, protected))
            }
            Entry::News { ref text } => self.news.insert(text.clone()),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_log_moves_aside_and_the_next_client_repeats_nothing_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let state = StateFolder::find(Some(folder.path())).unwrap();
        let news = |number| Entry::News { text: format!("{number}{}", " ".repeat(1 << 20)) };
        begin(&state, &Entry::JobStarted).unwrap();
        (0..40).for_each(|number| record(&state, &news(number)));
        let sizes =
            [older_log(&state), state.event_log()].map(|path| fs::metadata(path).unwrap().len() >> 20);
        assert_eq!(sizes, [16, 8]);
        let mut chronicle = Chronicle::resume(&state);
        assert_eq!([15, 16, 39].map(|number| chronicle.is_new(&news(number))), [true, false, false]);
    }
}
