//! What a node is doing. It goes from idle to a guest once, by a client's loading or resuming it, or by joining.

use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;
use spanvm_control::folder::{NodeFolder, save_json};
use spanvm_control::{Activity, Backlog, Description, GuestSettings, Usage};
use spanvm_disk::{RunId, Whereabouts};
use spanvm_membership::{Departure, Member};
use spanvm_transport::{Keys, Transport};

use crate::farewell::Farewell;
use crate::guest::{Guest, Origin, Setup};
use crate::past::Past;
use crate::process::{NodeError, NodeOptions};
use crate::spill_room::sharers;
use crate::switch::Switch;
use crate::{account, requests};

pub(crate) struct Node {
    pub me: Member,
    place: Whereabouts,
    pub keys: Keys,
    pub options: NodeOptions,
    /// Counts sessions. Only the last one goes on.
    pub sessions: AtomicU64,
    /// How many sessions have not ended.
    pub open_sessions: AtomicU64,
    /// The guest's output that waits here, while this node runs the devices.
    pub backlog: Mutex<Option<Backlog>>,
    pub switch: Switch,
    pub farewell: Farewell,
    pub past: Past,
    /// The least room with which it asks for a replica: what the job's inputs need, and more than it was passed over with.
    pub room_for_replica: AtomicU64,
    /// Held while the share in the folder is written or spent.
    pub share: Mutex<()>,
    transport: Arc<Transport>,
    state: Mutex<State>,
    partings: Sender<Parting>,
}

struct State {
    phase: Phase,
    settings: GuestSettings,
    /// The last guest that this node was told is over, in this life or an earlier one, and whether it was lost.
    ended: Option<(RunId, bool)>,
}

#[derive(Clone)]
enum Phase {
    Idle,
    Reserved(RunId),
    Guest(RunId, Arc<Guest>),
}

/// Why this life of the node ends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Parting {
    #[error("the guest has ended")]
    GuestEnded,
    #[error("the guest is suspended")]
    Suspended,
    #[error("it has no part in resuming the guest")]
    NotResumed,
    #[error("{0}")]
    Dropped(Departure),
    #[error("the guest that it asked to join is out of reach")]
    NobodyToJoin,
    #[error("its guest cannot go on, since other processes have taken the places of its members")]
    Deserted,
    #[error("it was told to stop")]
    Terminated,
    #[error("{0}")]
    Failed(NodeError),
}

impl Node {
    /// Starts to serve clients, idle.
    pub fn start(
        me: Member,
        options: NodeOptions,
        settings: GuestSettings,
        keys: Keys,
        listener: TcpListener,
        partings: Sender<Parting>,
    ) -> io::Result<Arc<Self>> {
        let slot = Arc::new(OnceLock::<Arc<Self>>::new());
        let server = slot.clone();
        let transport =
            Transport::new(me.id, listener, &keys, move |client| requests::serve(server.wait(), client))?
                .with_added_round_trip(options.added_round_trip);
        let folder = NodeFolder(options.state.clone());
        let state = Mutex::new(State { phase: Phase::Idle, settings, ended: folder.load_ended() });
        let (transport, sessions) = (Arc::new(transport), AtomicU64::new(0));
        let node = Self {
            me,
            past: Past::of(&folder),
            place: Whereabouts::of(&folder.0),
            keys,
            options,
            sessions,
            open_sessions: 0.into(),
            backlog: None.into(),
            switch: Switch::default(),
            farewell: Farewell::default(),
            room_for_replica: 0.into(),
            share: Mutex::default(),
            transport,
            state,
            partings,
        };
        Ok(slot.get_or_init(|| Arc::new(node)).clone())
    }

    pub fn folder(&self) -> NodeFolder {
        NodeFolder(self.place.path())
    }

    /// Sets an idle node aside for a guest that has not ended, and says whether it could.
    pub fn reserve(&self, run: RunId) -> bool {
        let mut state = self.state.lock();
        let has_ended = state.ended.is_some_and(|(ended, _)| ended == run);
        let is_free = matches!(state.phase, Phase::Idle) && !has_ended && !self.farewell.is_told();
        if is_free {
            state.phase = Phase::Reserved(run);
        }
        is_free
    }

    /// Undoes [`Node::reserve`].
    pub fn release(&self) {
        self.state.lock().phase = Phase::Idle;
    }

    /// Starts the guest that the node is reserved for.
    pub fn start_guest(&self, run: RunId, origin: Origin, settings: GuestSettings) {
        let proposed = std::mem::replace(&mut self.state.lock().settings, settings);
        if (GuestSettings { durable: settings.durable, ..proposed }) != settings {
            tracing::warn!(
                "this node takes the guest's settings in place of its environment's: {settings:?}"
            );
        }
        let (transport, routes) = (self.transport.clone(), self.options.routes.clone());
        let (folder, is_pinned) = (self.folder().0, !self.options.cores.is_empty());
        let me = if let Origin::Join(contacts) = &origin { self.among(contacts) } else { self.me };
        let spill_room = self.options.spill_room(self.place.clone(), me.budget_pages);
        match Guest::start(
            Setup { me, run, transport, folder, routes, is_pinned, settings, spill_room },
            origin,
        ) {
            Ok(guest) => self.state.lock().phase = Phase::Guest(run, guest),
            Err(error) => self.part(Parting::Failed(NodeError::Host("make room for the guest", error))),
        }
    }

    /// This node, with the room that its folder would have now beside those of some members.
    pub fn among<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> Member {
        let room = self.options.spill_room(self.place.clone(), self.me.budget_pages);
        Member { spill_pages: room.pages(0, 0, sharers(&self.me, members)), ..self.me }
    }

    /// Notes that a guest is over, and says whether this node has a part in it.
    pub fn handle_end_of(&self, run: RunId, is_lost: bool) -> bool {
        let mut state = self.state.lock();
        let ended = state.ended.insert((run, is_lost));
        let note_stop = |()| self.past.note_stopped(&self.folder(), run, !is_lost);
        if let Err(error) = save_json(&self.folder().ended(), ended).and_then(note_stop) {
            tracing::warn!("cannot note the end of run {run}: {error}");
        }
        let is_ours = matches!(state.phase, Phase::Reserved(ours) | Phase::Guest(ours, _) if ours == run);
        if is_ours {
            let _ = fs::remove_file(self.folder().peers());
        }
        is_ours
    }

    /// Has the main thread end this life.
    pub fn part(&self, parting: Parting) {
        // If nobody listens, it is ending already.
        let _ = self.partings.send(parting);
    }

    pub fn guest(&self) -> Option<(RunId, Arc<Guest>)> {
        match &self.state.lock().phase {
            Phase::Guest(run, guest) => Some((*run, guest.clone())),
            Phase::Idle | Phase::Reserved(_) => None,
        }
    }

    /// Whether the guest's present view has this node keep a copy of its disks.
    pub fn is_replica(&self) -> bool {
        let view = self.guest().and_then(|(_, guest)| guest.view());
        view.is_some_and(|view| view.replicas.iter().any(|replica| replica.node == self.me.id))
    }

    pub fn has_session(&self) -> bool {
        self.open_sessions.load(Ordering::Relaxed) > 0
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Idle)
    }

    pub fn describe(&self) -> Description {
        let (phase, settings, ended) = {
            let state = self.state.lock();
            (state.phase.clone(), state.settings, state.ended)
        };
        let (activity, guest) = match phase {
            Phase::Idle => (Activity::Idle, None),
            Phase::Reserved(run) => (Activity::Loading(run), None),
            Phase::Guest(run, guest) => {
                (account::status(run, &guest).map_or(Activity::Joining(run), Activity::Member), Some(guest))
            }
        };
        let usage =
            Usage { backlog: *self.backlog.lock(), ..account::usage(guest.as_deref(), &self.options.build) };
        let (past, is_resigned) = (self.past.guests.clone(), self.farewell.is_resigned());
        let (ended, was_lost) = (ended.map(|(run, _)| run), matches!(ended, Some((_, true))));
        let (stopped, is_stopping) = (self.past.stopped.clone(), self.farewell.is_told());
        Description {
            member: self.me,
            activity,
            settings,
            ended,
            was_lost,
            past,
            stopped,
            is_stopping,
            lacks_files: guest.is_some_and(|guest| guest.disks().lacks_files()),
            is_resigned,
            usage,
        }
    }

    /// Where to dial to reach a peer.
    pub fn route_to(&self, peer: SocketAddr) -> SocketAddr {
        self.options.routes.get(&peer).copied().unwrap_or(peer)
    }
}
