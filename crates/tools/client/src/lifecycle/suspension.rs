//! A guest that lives in its snapshot, and going on from there.
//!
//! The snapshot is the nodes' alone. The record only notes afterwards that there is one, and a resume does not depend on that note.
//! Nothing before the guest's next output changes the snapshot, so a resume can be killed, or fail, or lose power, and be run again.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;

use spanvm_planted::planted;
use spanvm_transport::VERSION;

use super::flow::Flow;
use super::step::{Question, Step};
use crate::Error;
use crate::record::entry::Entry;
use crate::record::run::{Nodes, Stage};

impl Flow {
    /// The part of `spanvm suspend` that no client has done.
    pub async fn come_to_rest(&mut self, is_saved: bool) -> Result<(), Error> {
        self.take(Step::RefuseCopy).await?;
        match self.take(Step::FindSnapshot).await {
            Err(error) if is_saved && !matches!(error, Error::StaleSnapshot) => return Ok(()),
            found => found?,
        }
        self.release_nodes().await?;
        if self.run.stage == Stage::Started { self.settle().await } else { Ok(()) }
    }

    /// Frees the nodes of a guest that lives in its snapshot, and readies the state folder for a loss of power.
    pub async fn settle(&mut self) -> Result<(), Error> {
        let is_found = self.take(Step::FindSnapshot).await.is_ok();
        self.take(Step::ReleaseNodes).await?;
        if is_found {
            self.take(Step::NoteSnapshot).await?;
        }
        self.attempt(Step::Log(Entry::Suspended)).await;
        self.take(Step::SyncStreams).await?;
        self.save(|run| run.stage = Stage::Suspended).await
    }

    /// `was_moved` is the user's word that folders which are copies are the newest all the same.
    pub async fn resume(
        &mut self,
        cluster: Option<(Vec<SocketAddr>, PathBuf)>,
        was_moved: bool,
    ) -> Result<(), Error> {
        self.lock().await?;
        if let Some((addresses, keys)) = cluster {
            // This is saved with the next stage.
            let run = Rc::make_mut(&mut self.run);
            (run.nodes, run.keys) = (Nodes::Cluster(addresses), keys);
        }
        self.catch_up().await?;
        // A folder that says `Suspended` may be a copy, whose guest has been resumed. At other stages, `attach` can best say what is.
        if !matches!(self.run.stage, Stage::Started | Stage::Suspended) {
            return Ok(());
        } else if !self.ask(Step::AwaitSnapshot).await? {
            return self.save(|run| run.stage = Stage::Started).await;
        }
        self.take(Step::CheckDestinations).await?;
        if self.run.has_job && !self.run.detached {
            self.open_job(true).await?;
        }
        self.take(Step::ClaimDisk).await?;
        self.rule_out_backup(was_moved).await?;
        let restored = self.restore().await;
        if restored.is_err() {
            self.attempt(Step::KillLocalNodes).await;
        }
        restored
    }

    /// Resumes a cluster's guest from its redo logs, for a client whose streams stay open.
    pub async fn bring_back(&self) -> Result<(), Error> {
        self.say("enough nodes are back, and the guest resumes from their redo logs").await;
        self.take(Step::FindSnapshot).await?;
        self.rule_out_backup(false).await?;
        self.load().await?;
        self.attempt(Step::Log(Entry::Resumed)).await;
        self.take(Step::GoOn).await
    }

    async fn rule_out_backup(&self, was_moved: bool) -> Result<(), Error> {
        self.take(Step::CheckGeneration).await?;
        let needs_original = self.run.is_witnessed && !was_moved && !planted("backup-for-an-original");
        if needs_original && !self.ask(Question::HasOriginal).await? {
            return Err(Error::MayBeBackup);
        }
        self.take(Step::CreateWitnesses).await
    }

    async fn load(&self) -> Result<(), Error> {
        self.release_nodes().await?;
        self.take(Step::LoadShares).await?;
        self.take(Step::NoteNextView).await
    }

    async fn restore(&mut self) -> Result<(), Error> {
        self.load().await?;
        self.save(|run| (run.stage, run.version) = (Stage::Started, VERSION)).await?;
        // The folder may have been moved.
        for step in [Step::Log(Entry::Resumed), Step::Unregister, Step::Register] {
            self.attempt(step).await;
        }
        self.take(Step::GoOn).await
    }

    /// A copy of the state folder may have resumed the guest.
    async fn release_nodes(&self) -> Result<(), Error> {
        if self.ask(Step::ReleaseNodes).await? { Ok(()) } else { Err(Error::ResumedElsewhere) }
    }
}
