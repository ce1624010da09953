//! Telling the user what befalls the guest.
//!
//! Each thing is told once, whichever nodes report it, and a run in which nothing goes wrong is silent. Trouble
//! is told only once it has lasted, since a failover passes through it and is told for itself. Once a freeze
//! has been told, the next word on the guest's state is that it runs again, whatever it passes through meanwhile.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use spanvm_control::{CallError, GuestState, GuestStatus};
use spanvm_membership::MIN_PROTECTED_MEMBERS;
use spanvm_units::ViewId;

use crate::folder::events;
use crate::host::progress::{self, Step};
use crate::host::waiting::Wait;
use crate::record::entry::Entry;
use crate::{StateFolder, say};

const LASTING: Duration = Duration::from_secs(2);
const LONG_SILENCE: Duration = Duration::from_secs(5);

pub(crate) struct Narrator {
    state: StateFolder,
    how_to_give_up: String,
    told: HashSet<String>,
    rollback_told: ViewId,
    /// How many failovers there had been when the guest was last seen to be protected.
    failovers_made_good: u32,
    last_heard: Instant,
    troubled_since: Option<Instant>,
    first_commit: Option<Wait>,
    /// The guest's state, and what was wrong, when that was last told.
    trouble_told: Option<(GuestState, String)>,
}

impl Narrator {
    pub fn new(state: &StateFolder) -> Self {
        let path = state.path().display();
        Self {
            state: state.clone(),
            how_to_give_up: format!(
                "to give up, send this client SIGTERM, or if the silent nodes are dead, `spanvm stop --force --state {path}`; any --disk is then saved, if its newest copy can be proven"
            ),
            told: HashSet::new(),
            rollback_told: ViewId::default(),
            failovers_made_good: 0,
            last_heard: Instant::now(),
            troubled_since: None,
            first_commit: None,
            trouble_told: None,
        }
    }

    pub fn handle_status(&mut self, status: &GuestStatus) {
        self.last_heard = Instant::now();
        status.history.iter().for_each(|line| self.tell_once(line));
        if status.state == GuestState::Booting {
            let wait = self.first_commit.get_or_insert_with(Wait::begin);
            wait.explain(format_args!("for the guest's first commit; {}", self.how_to_give_up));
        }
        let can_be_protected =
            status.roster.protect && status.roster.assignments.len() >= MIN_PROTECTED_MEMBERS;
        let is_rebuilding = can_be_protected && status.state == GuestState::Running && !status.protected;
        progress::set(Step::Rebuilding, is_rebuilding.then_some(0));
        if let Some(rollback) = status.rollback.filter(|rollback| rollback.view > self.rollback_told) {
            say(rollback);
            self.rollback_told = rollback.view;
        }
        if status.state == GuestState::Running && self.trouble_told.take_if(is_freeze).is_some() {
            say("the guest is running again");
        }
        if status.protected && status.failovers > self.failovers_made_good {
            // The count outlasts a suspension, and the history does not.
            if self.told.iter().any(|line| line.contains(" was lost at ")) {
                say("the guest is protected again");
            }
            self.failovers_made_good = status.failovers;
        }
        if status.state == GuestState::Frozen || status.detail.is_some() {
            if self.troubled_since.get_or_insert_with(Instant::now).elapsed() >= LASTING {
                self.tell_trouble(status.state, status.detail.as_deref().unwrap_or("The guest is frozen."));
            }
        } else {
            self.troubled_since = None;
        }
    }

    /// A node of another build would otherwise seem only silent.
    pub fn handle_refusal(&mut self, address: SocketAddr, error: &CallError) {
        if error.is_another_build() {
            self.tell_once(&format!("the node at {address}: {error}"));
        }
    }

    pub fn tell_once(&mut self, line: &str) {
        if !self.told.contains(line) {
            say(line);
            self.told.insert(line.to_owned());
        }
    }

    /// Nothing has been heard from the devices since `since`.
    pub fn handle_silence(&mut self, since: Instant) {
        if since.max(self.last_heard).elapsed() >= LONG_SILENCE {
            self.tell_trouble(
                GuestState::Frozen,
                "The guest may be frozen: no member answers this client, which keeps trying.",
            );
        }
    }

    /// Nodes word the same trouble differently, so it is told again only when the state changes.
    fn tell_trouble(&mut self, state: GuestState, detail: &str) {
        match &self.trouble_told {
            Some((GuestState::Frozen, _)) => return,
            Some((before, _)) if *before == state && state != GuestState::Running => return,
            Some((_, told)) if told == detail => return,
            _ if state == GuestState::Frozen => {
                say(detail);
                say(&self.how_to_give_up);
            }
            _ => say(detail),
        }
        events::record(&self.state, &Entry::Trouble { text: detail.to_owned() });
        self.trouble_told = Some((state, detail.to_owned()));
    }
}

fn is_freeze((state, _): &mut (GuestState, String)) -> bool {
    *state == GuestState::Frozen
}
