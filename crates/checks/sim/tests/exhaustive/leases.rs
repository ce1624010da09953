//! Three nodes lease, read and write one extent, whose home is one of them. The simulator cannot recall a lease in the middle of a slice.

use std::collections::{BTreeMap, VecDeque};

use spanvm_coherence::{Extent, LeaseAction, LeaseMessage, LeaseUse, Leases};
use spanvm_units::{Access, NodeId, PageNumber, VcpuId};

use crate::search::{Flaw, Model, require, search};

const EXTENT: Extent = Extent { first: PageNumber(0), home: NodeId(0) };
const ACCESSES: [Access; 2] = [Access::Read, Access::Write];

#[derive(Clone, Hash)]
struct State {
    leases: [Leases; 3],
    /// What each node remembers: the least request that need not ask its leases.
    settled: [Option<Access>; 3],
    /// A vCPU requests the page that has its number.
    vcpus: Vec<Vcpu>,
    lanes: BTreeMap<(usize, usize), VecDeque<Message>>,
    /// For each node, its request for a lease that has come to the home and waits there, while later messages pass it.
    waiting: [Option<LeaseMessage>; 3],
    /// How often a lease may still be asked for.
    asks_left: u8,
    /// Whether a draft has been written.
    has_draft: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Vcpu {
    Ready,
    Asking,
    /// It takes the extent for blank, or for what its own node has written.
    Using(Access),
    Requesting(Access),
    Holding(Access),
}

#[derive(Clone, Copy, Hash)]
enum Message {
    Lease(LeaseMessage),
    Request(usize, Access),
    Draft,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Ask { node: usize, access: Access, is_guess: bool },
    GiveBack(usize),
    Use(usize),
    EndSlice { vcpu: usize, has_written: bool },
    Request(usize, Access),
    Deliver(usize, usize),
    Answer(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    ReadGoesAhead,
    SharingIsForgotten,
    DraftDoesNotClose,
    TakenIsGranted,
}

struct Cluster {
    /// The node of each vCPU.
    hosts: &'static [usize],
    begins_blank: bool,
    bug: Option<Bug>,
    most_used: Option<Access>,
}

impl State {
    fn change<R>(
        &mut self,
        cluster: &Cluster,
        node: usize,
        change: impl FnOnce(&mut Leases, &mut Vec<LeaseAction>) -> R,
    ) -> R {
        let mut actions = Vec::new();
        let result = change(&mut self.leases[node], &mut actions);
        for action in actions {
            match action {
                LeaseAction::Send(to, _, message) => self.send(node, to.index(), Message::Lease(message)),
                LeaseAction::Close(_) => self.settled[node] = Some(Access::Write),
                LeaseAction::Share(_) if cluster.bug == Some(Bug::SharingIsForgotten) => {}
                LeaseAction::Share(_) => self.settled[node] = self.settled[node].max(Some(Access::Read)),
                LeaseAction::Hold(..) | LeaseAction::StopGuessing(_) => {}
                LeaseAction::Wake(vcpu) => self.vcpus[vcpu.index()] = Vcpu::Ready,
                LeaseAction::Admit(page) => {
                    let Vcpu::Requesting(access) = self.vcpus[page.index()] else { panic!("nobody waits") };
                    self.request(cluster, 0, page.index(), access)
                }
            }
        }
        result
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        self.lanes.entry((from, to)).or_default().push_back(message);
    }

    fn request(&mut self, cluster: &Cluster, node: usize, vcpu: usize, access: Access) {
        let may_go_ahead = self.settled[node] >= Some(access)
            || access == Access::Read && cluster.bug == Some(Bug::ReadGoesAhead)
            || self.change(cluster, node, |leases, out| {
                let may_go_ahead = leases.handle_request(EXTENT, PageNumber(vcpu as u32), access, out);
                assert!(!out.iter().any(|it| matches!(it, LeaseAction::Wake(_) | LeaseAction::Admit(_))));
                may_go_ahead
            });
        self.vcpus[vcpu] =
            if node == 0 && may_go_ahead { Vcpu::Holding(access) } else { Vcpu::Requesting(access) };
        if node != 0 {
            self.send(node, 0, Message::Request(vcpu, access));
        }
    }

    fn take_draft(&mut self, cluster: &Cluster, from: usize) -> Result<(), Flaw> {
        match cluster.bug {
            Some(Bug::DraftDoesNotClose) => Ok(()),
            _ => self.leases[0].handle_written(NodeId(from as u32), EXTENT).map_err(|it| it.to_string()),
        }
    }
}

impl Model for Cluster {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::from_iter(state.lanes.keys().map(|&(from, to)| Step::Deliver(from, to)));
        steps.extend((0..3).filter(|&node| state.waiting[node].is_some()).map(Step::Answer));
        for (vcpu, &node) in self.hosts.iter().enumerate() {
            match state.vcpus[vcpu] {
                Vcpu::Ready => {
                    let may_ask = state.asks_left > 0 && state.settled[node] != Some(Access::Write);
                    steps.extend(ACCESSES.map(|access| Step::Request(vcpu, access)));
                    match state.leases[node].held(EXTENT) {
                        Some(_) => steps.extend([Step::Use(vcpu), Step::GiveBack(node)]),
                        None if may_ask => steps.extend(ACCESSES.into_iter().flat_map(|access| {
                            [false, true].map(|is_guess| Step::Ask { node, access, is_guess })
                        })),
                        None => {}
                    }
                }
                Vcpu::Using(access) => {
                    steps.push(Step::EndSlice { vcpu, has_written: false });
                    steps.extend(
                        (access == Access::Write).then_some(Step::EndSlice { vcpu, has_written: true }),
                    );
                }
                Vcpu::Holding(Access::Read) => steps.push(Step::Request(vcpu, Access::Write)),
                Vcpu::Asking | Vcpu::Requesting(_) | Vcpu::Holding(Access::Write) => {}
            }
        }
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        let offer = match state.settled[0] {
            None => Some(Access::Write),
            Some(Access::Read) => Some(Access::Read),
            Some(Access::Write) => None,
        };
        let offer = offer.filter(|_| self.begins_blank);
        match step {
            Step::Ask { node, access, is_guess } => {
                state.asks_left -= 1;
                state.change(self, node, |leases, out| leases.ask(EXTENT, access, is_guess, out));
            }
            Step::GiveBack(node) => state.change(self, node, |leases, out| leases.give_back(EXTENT, out)),
            Step::Use(vcpu) => {
                let leases = &mut state.leases[self.hosts[vcpu]];
                state.vcpus[vcpu] = match leases.begin_use(EXTENT) {
                    LeaseUse::Begun(access) => Vcpu::Using(access),
                    LeaseUse::Awaited if leases.wait(EXTENT, VcpuId(vcpu as u16)) => Vcpu::Asking,
                    LeaseUse::Awaited | LeaseUse::Denied => Vcpu::Ready,
                };
            }
            Step::EndSlice { vcpu, has_written } => {
                let node = self.hosts[vcpu];
                (state.vcpus[vcpu], state.has_draft) = (Vcpu::Ready, state.has_draft || has_written);
                let is_on_its_way = |lane: &VecDeque<_>| matches!(lane.back(), Some(Message::Draft));
                match node {
                    _ if !has_written || state.lanes.get(&(node, 0)).is_some_and(is_on_its_way) => {}
                    0 => state.take_draft(self, 0)?,
                    _ => state.send(node, 0, Message::Draft),
                }
                state.change(self, node, |leases, out| leases.end_use(EXTENT, has_written, out));
            }
            Step::Request(vcpu, access) => state.request(self, self.hosts[vcpu], vcpu, access),
            Step::Answer(from) => {
                let (from, request) = (NodeId(from as u32), state.waiting[from].take().unwrap());
                state
                    .change(self, 0, |it, out| it.handle_message(from, EXTENT, request, offer, out))
                    .unwrap();
            }
            Step::Deliver(from, to) => {
                let message = state.lanes.get_mut(&(from, to)).and_then(VecDeque::pop_front).unwrap();
                state.lanes.retain(|_, lane| !lane.is_empty());
                match message {
                    Message::Request(vcpu, access) => state.request(self, to, vcpu, access),
                    Message::Lease(request @ (LeaseMessage::Request(_) | LeaseMessage::Guess(_))) => {
                        state.waiting[from] = Some(request)
                    }
                    Message::Draft => state.take_draft(self, from)?,
                    Message::Lease(LeaseMessage::Taken) if self.bug == Some(Bug::TakenIsGranted) => {
                        let grant = Message::Lease(LeaseMessage::Grant(Access::Read));
                        state.lanes.entry((from, to)).or_default().push_front(grant);
                    }
                    Message::Lease(message) => state
                        .change(self, to, |it, out| {
                            it.handle_message(NodeId(from as u32), EXTENT, message, offer, out)
                        })
                        .map_err(|violation| violation.to_string())?,
                }
            }
        }
        Ok(())
    }

    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        let count = |kind| state.vcpus.iter().filter(|&&vcpu| vcpu == kind).count();
        let [readers, writers] = ACCESSES.map(|access| count(Vcpu::Using(access)));
        let [page_readers, page_writers] = ACCESSES.map(|access| count(Vcpu::Holding(access)));
        self.most_used = self.most_used.max(ACCESSES.into_iter().rfind(|&it| count(Vcpu::Using(it)) > 0));
        require(readers + writers == 0 || self.begins_blank && page_writers == 0, "a lease hides a page")?;
        require(readers == 0 || !state.has_draft, "a lease hides a draft")?;
        require(writers == 0 || readers + writers + page_readers == 1, "a sole lease has company")?;
        let is_draft_away = state.lanes.values().flatten().any(|it| matches!(it, Message::Draft));
        require(!is_draft_away || page_readers + page_writers == 0, "a page is granted without its draft")?;
        let is_settled = !steps
            .iter()
            .any(|step| matches!(step, Step::Deliver(..) | Step::Answer(_) | Step::EndSlice { .. }));
        let waits = state.vcpus.iter().any(|vcpu| matches!(vcpu, Vcpu::Asking | Vcpu::Requesting(_)));
        require(!(is_settled && waits), "a vCPU waits for ever")
    }
}

/// Returns the most that a lease was used for.
fn explore(hosts: &'static [usize], begins_blank: bool, bug: Option<Bug>) -> Result<Option<Access>, Flaw> {
    let first = State {
        leases: [0, 1, 2].map(|node| Leases::new(NodeId(node))),
        settled: [None; _],
        vcpus: vec![Vcpu::Ready; hosts.len()],
        lanes: BTreeMap::new(),
        waiting: [None; _],
        asks_left: 3,
        has_draft: false,
    };
    let mut cluster = Cluster { hosts, begins_blank, bug, most_used: None };
    println!("{} states", search(&mut cluster, first)?);
    Ok(cluster.most_used)
}

#[test]
fn a_lease_hides_no_write_and_every_wait_ends() {
    for hosts in [&[0, 1, 2][..], &[0, 0, 1], &[0, 1, 1]] {
        assert_eq!(explore(hosts, true, None), Ok(Some(Access::Write)));
        assert_eq!(explore(hosts, false, None), Ok(None));
    }
}

#[test]
fn planted_bugs_in_leases_are_found() {
    for (bug, sign) in [
        (Bug::ReadGoesAhead, "a sole lease has company"),
        (Bug::SharingIsForgotten, "a sole lease has company"),
        (Bug::DraftDoesNotClose, "a lease hides a draft"),
        (Bug::TakenIsGranted, "lease"),
    ] {
        let flaw = explore(&[0, 1, 2], true, Some(bug)).unwrap_err();
        assert!(flaw.contains(sign), "{bug:?}: {flaw}");
    }
}
