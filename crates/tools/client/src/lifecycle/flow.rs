//! How a flow hands out a step, waits for what came of it, and changes the record.

use std::cell::Cell;
use std::fmt::Display;
use std::future::poll_fn;
use std::path::PathBuf;
use std::rc::Rc;
use std::task::Poll;
use std::time::Instant;

use spanvm_planted::planted;

use super::step::{Event, Step};
use crate::Error;
use crate::record::run::{Run, Stage};

/// Where a flow and its driver meet.
#[derive(Default)]
pub(super) struct Port {
    pub step: Cell<Option<(Step, Rc<Run>)>>,
    pub event: Cell<Option<(Result<Event, Error>, Instant)>>,
}

/// One command's way through a run's life.
pub(super) struct Flow {
    /// The record as the folder has it.
    pub run: Rc<Run>,
    /// Where that folder is, for messages.
    pub folder: PathBuf,
    /// When the last event came.
    pub now: Cell<Instant>,
    /// Whether the job is known not to have had its command. That frees its root disk only if the run then ends.
    pub has_never_run: bool,
    pub port: Rc<Port>,
}

/// For an event that does not go with its step.
pub(super) fn out_of_turn() -> ! {
    unreachable!("the driver has answered another step")
}

impl Flow {
    /// Has a step taken for a record that need not be the folder's.
    pub async fn call_for(&self, run: &Rc<Run>, step: Step) -> Result<Event, Error> {
        assert!(step.is_allowed_by(&self.run), "{step:?} is not on record");
        self.port.event.take();
        self.port.step.set(Some((step, run.clone())));
        let (event, now) = poll_fn(|_| self.port.event.take().map_or(Poll::Pending, Poll::Ready)).await;
        self.now.set(now);
        event
    }

    pub async fn call(&self, step: impl Into<Step>) -> Result<Event, Error> {
        self.call_for(&self.run, step.into()).await
    }

    pub async fn take(&self, step: impl Into<Step>) -> Result<(), Error> {
        self.call(step).await.map(drop)
    }

    /// For a step whose failure loses nothing.
    pub async fn attempt(&self, step: impl Into<Step>) {
        let _ = self.call(step).await;
    }

    pub async fn ask(&self, step: impl Into<Step>) -> Result<bool, Error> {
        let Event::Answer(answer) = self.call(step).await? else { out_of_turn() };
        Ok(answer)
    }

    pub async fn say(&self, message: impl Display) {
        self.attempt(Step::Say(message.to_string())).await;
    }

    /// The command that does `verb` to this run, as a message quotes it.
    pub fn command(&self, verb: &str) -> String {
        format!("`spanvm {verb} --state {}`", self.folder.display())
    }

    pub async fn read(&mut self) -> Result<(), Error> {
        let Event::Record(run) = self.call(Step::Read).await? else { out_of_turn() };
        self.run = run.into();
        Ok(())
    }

    /// The record may have changed until the lock was taken.
    pub async fn lock(&mut self) -> Result<(), Error> {
        self.take(Step::Lock).await?;
        self.read().await
    }

    /// The only way in which the record changes. A change that cannot be saved has not been made.
    pub async fn save(&mut self, change: impl FnOnce(&mut Run)) -> Result<(), Error> {
        let mut next = self.run.clone();
        change(Rc::make_mut(&mut next));
        self.call_for(&next, Step::Save).await?;
        self.run = next;
        Ok(())
    }

    /// From the moment that a job may run, its root disk is kept at any ending, until it is known to have nothing to want.
    pub async fn enter_started(&mut self) -> Result<(), Error> {
        self.save(|run| {
            run.stage = Stage::Started;
            run.holds_results |= run.has_job && !planted("unkept-results");
        })
        .await
    }
}
