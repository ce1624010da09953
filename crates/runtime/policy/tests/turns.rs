//! Nodes that take turns.

use spanvm_policy::{
    Bustle, Cpu, Ending, History, Miss, Offer, Policy, Situation, Tally, TurnAdvice, TurnHint,
};
use spanvm_units::{Access, Epoch, GuestTime, NodeId, PageNumber};

const MICROSECOND: u64 = GuestTime::TICKS_PER_SECOND / 1_000_000;
const KERNELS_PAGES: u32 = 10;

struct Cluster {
    nodes: Vec<Policy>,
    history: History,
    now: GuestTime,
}

fn booted() -> Tally {
    Tally { has_booted: true, ..Tally::default() }
}

impl Cluster {
    fn new(count: usize, tally: Tally) -> Self {
        let nodes = (0..count).map(|_| Policy::default()).collect();
        let mut cluster = Self { nodes, history: History::default(), now: GuestTime(0) };
        cluster.enter_view();
        cluster.nodes.iter().for_each(|node| node.on_tally(&tally));
        cluster
    }

    fn stalled(count: usize) -> Self {
        let mut cluster = Self::new(count, booted());
        cluster.miss(400, &[4000], false);
        cluster.pass(1, Bustle::Busy);
        cluster
    }

    fn enter_view(&mut self) {
        let hosts: Vec<_> = (0..self.nodes.len() as u32).map(NodeId).collect();
        self.nodes.iter_mut().zip(&hosts).for_each(|(node, &me)| node.turns.enter_view(me, &hosts));
    }

    /// The first node's vCPU misses a few pages so often, and waits for each of `waits_us` in turn.
    fn miss(&mut self, count: u32, waits_us: &[u64], is_user: bool) {
        let cpu = Cpu { is_user, ..Cpu::default() };
        for (number, wait) in (0..count).zip(waits_us.iter().cycle()) {
            let (page, now) = (PageNumber(number % KERNELS_PAGES), self.now);
            let miss = Miss { page, access: Access::Write, is_load: false, line: None, cpu };
            let situation =
                Situation { epoch: Epoch(1), now, vcpus: 1, is_gathered: false, write_limit_pages: None };
            self.nodes[0].on_miss(&mut self.history, miss, true, situation);
            self.now.0 += wait * MICROSECOND;
            self.nodes[0].on_slice_start(&mut self.history, cpu, self.now, None, false);
        }
    }

    /// Returns the nodes that passed the turn on.
    fn pass(&mut self, milliseconds: u64, bustle: Bustle) -> Vec<usize> {
        let mut passers = Vec::new();
        for _ in 0..milliseconds {
            self.now.0 += 1000 * MICROSECOND;
            for (number, node) in self.nodes.iter().enumerate() {
                for advice in node.turns.on_time(self.now, || bustle) {
                    let TurnAdvice::Send(to, hint) = advice else { continue };
                    passers.extend((hint == TurnHint::Yours).then_some(number));
                    self.nodes[to.0 as usize].turns.on_hint(hint, self.now);
                }
            }
            assert!(self.at_work().len() <= 1 || self.at_work().len() == self.nodes.len());
        }
        passers
    }

    fn at_work(&self) -> Vec<usize> {
        let rests = |node: &Policy| node.rests_for_turn(&self.history, Cpu::default(), true).is_some();
        (0..self.nodes.len()).filter(|&node| !rests(&self.nodes[node])).collect()
    }

    fn takes_turns(&self) -> bool {
        self.nodes.iter().any(|node| node.turns.are_taken())
    }
}

#[test]
fn after_a_stall_one_node_runs_at_a_time_and_none_keeps_the_turn() {
    for bustle in [Bustle::Still, Bustle::Calm, Bustle::Busy] {
        let mut cluster = Cluster::stalled(5);
        assert_eq!(cluster.at_work(), [0]);
        assert_eq!(cluster.pass(1600, bustle)[..6], [0, 1, 2, 3, 4, 0]);
    }
}

#[test]
fn turn_is_passed_on_once_programs_have_had_some_of_it_and_all_vcpus_rest() {
    let mut cluster = Cluster::stalled(2);
    assert_eq!((cluster.pass(80, Bustle::Busy), cluster.at_work()), (vec![], vec![0]), "handlers take it");
    assert_eq!((cluster.pass(40, Bustle::Calm), cluster.at_work()), (vec![], vec![]), "a page is awaited");
    assert_eq!((cluster.pass(1, Bustle::Still), cluster.at_work()), (vec![0], vec![1]));
}

#[test]
fn kernel_runs_to_the_end_of_its_turn_and_out_of_it_only_once_it_has_queued_for_a_lock() {
    let mut cluster = Cluster::stalled(2);
    cluster.pass(200, Bustle::Busy);
    let (Cluster { nodes, now, .. }, mut history) = (&cluster, History::default());
    let kernel = |retired| Cpu { retired, ..Cpu::default() };
    assert_eq!(nodes[0].rests_for_turn(&history, kernel(0), false), None);
    assert!(nodes[0].rests_for_turn(&history, Cpu { is_user: true, ..kernel(0) }, false).is_some());

    let until = nodes[1].rests_for_turn(&history, kernel(0), false).expect("it is stopped");
    nodes[1].on_slice_end(&mut history, *now, 10, Ending::Spinning);
    let nap = nodes[1].rests_for_turn(&history, kernel(10), false).expect("it naps");
    assert!(nap.0 <= now.0 + 1000 * MICROSECOND && nap < until);
    nodes[1].on_slice_start(&mut history, kernel(10), nap, None, false);
    nodes[1].on_slice_end(&mut history, nap, 500, Ending::Preempted);
    assert_eq!(nodes[1].rests_for_turn(&history, kernel(100_000), false), None);
    assert_eq!(nodes[1].rests_for_turn(&history, kernel(100_000), true), Some(until));
}

#[test]
fn turns_are_the_last_resort() {
    let take_turns = |count, tally, waits_us: &[u64], is_user| {
        let mut cluster = Cluster::new(count, tally);
        cluster.miss(400, waits_us, is_user);
        cluster.pass(1, Bustle::Busy);
        cluster.takes_turns()
    };
    assert!(take_turns(2, booted(), &[4000], false));
    let can_gather = Tally { offer: Offer::of(NodeId(0), 1, 1), ..booted() };
    assert!(!take_turns(2, can_gather, &[4000], false));
    assert!(!take_turns(2, Tally::default(), &[4000], false), "the guest boots");
    assert!(!take_turns(2, booted(), &[4000], true), "a program waits");
    assert!(!take_turns(2, booted(), &[900], false), "the link is fast");
    assert!(!take_turns(2, booted(), &[9000, 9000, 9000, 100], false), "queues are long");
    assert!(!take_turns(2, booted(), &[1_000_000], false), "a node pauses");
    assert!(!take_turns(1, booted(), &[4000], false) && !take_turns(10, booted(), &[4000], false));
}

#[test]
fn guest_with_many_vcpus_takes_no_turns() {
    let mut node = Policy::default();
    node.turns.enter_view(NodeId(0), &[NodeId(0), NodeId(1)].repeat(3));
    node.turns.on_hint(TurnHint::Wanted, GuestTime(0));
    assert!(!node.turns.are_taken());
}

#[test]
fn turns_last_while_the_link_is_slow_and_through_a_new_view() {
    let mut cluster = Cluster::stalled(3);
    for _ in 0..20 {
        cluster.miss(20, &[4000], false);
        cluster.pass(1000, Bustle::Still);
        assert!(cluster.takes_turns());
    }
    cluster.enter_view();
    assert_eq!(cluster.pass(120, Bustle::Still)[..3], [0, 1, 2]);
    cluster.miss(20, &[100], false);
    cluster.pass(5100, Bustle::Still);
    assert_eq!(cluster.at_work(), [0, 1, 2]);
}

#[test]
fn turns_end_once_the_vcpus_can_be_gathered() {
    let mut cluster = Cluster::stalled(2);
    let tally = Tally { offer: Offer::of(NodeId(0), 1, 1), ..booted() };
    cluster.nodes.iter().for_each(|node| node.on_tally(&tally));
    cluster.pass(1, Bustle::Busy);
    assert!(!cluster.takes_turns());
}

#[test]
fn pages_are_requested_as_a_turn_begins_and_after_each_cut_in_it() {
    let cluster = Cluster::stalled(2);
    let pages: Vec<_> = (0..KERNELS_PAGES).map(|page| (PageNumber(page), Access::Write)).collect();
    let poll = |cluster: &Cluster, node: usize, epoch| {
        let mut pages = cluster.nodes[node].turns.poll_pages(Epoch(epoch), cluster.now);
        pages.sort_unstable();
        pages
    };
    assert_eq!([1, 1, 2].map(|epoch| poll(&cluster, 0, epoch)), [&pages[..], &[], &pages]);
    assert_eq!(poll(&cluster, 1, 2), [], "it is not its turn");
}

#[test]
fn node_that_gets_its_first_vcpus_is_told_what_the_others_use() {
    let (mut cluster, copies) = (Cluster::stalled(2), [PageNumber(99)]);
    cluster.nodes.push(Policy::default());
    cluster.enter_view();
    let [(NodeId(2), welcome)] = &cluster.nodes[0].turns.welcomes(&copies, cluster.now)[..] else { panic!() };
    assert!(matches!(welcome, TurnHint::Welcome { copies: told, .. } if *told == copies));
    cluster.nodes[2].turns.on_hint(welcome.clone(), cluster.now);
    cluster.pass(80, Bustle::Still);
    assert_eq!(cluster.nodes[2].turns.poll_pages(Epoch(1), cluster.now).len(), KERNELS_PAGES as usize);
    cluster.enter_view();
    assert_eq!(cluster.nodes[0].turns.welcomes(&copies, cluster.now), []);
}
