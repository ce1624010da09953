//! Injects each fault, lifts it, and waits until the cluster is whole again. It judges nothing.
//!
//! Every fault is followed at once by a beacon on the guest's input. The limits here only end a run that hangs, and
//! are far longer than any promise.

mod endings;
mod mishaps;
mod power_cuts;
mod suspensions;

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use crate::fault::{Fault, Kind, Moment, Outcome, Target};
use crate::history::{Event, Member, Recorder, Status};
use crate::judge::{Recovery, is_end_of_repair};
use crate::rig::{CLIENT_FOLDER, Client, Cluster, Ledger, Monitor, Process, files};

const PATIENCE: Duration = Duration::from_secs(40);
/// For a boot, a last pass or a rebuild, which take as long as the machine needs.
const LONG_PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(20);
const STATUS_POLL: Duration = Duration::from_millis(200);
/// Long enough for a failover that must not happen to show.
const FREEZE_MS: Range<u64> = 6000..7000;
const LONG_FREEZE_MS: Range<u64> = 60_000..61_000;
/// On slow links a repair takes at least three times as long as this.
const REPAIR_STEP_MS: u64 = 90;
/// From a kill until well after its failover has ended.
const FAILOVER_MS: Range<u64> = 0..2500;
/// From the guest's first work after a failover until the end of its one-second recovery grace, and a little beyond.
const RECOVERY_GRACE_MS: Range<u64> = 600..1400;
/// Long enough for a stall to show, if it begins some seconds after its fault.
const STALL_MS: Range<u64> = 9000..10_000;
/// Longer than a client looks for its guest before it might give up.
const REDIRECT_MS: Range<u64> = 15_000..16_000;
const WORTH_DAMAGING_BYTES: u64 = 2 << 20;

pub(crate) struct Nemesis {
    pub cluster: Cluster,
    pub client: Client,
    pub ledger: Option<Ledger>,
    pub recorder: Recorder,
    pub random: ChaCha8Rng,
    /// Whether each fault waits until the vCPUs are gathered.
    pub aims_at_gathered: bool,
    /// Whether each fault waits until a join has brought the second parity back.
    pub aims_at_two_parities: bool,
    /// Whether it waits until they are spread, and run chunks.
    pub aims_at_chunks: bool,
    pub recoveries: Vec<Recovery>,
    /// The node that has good cause to stop by itself.
    pub may_stop: Option<usize>,
    /// How many repairs have been aimed at.
    pub repairs: u64,
}

impl Nemesis {
    pub fn await_nodes(&mut self) -> Result<()> {
        self.wait("the nodes to listen", PATIENCE, |it| Ok(it.cluster.is_listening()))
    }

    pub fn await_boot(&mut self) -> Result<()> {
        self.wait("every vCPU to report", LONG_PATIENCE, |it| Ok(it.client.is_up_to_date()))?;
        self.recorder.record(Event::Booted);
        self.client.set_chatty(true);
        Ok(())
    }

    /// Strikes a whole, protected cluster at a random moment.
    pub fn inflict(&mut self, fault: Fault) -> Result<()> {
        if fault.target == Target::MostSpilled {
            self.await_spill()?;
        }
        if self.aims_at_gathered {
            self.await_gathering()?;
        }
        let status = self.await_whole()?;
        let victim = self.choose(fault.target, &status);
        let other = (victim + self.random.random_range(1..self.cluster.size())) % self.cluster.size();
        self.linger(0..1200)?;
        if self.aims_at_chunks {
            self.await_chunks()?;
        }
        self.recorder.record(Event::Fault(fault));
        if fault.kind.ends_the_job() {
            self.ledger = None;
            return endings::end_job(self, fault.kind, victim);
        }
        if fault.kind == Kind::PowerLossAndMishaps {
            return mishaps::cut_power_and_meddle(self, victim);
        }
        if let (Kind::PowerLossAt(stage), true) = (fault.kind, fault.kind.is_fatal()) {
            return power_cuts::lose_guest(self, stage, victim, other);
        }
        self.strike(fault.kind, victim, other)?;
        self.client.send_beacon()?;
        let monitor = self.cluster.is_monitored().then(|| Monitor::start(&self.cluster, &self.recorder));
        self.endure(fault.kind, victim, other)?;
        if fault.kind.is_fatal() {
            return self.cut_power();
        }
        self.recorder.record(Event::Healing);
        self.may_stop = None;
        self.cluster.heal()?;
        if fault.kind.outcome() == Outcome::Survives {
            self.await_work()?;
        }
        drop(monitor);
        self.client.send_beacon()?;
        self.await_work()
    }

    /// Lets the guest give its verdict, once the last fault has left no trace.
    pub fn finish(&mut self) -> Result<()> {
        self.await_whole()?;
        self.ledger = None;
        self.client.tell_guest_to_stop()?;
        ensure!(self.client.ends_within(LONG_PATIENCE), "waited {LONG_PATIENCE:?} for the guest to stop");
        Ok(())
    }

    fn choose(&mut self, target: Target, status: &Status) -> usize {
        let any = self.random.random_range(0..self.cluster.size());
        let spilled = |member: &Member| member.dials.as_ref().map(|dials| dials.spilled_bytes);
        let fits = |member: &&Member| match target {
            Target::Role(role) => member.has_role(role),
            Target::SecondReplica => member.has_role("disk") && !member.has_role("devices"),
            Target::MostSpilled => status.nodes.iter().all(|other| spilled(other) <= spilled(member)),
            Target::Any | Target::Node(_) => false,
        };
        let fitting: Vec<_> =
            status.nodes.iter().filter(fits).filter_map(|it| self.cluster.node_of(it)).collect();
        match target {
            Target::Node(node) => node,
            _ => fitting.choose(&mut self.random).copied().unwrap_or(any),
        }
    }

    fn strike(&mut self, kind: Kind, victim: usize, other: usize) -> Result<()> {
        use Kind::*;
        let cluster = &mut self.cluster;
        let pair = [victim, other];
        cluster.did(format!("choose node{victim}, and node{other} if a second is needed"));
        match kind {
            Kill | Wipe | Bounce | ResetInRecovery | SecondFault | SecondFaultAt(_) | ResetInRebuild => {
                cluster.kill(&[victim])?
            }
            Silence | ShortPause | LongPause => cluster.pause(&[victim])?,
            PauseTwo => cluster.pause(&pair)?,
            KillTwo => cluster.kill(&pair)?,
            Isolate => cluster.network.cut(touches(victim)),
            Mute => cluster.network.cut(|from, _| from == victim),
            Deafen => cluster.network.cut(|_, to| to == victim),
            Split | LongSplit => cluster.network.cut(|from, to| pair.contains(&from) != pair.contains(&to)),
            CutLink => cluster.network.cut(|from, to| pair.contains(&from) && pair.contains(&to)),
            CutOneWay => cluster.network.cut(|from, to| [from, to] == pair),
            LoseLargePackets => self.narrow(touches(victim))?,
            LoseLargeInbound => self.narrow(|_, to| to == victim)?,
            LoseLargeOutbound => self.narrow(|from, _| from == victim)?,
            NarrowLink => self.narrow(|from, to| pair.contains(&from) && pair.contains(&to))?,
            Reset => cluster.network.reset(touches(victim)),
            SlowLinks => cluster.network.slow_down(),
            SlowLoss => {
                cluster.network.slow_down();
                if self.random.random() { cluster.kill(&[victim])? } else { cluster.pause(&[victim])? }
            }
            FullDisk => cluster.fill_disk(victim)?,
            KillClient => self.client.kill(),
            ShrinkMtu => cluster.network.shrink_mtu(touches(victim)),
            HungReplica => cluster.hang_disk(victim, "")?,
            LossBesideHungFolder | LossBesideHungLog => {
                cluster.hang_disk(other, if kind == LossBesideHungLog { "node.log" } else { "" })?;
                cluster.kill(&[victim])?
            }
            DamagedReplica => cluster.damage_replica(victim, |_| true)?,
            DamagedSpill => {
                self.may_stop = Some(victim);
                cluster.damage_spill_file(victim)?
            }
            Redirect => cluster.divert_clients_to_idle_node()?,
            Drain | OldClient | PowerLoss => {}
            Suspend | SuspendAndWipe | SuspendAndDamage | LossInSuspend | PowerLossInSuspend => {
                suspensions::suspend_and_resume(self, kind, victim)?
            }
            PowerLossAt(stage) => power_cuts::interrupt_resume(self, stage)?,
            Terminate | Interrupt | TerminateInCopyOut | ForceInCopyOut | FullDisks | DamagedLastReplica
            | PowerLossAndMishaps => {
                unreachable!("{kind:?} takes a course of its own")
            }
        }
        Ok(())
    }

    /// What happens between the fault and its healing.
    fn endure(&mut self, kind: Kind, victim: usize, other: usize) -> Result<()> {
        use Kind::*;
        match kind {
            Bounce | PowerLoss => Ok(()),
            Suspend | SuspendAndWipe | SuspendAndDamage | LossInSuspend | PowerLossInSuspend => {
                self.await_work()
            }
            PowerLossAt(_) => self.await_work(),
            ShortPause => self.linger(20..2500),
            Kill | LongPause | Isolate | SlowLoss => self.await_work_and_linger(),
            LoseLargePackets | LoseLargeInbound | LoseLargeOutbound => self.await_loss(),
            NarrowLink => self.hold(FREEZE_MS),
            Wipe | Silence => {
                self.await_work_and_linger()?;
                self.cluster.kill(&[victim])?;
                self.cluster.wipe(victim)
            }
            Split | CutLink | CutOneWay | PauseTwo | KillTwo | Mute | Deafen | FullDisk => {
                self.hold(FREEZE_MS)
            }
            LongSplit => self.hold(LONG_FREEZE_MS),
            SlowLinks => self.await_work().and_then(|()| self.hold(2000..4000)),
            Reset => self.reset_repeatedly(victim),
            ResetInRecovery => self.reset_repeatedly(other).and_then(|()| self.await_work()),
            SecondFault => {
                let moments = [Moment::Soon, Moment::NewView, Moment::FirstOutput];
                let moment = moments[self.random.random_range(0..moments.len())];
                self.strike_during_recovery(moment, other)
            }
            SecondFaultAt(moment) => self.strike_during_recovery(moment, other),
            ResetInRebuild => {
                self.await_rebuild()?;
                self.reset(other);
                self.reset_repeatedly(other)
            }
            Drain => self.drain(victim),
            KillClient => {
                self.linger(0..500)?;
                Ok(self.client.start(self.cluster.client_command("attach"))?)
            }
            ShrinkMtu | DamagedReplica => self.hold(STALL_MS),
            HungReplica => self.await_record(PATIENCE).and_then(|()| self.await_work_and_linger()),
            LossBesideHungFolder | LossBesideHungLog => {
                self.await_work().and_then(|()| self.hold(2000..4000))
            }
            // Damage that nothing has read yet would meet the next fault, and make it a second one.
            DamagedSpill => self.hold(STALL_MS).and_then(|()| self.cluster.kill(&[victim])),
            OldClient => self.attach_with_old_folder(),
            Redirect => self.linger(REDIRECT_MS),
            Terminate | Interrupt | TerminateInCopyOut | ForceInCopyOut | FullDisks | DamagedLastReplica
            | PowerLossAndMishaps => {
                unreachable!("{kind:?} takes a course of its own")
            }
        }
    }

    fn attach_with_old_folder(&mut self) -> Result<()> {
        let (folder, backup) = (self.cluster.path(CLIENT_FOLDER), self.cluster.path("backup/client"));
        self.client.signal(Signal::STOP)?;
        thread::sleep(POLL);
        files::replace(&folder, &backup)?;
        self.client.signal(Signal::CONT)?;
        self.linger(2000..4000)?;
        // Input that only the newer folder has would rightly be lost with it.
        self.client.set_chatty(false);
        self.client.send_beacon()?;
        self.await_work()?;
        self.client.kill();
        files::replace(&backup, &folder)?;
        self.linger(200..500)?;
        let attach = || {
            let mut attach = self.cluster.client_command("attach");
            attach.arg("--new-stdin");
            attach
        };
        self.client.start(attach())?;
        self.client.await_refusal(PATIENCE)?;
        self.client.forgive_repeats();
        self.client.set_chatty(true);
        Ok(self.client.start_on_another_pipe(attach())?)
    }

    fn reset_repeatedly(&mut self, node: usize) -> Result<()> {
        for _ in 0..5 {
            self.linger(100..600)?;
            self.reset(node);
        }
        Ok(())
    }

    fn reset(&mut self, node: usize) {
        let everyone: bool = self.random.random();
        self.cluster.did(if everyone {
            "reset all links".into()
        } else {
            format!("reset node{node}'s links")
        });
        self.cluster.network.reset(|from, to| everyone || touches(node)(from, to));
    }

    fn strike_during_recovery(&mut self, moment: Moment, node: usize) -> Result<()> {
        match moment {
            Moment::Soon => self.linger(FAILOVER_MS),
            Moment::NewView => self.await_failover(0..1).and_then(|()| self.cluster.status().map(drop)),
            Moment::Repair => self.await_rebuild(),
            Moment::EndOfSeeding => self.await_end_of_seeding(),
            Moment::FirstOutput => self.await_work(),
            Moment::EndOfGrace => self.await_work().and_then(|()| self.linger(RECOVERY_GRACE_MS)),
        }?;
        self.recorder.record(Event::SecondFault);
        self.stop_or_cut_off(node)
    }

    /// Waits until so long after `status` names the new view. The links are slow
    /// meanwhile, or a small guest would be protected again before a fault could strike.
    fn await_failover(&mut self, milliseconds: Range<u64>) -> Result<()> {
        self.cluster.network.slow_down();
        self.wait("a failover", PATIENCE, |it| {
            Ok(it.cluster.unrecorded_status()?.nodes.len() < it.cluster.size())
        })?;
        self.linger(milliseconds)?;
        self.cluster.network.heal();
        Ok(())
    }

    /// The first aim is early enough to be sure. Later ones reach further.
    fn await_rebuild(&mut self) -> Result<()> {
        self.repairs += 1;
        self.await_failover(0..self.repairs * REPAIR_STEP_MS)
    }

    /// The links are slow meanwhile, as above. If the end passes unseen, this waits only until the guest is protected.
    fn await_end_of_seeding(&mut self) -> Result<()> {
        self.cluster.network.slow_down();
        let mut most_bytes = 0;
        self.wait("the end of the seeding", PATIENCE, |it| {
            let status = it.cluster.status()?;
            let left = status.rebuild_bytes();
            most_bytes = most_bytes.max(left.unwrap_or(0));
            let is_whole = status.protected && status.nodes.len() < it.cluster.size();
            Ok(is_whole || left.is_some_and(|left| is_end_of_repair(left, most_bytes)))
        })?;
        self.cluster.network.heal();
        Ok(())
    }

    fn stop_or_cut_off(&mut self, node: usize) -> Result<()> {
        if self.random.random() {
            self.cluster.pause(&[node])?;
        } else {
            self.cluster.did(format!("cut node{node} off"));
            self.cluster.network.cut(touches(node));
        }
        self.hold(2000..5000)
    }

    fn drain(&mut self, node: usize) -> Result<()> {
        let mut command = self.cluster.client_command("drain");
        command.arg(self.cluster.address(node).to_string());
        let mut drain = Process(command.stdout(std::process::Stdio::null()).spawn()?);
        let (deadline, mut has_left) = (Instant::now() + LONG_PATIENCE, false);
        loop {
            has_left |= self.cluster.reap(node).is_some();
            match drain.0.try_wait()? {
                Some(status) if !status.success() => bail!("`spanvm drain` failed with {status}"),
                Some(_) if has_left => return Ok(()),
                _ => ensure!(
                    Instant::now() < deadline,
                    "waited {LONG_PATIENCE:?} for node{node} to drain and exit"
                ),
            }
            self.cluster.status()?;
            self.client.chatter()?;
            thread::sleep(STATUS_POLL);
        }
    }

    fn cut_power(&mut self) -> Result<()> {
        self.ledger = None;
        self.client.set_chatty(false);
        self.cluster.kill_all()?;
        self.client.kill();
        self.cluster.recover_disk(crate::run::DISK_FILE).context("`spanvm recover-disk` failed")
    }

    /// Waits for work from every vCPU that has heard the last beacon.
    fn await_work(&mut self) -> Result<()> {
        self.wait("every vCPU to do new work", PATIENCE, |it| Ok(it.client.is_up_to_date()))
    }

    fn await_work_and_linger(&mut self) -> Result<()> {
        self.await_work()?;
        self.linger(0..1500)
    }

    /// Nothing is wrong until a large packet is lost, so all input must wait for that.
    fn narrow(&mut self, chosen: impl Fn(usize, usize) -> bool) -> Result<()> {
        self.cluster.network.narrow(chosen);
        self.client.set_chatty(false);
        self.wait("a large packet to be lost", PATIENCE, |it| Ok(it.cluster.network.has_lost_a_packet()))?;
        self.client.set_chatty(true);
        Ok(())
    }

    fn await_loss(&mut self) -> Result<()> {
        self.wait("a member to be dropped", PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            Ok(it.cluster.status()?.nodes.len() < it.cluster.size())
        })?;
        self.await_work_and_linger()
    }

    /// Waits until a record is confirmed that has not been offered yet.
    fn await_record(&mut self, limit: Duration) -> Result<()> {
        let offered = self.ledger.as_ref().map_or(0, Ledger::offered);
        self.wait("a record to be confirmed", limit, |it| {
            Ok(it.ledger.as_ref().is_none_or(|ledger| ledger.has_confirmed_beyond(offered)))
        })
    }

    fn await_gathering(&mut self) -> Result<()> {
        self.await_whole()?;
        self.wait("the vCPUs to be gathered", 3 * PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            Ok(it.cluster.status()?.is_gathered())
        })
    }

    fn await_chunks(&mut self) -> Result<()> {
        let mut last = self.cluster.status()?;
        self.wait("the vCPUs to run chunks", LONG_PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            let before = std::mem::replace(&mut last, it.cluster.status()?);
            Ok(last.runs_chunks_since(&before))
        })
    }

    /// Keeps asking for `status`, until the record of its answers shows something.
    pub fn await_status(&mut self, what: &str, is_shown: impl Fn() -> bool) -> Result<()> {
        self.wait(what, LONG_PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            it.cluster.status().map(|_| is_shown())
        })
    }

    fn await_spill(&mut self) -> Result<()> {
        self.wait("a node to keep memory on its disk", 3 * PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            let mut dials = it.cluster.status()?.nodes.into_iter().filter_map(|member| member.dials);
            Ok(dials.any(|dials| dials.spilled_bytes >= WORTH_DAMAGING_BYTES))
        })
    }

    fn await_whole(&mut self) -> Result<Status> {
        self.await_record(LONG_PATIENCE)?;
        let mut status = Status::default();
        self.wait("every node to be a member of a protected guest", 3 * PATIENCE, |it| {
            thread::sleep(STATUS_POLL);
            status = it.cluster.status()?;
            let members = status.nodes.iter().filter_map(|member| it.cluster.node_of(member)).count();
            let size = it.cluster.size();
            let is_protected = status.protected && (status.survives == 2 || !it.aims_at_two_parities);
            Ok(status.state == "running" && is_protected && members == size && status.nodes.len() == size)
        })?;
        Ok(status)
    }

    /// Lets a fault last, and then asks what the cluster makes of it.
    fn hold(&mut self, milliseconds: Range<u64>) -> Result<()> {
        self.linger(milliseconds)?;
        self.cluster.status().map(drop)
    }

    fn linger(&mut self, milliseconds: Range<u64>) -> Result<()> {
        let end = Instant::now() + Duration::from_millis(self.random.random_range(milliseconds));
        self.wait("time to pass", Duration::MAX, |_| Ok(Instant::now() >= end))
    }

    fn wait(
        &mut self,
        what: &str,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> Result<bool>,
    ) -> Result<()> {
        let began = Instant::now();
        while !is_done(self)? {
            for node in 0..self.cluster.size() {
                let Some(status) = self.cluster.reap(node) else { continue };
                if self.may_stop == Some(node) {
                    self.cluster.did(format!("see node{node} stop with {status}"));
                } else {
                    self.recorder.record(Event::NodeDied(format!("node{node} ended with {status}")));
                    bail!("a node died while we waited for {what}");
                }
            }
            ensure!(self.client.reap().is_none(), "the client ended while we waited for {what}");
            ensure!(began.elapsed() < limit, "waited {limit:?} for {what}");
            self.client.chatter()?;
            thread::sleep(POLL);
        }
        Ok(())
    }
}

fn touches(node: usize) -> impl Fn(usize, usize) -> bool {
    move |from, to| from == node || to == node
}
