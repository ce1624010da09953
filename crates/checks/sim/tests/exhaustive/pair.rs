//! A partition never lets both members of a pair go on, whatever the operator evicts.
//!
//! A log cannot be copied, so each schedule is played from the start. A pair commits and takes a third node in. The network splits after
//! each message of that, in each way. Then the operator makes each sequence of moves, and both sides get new nodes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use spanvm_membership::{Event, Member, Membership, Message, Shape, Staged, View, Warrant, first_view};
use spanvm_units::{DiskNews, Epoch, NodeId, ViewId};

use crate::search::{Flaw, require};

const TICK: Duration = Duration::from_millis(200);
const PAIR: [NodeId; 2] = [NodeId(1), NodeId(2)];
const THIRD: NodeId = NodeId(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Move {
    /// The operator gets a warrant for this member of the pair, if there is one to be had.
    Ask(usize),
    /// The last warrant for that member arrives, however late.
    Deliver(usize),
    /// The network heals for a while, and splits again.
    Heal,
}

#[derive(Default)]
struct Cluster {
    now: Duration,
    nodes: BTreeMap<NodeId, Membership>,
    /// Each node's view, the last epoch that it has staged, and the last that it knows to be committed.
    progress: BTreeMap<NodeId, (Arc<View>, Epoch, Epoch)>,
    wire: VecDeque<(NodeId, NodeId, Message)>,
    /// The nodes that are beside the first of the pair, and cut off from the rest.
    side: Option<BTreeSet<NodeId>>,
    /// How many messages are yet to arrive before the network splits, and how it then does.
    split: Option<(usize, BTreeSet<NodeId>)>,
    views: BTreeMap<ViewId, Arc<View>>,
    commits: BTreeMap<Epoch, ViewId>,
    last_warrant: Option<Warrant>,
    warrants: [Option<Warrant>; 2],
}

fn member(NodeId(id): NodeId) -> Member {
    Member {
        id: NodeId(id),
        address: ([127, 0, 0, 1], id as u16).into(),
        pid: id,
        budget_pages: 1 << 20,
        spill_pages: u32::MAX,
        file_system: 0,
    }
}

impl Cluster {
    fn of_two() -> Result<Self, Flaw> {
        let shape = Shape { slab_pages: 4, ..Shape::new(2, 12, 3, true) };
        let first = Arc::new(first_view(shape, (1..=3).map(NodeId).map(member).collect()).unwrap());
        let mut cluster = Self::default();
        for id in (1..=3).map(NodeId) {
            cluster.nodes.insert(id, Membership::found(id, first.clone(), Duration::ZERO));
            cluster.progress.insert(id, (first.clone(), Epoch(0), Epoch(0)));
        }
        cluster.run(3)?;
        cluster.nodes.remove(&NodeId(3));
        cluster.run(14)?;
        require(cluster.nodes[&PAIR[0]].status().voters == PAIR, "no pair has formed")?;
        Ok(cluster)
    }

    fn join(&mut self, id: NodeId) {
        self.nodes.insert(id, Membership::join(member(id), PAIR.map(member), self.now));
    }

    fn run(&mut self, ticks: usize) -> Result<(), Flaw> {
        for _ in 0..ticks {
            self.now += TICK;
            for id in Vec::from_iter(self.nodes.keys().copied()) {
                self.take_turn(id);
                self.poll(id)?;
            }
            while let Some((from, to, message)) = self.next_message() {
                if let Some(node) = self.nodes.get_mut(&to) {
                    node.handle_message(from, message, self.now);
                    self.poll(to)?;
                }
            }
        }
        Ok(())
    }

    fn next_message(&mut self) -> Option<(NodeId, NodeId, Message)> {
        self.side = self.split.take_if(|(left, _)| *left == 0).map(|(_, side)| side).or(self.side.take());
        let passes =
            |from, to| self.side.as_ref().is_none_or(|side| side.contains(from) == side.contains(to));
        let at = self.wire.iter().position(|(from, to, _)| passes(from, to)).unwrap_or(self.wire.len());
        let message = self.wire.drain(..self.wire.len().min(at + 1)).nth(at)?;
        self.split.iter_mut().for_each(|(left, _)| *left -= 1);
        Some(message)
    }

    /// The engine is always whole and quiesced, and stages one epoch at a time.
    fn take_turn(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).unwrap();
        node.handle_tick(self.now);
        let Some((view, staged, committed)) = self.progress.get_mut(&id) else { return };
        if node.ruling().replicas.iter().any(|it| it.node == id && !it.seeded) {
            node.report_disk(view.id, id, DiskNews::Sealed);
        }
        if staged == committed {
            *staged = staged.next();
            node.handle_staged(view.id, *staged, Staged { whole: true, quiesced: true });
        }
    }

    fn poll(&mut self, id: NodeId) -> Result<(), Flaw> {
        let node = self.nodes.get_mut(&id).unwrap();
        while let Some(event) = node.poll_event() {
            match event {
                Event::Enter(view) => {
                    require(*self.views.entry(view.id).or_insert(view.clone()) == view, "both sides go on")?;
                    view.check().map_err(|flaw| flaw.to_string())?;
                    let epoch = view.resume.as_ref().unwrap().epoch;
                    let is_lost = |(_, then): (_, &ViewId)| *then < view.id;
                    require(!self.commits.range(epoch.next()..).any(is_lost), "a commit is lost")?;
                    self.progress.insert(id, (view, epoch, epoch));
                }
                Event::Committed(epoch) => {
                    let (view, _, committed) = self.progress.get_mut(&id).unwrap();
                    require(*self.commits.entry(epoch).or_insert(view.id) == view.id, "both sides commit")?;
                    *committed = epoch;
                }
                _ => {}
            }
        }
        self.wire.extend(std::iter::from_fn(|| node.poll_message()).map(|(to, message)| (id, to, message)));
        Ok(())
    }

    fn make(&mut self, step: Move) -> Result<(), Flaw> {
        match step {
            Move::Ask(at) => {
                let epoch = self.nodes[&PAIR[at]].status().epoch;
                let warrant = Warrant::after(self.last_warrant, PAIR[at], PAIR[1 - at], epoch);
                self.last_warrant = warrant.or(self.last_warrant);
                self.warrants[at] = warrant.or(self.warrants[at]);
                Ok(())
            }
            Move::Deliver(at) => {
                let node = self.nodes.get_mut(&PAIR[at]).unwrap();
                self.warrants[at].into_iter().for_each(|warrant| node.go_on_alone(warrant));
                self.poll(PAIR[at])
            }
            Move::Heal => {
                let side = self.side.take();
                self.run(7)?;
                self.side = side;
                self.run(10)
            }
        }
    }

    /// Gives each side a new node, and says how many of the pair then commit.
    fn count_survivors(&mut self) -> Result<usize, Flaw> {
        let before = PAIR.map(|id| self.nodes[&id].status().epoch);
        self.side.iter_mut().for_each(|side| _ = side.insert(NodeId(5)));
        [NodeId(5), NodeId(6)].into_iter().for_each(|id| self.join(id));
        self.run(20)?;
        Ok(PAIR.iter().zip(before).filter(|(id, before)| self.nodes[id].status().epoch > *before).count())
    }
}

/// Says whether a side went on. Nothing, if the third node's join, or the pair's next commits, took fewer messages.
fn play(third: Option<usize>, messages: usize, moves: &[Move]) -> Result<Option<bool>, Flaw> {
    let mut cluster = Cluster::of_two()?;
    third.into_iter().for_each(|_| cluster.join(THIRD));
    let side = [PAIR[0]].into_iter().chain((third == Some(0)).then_some(THIRD));
    cluster.split = Some((messages, side.collect()));
    cluster.run(if third.is_some() { 7 } else { 2 })?;
    if cluster.split.is_some() {
        return Ok(None);
    }
    cluster.run(13)?;
    moves.iter().try_for_each(|&step| cluster.make(step))?;
    let survivors = cluster.count_survivors()?;
    require(survivors < 2, "both sides go on")?;
    Ok(Some(survivors == 1))
}

/// Every sequence of up to `most` moves that ends with a delivery, and has none of a warrant that was not asked for.
fn sequences(most: usize) -> Vec<Vec<Move>> {
    let mut all = vec![Vec::new()];
    let mut at = 0;
    while let Some(moves) = all.get(at).filter(|moves| moves.len() < most).cloned() {
        let is_of_use = |step: &Move| match *step {
            _ if moves.last() == Some(step) => false,
            Move::Deliver(at) => moves.contains(&Move::Ask(at)),
            _ => !moves.is_empty() || *step != Move::Heal,
        };
        let steps = [Move::Ask(0), Move::Ask(1), Move::Deliver(0), Move::Deliver(1), Move::Heal];
        all.extend(steps.into_iter().filter(is_of_use).map(|step| [&moves[..], &[step]].concat()));
        at += 1;
    }
    all.retain(|moves| matches!(moves.last(), Some(Move::Deliver(_))));
    all
}

fn search(third: Option<usize>, most_moves: usize) {
    let mut schedules = 0;
    for moves in sequences(most_moves) {
        for messages in 0.. {
            let outcome = play(third, messages, &moves)
                .unwrap_or_else(|flaw| panic!("{flaw}, in a split after {messages} messages and {moves:?}"));
            let Some(has_gone_on) = outcome else { break };
            let is_beside_third = third.is_none_or(|at| moves == [Move::Ask(at), Move::Deliver(at)]);
            let must_go_on = moves.len() == 2 && is_beside_third;
            assert!(has_gone_on || !must_go_on, "no side goes on after {messages} messages and {moves:?}");
            schedules += 1;
        }
    }
    println!("{schedules} schedules");
    assert!(schedules > 1000);
}

#[test]
fn one_side_of_a_split_pair_goes_on() {
    search(None, 5);
}

#[test]
fn one_side_goes_on_when_a_pair_splits_as_a_third_joins() {
    (0..2).for_each(|side| search(Some(side), 4));
}

/// A release build has no planted bugs.
#[cfg(debug_assertions)]
#[test]
fn planted_bugs_in_warrants_are_caught() {
    for (bug, test) in
        [("two-survivors", "one_side_of"), ("late-warrant", "one_side_of"), ("unread-tail", "one_side_goes")]
    {
        let mut search = std::process::Command::new(std::env::current_exe().unwrap());
        let output = search.env("SPANVM_PLANT", bug).arg(format!("pair::{test}")).output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains("both sides"), "{bug} escaped: {report}");
    }
}
