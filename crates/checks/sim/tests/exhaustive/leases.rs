//! Three nodes clear and write one extent, whose home is one of them. The simulator cannot recall a lease in the middle of a slice.

use std::collections::{BTreeMap, VecDeque};

use spanvm_coherence::{Extent, LeaseAction, LeaseMessage, Leases};
use spanvm_units::{NodeId, PageNumber, VcpuId};

use crate::search::{Flaw, Model, require, search};

const EXTENT: Extent = Extent { first: PageNumber(0), home: NodeId(0) };
/// The node of each vCPU. A vCPU writes the page that has its number.
const HOSTS: [usize; 5] = [0, 0, 1, 1, 2];

#[derive(Clone, Hash)]
struct State {
    leases: [Leases; 3],
    closed: [bool; 3],
    vcpus: [Vcpu; HOSTS.len()],
    lanes: BTreeMap<(usize, usize), VecDeque<Message>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Vcpu {
    Ready,
    Asking,
    Skipping,
    AboutToWrite,
    HasWritten,
}

#[derive(Clone, Copy, Hash)]
enum Message {
    Lease(LeaseMessage),
    Write(usize),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Clear(usize),
    EndSlice(usize),
    Write(usize),
    Deliver(usize, usize),
}

struct Cluster {
    begins_blank: bool,
    has_skipped: bool,
}

impl State {
    fn change<R>(&mut self, node: usize, change: impl FnOnce(&mut Leases, &mut Vec<LeaseAction>) -> R) -> R {
        let mut actions = Vec::new();
        let result = change(&mut self.leases[node], &mut actions);
        for action in actions {
            match action {
                LeaseAction::Send(to, _, message) => self.send(node, to.index(), Message::Lease(message)),
                LeaseAction::Close(_) => self.closed[node] = true,
                LeaseAction::Wake(vcpu) => self.vcpus[vcpu.index()] = Vcpu::Ready,
                LeaseAction::Admit(page) => self.write(0, page.index()),
            }
        }
        result
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        self.lanes.entry((from, to)).or_default().push_back(message);
    }

    fn write(&mut self, node: usize, vcpu: usize) {
        let may_go_ahead = self.closed[node]
            || self.change(node, |leases, out| {
                let may_go_ahead = leases.handle_write(EXTENT, PageNumber(vcpu as u32), out);
                assert!(!out.iter().any(|it| matches!(it, LeaseAction::Wake(_) | LeaseAction::Admit(_))));
                may_go_ahead
            });
        self.vcpus[vcpu] = if node == 0 && may_go_ahead { Vcpu::HasWritten } else { Vcpu::AboutToWrite };
        if node != 0 {
            self.send(node, 0, Message::Write(vcpu));
        }
    }
}

impl Model for Cluster {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        let of_vcpus = state.vcpus.iter().enumerate().flat_map(|(number, vcpu)| match vcpu {
            Vcpu::Ready => vec![Step::Clear(number), Step::Write(number)],
            Vcpu::Skipping => vec![Step::EndSlice(number)],
            _ => Vec::new(),
        });
        of_vcpus.chain(state.lanes.keys().map(|&(from, to)| Step::Deliver(from, to))).collect()
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        let is_blank = self.begins_blank && !state.closed[0];
        match step {
            Step::Clear(vcpu) if state.closed[HOSTS[vcpu]] => {}
            Step::Clear(vcpu) => {
                let is_leased = state.change(HOSTS[vcpu], |leases, out| {
                    if !leases.has_asked(EXTENT) {
                        leases.ask(EXTENT, VcpuId(vcpu as u16), is_blank, out);
                    }
                    leases.begin_use(EXTENT, VcpuId(vcpu as u16))
                });
                state.vcpus[vcpu] =
                    is_leased.map_or(Vcpu::Asking, |it| if it { Vcpu::Skipping } else { Vcpu::Ready });
            }
            Step::EndSlice(vcpu) => {
                state.vcpus[vcpu] = Vcpu::Ready;
                state.change(HOSTS[vcpu], |leases, out| leases.end_use(EXTENT, out));
            }
            Step::Write(vcpu) => state.write(HOSTS[vcpu], vcpu),
            Step::Deliver(from, to) => {
                let message = state.lanes.get_mut(&(from, to)).and_then(VecDeque::pop_front).unwrap();
                state.lanes.retain(|_, lane| !lane.is_empty());
                match message {
                    Message::Write(vcpu) => state.write(to, vcpu),
                    Message::Lease(message) => state
                        .change(to, |it, out| {
                            it.handle_message(NodeId(from as u32), EXTENT, message, is_blank, out)
                        })
                        .map_err(|violation| violation.to_string())?,
                }
            }
        }
        Ok(())
    }

    fn check(&mut self, State { vcpus, .. }: &State, steps: &[Step]) -> Result<(), Flaw> {
        let skips = vcpus.contains(&Vcpu::Skipping);
        self.has_skipped |= skips;
        require(
            !skips || self.begins_blank && !vcpus.contains(&Vcpu::HasWritten),
            "a store of zeros is lost",
        )?;
        let is_settled = steps.iter().all(|step| matches!(step, Step::Clear(_) | Step::Write(_)));
        let waits = vcpus.contains(&Vcpu::Asking) || vcpus.contains(&Vcpu::AboutToWrite);
        require(!(is_settled && waits), "a vCPU waits for ever")
    }
}

#[test]
fn stores_are_skipped_only_before_the_first_write_and_every_wait_ends() {
    for begins_blank in [true, false] {
        let leases = [0, 1, 2].map(|node| Leases::new(NodeId(node)));
        let first = State { leases, closed: [false; _], vcpus: [Vcpu::Ready; _], lanes: BTreeMap::new() };
        let mut cluster = Cluster { begins_blank, has_skipped: false };
        println!("{} states", search(&mut cluster, first).unwrap());
        assert_eq!(cluster.has_skipped, begins_blank);
    }
}
