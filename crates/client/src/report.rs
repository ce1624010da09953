//! `spanvm status`: what the guest is doing, according to the nodes that know best.
//!
//! It is asked for most when nodes are silent, so it never waits for all of them.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::Serialize;
use spanvm_control::{Activity, CallError, GuestState, GuestStatus, Roster, Seat};
use spanvm_disk::RunId;
use spanvm_transport::{ConnectionError, Keys};
use spanvm_units::{Epoch, NodeId, ViewId};

use crate::scout::Scout;
use crate::state::Stage;
use crate::{Error, StateFolder, load_keys};

/// How long the first answer waits for better ones.
const SECOND_OPINION: Duration = Duration::from_millis(300);
const PATIENCE: Duration = Duration::from_secs(3);

/// The state of a guest. Its JSON form is part of the interface.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What it is doing.
    pub state: GuestState,
    /// Whether it would survive the loss of any one node.
    pub protected: bool,
    /// The current view.
    pub view: ViewId,
    /// The last commit.
    pub epoch: Epoch,
    /// What is wrong, and what the operator can do.
    pub detail: Option<String>,
    /// What has happened to it, oldest first.
    pub history: Vec<String>,
    /// The members of the current view.
    pub nodes: Vec<NodeReport>,
}

/// One member in a [`Report`].
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// Its identity.
    pub id: NodeId,
    /// Its process id on its own server.
    pub pid: u32,
    /// Where it listens.
    pub address: SocketAddr,
    /// How many vCPUs it runs.
    pub vcpus: usize,
    /// Any of `leader`, `devices` and `disk`.
    pub roles: Vec<&'static str>,
}

/// What came of asking around.
#[derive(Default)]
pub(crate) struct Survey {
    /// The account of the member that knows best.
    pub best: Option<GuestStatus>,
    is_loading: bool,
    /// Whether some node may be a member, but did not say.
    has_silence: bool,
    wrong_peer: Option<(SocketAddr, CallError)>,
}

/// The state of the guest in a state folder.
pub fn status(state: &StateFolder) -> Result<Report, Error> {
    let run = state.run()?;
    let without_members = |state| Report::of(state, &Roster::default(), None);
    match run.stage {
        Stage::Loading if state.has_client() => Ok(Report::of(GuestState::Booting, &state.roster(), None)),
        Stage::Started => {
            let survey = Survey::take(&load_keys(&run.keys)?, state.addresses(&run), Some(run.id));
            Ok(survey.report(&state.roster()))
        }
        _ => Ok(without_members(GuestState::Stopped)),
    }
}

/// The state of whatever guest some nodes run.
pub fn status_of_cluster(addresses: Vec<SocketAddr>, keys: &Path) -> Result<Report, Error> {
    match Survey::take(&load_keys(keys)?, addresses, None) {
        Survey { best: None, wrong_peer: Some((address, reason)), .. } => {
            Err(Error::Unreachable { address, reason })
        }
        survey => Ok(survey.report(&Roster::default())),
    }
}

impl Survey {
    /// Asks about one guest, or about any.
    pub fn take(keys: &Keys, addresses: Vec<SocketAddr>, run: Option<RunId>) -> Self {
        let (mut survey, mut scout) = (Self::default(), Scout::new(keys, addresses));
        let mut deadline = Instant::now() + PATIENCE;
        let mut best_rank = None;
        while !(if survey.best.is_some() { scout.has_heard_all_asked() } else { scout.has_heard_all() }) {
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                survey.has_silence = true;
                break;
            };
            let Some(sighting) = scout.poll(left) else { continue };
            match sighting.answer {
                Ok(node) if run.is_some() && node.activity.run() != run => {}
                Ok(node) => match node.activity {
                    Activity::Member(status) => {
                        let rank = Some(authority(&status, node.member.id));
                        if rank > best_rank {
                            (best_rank, survey.best) = (rank, Some(status));
                        }
                        deadline = deadline.min(Instant::now() + SECOND_OPINION);
                    }
                    Activity::Loading(_) => survey.is_loading = true,
                    Activity::Idle | Activity::Joining(_) => {}
                },
                Err(error) => survey.handle_failure(sighting.address, error),
            }
        }
        survey
    }

    pub fn may_have_members(&self) -> bool {
        self.is_loading || self.has_silence
    }

    fn handle_failure(&mut self, address: SocketAddr, error: CallError) {
        match &error {
            _ if error.is_nobody_there() => {}
            CallError::Connect(ConnectionError::WrongKey | ConnectionError::WrongVersion { .. }) => {
                self.wrong_peer = Some((address, error));
            }
            _ => self.has_silence = true,
        }
    }

    fn report(self, last_known: &Roster) -> Report {
        let frozen = |detail: &str| Report {
            detail: Some(detail.into()),
            ..Report::of(GuestState::Frozen, last_known, None)
        };
        match self.best {
            Some(status) if status.roster.view >= last_known.view => Report {
                protected: status.protected,
                epoch: status.epoch,
                detail: status.detail,
                history: status
                    .history
                    .into_iter()
                    .chain(status.rollback.map(|last| last.to_string()))
                    .collect(),
                ..Report::of(status.state, &status.roster, status.leader)
            },
            Some(_) => {
                frozen("only nodes that are behind the times answer: check the members and the network")
            }
            None if self.is_loading => Report::of(GuestState::Booting, last_known, None),
            None if self.has_silence => {
                frozen("no node answers: check that they run, and the network to them")
            }
            None => Report::of(GuestState::Stopped, &Roster::default(), None),
        }
    }
}

/// Within a view, only the node with the devices knows of a halt, and the leader knows most of the rest.
fn authority(status: &GuestStatus, witness: NodeId) -> impl Ord + use<> {
    (status.roster.view, status.state == GuestState::Stopped, status.epoch, status.leader == Some(witness))
}

impl Report {
    fn of(state: GuestState, roster: &Roster, leader: Option<NodeId>) -> Self {
        let node = |&Seat { member, vcpus }| {
            let roles = [
                ("leader", leader == Some(member.id)),
                ("devices", roster.devices == member.id),
                ("disk", roster.replicas.iter().any(|replica| replica.node == member.id)),
            ];
            let roles = roles.into_iter().filter_map(|(role, has)| has.then_some(role)).collect();
            NodeReport { id: member.id, pid: member.pid, address: member.address, vcpus, roles }
        };
        let nodes = roster.seats.iter().map(node).collect();
        Self {
            state,
            protected: false,
            view: roster.view,
            epoch: Epoch(0),
            detail: None,
            history: vec![],
            nodes,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.nodes.is_empty() {
            writeln!(f, "{}", self.state)?;
        } else {
            let protection = if self.protected { "protected" } else { "not protected" };
            writeln!(f, "{}, {protection}, view {}, epoch {}", self.state, self.view, self.epoch)?;
        }
        self.detail.iter().try_for_each(|detail| writeln!(f, "{detail}"))?;
        if !self.nodes.is_empty() {
            writeln!(f, "\n{:>10}  {:>8}  {:<21}  {:>5}  roles", "node", "pid", "address", "vCPUs")?;
        }
        for NodeReport { id, pid, address, vcpus, roles } in &self.nodes {
            writeln!(f, "{id:>10}  {pid:>8}  {address:<21}  {vcpus:>5}  {}", roles.join(", "))?;
        }
        if !self.history.is_empty() {
            writeln!(f, "\n{}", self.history.join("\n"))?;
        }
        Ok(())
    }
}
