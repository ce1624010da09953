//! Ending an epoch on a node: the cut, the staging and the commit. [`Epochs`] gives the order.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_board::Board;
use spanvm_cpu::Progress;
use spanvm_membership::Staged;
use spanvm_profile::Count;
use spanvm_protection::{self as protection, Action, Awaited, Checkpoints, Epochs, Pace, Seeding, Step};
use spanvm_units::{Epoch, GuestTime, Lane, VcpuId};
use spanvm_vcpu::{Letter, Part, Post, Vcpu};

use super::Machine;
use super::devices::Devices;
use super::markers::Census;
use super::pages::Shard;
use crate::schedule::Task;
use crate::steering::WINDOW_TICKS;
use crate::wire::{Message, Refused, encode_in_pieces};

pub(super) struct Staging {
    pub epochs: Epochs,
    pace: Pace,
    seeding: Seeding,
    /// For the lanes that this node is the teller of.
    pub censuses: [Census; Lane::ALL.len()],
    pub checkpoints: Checkpoints<Part>,
    /// This node's parts as the cut found them, until the last crossing letter has come.
    saving: BTreeMap<Part, Saved>,
    cut_at: Duration,
    /// When the last committed epoch was cut.
    pub committed_at: Duration,
    /// The guest's time once every node had cut that epoch, and the one that is being staged. Nothing in an epoch
    /// can have seen a later one.
    pub committed_time: GuestTime,
    staged_time: GuestTime,
    /// How many pages each shard may seed in this epoch.
    seeds: usize,
    /// How many they have all sent.
    sent_seeds: usize,
    /// Whether this node had nothing left to seed or rebuild when it last staged.
    whole: bool,
    /// Whether the guest has done nothing here since the cut.
    pub quiesced: bool,
    /// How many nodes have staged, if this one counts them for an unprotected guest.
    pub reports: usize,
}

/// A part's checkpoint.
#[derive(Serialize, Deserialize)]
pub(super) struct Saved {
    pub state: SavedState,
    /// No later than this can the part have seen the clock.
    pub time: GuestTime,
    /// Sent before their senders' cuts, and delivered after this one.
    pub crossing: Vec<Letter>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum SavedState {
    Vcpu(Box<Vcpu>),
    Devices(Box<Board>),
}

impl Staging {
    pub fn new(
        epochs: Epochs,
        pace: Pace,
        seeding: Seeding,
        checkpoints: Checkpoints<Part>,
        (now, time): (Duration, GuestTime),
    ) -> Self {
        let (censuses, saving, seeds, sent_seeds, whole, quiesced, reports) = Default::default();
        Self {
            epochs,
            pace,
            seeding,
            censuses,
            checkpoints,
            saving,
            cut_at: now,
            committed_at: now,
            committed_time: time,
            staged_time: time,
            seeds,
            sent_seeds,
            whole,
            quiesced,
            reports,
        }
    }
}

impl Machine {
    /// When this node should end the epoch, if it can.
    pub(super) fn cut_due_at(&self) -> Option<Duration> {
        let staging = self.staging.lock();
        let output_waits = self.devices.as_ref().is_some_and(|devices| devices.output_waits());
        let awaited = match (self.is_quiescing(), output_waits || !staging.whole) {
            (true, _) => Awaited::AtStandstill,
            (false, true) => Awaited::InPassing,
            (false, false) => Awaited::No,
        };
        if staging.epochs.staging().is_some() || self.is_restoring() {
            return None;
        } else if self.gathering.is_decided() || self.devices.as_ref().is_some_and(Devices::halt_waits) {
            return Some(Duration::ZERO);
        }
        // By the limit that refuses writes, and not the pace's, which a commit may have raised since.
        let is_nearly_full = Pace::is_nearly_full(self.filled_pages(), self.write_limit_pages);
        let paced = self.view.shape.protect.then(|| staging.pace.cut_due_at(is_nearly_full, awaited));
        let window = Duration::from_nanos(WINDOW_TICKS * GuestTime::NANOS_PER_TICK);
        paced
            .into_iter()
            .chain(self.gathering.awaits_tally(self.now()).then_some(staging.cut_at + window))
            .min()
    }

    /// Follows a peer that is running in the next epoch.
    pub fn catch_up(&mut self, epoch: Epoch) -> Result<(), Refused> {
        let epochs = &self.staging.get_mut().epochs;
        epochs.check_later(epoch)?;
        if let Some(staged) = epochs.staging() {
            self.commit(staged);
        }
        self.cut();
        Ok(())
    }

    pub(super) fn cut(&mut self) {
        self.dismiss_visitors();
        let (now, saving, tally) = (self.cx.host.now(), self.save_parts(), self.close_tally());
        let is_moving = self.gathering.is_decided();
        if is_moving {
            self.forget_seats();
        }
        let (quiesced, staging) = (self.is_quiescing(), self.staging.get_mut());
        staging.seeds =
            if self.has_respite { 0 } else { staging.seeding.pages().div_ceil(self.shards.len()) };
        (staging.saving, staging.cut_at, staging.quiesced) = (saving, now, quiesced);
        staging.pace.handle_cut(std::mem::take(self.written_pages.get_mut()), now);
        staging.epochs.cut();
        self.epoch = staging.epochs.running();
        self.write_limit_pages = staging.pace.limit_pages();
        self.cx.epochs.fetch_add(1, Relaxed);

        if is_moving {
            self.move_vcpus();
        }
        self.start_crossing();
        self.in_staging(|staging| self.send_markers(staging, Lane::Urgent, Some(tally)));
    }

    fn save_parts(&mut self) -> BTreeMap<Part, Saved> {
        let time = self.now();
        let vcpus = self
            .seats
            .iter_mut()
            .map(|seat| (Part::Vcpu(seat.id), SavedState::Vcpu(Box::new(seat.occupant_mut().vcpu.clone()))));
        let devices = self
            .devices
            .as_mut()
            .map(|devices| (Part::Devices, SavedState::Devices(Box::new(devices.cut()))));
        vcpus
            .chain(devices)
            .map(|(part, state)| (part, Saved { state, time, crossing: Vec::new() }))
            .collect()
    }

    pub(super) fn save_crossing_letter(&self, letter: Letter) -> Result<(), Refused> {
        let mut staging = self.staging.lock();
        let saved = staging
            .saving
            .get_mut(&letter.recipient())
            .ok_or(Refused::Misplaced("a letter after its marker"))?;
        match (&mut saved.state, letter) {
            // The queue keeps repeats as a count, so it is bounded where a list of letters is not.
            (SavedState::Vcpu(vcpu), Letter::ToVcpu(_, Post::Interrupt { from, interrupt })) => {
                vcpu.hart.interrupts.push(from, interrupt)
            }
            _ => saved.crossing.push(letter),
        }
        Ok(())
    }

    /// The vCPU was parked at the cut, so its checkpoint is the state in which it left.
    pub(super) fn save_crossing_progress(&self, vcpu: VcpuId, progress: &Progress) -> Result<(), Refused> {
        match self.staging.lock().saving.get_mut(&Part::Vcpu(vcpu)) {
            Some(Saved { state: SavedState::Vcpu(vcpu), .. }) => vcpu.hart.take_back(progress),
            _ => return Err(Refused::Misplaced("a visitor after its marker")),
        }
        Ok(())
    }

    pub(super) fn handle_checkpoint(&self, part: Part, offset: usize, piece: &[u8]) -> Result<(), Refused> {
        let mut staging = self.staging.lock();
        staging.epochs.staging().ok_or(Refused::Misplaced("a checkpoint before its cut"))?;
        Ok(staging.checkpoints.stage(part, offset, piece)?)
    }

    /// Says whether the shard has more to stage.
    pub(super) fn stage_piece(&self, number: usize) -> bool {
        let seeds = self.staging.lock().seeds;
        let (whole, sent_seeds) = {
            let shard = &mut *self.shard_numbered(number);
            if shard.vault.stage_some(self.undo.piece(), &mut shard.vault_actions) {
                self.settle(shard);
                return true;
            }
            let whole = shard.vault.stage(seeds, &mut shard.vault_actions);
            let is_seed =
                |action: &&Action| matches!(action, Action::Send(_, _, protection::Message::Seed(..)));
            let sent_seeds = shard.vault_actions.iter().filter(is_seed).count();
            self.settle(shard);
            (whole, sent_seeds)
        };
        self.in_staging(|staging| {
            staging.sent_seeds += sent_seeds;
            staging.epochs.handle_shard_staged(whole)
        });
        false
    }

    /// Says whether the shard's parity has more to take in.
    pub(super) fn commit_piece(&self, number: usize) -> bool {
        self.shard_numbered(number).vault.update_parity(self.undo.piece())
    }

    /// Changes the state of staging, and takes the steps that this allows.
    pub(super) fn in_staging<R>(&self, change: impl FnOnce(&mut Staging) -> R) -> R {
        let staging = &mut *self.staging.lock();
        let result = change(staging);
        self.take_steps(staging);
        result
    }

    fn take_steps(&self, staging: &mut Staging) {
        while let Some(step) = staging.epochs.poll_step() {
            match step {
                Step::StagePages => {
                    (0..self.shards.len()).for_each(|shard| self.enqueue(Task::Stage(shard), true))
                }
                Step::SendCheckpoint => {
                    staging.staged_time = self.now();
                    let tally = self.gathering.decide(staging.epochs.committed().next());
                    staging.pace.handle_busiest_writer(tally.written_pages);
                    self.send_checkpoint(staging);
                }
                Step::SendBulkMarkers => self.send_markers(staging, Lane::Bulk, None),
                Step::Report { .. } if !self.view.shape.protect => self.report_unprotected(staging),
                Step::Report { epoch, whole } => {
                    staging.whole = whole && self.cx.host.are_disks_whole(self.view.id);
                    let staged = Staged { whole: staging.whole, quiesced: staging.quiesced };
                    *self.cx.report.lock() = Some((self.view.id, epoch, staged));
                    self.cx.alarm.ring_now();
                }
            }
        }
    }

    fn send_checkpoint(&self, staging: &mut Staging) {
        let have_moved = self.gathering.moved_after(staging.epochs.committed().next());
        for (part, saved) in std::mem::take(&mut staging.saving) {
            let host = if let Part::Vcpu(vcpu) = part { self.view.host_of(vcpu) } else { self.view.devices };
            for keeper in self.view.seconds.get(&host).into_iter().flat_map(|&second| [host, second]) {
                encode_in_pieces(&saved, |offset, piece| match keeper == self.cx.me {
                    true => staging.checkpoints.stage(part, offset, piece).expect("a part is saved once"),
                    false => self.send(keeper, Message::Checkpoint(part, offset, piece)),
                });
            }
            if let (Part::Vcpu(vcpu), true) = (part, have_moved) {
                let bytes = postcard::to_stdvec(&saved).expect("a checkpoint can be encoded");
                match self.host_of(vcpu) {
                    node if node == self.cx.me => {
                        self.handle_saved_arrival(vcpu, &bytes).expect("it has a seat")
                    }
                    node => self.send(node, Message::Arrival(vcpu, &bytes)),
                }
            }
        }
        if have_moved {
            self.count_arrival().expect("the letters are for vCPUs that are here");
        }
    }

    pub(super) fn handle_saved_arrival(&self, id: VcpuId, saved: &[u8]) -> Result<(), Refused> {
        match postcard::from_bytes(saved)? {
            Saved { state: SavedState::Vcpu(vcpu), crossing, .. } => self.handle_arrival(id, *vcpu, crossing),
            _ => Err(Refused::Misplaced("the checkpoint of another part")),
        }
    }

    /// An epoch has committed. A peer's message may have said so already.
    pub fn commit(&self, epoch: Epoch) {
        self.commit_in(&mut self.staging.lock(), epoch);
    }

    /// Does a shard's part of the commits that it has not seen. That takes too long to be done for all at once.
    pub(super) fn apply_commits(&self, shard: &mut Shard) {
        while shard.commits < self.commits.load(SeqCst) {
            shard.vault.commit();
            shard.commits += 1;
        }
    }

    pub(super) fn commit_in(&self, staging: &mut Staging, epoch: Epoch) {
        if epoch <= staging.epochs.committed() {
            return;
        }
        staging.epochs.commit();
        assert_eq!(staging.epochs.committed(), epoch, "epochs commit in order");
        self.release_output();
        self.schedule.chores.handle_commits(self.commits.fetch_add(1, SeqCst) + 1);
        (0..self.shards.len()).for_each(|shard| self.enqueue(Task::Commit(shard), true));
        staging.checkpoints.commit();
        staging.pace.handle_commit(self.undo.close(epoch), self.cx.host.now());
        let took = self.cx.host.now() - staging.cut_at;
        let seeds = std::mem::take(&mut staging.sent_seeds);
        if staging.seeding.is_tried_by(seeds) {
            staging.seeding.handle_commit(took, staging.pace.limit_pages());
        }
        self.cx.meter.add(Count::CommitMicros, took.as_micros() as u64);
        tracing::debug!(
            lasted = ?staging.cut_at - staging.committed_at,
            ?took,
            limit_pages = staging.pace.limit_pages(),
            seeds,
            whole = staging.whole,
            instructions = self.cx.meter.total(Count::Instructions),
            misses = self.cx.meter.total(Count::Misses),
            "epoch {epoch} commits"
        );
        (staging.committed_at, staging.committed_time) = (staging.cut_at, staging.staged_time);
        self.cx.alarm.ring_now();
    }
}
