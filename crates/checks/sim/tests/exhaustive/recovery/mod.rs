//! Commit and rebuild: four pages in a stripe of 2+1, with writes, epochs and losses in every order.
//!
//! Any node may be lost at any step. The survivors rebuild while writes and epochs go on, and seed mirrors.
//! After a whole commit either of them may be lost too, which shows whether the mirrors were right. At every
//! step, each page that can be used holds exactly the writes that were committed, and those of the present view.
//!
//! A loss happens when the log says so. What the nodes do in the old view after that, they could as well have
//! done just before, so here they do nothing but enter the new one. A node that enters late is like one that enters
//! at once and is slow afterwards, so all enter at once.

mod atlas;
mod history;
mod node;

use spanvm_units::{Epoch, Lane, NodeId, PageNumber};

use self::atlas::{Atlas, InputId, NodeState};
use self::history::{History, NODES, SHAPE};
use self::node::{Facts, Input, Message};
use crate::search::{Flaw, Model, require, search};

/// A write flips a bit that stands for its view and its epoch.
const BITS_PER_VIEW: u64 = 16;

/// How much may happen before the first loss, and after it.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    writes: [u8; 2],
    epochs: [u64; 2],
    /// Whether a page may be written on another node than its home, and so come back after the home's cut.
    remote_writes: bool,
    /// Whether a lost page may be demanded, ahead of its turn.
    demands: bool,
}

type Route = (NodeId, NodeId, Lane);

#[derive(Clone, Hash)]
struct State {
    history: History,
    committed: Epoch,
    /// Whether a loss can be survived.
    protected: bool,
    writes: u8,
    expected: [u64; SHAPE.ram_pages as usize],
    nodes: [Option<NodeState>; NODES.len()],
    /// By route, and oldest first within each.
    in_flight: Vec<(Route, InputId)>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write { by: NodeId, page: PageNumber, home: NodeId },
    Demand(NodeId, PageNumber),
    Cut(NodeId),
    Lose(NodeId, History),
    Stage(NodeId),
    Deliver(Route),
    LogCommit,
    LearnCommit(NodeId),
    Enter(NodeId),
}

struct Recovery {
    bounds: Bounds,
    atlas: Atlas,
    /// In how many states one node has outlived both of the others, and is at rest.
    lone_survivals: usize,
}

impl Model for Recovery {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        if let Some(route) = self.idle_message(state) {
            return vec![Step::Deliver(route)];
        }
        // Only a loss can tell when the log commits, since each node learns of that in its own time.
        if !state.protected && self.reports(state).is_some() {
            return vec![Step::LogCommit];
        }
        let mut steps = Vec::new();
        for node in state.history.members() {
            match self.in_view(state, node) {
                Some(facts) => self.steps_of(state, node, facts, &mut steps),
                None => return vec![Step::Enter(node)],
            }
            steps.extend(
                state
                    .history
                    .losses_of(node, state.committed)
                    .filter(|_| state.protected)
                    .map(|next| Step::Lose(node, next)),
            );
        }
        let routes = state.in_flight.chunk_by(|a, b| a.0 == b.0).map(|messages| messages[0].0);
        steps.extend(routes.filter(|&(_, to, _)| self.in_view(state, to).is_some()).map(Step::Deliver));
        steps.extend(self.reports(state).map(|_| Step::LogCommit));
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        let (node, input) = match step {
            Step::Write { by, page, home } => return self.write(state, by, page, home),
            Step::Deliver(route @ (_, to, _)) => {
                let (_, input) =
                    state.in_flight.remove(state.in_flight.partition_point(|sent| sent.0 < route));
                return self.give(state, to, input);
            }
            Step::LogCommit => {
                state.protected |= self.reports(state) == Some(true);
                state.committed = state.committed.next();
                return Ok(());
            }
            Step::Lose(node, next) => {
                state.lose(node, next);
                return Ok(());
            }
            Step::Demand(node, page) => (node, Input::Demand(page)),
            Step::Cut(node) => (node, Input::Cut),
            Step::Stage(node) => (node, Input::Stage),
            Step::LearnCommit(node) => (node, Input::Commit),
            Step::Enter(node) => (node, Input::Enter(state.history)),
        };
        let input = self.atlas.number(input);
        self.give(state, node, input)
    }

    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        let is_optional = |step: &Step| {
            matches!(step, Step::Write { .. } | Step::Demand(..) | Step::Cut(_) | Step::Lose(..))
        };
        let is_at_rest = steps.iter().all(is_optional);
        self.lone_survivals += usize::from(is_at_rest && state.history.losses() == 2);
        for facts in state.history.members().filter_map(|node| self.in_view(state, node)) {
            for &(page, word) in &facts.pages {
                let is_right = word.is_none_or(|word| word == state.expected[page.index()]);
                require(is_right || self.is_away(state, page), "a page has the wrong content")?;
                require(!is_at_rest || word.is_some(), "a page is never rebuilt")?;
            }
            require(!is_at_rest || facts.demanded.is_empty(), "a demand is never answered")?;
            require(!is_at_rest || facts.epochs.staging().is_none(), "an epoch never commits")?;
        }
        Ok(())
    }
}

impl Recovery {
    /// A node's facts, if it has entered the present view.
    fn in_view(&self, state: &State, node: NodeId) -> Option<&Facts> {
        Some(self.atlas.facts(state.nodes[node.index()]?)).filter(|facts| facts.history == state.history)
    }

    /// A message that is next on its lane, forces no cut, and does the same whenever it comes: a marker, which only allows
    /// further steps; deltas, while no loss can follow; and a miss's read or answer, once no page is lost.
    fn idle_message(&self, state: &State) -> Option<Route> {
        let has_all_pages =
            |node| self.in_view(state, node).is_some_and(|it| it.pages.iter().all(|page| page.1.is_some()));
        let is_idle = |message: &Message| match message {
            Message::Marker(_) => true,
            Message::HomeStore(_, spanvm_protection::Message::Changes(_)) => !state.protected,
            Message::HomeStore(..) => {
                message.lane() == Lane::Pages && state.history.members().all(has_all_pages)
            }
            Message::Release(..) => false,
        };
        let mut next = state.in_flight.chunk_by(|a, b| a.0 == b.0).map(|messages| messages[0]);
        next.find_map(|(route @ (_, to, _), input)| {
            let Input::Receive(epoch, message) = self.atlas.input(input) else { return None };
            (*epoch <= self.in_view(state, to)?.epochs.running() && is_idle(message)).then_some(route)
        })
    }

    fn steps_of(&self, state: &State, node: NodeId, facts: &Facts, steps: &mut Vec<Step>) {
        let (epochs, losses) = (&facts.epochs, state.history.losses());
        let last_epoch = Epoch(state.history.start.0 + self.bounds.epochs.get(losses).unwrap_or(&0));
        steps.extend(
            (epochs.staging().is_none() && epochs.running() <= last_epoch).then_some(Step::Cut(node)),
        );
        steps.extend(facts.must_stage.then_some(Step::Stage(node)));
        steps.extend((epochs.committed() < state.committed).then_some(Step::LearnCommit(node)));

        let may_write = state.writes < *self.bounds.writes.get(losses).unwrap_or(&0);
        // A grant brings its receiver up to the home's epoch.
        let can_be_granted = |&by: &NodeId| {
            (by == node || self.bounds.remote_writes)
                && self.in_view(state, by).is_some_and(|writer| writer.epochs.running() >= epochs.running())
        };
        for &(page, word) in &facts.pages {
            if word.is_none() {
                steps.extend(
                    (self.bounds.demands && !facts.demanded.contains(&page))
                        .then_some(Step::Demand(node, page)),
                );
            } else if may_write && !self.is_away(state, page) {
                let writers = state.history.members().filter(can_be_granted);
                steps.extend(writers.map(|by| Step::Write { by, page, home: node }));
            }
        }
    }

    /// Whether all were whole, if all have reported the next epoch.
    fn reports(&self, state: &State) -> Option<bool> {
        state.history.members().try_fold(true, |whole, node| {
            let facts =
                self.in_view(state, node).filter(|facts| facts.epochs.committed() == state.committed)?;
            Some(whole & facts.report?)
        })
    }

    fn is_away(&self, state: &State, page: PageNumber) -> bool {
        let returns_it = |id| matches!(self.atlas.input(id), Input::Receive(_, Message::Release(other, _)) if *other == page);
        state.in_flight.iter().any(|&(_, id)| returns_it(id))
    }

    fn write(&mut self, state: &mut State, by: NodeId, page: PageNumber, home: NodeId) -> Result<(), Flaw> {
        let epoch = self.in_view(state, by).expect("a writer is in the view").epochs.running();
        let bit = state.bit_of(epoch);
        state.writes += 1;
        state.expected[page.index()] ^= bit;
        if by == home {
            let write = self.atlas.number(Input::Write(page, bit));
            return self.give(state, home, write);
        }
        let release = self.atlas.number(Input::Receive(epoch, Message::Release(page, bit)));
        state.send((by, home, Lane::Pages), release);
        Ok(())
    }

    fn give(&mut self, state: &mut State, node: NodeId, input: InputId) -> Result<(), Flaw> {
        let (next, sent) =
            self.atlas.outcome(state.nodes[node.index()].expect("a lost node does nothing"), input)?;
        state.nodes[node.index()] = Some(next);
        sent.iter().for_each(|&(to, lane, input)| state.send((node, to, lane), input));
        Ok(())
    }
}

impl State {
    fn bit_of(&self, epoch: Epoch) -> u64 {
        1 << (self.history.losses() as u64 * BITS_PER_VIEW + epoch.0)
    }

    fn send(&mut self, route: Route, input: InputId) {
        self.in_flight.insert(self.in_flight.partition_point(|sent| sent.0 <= route), (route, input));
    }

    fn lose(&mut self, node: NodeId, next: History) {
        let surviving = self.bit_of(self.committed.next()) - 1;
        self.expected.iter_mut().for_each(|word| *word &= surviving);
        self.history = next;
        self.in_flight.clear();
        (self.nodes[node.index()], self.protected, self.writes) = (None, false, 0);
    }
}

fn explore(bounds: Bounds) {
    let mut model = Recovery { bounds, atlas: Atlas::default(), lone_survivals: 0 };
    let nodes = NODES.map(|node| Some(model.atlas.power_on(node)));
    let (history, committed, writes, expected, in_flight) = Default::default();
    let first = State { history, committed, protected: true, writes, expected, nodes, in_flight };
    let states = search(&mut model, first).unwrap();
    println!("recovery, {bounds:?}: {states} states, {} at rest after two losses", model.lone_survivals);
    assert!(model.lone_survivals > 0);
}

const BEFORE_THE_LOSS: Bounds =
    Bounds { writes: [3, 0], epochs: [2, 2], remote_writes: false, demands: true };
const AFTER_THE_CUT: Bounds = Bounds { writes: [2, 1], epochs: [2, 2], remote_writes: true, demands: true };
const DURING_REPAIR: Bounds = Bounds { writes: [2, 2], epochs: [1, 3], remote_writes: false, demands: true };

#[test]
fn a_loss_at_any_step_of_two_epochs_leaves_the_last_commit() {
    explore(BEFORE_THE_LOSS);
}

#[test]
fn a_page_that_comes_back_after_the_cut_belongs_to_its_writers_epoch() {
    explore(Bounds { demands: false, ..AFTER_THE_CUT });
}

#[test]
fn writes_during_rebuilding_and_seeding_survive_the_next_loss() {
    explore(Bounds { demands: false, ..DURING_REPAIR });
}

#[test]
fn a_page_that_is_demanded_beside_writes_is_rebuilt_as_committed() {
    explore(Bounds { writes: [1, 1], epochs: [1, 2], ..AFTER_THE_CUT });
}

#[test]
#[ignore = "it takes minutes and gigabytes"]
fn pages_that_are_demanded_beside_many_writes_are_rebuilt_as_committed() {
    std::thread::scope(|scope| {
        scope.spawn(|| explore(AFTER_THE_CUT));
        explore(DURING_REPAIR);
    });
}
