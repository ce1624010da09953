//! What each command does at each stage.
//!
//! A state folder may be a copy, or from a backup. So whoever would end its run first holds the record against what the nodes say.

use std::path::PathBuf;
use std::rc::Rc;

use spanvm_transport::VERSION;

use super::ending::Grounds;
use super::flow::{Flow, out_of_turn};
use super::step::{Event, Leniency, Question, Step};
use crate::Error;
use crate::record::entry::Entry;
use crate::record::run::{Run, Stage, StopRequest};
use crate::record::status::{OWN_ERROR, fail_if, signal_status};

impl Flow {
    pub async fn start(&mut self) -> Result<u8, Error> {
        self.take(Step::Create).await?;
        self.attempt(Step::Register).await;
        for step in [Step::SetUp, Step::OpenStreams { is_stop: false }, Step::StartNodes] {
            if let Err(error) = self.take(step).await {
                return Err(self.fail(error).await);
            }
        }
        self.attend(None).await
    }

    pub async fn attach(&mut self) -> Result<u8, Error> {
        self.lock().await?;
        self.catch_up().await?;
        match self.run.stage {
            Stage::Loading => self.end(0, Grounds::Proof).await.and(Err(Error::NeverStarted)),
            // It could misread the folder, and then end a guest that is well.
            Stage::Started if self.run.version != VERSION => Err(Error::AnotherBuild),
            Stage::Started => self.take_over(None).await,
            Stage::Suspended => Err(Error::Suspended(self.folder.clone())),
            Stage::Ending(status) => {
                // The last client's reader may have died with it, after the status was saved.
                let status = fail_if(self.ask(Question::HasGap).await?, status);
                self.end(status, Grounds::Wish).await.map(|()| status)
            }
            Stage::Ended => Err(Error::Ended),
        }
    }

    pub async fn stop(&mut self, request: StopRequest) -> Result<(), Error> {
        let is_orderly = |run: &Run| !request.force && run.stage == Stage::Started;
        // This build cannot tell another's guest to end, although it could kill its local nodes.
        let is_foreign = self.run.version != VERSION && self.run.is_local() && self.run.has_work_to_save();
        if is_foreign && is_orderly(&self.run) && self.ask(Question::HasLocalNodes).await? {
            return Err(Error::AnotherBuild);
        }
        self.lock().await?;
        match self.catch_up().await {
            // The folder may be a backup of a run that has started, whose replicas must then be kept.
            Err(Error::InDoubt(_)) if request.force && self.run.stage == Stage::Loading => {
                self.enter_started().await?
            }
            Err(Error::InDoubt(_)) if request.force => {}
            caught_up => caught_up?,
        }
        // No client may have seen the suspension, and a signal that is left for the job would outlast a stop that fails.
        if is_orderly(&self.run) && self.ask(Question::IsSuspended).await.unwrap_or(false) {
            self.settle().await?;
        }
        if is_orderly(&self.run) && self.run.has_work_to_save() && self.run.version == VERSION {
            if !self.run.is_local() {
                self.take(Step::CheckReach).await?;
            }
            self.take_over(Some(request)).await?;
            match self.run.stage {
                Stage::Suspended => {}
                // A hangup has detached this client.
                Stage::Started => return Err(Error::NotEnded { folder: self.folder.clone() }),
                Stage::Loading | Stage::Ending(_) | Stage::Ended => return Ok(()),
            }
        }
        self.end(signal_status(request.signal), Grounds::of(request.force)).await
    }

    pub async fn check_vacant(&mut self) -> Result<(), Error> {
        if !self.ask(Question::HasClient).await? {
            self.catch_up().await?;
        }
        let folder = self.folder.clone();
        if self.ask(if self.run.is_local() { Question::HasLocalNodes } else { Question::Lives }).await? {
            Err(Error::GuestLives { folder })
        } else if self.may_be_suspended().await? {
            Err(Error::Suspended(folder))
        } else if self.run.has_unsaved_disk() {
            Err(Error::UnsavedDisk { folder })
        } else if matches!(self.run.stage, Stage::Ending(_))
            && !self.run.is_local()
            && !self.run.is_proven_over
        {
            // Its client may have been killed before the nodes had heard of the end.
            Err(Error::NotEnded { folder })
        } else {
            Ok(())
        }
    }

    pub async fn replace(&mut self) -> Result<(), Error> {
        self.attempt(Step::Unregister).await;
        if self.run.holds_results || self.ask(Question::HasUnreadLogs).await? {
            self.take(Step::SetAside).await?;
        }
        self.take(Step::Clear).await
    }

    /// A guest that runs is refused. A frozen one is left as it is if there is a `target`, and otherwise ended.
    pub async fn recover_disk(&mut self, target: Option<PathBuf>, leniency: Leniency) -> Result<(), Error> {
        if !self.ask(Question::HasClient).await? && !leniency.takes_stale {
            self.catch_up().await?;
        }
        if self.ask(Question::Runs).await? {
            return Err(Error::GuestLives { folder: self.folder.clone() });
        }
        match (self.run.stage, target) {
            (Stage::Ended, _) if self.run.disk_has_changed => Err(Error::NoRemains),
            (Stage::Ended, None) => Ok(()),
            (Stage::Ended, Some(_)) => Err(Error::DiskSaved(self.run.disk.clone().unwrap_or_default())),
            (_, Some(target)) => self.export_disk(target, leniency).await,
            (_, None) => {
                self.lock().await?;
                if self.may_be_suspended().await? {
                    return Err(Error::Suspended(self.folder.clone()));
                }
                self.stop_nodes(OWN_ERROR, Grounds::Wish).await?;
                self.conclude().await
            }
        }
    }

    /// Only this takes unchecked blocks or a stale copy, so that they never cost the user the replicas.
    async fn export_disk(&mut self, target: PathBuf, leniency: Leniency) -> Result<(), Error> {
        // The guest may yet go on, so the view in which it has halted is not saved.
        let mut halted = self.run.clone();
        if self.run.stage == Stage::Started {
            let Event::View(view) = self.call(Step::FindHaltedView).await? else { out_of_turn() };
            Rc::make_mut(&mut halted).halted_view = view;
        }
        if leniency.takes_stale || !self.ask(Question::IsOwnDisk(target.clone())).await? {
            return self.call_for(&halted, Step::Export(target, leniency)).await.map(drop);
        }
        let is_alone = !self.ask(Question::HasClient).await?;
        if is_alone {
            self.lock().await?;
        }
        self.call_for(&halted, Step::WriteBack(leniency.unchecked)).await?;
        if is_alone && !self.run.has_ended() {
            // A guest that goes on must not take this for somebody else's write.
            let Event::Digest(digest) = self.call(Step::DigestDisk).await? else { out_of_turn() };
            self.save(|run| run.disk_digest = Some(digest)).await?;
        }
        Ok(())
    }

    /// A replica that cannot be found may only be out of reach. So it takes `force` to give up a disk that awaits its writing back,
    /// or to forget a run whose replicas cannot be freed.
    pub async fn remove(&mut self, force: bool) -> Result<(), Error> {
        if self.run.stage != Stage::Ended
            && let Err(Error::CopiedFolder(_) | Error::LeftBehind { .. }) = self.take(Step::RefuseCopy).await
        {
            // The guest has gone on in another folder, so nothing is touched that the two share.
            self.take(Step::Lock).await?;
            self.save(|run| {
                (run.stage, run.holds_results) = (Stage::Ended, false);
                (run.exit_status, run.disk_has_changed) = (Some(OWN_ERROR), run.disk.is_some());
            })
            .await?;
            return self.take(Step::DiscardLocal).await;
        }
        self.check_removable(force)?;
        self.lock().await?;
        self.check_removable(force)?;
        let gives_up_disk = self.run.has_unsaved_disk();
        if self.run.holds_results || gives_up_disk {
            let Event::Unreached(missed) = self.call(Step::FindUnreached).await? else { out_of_turn() };
            for address in missed {
                if !force {
                    return Err(Error::ReplicaOutOfReach(address));
                }
                self.say(format!(
                    "the node at {address} cannot be reached, so its replica stays in its folder"
                ))
                .await;
            }
        }
        if self.run.stage != Stage::Ended && !self.run.disk_has_changed {
            // Its client may have been killed before the nodes had heard of the end.
            self.stop_nodes(OWN_ERROR, Grounds::Force).await?;
        }
        if gives_up_disk {
            self.attempt(Step::RemoveDrafts).await;
        }
        self.save(|run| {
            (run.stage, run.holds_results) = (Stage::Ended, false);
            if gives_up_disk {
                (run.exit_status, run.disk_has_changed) = (Some(OWN_ERROR), true);
            }
        })
        .await?;
        for step in [Step::Discard, Step::Unregister, Step::ReleaseLogs] {
            self.attempt(step).await;
        }
        if self.run.temporary { self.take(Step::RemoveFolder).await } else { Ok(()) }
    }

    fn check_removable(&self, force: bool) -> Result<(), Error> {
        let folder = self.folder.clone();
        match self.run.stage {
            Stage::Ended => Ok(()),
            Stage::Ending(_) if force || self.run.disk_has_changed => Ok(()),
            Stage::Ending(_) if self.run.has_unsaved_disk() => Err(Error::DiskAwaited { folder }),
            _ => Err(Error::NotEnded { folder }),
        }
    }

    /// Becomes the client of a guest that has started. If this fails, the guest is as it was.
    async fn take_over(&mut self, order: Option<StopRequest>) -> Result<u8, Error> {
        self.take(Step::ClaimDisk).await?;
        if self.run.has_job {
            self.open_job(order.is_none()).await?;
        }
        self.take(Step::OpenStreams { is_stop: order.is_some() }).await?;
        if order.is_some() {
            // The job cannot end while it waits for a read.
            self.take(Step::PassReadErrors).await?;
        }
        self.attempt(Step::Log(Entry::Attached)).await;
        self.attend(order).await
    }

    /// Fails if the job cannot go on with this client's streams.
    pub async fn open_job(&self, takes_stdin: bool) -> Result<(), Error> {
        self.take(Step::OpenJob).await?;
        if !self.run.detached {
            self.take(Step::DoubtCopiedStreams).await?;
        }
        if takes_stdin { self.take(Step::CheckStdin).await } else { Ok(()) }
    }

    /// Makes the record say how the run truly stands, or fails if the guest has gone on in another folder.
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        if self.run.has_ended() || !self.ask(Question::HasKeys).await? {
            return Ok(());
        }
        self.take(Step::RefuseCopy).await?;
        if self.run.stage == Stage::Loading && self.ask(Question::HasStarted).await? {
            self.enter_started().await?;
        }
        Ok(())
    }

    /// The record may not know of a snapshot, and nodes that are silent may come back.
    async fn may_be_suspended(&self) -> Result<bool, Error> {
        match self.run.stage {
            Stage::Started => self.ask(Question::MayHaveSnapshot).await,
            stage => Ok(stage == Stage::Suspended),
        }
    }
}
