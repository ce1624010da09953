//! Junk in the event log costs only itself: a client that attaches repeats no event, and what it adds can be read.

#![no_main]

mod damage;
#[allow(dead_code)]
#[path = "../../crates/tools/client/src/record/entry.rs"]
mod entry;
#[allow(dead_code)]
#[path = "../../crates/tools/client/src/folder/events.rs"]
mod events;
mod record {
    pub(crate) use crate::entry;
}

use std::fs;
use std::path::{Path, PathBuf};

use damage::{Edit, damaged};
use events::Chronicle;
use spanvm_control::{GuestState, GuestStatus, Rollback, Roster};
use spanvm_disk::RunId;
use spanvm_membership::Shape;
use spanvm_units::{Epoch, ViewId};

/// The two things that the log takes from the rest of the client.
struct StateFolder(PathBuf);
struct Error;

impl StateFolder {
    fn event_log(&self) -> PathBuf {
        self.0.clone()
    }
}

impl Error {
    fn file(_: &str, _: &Path) -> impl FnOnce(std::io::Error) -> Self {
        |_| Self
    }
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let state = StateFolder(file.path().into());
    let attach = || {
        Chronicle::resume(&state).handle_status(&state, &status());
        fs::read(&file).unwrap()
    };
    fs::write(&file, damaged(&attach(), &edits)).unwrap();
    assert!(attach() == attach(), "an event is repeated");
});

fn status() -> GuestStatus {
    let (view, epoch) = (ViewId(2), Epoch(7));
    GuestStatus {
        has_unspent_snapshot: false,
        durability: None,
        suspension: Default::default(),
        spent_through: None,
        client: None,
        disks: Default::default(),
        run: RunId(1),
        shape: Shape::new(1, 4096, 3, true),
        state: GuestState::Running,
        protected: true,
        survives: 1,
        confirmed: Default::default(),
        epoch,
        leader: None,
        roster: Roster { view, ..Roster::default() },
        awaited: Vec::new(),
        abandoned: None,
        outlivable: None,
        failovers: 1,
        history: vec!["node 3 is silent".into()],
        rollback: Some(Rollback { view, epoch, work_lost: Default::default() }),
        detail: None,
    }
}
