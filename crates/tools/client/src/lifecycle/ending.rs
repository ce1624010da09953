//! The end of a run.
//!
//! First every node stops, then the disk is written back, and only then are its replicas discarded.

use spanvm_disk::Unchecked;
use spanvm_planted::planted;
use spanvm_transport::VERSION;
use spanvm_units::NodeId;

use super::flow::{Flow, out_of_turn};
use super::step::{Event, Question, Roll, Step};
use crate::Error;
use crate::error::TOO_FEW;
use crate::record::entry::Entry;
use crate::record::run::Stage;
use crate::record::status::OWN_ERROR;

/// Why a run is ended, which decides whether that needs the nodes to answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grounds {
    /// The user wants it, and the guest may be well. If too few nodes answer, the run stays as it was.
    Wish,
    /// A node has shown that the guest has done its work, or never will.
    Proof,
    /// The user wants it, whatever has become of the nodes, unless they answer in the protocol of another build that began the run.
    Force,
}

impl Grounds {
    pub fn of(is_forced: bool) -> Self {
        if is_forced { Self::Force } else { Self::Wish }
    }
}

impl Flow {
    /// Ends a run in good order.
    pub async fn end(&mut self, status: u8, grounds: Grounds) -> Result<(), Error> {
        let is_suspended = self.run.stage == Stage::Suspended && grounds == Grounds::Wish;
        let written = if is_suspended { self.save_suspended_disk().await? } else { None };
        self.stop_nodes(status, grounds).await?;
        let had_ended = self.run.stage == Stage::Ended;
        match written {
            Some(unread) => self.free_replicas(unread).await?,
            None => self.conclude().await?,
        }
        if !had_ended {
            self.attempt(Step::Log(Entry::Ended { status })).await;
        }
        if self.run.holds_results {
            self.say(self.advice().await).await;
        } else if self.run.temporary && !self.run.detached {
            self.take(Step::RemoveFolder).await?;
        }
        Ok(())
    }

    /// Ends a run that has gone wrong, and gives back the error. If the guest had started, the logs stay, and the
    /// user's disk is left as it was until they ask for the replica.
    pub async fn fail(&mut self, error: Error) -> Error {
        self.attempt(Step::Log(Entry::Failed { error: error.to_string() })).await;
        if matches!(error, Error::CalledOff(_)) {
            // If this cannot be saved, the replicas are kept although they hold nothing new.
            let _ = self.save(|run| (run.stage, run.holds_results) = (Stage::Loading, false)).await;
        }
        if self.run.stage == Stage::Loading {
            // The first error is the one that the user needs.
            let _ = self.end(OWN_ERROR, Grounds::Proof).await;
            return error;
        }
        if error.means_a_death() {
            // This is only for `status` and the metrics, so a failure to note it must not hide the error.
            let _ = self.save(|run| run.is_lost = true).await;
        }
        if let Err(error) = self.stop_nodes(OWN_ERROR, Grounds::Proof).await {
            self.say(error).await;
        } else if self.run.disk.is_some() {
            self.say(format!("{} saves the disk", self.command("recover-disk"))).await;
        } else if self.conclude().await.is_ok() && self.run.temporary {
            self.say(format!("the logs are in {}", self.folder.display())).await;
        }
        // The folder may have gone, and the disk with it.
        let is_kept = self.read().await.is_ok() && self.run.holds_results;
        if is_kept { error.with_advice(self.advice().await) } else { error }
    }

    async fn advice(&self) -> String {
        let Ok(Event::Text(advice)) = self.call(Step::Advise).await else { out_of_turn() };
        advice
    }

    /// No node writes to a suspended guest's disk. So it is written back first, and if that fails, the snapshot is not given up.
    async fn save_suspended_disk(&mut self) -> Result<Option<Option<NodeId>>, Error> {
        // A folder that cannot note the end would go on offering a snapshot that the nodes have given up.
        self.save(|_| ()).await?;
        // The folder may be a copy, whose guest has been resumed.
        if self.run.disk.is_none() || self.ask(Question::HasMember).await? {
            return Ok(None);
        }
        let advice = "the guest stays suspended, and with --force it is given up all the same";
        self.write_back().await.map(Some).map_err(|error| error.with_advice(advice.into()))
    }

    /// Returns any node whose replica could not be read.
    async fn write_back(&self) -> Result<Option<NodeId>, Error> {
        let Event::Written(unread) = self.call(Step::WriteBack(Unchecked::Refuse)).await? else {
            out_of_turn()
        };
        Ok(unread)
    }

    /// Writes the disk back, if there is one, and frees the replicas unless they hold results. The nodes have left the guest.
    pub async fn conclude(&mut self) -> Result<(), Error> {
        let written = if self.run.has_unsaved_disk() { self.write_back().await } else { Ok(None) };
        match written {
            Ok(unread) => self.free_replicas(unread).await,
            Err(_) if planted("freed-unwritten-disk") => self.free_replicas(None).await,
            Err(error) => {
                if matches!(error, Error::DiskChanged { .. }) {
                    self.save(|run| run.disk_has_changed = true).await?;
                }
                let (saves, frees) = (self.command("recover-disk"), self.command("rm --force"));
                self.say(format!(
                    "the disk is still in its replicas: {saves} saves it, and {frees} gives it up"
                ))
                .await;
                Err(error)
            }
        }
    }

    /// They are kept if they hold results, or if one was `unread` when the disk was written back.
    async fn free_replicas(&mut self, unread: Option<NodeId>) -> Result<(), Error> {
        // Only the old stage tells which nodes have had a part in the run.
        let before = self.run.clone();
        self.save(|run| (run.stage, run.disk_has_changed) = (Stage::Ended, false)).await?;
        let _ = self.call_for(&before, Step::DiscardLogs).await;
        if let Some(node) = unread {
            self.say(format!(
                "so the replicas are kept; `spanvm recover-disk --from` reads the folder of node {node}"
            ))
            .await;
        } else if !self.run.holds_results {
            let _ = self.call_for(&before, Step::Discard).await;
        }
        if !self.run.is_kept() {
            self.attempt(Step::Unregister).await;
        }
        Ok(())
    }

    /// Local nodes are killed even if the state folder can no longer be read or written.
    pub async fn stop_nodes(&mut self, status: u8, grounds: Grounds) -> Result<(), Error> {
        if let Err(error) = self.read().await {
            if !matches!(error, Error::FolderTaken(_)) {
                self.attempt(Step::KillLocalNodes).await;
            }
            return Err(error);
        }
        let (before, has_never_run) = (self.run.clone(), self.has_never_run);
        let mut noted = Ok(());
        if matches!(before.stage, Stage::Started | Stage::Suspended) {
            noted = self
                .save(|run| {
                    (run.stage, run.exit_status) = (Stage::Ending(status), Some(status));
                    run.holds_results &= !has_never_run;
                    run.is_proven_over |= grounds == Grounds::Proof && !run.is_local();
                })
                .await;
        }
        if let Err(error) = self.dismiss_nodes(before.stage, grounds).await {
            // The guest runs on, and the record must say so.
            let _ = self.save(|run| run.clone_from(&before)).await;
            return Err(error);
        }
        noted
    }

    /// `stage` is the one that the run had until now.
    async fn dismiss_nodes(&mut self, stage: Stage, grounds: Grounds) -> Result<(), Error> {
        let (is_local, has_others) = (self.run.is_local(), self.ask(Question::HasNodesElsewhere).await?);
        if is_local {
            // A local node whose folder has gone counts as being elsewhere.
            if has_others && self.take(Step::CallRoll).await.is_ok() {
                self.rescue(grounds).await?;
            }
            self.attempt(Step::KillLocalNodes).await;
        }
        if !has_others {
            return Ok(());
        } else if grounds == Grounds::Force && matches!(self.ask(Question::HasKeys).await, Ok(false)) {
            self.say(format!("there is no key in {}, so {TOO_FEW}", self.run.keys.display())).await;
            return Ok(());
        }
        let Event::Roll(Roll { is_enough, has_member, halted_view, other_build }) =
            self.call(Step::CallRoll).await?
        else {
            out_of_turn()
        };
        // A folder that says `Suspended` may be a copy, whose guest has been resumed.
        let is_certain = grounds != Grounds::Wish
            || self.run.is_proven_over
            || is_local
            || matches!(stage, Stage::Loading | Stage::Ended)
            || stage == Stage::Suspended && !has_member
            || planted("silence-for-an-end");
        // Nodes of the run's own protocol may well have its guest, and no force makes them hear this build.
        let may_be_deaf = self.run.version != VERSION
            && matches!(stage, Stage::Started | Stage::Ending(_))
            && other_build.is_some();
        let doubt = Error::InDoubt(self.folder.clone());
        if (!is_certain || may_be_deaf) && !is_enough {
            return Err(other_build.unwrap_or(doubt));
        }
        if !is_local {
            self.rescue(grounds).await?;
            // The members know of the last view, which their folders may not, and are about to forget it.
            self.take(Step::NoteView).await?;
            if halted_view.is_some() {
                // If this cannot be saved, the proof of the newest disk takes more folders.
                let _ = self.save(|run| run.halted_view = halted_view).await;
            }
        }
        let have_left = self.ask(Step::Dismiss { names_the_silent: stage == Stage::Started }).await?;
        if !have_left && !is_certain {
            return Err(doubt);
        } else if !have_left && grounds == Grounds::Force && !is_local && stage == Stage::Started {
            self.say(TOO_FEW).await;
        }
        Ok(())
    }

    /// After an error the nodes must stay, since they may have the only copies.
    async fn rescue(&self, grounds: Grounds) -> Result<(), Error> {
        if !self.run.has_unsaved_disk() && !self.run.holds_results {
            return Ok(());
        }
        match self.take(Step::Rescue).await {
            Ok(()) => {}
            Err(error) if grounds == Grounds::Force => self.say(error).await,
            Err(error) => return Err(error.with_advice(format!(
                "the guest's disks may be only in its nodes' open files, so leave those running: {} tries again, and with --force gives the disks up",
                self.command("stop")
            ))),
        }
        Ok(())
    }
}
