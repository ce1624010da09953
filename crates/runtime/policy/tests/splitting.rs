//! When a page that a program fights for is served by the line, and when it is whole again.

use spanvm_policy::{Advice, Cpu, Ending, Grains, History, LineUse, Miss, Policy, Situation};
use spanvm_units::{Access, Epoch, GuestTime, PageNumber, Words};

const PAGE: PageNumber = PageNumber(7);
const MICROSECOND: u64 = GuestTime::TICKS_PER_SECOND / 1_000_000;

struct Node {
    policy: Policy,
    history: History,
    now: GuestTime,
    is_user: bool,
}

impl Node {
    fn new() -> Self {
        let mut policy = Policy::default();
        policy.grains = Grains::new(LineUse::Adaptive, 1000, 1000, 1000);
        Self { policy, history: History::default(), now: GuestTime(0), is_user: true }
    }

    /// A vCPU misses so often, with so many microseconds between. Returns how often it is told to fetch the line.
    fn miss(&mut self, count: usize, micros: u64) -> usize {
        (0..count).filter(|_| matches!(self.miss_after(micros), Advice::FetchLine(..))).count()
    }

    fn miss_after(&mut self, micros: u64) -> Advice {
        self.now.0 += micros * MICROSECOND;
        self.policy.on_recall(PAGE, false);
        let Self { now, is_user, .. } = *self;
        let cpu = Cpu { retired: now.0, is_user, ..Cpu::default() };
        let line = Some((PAGE.line_at(64), Words(1)));
        let miss = Miss { page: PAGE, access: Access::Write, is_load: false, line, cpu };
        let situation =
            Situation { epoch: Epoch(1), now, vcpus: 2, is_gathered: false, write_limit_pages: None };
        self.policy.on_miss(&mut self.history, miss, true, situation)
    }
}

#[test]
fn a_page_stays_split_while_that_makes_its_misses_rare() {
    let mut node = Node::new();
    assert_eq!(node.miss(410, 50), 11);
    assert_eq!(node.miss(10_000, 200), 10_000);
}

#[test]
fn a_page_that_is_shared_truly_is_seldom_tried() {
    assert!(Node::new().miss(400_000, 50) < 4_000);
}

#[test]
fn the_kernels_pages_are_left_whole_and_so_are_those_that_are_seldom_missed() {
    assert_eq!(Node { is_user: false, ..Node::new() }.miss(1000, 50), 0);
    assert_eq!(Node::new().miss(1000, 10_000), 0);
}

#[test]
fn a_quiet_page_is_tried_whole_and_is_split_again_at_the_first_fight() {
    let mut node = Node::new();
    node.miss(410, 50);
    let hits_end_split = |node: &Node| node.policy.grains.on_hit(PAGE, &mut 7, node.now);
    assert!(!hits_end_split(&node));
    node.now.0 += 3 * GuestTime::TICKS_PER_SECOND;
    assert!(hits_end_split(&node) && !node.policy.grains.is_split(PAGE));
    assert_eq!(node.miss(1, 50), 1);
}

#[test]
fn a_page_that_a_vcpu_spins_on_does_not_stay_split_though_its_misses_get_rarer() {
    let mut node = Node::new();
    node.miss(410, 50);
    node.policy.on_slice_end(&mut node.history, node.now, 200, Ending::Spinning);
    assert!(node.miss(10_000, 200) < 100);
}
