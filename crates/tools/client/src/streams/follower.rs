//! Following the devices from node to node.
//!
//! The follower believes the newest view that any node has shown it, and never an older one again. It leaves a
//! node that is silent for a second. A node that is cut off from its peers is not silent, so whenever the guest
//! is not running, the follower also asks the others whether there is a newer view.
//!
//! A cluster's guest that comes back from its redo logs is followed as after a failover, so the streams and the ports stay open.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spanvm_board::Halt;
use spanvm_control::folder::NodeFolder;
use spanvm_control::{Description, Downstream, GuestState, GuestStatus, Request, Roster};
use spanvm_forward::Forwarder;
use spanvm_membership::{Member, Suspension};
use spanvm_transport::Keys;
use spanvm_units::Epoch;

use super::carrier::Sinks;
use super::narrator::Narrator;
use super::notice::Notice;
use super::session::{Outbound, Session};
use crate::cluster::canvass::{Canvass, Sighting};
use crate::cluster::loss::{Inquest, Witnesses};
use crate::cluster::replicas::mark_departed;
use crate::cluster::saved::Snapshot;
use crate::cluster::snapshot::Spending;
use crate::cluster::tenure::Tenure;
use crate::folder::events::Chronicle;
use crate::folder::generation::Recorder;
use crate::folder::shown::Shown;
use crate::host::keys::load_keys;
use crate::host::waiting::{Stopwatch, Wait};
use crate::record::run::Run;
use crate::{Error, StateFolder, say};

const SILENCE: Duration = Duration::from_secs(1);
/// On a host so busy that no session can even be opened in a second, patience grows as far as this.
const MAX_SILENCE: Duration = Duration::from_secs(8);

/// How long a new guest may be frozen before its first commit. Nothing has left it yet, so giving up loses nothing.
const CLUSTER_START_PATIENCE: Duration = Duration::from_secs(30);
/// A thousand local nodes that start at once are slow to meet.
const LOCAL_START_PATIENCE: Duration = Duration::from_secs(300);

/// The forwarded ports, if there are any, until the client closes them.
pub(crate) type Ports = Arc<Mutex<Option<Forwarder>>>;

pub(crate) struct Follower {
    state: StateFolder,
    run: Run,
    keys: Keys,
    tenure: Arc<Tenure>,
    spending: Spending,
    generations: Recorder,
    /// There until the first commit of a guest that this client has switched on. It counts from the last sign of health.
    start: Option<Stopwatch>,
    /// The newest view.
    roster: Roster,
    patience: Duration,
    /// There while the guest is not known to be running.
    canvass: Option<Canvass>,
    /// Addresses of the newest view's members at which another node now answers.
    replaced: HashSet<SocketAddr>,
    inquest: Inquest,
    witnesses: Witnesses,
    narrator: Narrator,
    chronicle: Chronicle,
    outbound: Outbound,
    sinks: Sinks,
    ports: Ports,
}

impl Follower {
    pub fn new(
        state: StateFolder,
        run: Run,
        tenure: Arc<Tenure>,
        outbound: Outbound,
        sinks: Sinks,
        ports: Ports,
    ) -> Result<Self, Error> {
        Ok(Self {
            keys: load_keys(&run.keys)?,
            start: tenure.has_begun().then(Stopwatch::start),
            tenure,
            spending: Spending::default(),
            generations: Recorder::start(&state, &run),
            roster: Roster::default(),
            patience: SILENCE,
            canvass: None,
            replaced: HashSet::new(),
            inquest: Inquest::default(),
            witnesses: Witnesses::default(),
            narrator: Narrator::new(&state),
            chronicle: Chronicle::resume(&state),
            state,
            run,
            outbound,
            sinks,
            ports,
        })
    }

    /// Carries the guest's traffic until it has halted and all its output has been passed on.
    pub fn follow(mut self) -> Result<Halt, Error> {
        let mut outcome = self.carry();
        while outcome.as_ref().is_err_and(may_be_in_folders) && self.may_come_back() {
            (self.canvass, self.replaced, self.inquest, self.witnesses) = Default::default();
            outcome = self.carry();
        }
        let is_saved = match &outcome {
            Err(error) if may_be_in_folders(error) => {
                Snapshot::exists(&self.state, &self.run, error.means_nodes_are_lost())?
            }
            outcome => matches!(outcome, Err(Error::Suspended(_))),
        };
        if !is_saved {
            return outcome;
        }
        self.outbound.streams.handle_suspension();
        self.sinks.drain();
        if Shown::exists(&self.state)
            && Snapshot::find(&self.state, &self.run).is_ok_and(|it| !it.was_suspended)
        {
            say("the guest has lost its nodes, and their redo logs have it");
        }
        Err(Error::Suspended(self.state.path().to_owned()))
    }

    /// Has the guest resumed, if it has lost its nodes and their logs allow that. Local nodes come back only when the user says so.
    fn may_come_back(&mut self) -> bool {
        if self.run.is_local() {
            return false;
        }
        match Snapshot::find(&self.state, &self.run) {
            Ok(snapshot) if !snapshot.was_suspended => {
                let (sender, answer) = mpsc::channel();
                self.outbound.notifier.send(Notice::NodesBack(sender));
                answer.recv().unwrap_or(false)
            }
            Err(error @ Error::Logs { has_silence: true, .. }) => {
                self.narrator.tell_once(&error.to_string());
                std::thread::sleep(SILENCE);
                true
            }
            Err(error @ Error::Logs { .. }) => {
                say(error);
                false
            }
            _ => false,
        }
    }

    fn carry(&mut self) -> Result<Halt, Error> {
        self.roster = self.state.roster();
        let mut wait = Wait::begin();
        loop {
            let Some(&Member { address: devices, .. }) = self.roster.member(self.roster.devices) else {
                // The folder has lost its view.
                self.find_devices()?;
                continue;
            };
            let attach = Request::Attach {
                run: self.run.id,
                view: self.roster.view,
                wanted: self.sinks.wanted(),
                client: self.tenure.client,
                claims: !self.tenure.has_begun(),
            };
            let began = Instant::now();
            match Session::open(devices, &self.keys, self.patience, &attach, &self.outbound) {
                Ok(session) => {
                    if let Some(halt) = self.attend(session)? {
                        self.sinks.drain();
                        return Ok(halt);
                    }
                    (self.patience, wait) = (SILENCE, Wait::begin());
                }
                Err(error) => {
                    wait.explain(format_args!("for a session with the node at {devices} ({error}); SIGHUP detaches, and SIGTERM ends the guest"));
                    if began.elapsed() >= self.patience {
                        self.patience = MAX_SILENCE.min(self.patience * 2)
                    }
                }
            }
            self.find_devices()?;
        }
    }

    /// Returns `None` when the session is of no more use.
    fn attend(&mut self, mut session: Session) -> Result<Option<Halt>, Error> {
        let view = self.roster.view;
        self.ports.lock().iter().for_each(Forwarder::handle_new_session);
        while self.roster.view == view {
            match session.receive() {
                Ok(Downstream::Progress(progress)) => {
                    self.tenure.begin();
                    session.handle_progress(progress)
                }
                Ok(Downstream::Output { stream, offset, bytes }) => {
                    self.start = None;
                    self.sinks.handle_output(stream, offset, bytes)?
                }
                Ok(Downstream::Frame(frame)) => {
                    self.start = None;
                    self.ports.lock().iter().for_each(|to| to.handle_frame(&frame))
                }
                Ok(Downstream::FsRequest(request)) => session.handle_fs_request(request),
                Ok(Downstream::Status(status)) => self.handle_heartbeat(&status)?,
                Ok(Downstream::Halted(halt)) => return Ok(Some(halt)),
                Ok(Downstream::Displaced) if self.tenure.has_begun() => return Err(Error::Displaced),
                Ok(Downstream::Displaced) | Err(_) => break,
            }
        }
        Ok(None)
    }

    fn handle_heartbeat(&mut self, status: &GuestStatus) -> Result<(), Error> {
        self.learn_view(status)?;
        self.tell(status);
        if matches!(status.state, GuestState::Running | GuestState::Booting) {
            self.outbound.streams.handle_guest_running();
            self.start.iter_mut().for_each(|start| *start = Stopwatch::start());
            self.canvass = None;
            self.inquest = Inquest::default();
            return Ok(());
        }
        while let Some(sighting) = self.canvass().poll(Duration::ZERO) {
            self.handle_sighting(sighting)?;
        }
        Ok(())
    }

    /// Before the first commit no member can be evicted, so a guest that has lost one would wait for ever.
    fn check_start(&mut self, status: &GuestStatus) -> Result<(), Error> {
        self.start.take_if(|_| status.epoch > Epoch(0) || !status.roster.protect);
        let patience = if self.run.is_local() { LOCAL_START_PATIENCE } else { CLUSTER_START_PATIENCE };
        match self
            .start
            .as_mut()
            .is_some_and(|start| start.read() > patience && status.state == GuestState::Frozen)
        {
            true => {
                Err(Error::CalledOff("a node was lost or cut off before the guest's first commit".into()))
            }
            false => Ok(()),
        }
    }

    fn tell(&mut self, status: &GuestStatus) {
        self.narrator.handle_status(status);
        self.chronicle.handle_status(&self.state, status);
    }

    /// Waits until the node that runs the devices in the newest view says so itself.
    fn find_devices(&mut self) -> Result<(), Error> {
        let began = Instant::now();
        while !self.outbound.streams.is_suspended() {
            let sighting = self.canvass().poll(SILENCE);
            match sighting.map(|sighting| self.handle_sighting(sighting)).transpose()?.flatten() {
                Some(node) if node.member.id == self.roster.devices => return Ok(()),
                Some(node) => node.guest(self.run.id).into_iter().for_each(|status| self.tell(status)),
                None => self.narrator.handle_silence(began),
            }
        }
        Err(Error::Suspended(self.state.path().to_owned()))
    }

    /// Returns the node's description if it is in the newest view.
    fn handle_sighting(
        &mut self,
        Sighting { address, answer }: Sighting,
    ) -> Result<Option<Description>, Error> {
        let Ok(node) = answer.inspect_err(|error| self.narrator.handle_refusal(address, error)) else {
            return Ok(None);
        };
        if let Some(status) = node.guest(self.run.id) {
            self.learn_view(status)?;
            // A node that was cut off may still tell of a suspension that the guest has been resumed from.
            if status.suspension == Suspension::Done && status.roster.view == self.roster.view {
                return Err(Error::Suspended(self.state.path().to_owned()));
            }
        }
        if node.ended == Some(self.run.id) {
            return Err(Error::StoppedElsewhere);
        }
        self.witnesses.handle_answer(&node, self.run.id);
        if let Err(loss) = self.check_for_replacement(&node).and_then(|()| self.check_for_loss(&node)) {
            let is_proven = self.run.is_local() || self.witnesses.rule_out_a_move(&self.roster);
            let loss = if self.witnesses.were_all_stopped() { Error::StoppedElsewhere } else { loss };
            return Err(if is_proven { loss } else { Error::InDoubt(self.state.path().to_owned()) });
        }
        let is_current = node.guest(self.run.id).is_some_and(|status| status.roster.view == self.roster.view);
        Ok(is_current.then_some(node))
    }

    fn learn_view(&mut self, status: &GuestStatus) -> Result<(), Error> {
        self.spending.handle_status(&self.state, status)?;
        self.check_start(status)?;
        if status.roster.view > self.roster.view {
            let before = std::mem::replace(&mut self.roster, status.roster.clone());
            self.patience = SILENCE;
            self.replaced.clear();
            self.inquest = Inquest::default();
            self.state.save_roster(&self.roster)?;
            mark_departed(&self.state, &self.run, &before, &self.roster);
            self.canvass.iter_mut().for_each(|canvass| canvass.learn(&self.roster));
        } else if status.roster.view == self.roster.view
            && status.roster.replicas.len() < self.roster.replicas.len()
        {
            // It exposes a copy that was given up. The disk that has filled may be this one too, which must not end the client.
            self.roster.replicas.clone_from(&status.roster.replicas);
            self.state.save_roster(&self.roster).ok();
        }
        self.generations.handle_status(status);
        Ok(())
    }

    /// A member may be silent for any time and come back, but not once a new process has its address.
    ///
    /// Only the address that a node gives as its own counts, since the network can lead any call to any node.
    fn check_for_replacement(&mut self, node: &Description) -> Result<(), Error> {
        let address = node.member.address;
        let earlier =
            self.roster.members().find(|member| member.address == address && member.id != node.member.id);
        match earlier {
            Some(member) if !self.roster.protect => return Err(Error::Unprotected(member.id)),
            // One that is with the guest again will show the view that it joined.
            Some(_) if node.activity.run() != Some(self.run.id) => _ = self.replaced.insert(address),
            _ => _ = self.replaced.remove(&address),
        }
        let are_all_lost = !self.replaced.is_empty() && self.replaced.len() == self.roster.assignments.len();
        if are_all_lost { Err(Error::AllNodesLost) } else { Ok(()) }
    }

    fn check_for_loss(&mut self, node: &Description) -> Result<(), Error> {
        if node.guest(self.run.id).is_some_and(|status| !status.awaited.is_empty()) && self.run.is_local() {
            let known: Vec<_> = self.state.nodes().iter().filter_map(NodeFolder::last_member).collect();
            // A folder that cannot be read says nothing about its nodes.
            let live = self.state.census().unwrap_or(known.clone());
            known.iter().filter(|it| !live.contains(it)).for_each(|dead| self.inquest.handle_death(dead.id));
        }
        self.inquest.handle_answer(node, self.run.id, &self.roster);
        self.inquest.verdict(&self.roster, &self.witnesses).map_or(Ok(()), |dead| Err(Error::Lost(dead)))
    }

    fn canvass(&mut self) -> &mut Canvass {
        self.canvass.get_or_insert_with(|| Canvass::new(&self.keys, self.state.addresses(&self.run)))
    }
}

fn may_be_in_folders(error: &Error) -> bool {
    error.means_nodes_are_lost() || matches!(error, Error::InDoubt(_))
}
