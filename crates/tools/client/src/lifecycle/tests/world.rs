//! A model of a state folder, the nodes, their folders and the user's files, and of what befalls them between steps.

use std::time::{Duration, Instant, SystemTime};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use spanvm_disk::RunId;
use spanvm_symbols::Sources;

use crate::Size;
use crate::record::run::{LocalSettings, Nodes, Run, Stage};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Guest {
    /// No node has it.
    #[default]
    Gone,
    /// Its nodes are ready to switch it on, or to go on with it.
    Loaded,
    Running,
    /// Its nodes have written its snapshot, and wait to be told to leave.
    Saved,
}

/// The thread that follows the guest for a client.
#[derive(Clone, Copy, PartialEq)]
pub enum Follower {
    Following,
    /// It has found the guest's logs.
    AwaitsAnswer,
    HasGivenUp,
}

#[derive(Clone, Default)]
pub struct Folder {
    pub record: Option<Run>,
    /// 0 before the guest is loaded.
    pub view: u32,
    /// How much output has been passed on, and whether that count is synced.
    pub offset: u32,
    pub is_unsynced: bool,
    /// Whether its streams are from a backup, and no client has noticed.
    pub is_copy: bool,
    pub is_in_doubt: bool,
    /// Whether its generation is not the very file that a client wrote.
    pub lacks_original: bool,
    pub has_gap: bool,
    pub has_dropped: bool,
}

/// What the nodes' folders hold. A *moment* is a count of the things that the guest has been seen to do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stored {
    pub view: u32,
    /// The moment that the replicas have.
    pub replicas: Option<u32>,
    pub snapshot: Option<u32>,
    pub snapshot_view: u32,
    pub is_spent: bool,
    /// Whether the snapshot is what redo logs have kept of a guest that was not suspended.
    pub was_cut: bool,
}

/// What the user has asked for, or done.
#[derive(Clone, Copy, Debug, Default)]
pub struct User {
    pub wants_an_end: bool,
    pub has_forced: bool,
    pub gives_up_results: bool,
    pub gives_up_disk: bool,
    pub has_changed_disk: bool,
    pub has_restored: bool,
    /// The offset of the next byte that they expect.
    pub seen: u32,
    /// Whether some output has died in a pipe.
    pub lacks_output: bool,
}

pub struct World {
    pub random: SmallRng,
    pub now: Instant,
    /// The run's first record.
    pub first: Run,
    pub folder: Folder,
    pub stored: Stored,
    pub backup: Option<(Folder, Stored)>,
    /// The view that a witness knows of.
    pub witness: Option<u32>,
    /// Whether the run has been moved out of the next one's way.
    pub is_aside: bool,
    pub guest: Guest,
    pub is_durable: bool,
    pub follower: Follower,
    pub moment: u32,
    /// How much output the guest has forgotten. It prints a byte at each moment.
    pub acknowledged: u32,
    /// The moment that the `--disk` file has.
    pub file: u32,
    pub exit_status: Option<u8>,
    pub is_signalled: bool,
    /// Whether a client has had all the results of a job that left nothing behind.
    pub is_delivered: bool,
    pub leaves_work: bool,
    pub was_stopped: bool,
    pub is_cut_off: bool,
    /// Nothing goes wrong any more.
    pub is_calm: bool,
    pub user: User,
    /// The first invariant that was broken.
    pub wrong: Option<&'static str>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let local = LocalSettings { memory: Size(1), pin_cores: None, added_round_trip: Duration::ZERO };
        let has_job = random.random_ratio(3, 4);
        let first = Run {
            id: RunId(1),
            version: spanvm_transport::VERSION,
            stage: Stage::Loading,
            began: SystemTime::UNIX_EPOCH,
            nodes: if random.random() { Nodes::Local(local) } else { Nodes::Cluster(Vec::new()) },
            keys: "".into(),
            has_job,
            command: String::new(),
            asked: Default::default(),
            detached: has_job && random.random_ratio(1, 4),
            exit_status: None,
            grace_s: 1,
            holds_results: false,
            disk: random.random::<bool>().then(Default::default),
            disk_digest: None,
            disk_has_changed: false,
            forwards: Vec::new(),
            reaches: Vec::new(),
            shares: Vec::new(),
            inputs: Vec::new(),
            summary: None,
            given: Vec::new(),
            sources: Sources { root_disk: Some("".into()), ..Sources::default() },
            temporary: random.random_ratio(1, 4),
            is_lost: false,
            is_proven_over: false,
            last_view: None,
            halted_view: None,
            is_witnessed: true,
        };
        let (folder, stored, backup, witness, guest, exit_status, user, wrong) = Default::default();
        let (moment, acknowledged, file) = Default::default();
        let (is_aside, is_signalled, is_delivered, was_stopped, is_cut_off, is_calm) = Default::default();
        let (leaves_work, now) = (random.random_ratio(1, 3), Instant::now());
        Self {
            random,
            now,
            first,
            folder,
            stored,
            backup,
            witness,
            is_aside,
            guest,
            is_durable: seed >= super::FIRST_DURABLE_SEED,
            follower: Follower::Following,
            moment,
            acknowledged,
            file,
            exit_status,
            is_signalled,
            is_delivered,
            leaves_work,
            was_stopped,
            is_cut_off,
            is_calm,
            user,
            wrong,
        }
    }

    pub fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.wrong = self.wrong.or((!holds).then_some(otherwise));
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        !self.is_calm && self.random.random_ratio(1, count)
    }

    pub fn is_at_work(&self) -> bool {
        self.guest == Guest::Running && self.exit_status.is_none()
    }

    /// Whether there is one that may be resumed, as only the model can know.
    pub fn has_fresh_snapshot(&self) -> bool {
        self.stored.snapshot == Some(self.moment)
    }

    /// Whether the nodes say that there is one.
    pub fn offers_snapshot(&self) -> bool {
        self.stored.snapshot.is_some() && !self.stored.is_spent && !self.is_cut_off
    }

    /// Whether the replicas have results that are nowhere else. Those of a backup are the user's affair.
    pub fn has_only_results(&self) -> bool {
        self.first.has_job && self.has_newest_replicas() && !self.is_delivered && !self.user.gives_up_results
    }

    pub fn has_only_disk(&self) -> bool {
        self.first.disk.is_some()
            && self.has_newest_replicas()
            && self.file < self.moment
            && !self.user.gives_up_disk
    }

    fn has_newest_replicas(&self) -> bool {
        self.moment > 0 && self.stored.replicas == Some(self.moment)
    }

    /// The guest writes to its disks and prints, and its job may end.
    pub fn work(&mut self) {
        if !self.is_at_work() {
            return;
        }
        self.moment += 1;
        (self.stored.replicas, self.stored.is_spent) = (Some(self.moment), true);
        if self.is_signalled {
            self.exit_status = Some(143);
        } else if self.is_calm || self.one_in(5) {
            self.exit_status = Some(self.one_in(3).into());
        }
    }

    /// Something may befall the nodes.
    pub fn befall_nodes(&mut self) {
        if self.is_at_work() && self.one_in(5) {
            self.guest = Guest::Saved;
            self.save(false);
        } else if self.one_in(if self.is_durable { 4 } else { 20 }) {
            self.lose_nodes();
        } else if !self.first.is_local() && self.one_in(12) {
            self.is_cut_off = true;
        }
    }

    fn save(&mut self, was_cut: bool) {
        self.stored.snapshot_view = self.stored.view;
        self.stored = Stored { snapshot: Some(self.moment), is_spent: false, was_cut, ..self.stored };
    }

    fn lose_nodes(&mut self) {
        if self.is_durable && self.is_at_work() {
            self.save(true);
        }
        self.guest = Guest::Gone;
    }

    /// Time passes with no client, and the user does what users do.
    pub fn pass_time(&mut self) {
        self.is_cut_off &= self.one_in(2);
        if self.one_in(3) {
            self.work();
        }
        self.befall_nodes();
        self.user.has_changed_disk |= self.one_in(30);
        if self.one_in(3) {
            self.back_up();
        } else if self.one_in(3) {
            self.restore();
        }
    }

    pub fn back_up(&mut self) {
        self.backup = self.backup.take().or_else(|| Some((self.folder.clone(), self.stored)));
    }

    /// Puts the state folder back, perhaps with the nodes' folders, and perhaps on a machine that has no witness.
    fn restore(&mut self) {
        let with_nodes = self.first.is_local() || self.one_in(2);
        let Some((folder, stored)) = self.backup.take_if(|_| !with_nodes || self.guest == Guest::Gone) else {
            return;
        };
        self.folder = Folder { is_copy: true, lacks_original: true, ..folder };
        self.stored = if with_nodes { stored } else { self.stored };
        self.witness = self.witness.filter(|_| self.random.random());
        // The doubt that is told covers what the backup does not know.
        (self.user.has_restored, self.user.lacks_output) = (true, false);
    }

    /// The client is killed, perhaps with the reader of its pipe, which its sentinel notes.
    pub fn kill_client(&mut self) {
        if self.first.has_job && self.folder.is_unsynced && self.one_in(2) {
            (self.folder.has_gap, self.user.lacks_output) = (true, true);
        }
    }

    /// The client's machine loses its power, and a cluster may too.
    pub fn cut_power(&mut self) {
        if self.first.is_local() || self.one_in(2) {
            self.lose_nodes();
        }
        // A count that was not synced names the boot in which it was written.
        if std::mem::take(&mut self.folder.is_unsynced) {
            (self.folder.offset, self.folder.is_in_doubt) = (0, true);
        }
    }

    /// What must hold between any two steps.
    pub fn check(&mut self) {
        let record = self.folder.record.as_ref();
        let is_kept = self.is_aside || record.is_some_and(|run| run.holds_results || self.user.has_restored);
        let awaits_disk = record.is_some_and(|run| run.has_unsaved_disk() || self.user.has_restored);
        let is_named = record.is_some_and(|run| run.stage != Stage::Ended);
        self.require(!self.has_only_results() || is_kept, "results are orphaned");
        self.require(!self.has_only_disk() || awaits_disk, "a disk is orphaned");
        self.require(!self.is_at_work() || is_named || self.user.has_forced, "a guest is orphaned");
    }
}
