//! When a node fetches lines, and when it goes back to pages.

use std::time::Duration;

use spanvm_policy::Renting;
use spanvm_units::{Access, LineNumber, PageNumber};

const CACHE_PAGES: u32 = 8192;

/// A node, and a program that uses a table of some pages at random.
struct Node {
    renting: Renting,
    now: Duration,
    draws: u64,
}

impl Node {
    fn new() -> Self {
        Self { renting: Renting::new(CACHE_PAGES as usize), now: Duration::ZERO, draws: 0 }
    }

    fn renting() -> Self {
        let mut node = Self::new();
        assert!(node.wait_for_pages(100_000, 3_000));
        node
    }

    fn draw(&mut self, table_pages: u32) -> PageNumber {
        self.draws += 1;
        let mix = |value: u64, _| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        PageNumber(((0..2).fold(self.draws, mix) >> 32) as u32 % table_pages)
    }

    /// Says whether it then rents.
    fn wait_for_pages(&mut self, table_pages: u32, instructions: u64) -> bool {
        for _ in 0..2 * CACHE_PAGES {
            let page = self.draw(table_pages);
            self.renting.on_refetch(page, instructions);
        }
        self.renting.is_on()
    }

    /// Returns for how many seconds it goes on renting, up to a minute.
    fn fetch_lines(&mut self, table_pages: u32, batch: usize, access: Access, is_gathered: bool) -> u64 {
        let began = self.now;
        while self.renting.is_on() && self.now < began + Duration::from_secs(60) {
            for _ in 0..20_000 / batch {
                let lines: Vec<(LineNumber, _)> =
                    (0..batch).map(|_| (self.draw(table_pages).line_at(0), access)).collect();
                self.renting.on_fetches(&lines);
            }
            self.now += Duration::from_millis(250);
            self.renting.on_time(self.now, is_gathered);
        }
        (self.now - began).as_secs()
    }
}

#[test]
fn only_frequent_waits_for_many_pages_start_it() {
    assert!(!Node::new().wait_for_pages(100_000, 500_000));
    assert!(!Node::new().wait_for_pages(20, 3_000));
    assert!(Node::new().wait_for_pages(100_000, 3_000));
}

#[test]
fn it_stops_when_the_table_would_fit_and_more_slowly_after_a_relapse() {
    let mut node = Node::renting();
    assert_eq!(node.fetch_lines(2 * CACHE_PAGES, 100, Access::Read, true), 60);
    let first = node.fetch_lines(CACHE_PAGES / 2, 100, Access::Read, true);
    assert!(first < 5 && node.wait_for_pages(100_000, 3_000));
    assert!((first + 1..60).contains(&node.fetch_lines(CACHE_PAGES / 2, 100, Access::Read, true)));
}

#[test]
fn a_chain_of_misses_goes_back_to_pages_if_they_might_fit_compressed() {
    assert!(Node::renting().fetch_lines(2 * CACHE_PAGES, 1, Access::Read, true) < 5);
    assert_eq!(Node::renting().fetch_lines(20 * CACHE_PAGES, 1, Access::Read, true), 60);
}

#[test]
fn spread_writers_keep_to_lines_even_if_the_table_would_fit() {
    assert_eq!(Node::renting().fetch_lines(CACHE_PAGES / 2, 100, Access::Write, false), 60);
    assert!(Node::renting().fetch_lines(CACHE_PAGES / 2, 100, Access::Read, false) < 5);
}

#[test]
fn written_copies_are_dropped_only_if_the_table_is_vast() {
    for (table_pages, dropped) in [(2 * CACHE_PAGES, 0), (100 * CACHE_PAGES, 25)] {
        let mut node = Node::renting();
        node.fetch_lines(table_pages, 100, Access::Write, true);
        node.renting.on_cut(node.now);
        assert_eq!((0..100).filter(|&page| node.renting.drops_written(PageNumber(page))).count(), dropped);
    }
}

#[test]
fn a_trial_of_spreading_leaves_a_gathered_node_as_it_was() {
    let mut node = Node::new();
    node.renting.on_spreading(false, node.now);
    assert!(node.wait_for_pages(100_000, 3_000));
    node.renting.on_gathering(false);
    assert!(!node.renting.is_on());
}
