//! `spanvm status`: what the guest is doing, according to the nodes that know best.
//!
//! It is asked for most when nodes are silent, so it never waits for all of them.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use spanvm_board::ClientId;
use spanvm_control::{Activity, CallError, Description, GuestState, GuestStatus, Rollback, Roster, Usage};
use spanvm_disk::RunId;
use spanvm_transport::{ConnectionError, Keys};
use spanvm_units::{NodeId, ViewId};
use spanvm_watch::{Repair, Report};

use super::canvass::{Canvass, ask_each_once};
use super::dismissal::is_decisive;
use super::loss::Witnesses;
use super::saved::Snapshot;
use crate::host::keys::load_keys;
use crate::record::run::{Run, Stage};
use crate::{Error, StateFolder};

/// A guest that has not run for three times the longest failover is frozen, and cannot be told anything.
pub(crate) const FROZEN: Duration = Duration::from_secs(15);
/// How long the first answer waits for better ones.
const SECOND_OPINION: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(3);

/// The guest that is asked about.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Subject {
    /// The one in a state folder.
    State(StateFolder),
    /// Whichever the nodes at these addresses run, whose keys are in this folder.
    Cluster { addresses: Vec<SocketAddr>, keys: PathBuf },
}

/// What came of asking around.
#[derive(Default)]
pub(crate) struct Survey {
    /// The account of the member that knows best.
    pub best: Option<GuestStatus>,
    /// Whose that is.
    witness: NodeId,
    usages: HashMap<NodeId, Usage>,
    /// What each member whose disk has stalled says of that.
    stalls: HashMap<NodeId, String>,
    /// A node that cannot describe itself, and its reason.
    hung: Option<(SocketAddr, String)>,
    /// Whose the streams are, in the newest view whose devices have answered.
    client: Option<(ViewId, ClientId)>,
    is_loading: bool,
    idle: Vec<SocketAddr>,
    asked: HashSet<SocketAddr>,
    /// Addresses at which a node answered that gives them as its own.
    answered: HashSet<SocketAddr>,
    /// Addresses at which a call was refused, whether by a server with no node or by a firewall.
    refused: HashSet<SocketAddr>,
    /// Whether those may hide a guest, or the nodes that answer know too little of it.
    pub is_shut_out: bool,
    witnesses: Witnesses,
    /// Whether the guest would count as lost, if the nodes knew more of it.
    may_have_moved: bool,
    /// Addresses at which a node answered that gives another as its own.
    redirected: Vec<SocketAddr>,
    /// The guests that some node was told are over.
    ended: HashSet<RunId>,
    /// Those of them whose nodes had died.
    lost: HashSet<RunId>,
    /// Whether some node may be a member, but did not say.
    pub has_silence: bool,
    /// The nodes that have another key or another protocol.
    wrong_peers: Vec<(SocketAddr, CallError)>,
}

/// The state of a guest.
pub fn status(subject: &Subject) -> Result<Report, Error> {
    subject.report(|keys, addresses, run| Survey::take(keys, addresses, run).with_every_member(keys))
}

impl Subject {
    /// For a cluster in which no guest was found, a sentence on whether its nodes are ready for one.
    pub fn readiness(&self, report: &Report) -> Option<String> {
        let Self::Cluster { addresses, .. } = self else { return None };
        let missing = addresses.iter().filter(|address| !report.idle.contains(address));
        let missing: Vec<_> = missing.map(SocketAddr::to_string).collect();
        match &missing[..] {
            _ if !report.nodes.is_empty() || report.state == GuestState::Booting => None,
            [] => Some("every node is idle, and ready for a guest".into()),
            _ => Some(format!("no idle node answers at {}", missing.join(", "))),
        }
    }

    /// `survey` asks nodes about one guest, or about any.
    pub(crate) fn report(
        &self,
        survey: impl FnOnce(&Keys, Vec<SocketAddr>, Option<RunId>) -> Survey,
    ) -> Result<Report, Error> {
        let state = match self {
            Self::State(state) => state,
            Self::Cluster { addresses, keys } => {
                let mut survey = survey(&load_keys(keys)?, addresses.clone(), None).of_this_cluster()?;
                let idle = std::mem::take(&mut survey.idle);
                return Ok(Report { idle, ..survey.report(&Roster::default()) });
            }
        };
        let run = state.run()?;
        let report = match run.stage {
            Stage::Loading if state.has_client() => Report::new(GuestState::Booting, &state.roster(), None),
            Stage::Started => {
                let survey = survey(&load_keys(&run.keys)?, state.addresses(&run), Some(run.id))
                    .understood_in(state, &run)?;
                // A client notes that a run is ending before it stops the nodes, so the stage is read again.
                let is_lost = survey.has_lost(run.id)
                    && state.run().is_ok_and(|run| run.stage == Stage::Started || run.is_lost);
                match is_lost {
                    _ if (is_lost || survey.may_have_moved) && Snapshot::exists(state, &run, is_lost)? => {
                        suspended()
                    }
                    _ if survey.have_all_left(&state.roster()) && Snapshot::is_with_members(state, &run)? => {
                        suspended()
                    }
                    true if survey.witnesses.were_all_stopped() => stopped(),
                    true => lost(),
                    false => survey.report(&state.roster()),
                }
            }
            Stage::Suspended => suspended(),
            _ if run.is_lost => lost(),
            _ => stopped(),
        };
        // No member may have answered.
        Ok(Report { failovers: report.failovers.max(state.roster().failovers), ..report })
    }
}

pub(crate) fn stopped() -> Report {
    Report::new(GuestState::Stopped, &Roster::default(), None)
}

/// For a watcher that cannot even ask.
pub(crate) fn unknown(reason: &Error) -> Report {
    Report { detail: Some(reason.to_string()), ..Report::new(GuestState::Frozen, &Roster::default(), None) }
}

fn suspended() -> Report {
    let detail = "The guest is suspended. `spanvm resume` goes on with it.";
    Report { suspended: true, detail: Some(detail.into()), ..stopped() }
}

pub(crate) fn lost() -> Report {
    let detail =
        "The guest's nodes have died, and its memory is gone. `spanvm recover-disk` saves any --disk.";
    Report { lost: true, detail: Some(detail.into()), ..stopped() }
}

impl Survey {
    /// Asks about one guest, or about any.
    pub fn take(keys: &Keys, addresses: Vec<SocketAddr>, run: Option<RunId>) -> Self {
        let (mut survey, mut canvass) = (Self::default(), Canvass::new(keys, addresses));
        let mut deadline = Instant::now() + PATIENCE;
        while !(if survey.best.is_some() { canvass.has_heard_all_asked() } else { canvass.has_heard_all() }) {
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                survey.has_silence = true;
                break;
            };
            let Some(sighting) = canvass.poll(left) else { continue };
            match sighting.answer {
                Ok(node) => survey.handle_answer(sighting.address, node, run),
                Err(error) => survey.handle_failure(sighting.address, error),
            }
            if let Some(best) = &survey.best {
                // Only that node knows of a halt, or of output that waits.
                best.roster.member(best.roster.devices).map(|devices| canvass.ask(devices.address));
                // Only a node that hangs knows why it is silent.
                let awaited = best.awaited.iter().filter_map(|&node| best.roster.member(node));
                awaited.for_each(|member| _ = canvass.ask(member.address));
                deadline = deadline.min(Instant::now() + SECOND_OPINION);
            }
        }
        Self { asked: canvass.into_asked(), ..survey }
    }

    /// Adds the figures of the members that were not asked, in a cluster that is too large to be asked all at once.
    fn with_every_member(mut self, keys: &Keys) -> Self {
        let Some(best) = &self.best else { return self };
        let unasked = best.roster.members().map(|it| it.address).filter(|it| !self.asked.contains(it));
        for node in ask_each_once(keys, unasked.collect(), PATIENCE) {
            if node.guest(best.run).is_some() {
                self.usages.insert(node.member.id, node.usage);
            }
        }
        self
    }

    /// Asks about the guest in a state folder.
    pub fn of(state: &StateFolder, run: &Run) -> Result<Self, Error> {
        Self::take(&load_keys(&run.keys)?, state.addresses(run), Some(run.id)).understood_in(state, run)
    }

    /// On this machine a dead node can be told from one whose calls are refused.
    fn understood_in(mut self, state: &StateFolder, run: &Run) -> Result<Self, Error> {
        if run.is_local()
            && let Ok(live) = state.census()
        {
            self.refused.retain(|&address| live.iter().any(|node| node.address == address));
        }
        let roster = state.roster();
        let survey = self.understood(&roster)?;
        Ok(if run.stage == Stage::Started && !run.is_local() {
            survey.doubting(run.id, &roster)
        } else {
            survey
        })
    }

    /// Counts as silence the answers of new nodes that know nothing of a guest which has started.
    pub fn doubting(mut self, run: RunId, last_known: &Roster) -> Self {
        self.may_have_moved |= self.has_lost(run) && !self.witnesses.rule_out_a_move(last_known);
        self.is_shut_out |= self.may_have_moved;
        self.has_silence |= self.may_have_moved;
        self
    }

    /// A guest has not stopped just because this program is too old or too new to ask, or because someone other
    /// than its members answers at their addresses, or refuses the calls. It takes a [decisive](is_decisive) word.
    /// A node of another protocol that was no member is only silent.
    pub fn understood(mut self, last_known: &Roster) -> Result<Self, Error> {
        self.weigh_refusals(last_known);
        let may_be_member = |address| {
            last_known.assignments.is_empty() || last_known.members().any(|member| member.address == address)
        };
        match self.wrong_peers.iter().position(|it| it.1.is_another_build() && may_be_member(it.0)) {
            Some(at) if self.best.is_none() => {
                let (address, reason) = self.wrong_peers.swap_remove(at);
                Err(Error::Unreachable { address, reason })
            }
            _ => Ok(self),
        }
    }

    /// Counts as silence the refused calls and strange answers that may hide a guest.
    pub fn weigh_refusals(&mut self, last_known: &Roster) {
        let count_members = |addresses: &HashSet<SocketAddr>| match last_known.assignments.len() {
            0 => addresses.len(),
            _ => last_known.members().filter(|member| addresses.contains(&member.address)).count(),
        };
        let (answered, refused) = (count_members(&self.answered), count_members(&self.refused));
        self.is_shut_out = refused > 0 && !is_decisive(answered, last_known, answered + refused);
        self.has_silence |= self.is_shut_out
            || !self.wrong_peers.is_empty()
            || last_known.members().any(|member| self.redirected.contains(&member.address));
    }

    /// A cluster that does not share this key or this build has not said that it has no guest.
    pub fn of_this_cluster(mut self) -> Result<Self, Error> {
        if self.best.is_none()
            && let Some((address, reason)) = self.wrong_peers.pop()
        {
            return Err(Error::Unreachable { address, reason });
        }
        self.understood(&Roster::default())
    }

    /// Whether the guest has a client, if the node with the devices has answered.
    pub fn has_client(&self) -> Option<bool> {
        Some(self.usages.get(&self.best.as_ref()?.roster.devices)?.backlog?.has_client)
    }

    /// How much of the job's stdout and stderr no client has taken, if the node with the devices has answered.
    pub fn unread_bytes(&self) -> Option<u64> {
        Some(self.usages.get(&self.best.as_ref()?.roster.devices)?.backlog?.printed_bytes)
    }

    /// Whose the streams are, if the node with the devices has answered, and is not behind `view`.
    pub fn client_since(&self, view: ViewId) -> Option<ClientId> {
        self.client.filter(|&(said_in, _)| said_in >= view).map(|(_, client)| client)
    }

    /// Whether the guest waits for a shared file, and has no client to answer.
    pub fn awaits_files_in_vain(&self) -> bool {
        let backlog = || self.usages.get(&self.best.as_ref()?.roster.devices)?.backlog;
        backlog().is_some_and(|backlog| backlog.awaits_files && !backlog.has_client)
    }

    /// Whether the guest cannot go on until it gets a node or some room.
    pub fn awaits_room(&self) -> bool {
        self.usages.values().any(|usage| !usage.readings.room_awaited_for.is_zero())
    }

    /// Whether it has waited for that for so long that it is as good as frozen.
    pub fn is_stranded(&self) -> bool {
        self.usages.values().any(|usage| usage.readings.room_awaited_for > FROZEN)
    }

    /// Whether a node has answered as a member.
    pub fn has_heard(&self, node: NodeId) -> bool {
        self.usages.contains_key(&node)
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    pub fn may_have_members(&self) -> bool {
        self.is_loading || self.has_silence
    }

    /// Whether every member that was last known has answered, and none has the guest, whoever else is silent.
    pub fn have_all_left(&self, last_known: &Roster) -> bool {
        let mut members = last_known.members().peekable();
        let have_answered = members.peek().is_some() && members.all(|it| self.answered.contains(&it.address));
        have_answered && self.best.is_none() && !self.is_loading && self.has_silence
    }

    /// Whether no guest is to be found, although no node knows of this one's end.
    pub fn has_lost(&self, run: RunId) -> bool {
        self.best.is_none() && !self.may_have_members() && !self.has_seen_end_of(run)
    }

    pub fn has_seen_end_of(&self, run: RunId) -> bool {
        self.ended.contains(&run)
    }

    pub fn has_seen_loss_of(&self, run: RunId) -> bool {
        self.lost.contains(&run)
    }

    pub fn handle_answer(&mut self, address: SocketAddr, node: Description, run: Option<RunId>) {
        if node.member.address != address {
            self.redirected.push(address);
        } else {
            self.answered.insert(address);
        }
        self.ended.extend(node.ended);
        self.lost.extend(node.ended.filter(|_| node.was_lost));
        run.inspect(|&run| self.witnesses.handle_answer(&node, run));
        match node.activity {
            activity if run.is_some() && activity.run() != run => {}
            Activity::Member(status) => {
                match status.disk_stall(node.member.id) {
                    Some(stall) => self.stalls.insert(node.member.id, stall),
                    None => self.stalls.remove(&node.member.id),
                };
                if let Some(client) =
                    status.client.filter(|_| self.client_since(status.roster.view).is_none())
                {
                    self.client = Some((status.roster.view, client));
                }
                let best = self.best.as_ref().map(|best| authority(best, self.witness));
                if Some(authority(&status, node.member.id)) > best {
                    (self.best, self.witness) = (Some(status), node.member.id);
                }
                self.usages.insert(node.member.id, node.usage);
            }
            Activity::Loading(_) => self.is_loading = true,
            Activity::Idle => self.idle.push(node.member.address),
            Activity::Joining(_) => {}
        }
    }

    pub fn handle_refusal(&mut self, address: SocketAddr) {
        self.refused.insert(address);
    }

    fn handle_failure(&mut self, address: SocketAddr, error: CallError) {
        match &error {
            _ if error.is_nobody_there() => self.handle_refusal(address),
            CallError::Connect(ConnectionError::WrongKey | ConnectionError::WrongVersion { .. }) => {
                self.wrong_peers.push((address, error));
            }
            CallError::Refused(why) => (self.hung, self.has_silence) = (Some((address, why.clone())), true),
            _ => self.has_silence = true,
        }
    }

    fn report(mut self, last_known: &Roster) -> Report {
        let frozen = |detail: &str| Report {
            detail: Some(detail.into()),
            ..Report::new(GuestState::Frozen, last_known, None)
        };
        // A member of a view that has only just begun may have answered before it entered it.
        let is_member = last_known.member(self.witness).is_some();
        let mut report = match self.best.take() {
            Some(status) if status.roster.view >= last_known.view || is_member => self.report_of(status),
            Some(_) => {
                frozen("only nodes that are behind the times answer: check the members and the network")
            }
            None if self.is_loading => Report::new(GuestState::Booting, last_known, None),
            None if self.is_shut_out && self.refused.is_empty() => frozen(
                "new nodes answer, and know too little of the guest: it may have moved to others, and if not, `spanvm stop --force` ends the run",
            ),
            None if self.has_silence => {
                frozen("no member of a guest answers: check that the nodes run, and the network to them")
            }
            None => stopped(),
        };
        if let (GuestState::Frozen, Some((address, why))) = (report.state, self.hung) {
            let rest = report.detail.unwrap_or_default();
            report.detail =
                Some(format!("The node at {address} is alive, but {why}. Do not restart it. {rest}"));
        }
        report
    }

    fn report_of(&self, status: GuestStatus) -> Report {
        let readings = &self.usages[&self.witness].readings;
        // Only a replica knows of its own stall. While it lasts, the guest cannot do without both others.
        // Whether it survives a loss at all is for the log to say, as it does for the gate.
        let stall = status.roster.replicas.iter().find_map(|replica| self.stalls.get(&replica.node));
        let state = if status.awaits_a_node() { GuestState::Frozen } else { status.state };
        let mut report = Report {
            run: Some(status.run.to_string()),
            protected: status.protected && stall.is_none(),
            survives: if stall.is_none() { status.survives } else { status.survives.min(1) },
            durable: status.durability.as_ref().is_some_and(|logs| !logs.has_lapsed),
            redo_log_bytes: status.durability.as_ref().map(|logs| logs.most_bytes),
            repair: Repair::of(readings),
            epoch: status.epoch,
            checkpoint_age_seconds: readings.checkpoint_age.map(|age| age.as_secs_f64()),
            failovers: status.failovers,
            detail: stall.filter(|_| state != GuestState::Frozen).cloned().or(status.detail),
            history: with_rollback(status.history, status.rollback),
            ..Report::new(state, &status.roster, status.leader)
        };
        if let Some(backlog) = self.usages.get(&status.roster.devices).and_then(|usage| usage.backlog) {
            report.note_backlog(backlog);
        }
        for node in &mut report.nodes {
            node.vcpus_now = readings.placement.get(node.id) as usize;
            node.dials = self.usages.get(&node.id).map(Into::into);
        }
        report
    }
}

/// The last rollback goes after the news of its own view, which later views may have followed.
fn with_rollback(mut history: Vec<String>, rollback: Option<Rollback>) -> Vec<String> {
    if let Some(rollback) = rollback {
        let own_view = format!("view {}:", rollback.view);
        let last = history.iter().rposition(|line| line.starts_with(&own_view));
        history.insert(last.map_or(history.len(), |last| last + 1), rollback.to_string());
    }
    history
}

/// Within a view, only the node with the devices knows of a halt, and the leader knows most of the rest. A node that
/// is being lost says that the guest is frozen, so that is believed only when every answer says so.
fn authority(status: &GuestStatus, witness: NodeId) -> impl Ord + use<> {
    let (has_halted, is_frozen) = (status.state == GuestState::Stopped, status.state == GuestState::Frozen);
    (status.roster.view, has_halted, !is_frozen, status.epoch, status.leader == Some(witness))
}

#[cfg(test)]
mod tests {
    use spanvm_control::Assignment;
    use spanvm_membership::Member;
    use spanvm_units::{Epoch, ViewId};

    use super::*;

    fn member(id: u32) -> Member {
        Member {
            id: NodeId(id),
            address: ([127, 0, 0, 1], id as u16).into(),
            pid: id,
            budget_pages: 1,
            spill_pages: u32::MAX,
            file_system: 0,
        }
    }

    fn roster(view: u32, members: &[u32]) -> Roster {
        let assignments =
            members.iter().map(|&id| Assignment { member: member(id), vcpus: 1, is_hub: false });
        Roster { view: ViewId(view), assignments: assignments.collect(), ..Roster::default() }
    }

    /// What is reported when these nodes answer from the first view, which node 1 leads.
    fn verdict(answers: &[(u32, GuestState)], last_known: &Roster) -> GuestState {
        let mut survey = Survey::default();
        for &(id, state) in answers {
            let status = GuestStatus {
                awaited: Vec::new(),
                abandoned: None,
                outlivable: None,
                run: RunId(1),
                shape: spanvm_membership::Shape::new(1, 1, 3, true),
                state,
                protected: false,
                survives: 0,
                epoch: Epoch(1),
                leader: Some(NodeId(1)),
                roster: roster(1, &[1, 2, 3]),
                failovers: 0,
                history: Vec::new(),
                rollback: None,
                detail: None,
                disks: Default::default(),
                suspension: Default::default(),
                spent_through: None,
                has_unspent_snapshot: false,
                durability: None,
                confirmed: Default::default(),
                client: None,
            };
            let (member, activity) = (member(id), Activity::Member(status));
            let node = Description {
                member,
                activity,
                settings: Default::default(),
                ended: None,
                was_lost: false,
                past: Vec::new(),
                stopped: Vec::new(),
                is_stopping: false,
                lacks_files: false,
                is_resigned: false,
                usage: Usage::default(),
            };
            survey.handle_answer(member.address, node, None);
        }
        survey.report(last_known).state
    }

    #[test]
    fn guest_is_not_frozen_because_its_client_has_seen_the_next_view_first() {
        let next = roster(2, &[2, 3]);
        assert_eq!(verdict(&[(2, GuestState::Recovering)], &next), GuestState::Recovering);
        assert_eq!(verdict(&[(1, GuestState::Running)], &next), GuestState::Frozen);
    }

    #[test]
    fn another_protocol_is_an_error_at_a_member_and_silence_elsewhere() {
        let ask = |others: &[u32], last_known: &Roster| {
            let mut survey = Survey::default();
            for &id in others {
                let error = ConnectionError::WrongVersion { ours: 2, theirs: 1 };
                survey.handle_failure(member(id).address, CallError::Connect(error));
            }
            survey.understood(last_known)
        };
        let members = roster(2, &[1, 2, 3]);
        assert!(ask(&[4], &members).is_ok_and(|survey| survey.has_silence));
        assert!(ask(&[3, 4], &members).is_err() && ask(&[4, 3], &members).is_err());
        assert!(ask(&[4], &Roster::default()).is_err());
    }

    #[test]
    fn guest_is_not_frozen_because_a_leader_that_is_cut_off_says_so() {
        let (first, cut_off) = (roster(1, &[1, 2, 3]), (1, GuestState::Frozen));
        assert_eq!(verdict(&[cut_off, (2, GuestState::Recovering)], &first), GuestState::Recovering);
        assert_eq!(verdict(&[cut_off, (2, GuestState::Frozen)], &first), GuestState::Frozen);
    }
}
