//! Being a guest's client, from the moment that its streams are open until the client leaves or the run ends.
//!
//! A client ends a guest only when it is told to, or when the guest is over. Its own troubles leave the guest to the next.

use signal_hook::consts::{SIGHUP, SIGTERM};
use spanvm_job::{Shortfall, Verdict};
use spanvm_planted::planted;

use super::ending::Grounds;
use super::flow::{Flow, out_of_turn};
use super::step::{Duty, Event, Question, Step};
use super::stopping::Stopping;
use crate::Error;
use crate::record::entry::Entry;
use crate::record::run::{Stage, StopRequest};
use crate::record::status::{SUSPENDED, fail_if, signal_status};

/// How many resumes in a row may fail, as when the power goes again, before the guest is left to the user.
const RESUMES: u32 = 3;

/// How a client's part ends.
enum Outcome {
    /// The guest has `reported` a status, to which this client may have added a failure of its own.
    Finished {
        status: u8,
        reported: u8,
    },
    /// The user ended the guest before its time.
    Stopped(u8),
    Detached(u8),
    /// The job has started, and is for a client in the background.
    HandedOver,
    /// The guest lives in its snapshot.
    Suspended,
}

impl Flow {
    /// Launches the guest if it is new, and returns the exit status. A client with an `order` is there to carry that out.
    pub async fn attend(&mut self, order: Option<StopRequest>) -> Result<u8, Error> {
        let is_new = self.run.stage == Stage::Loading;
        let owes_client = is_new && self.run.detached;
        let early = match self.take(Duty::Begin).await {
            Ok(()) if is_new => self.launch().await,
            begun => begun.map(|()| None),
        };
        let has_started = !is_new || matches!(early, Ok(None));
        let mut outcome = match early.transpose() {
            Some(outcome) => outcome,
            None => self.follow(order, owes_client).await,
        };
        self.take(Duty::StopFollowing).await?;
        if !matches!(outcome, Ok(Outcome::Finished { .. })) {
            self.attempt(Duty::StopServing).await;
        }
        let is_cut_short = match &outcome {
            Ok(outcome) => matches!(outcome, Outcome::Stopped(_)),
            Err(error) => error.means_guest_is_over(),
        };
        if !is_cut_short && !matches!(outcome, Ok(Outcome::Finished { .. })) {
            self.attempt(Duty::Leave).await;
        } else if has_started && self.ask(Duty::IsDisplaced).await? {
            outcome = Err(Error::Displaced);
        } else if !is_cut_short {
            self.note_last_view().await;
        } else {
            self.has_never_run = !self.ask(Duty::HasCommand).await?;
        }
        self.attempt(Duty::ClosePorts).await;
        match outcome {
            Ok(outcome) => self.act_on(outcome, owes_client, order.is_some()).await,
            Err(error) if error.means_guest_is_over() || !has_started => Err(self.fail(error).await),
            // Trouble here, such as a full disk, is no reason to throw away days of the guest's work.
            Err(error) => {
                self.attempt(Step::Log(Entry::Failed { error: error.to_string() })).await;
                if !matches!(error, Error::Displaced | Error::InDoubt(_)) {
                    self.say(format!("the guest waits: mend this, and {}", self.command("attach"))).await;
                }
                Err(error)
            }
        }
    }

    /// Returns an outcome only if the client is not to follow the guest.
    async fn launch(&mut self) -> Result<Option<Outcome>, Error> {
        self.take(Duty::Load).await?;
        let mut has_hung_up = false;
        loop {
            match self.call(Duty::AwaitLoad).await? {
                Event::Loaded => break,
                Event::Signal(SIGHUP) => has_hung_up = true,
                Event::Signal(signal) => return Ok(Some(Outcome::Stopped(signal_status(signal)))),
                _ => out_of_turn(),
            }
        }
        if has_hung_up {
            self.take(Duty::DoubtWriter).await?;
        }
        self.enter_started().await?;
        self.take(Duty::SwitchOn).await?;
        Ok(has_hung_up.then(|| Outcome::Detached(signal_status(SIGHUP))))
    }

    /// Waits for the first reason to end.
    async fn follow(&self, mut order: Option<StopRequest>, hands_over: bool) -> Result<Outcome, Error> {
        self.take(Duty::Follow).await?;
        let (mut stopping, mut failed_resumes) = (Stopping::new(self), 0);
        loop {
            let event = match order.take() {
                Some(order) => Ok(Event::Request(order)),
                None => self.call(Duty::Wait).await,
            };
            match (event, stopping.status_if_cut_short()) {
                (Ok(Event::Done | Event::Finished(_)), None)
                    if hands_over && self.ask(Duty::HasJobStarted).await? =>
                {
                    return Ok(Outcome::HandedOver);
                }
                (Ok(Event::Done), _) => {}
                (Ok(Event::Finished(reported)), _) => {
                    let status = stopping.status(reported).await?;
                    let status = fail_if(!self.ask(Duty::AwaitCallers).await?, status);
                    return Ok(Outcome::Finished { status, reported });
                }
                (Ok(Event::Signal(signal)), _) => {
                    if signal == SIGHUP || stopping.handle_signal(signal).await? {
                        return Ok(Outcome::Detached(signal_status(signal)));
                    }
                }
                (Ok(Event::Request(StopRequest { signal, .. })), _) => {
                    stopping.handle_order(signal, signal_status(signal)).await?
                }
                (Ok(Event::StopKey), _) => stopping.handle_order(SIGTERM, 0).await?,
                (Ok(Event::DetachKey), _) => return Ok(Outcome::Detached(0)),
                (Ok(Event::ReaderGone(stream)), _) => stopping.handle_reader_gone(stream).await?,
                (Ok(Event::NodesBack), Some(_)) => self.take(Duty::FollowOn(false)).await?,
                (Ok(Event::NodesBack), None) => self.handle_nodes_back(&mut failed_resumes).await?,
                (Ok(_), _) => out_of_turn(),
                (Err(error @ Error::StoppedElsewhere), _) => {
                    self.say(error).await;
                    return Ok(Outcome::Stopped(signal_status(SIGTERM)));
                }
                (Err(Error::Suspended(_)), _) => return Ok(Outcome::Suspended),
                // The guest was to end anyway.
                (Err(error), Some(status)) if error.means_a_death() => return Ok(Outcome::Stopped(status)),
                (Err(error), _) => return Err(error),
            }
            if let Some(status) = stopping.poll().await? {
                return Ok(Outcome::Stopped(status));
            }
        }
    }

    async fn handle_nodes_back(&self, failed_resumes: &mut u32) -> Result<(), Error> {
        let resumed = self.bring_back().await;
        *failed_resumes = if resumed.is_ok() { 0 } else { *failed_resumes + 1 };
        if let Err(error) = resumed {
            self.say(error).await;
        }
        self.take(Duty::FollowOn(*failed_resumes < RESUMES)).await
    }

    async fn act_on(&mut self, outcome: Outcome, owes_client: bool, is_stop: bool) -> Result<u8, Error> {
        match outcome {
            Outcome::Finished { status, reported } => self.finish(status, reported, is_stop).await,
            Outcome::Stopped(status) => {
                let grounds = Grounds::of(self.ask(Question::IsForced).await?);
                self.end(status, grounds).await.map(|()| status)
            }
            Outcome::Detached(status) => {
                self.attempt(Step::Log(Entry::Detached)).await;
                if owes_client && status == signal_status(SIGHUP) {
                    self.take(Step::StartBackgroundClient).await?;
                }
                self.say(format!("the guest runs on: {}", self.command("attach"))).await;
                Ok(status)
            }
            Outcome::Suspended => self.leave_suspended().await,
            Outcome::HandedOver => {
                self.take(Step::StartBackgroundClient).await?;
                let advice = format!("the job runs on in {}", self.folder.display());
                self.take(Step::PrintFolder).await.map(|()| 0).map_err(|error| error.with_advice(advice))
            }
        }
    }

    async fn leave_suspended(&mut self) -> Result<u8, Error> {
        self.settle().await?;
        self.say(format!("the guest is suspended: {}", self.command("resume"))).await;
        Ok(SUSPENDED)
    }

    /// Returns the signal that has cut it short, if one has.
    async fn save_memory_files(&mut self) -> Result<Option<i32>, Error> {
        let (mut failed_resumes, mut has_resumed) = (0, false);
        loop {
            match self.call(Duty::SaveMemoryFiles).await? {
                Event::Done => break,
                Event::Signal(signal) => return Ok(Some(signal)),
                Event::NodesBack => self.handle_nodes_back(&mut failed_resumes).await?,
                _ => out_of_turn(),
            }
            has_resumed = true;
        }
        if has_resumed {
            self.note_last_view().await;
        }
        Ok(None)
    }

    /// Leaves a guest that has the only copy of its `/dev/shm` to the next client. `cause` is a signal or an error.
    async fn leave_unsaved(&mut self, cause: Result<i32, Error>) -> Result<u8, Error> {
        self.attempt(Duty::Leave).await;
        let _ = self.save(|run| run.last_view = None).await;
        let (tries, gives_up) = (self.command("attach"), self.command("stop"));
        let advice = format!(
            "the guest waits with the only copy of its /dev/shm: {tries} saves that, and {gives_up} ends the guest even if it cannot"
        );
        match cause {
            Ok(signal) => {
                self.attempt(Step::Log(Entry::Detached)).await;
                self.say(advice).await;
                Ok(signal_status(signal))
            }
            Err(Error::Suspended(_)) => self.leave_suspended().await,
            Err(error @ Error::Displaced) => Err(error),
            Err(error) => {
                self.attempt(Step::Log(Entry::Failed { error: error.to_string() })).await;
                Err(error.with_advice(advice))
            }
        }
    }

    /// Ends a run whose guest has done its work. The root disk is freed only if the job has succeeded and left nothing there to want.
    async fn finish(&mut self, status: u8, reported: u8, is_stop: bool) -> Result<u8, Error> {
        let Event::Results(shortfall, verdict) = self.call(Duty::Judge).await? else { out_of_turn() };
        let saved = if verdict == Verdict::Free { Ok(None) } else { self.save_memory_files().await };
        self.attempt(Duty::StopServing).await;
        let gives_up = |error: &Error| match error {
            Error::Ended | Error::StoppedElsewhere => true,
            Error::Suspended(_) | Error::Displaced => false,
            error => is_stop || error.means_guest_is_over(),
        };
        let saved = match saved.transpose() {
            None => Ok(()),
            Some(Err(error)) if gives_up(&error) => {
                Err(error.with_advice("so what the command left in /dev/shm is lost".into()))
            }
            Some(cause) => return self.leave_unsaved(cause).await,
        };
        let summary = saved.and(self.take(Duty::GiveSummary).await);
        let has_gap = self.ask(Question::HasGap).await? && !planted("unheeded-gap");
        // Whoever attaches to a detached job learns only what is on record.
        let status = fail_if(summary.is_err() || has_gap || verdict == Verdict::Fail, status);
        let is_kept_unsynced = shortfall == Some(Shortfall::Undelivered) || verdict != Verdict::Free;
        if self.run.has_job && status == 0 && shortfall.is_none() && verdict == Verdict::Free {
            // If this cannot be saved, the root disk is kept although it need not be.
            let _ = self.save(|run| run.holds_results = false).await;
        } else if self.run.has_job && (status != reported || is_kept_unsynced) {
            self.attempt(Duty::AwaitPowerOff).await;
        }
        self.end(status, Grounds::Proof).await.and(summary).map(|()| status)
    }

    /// Notes that this client has seen the guest end. If this cannot be saved, the proof of the newest disk takes two replicas.
    async fn note_last_view(&mut self) {
        if let Ok(Event::View(view)) = self.call(Step::ReadView).await {
            let _ = self.save(|run| run.last_view = view).await;
        }
    }
}
