//! Which far pages a home calls a vCPU's own.

use spanvm_policy::Users;
use spanvm_units::{PageNumber, VcpuId};

const PAGES: usize = 1 << 16;

struct Home {
    users: Users,
    serials: [u32; 20],
    draws: u64,
}

impl Home {
    fn new() -> Self {
        Self { users: Users::new(PAGES, PAGES), serials: [0; 20], draws: 0 }
    }

    fn request(&mut self, vcpu: u16, pages: &[u32]) -> Vec<u32> {
        let serial = &mut self.serials[usize::from(vcpu)];
        *serial += 1;
        let lines = pages.iter().map(|&page| PageNumber(page).line_at(0));
        self.users.handle_request(VcpuId(vcpu), *serial, lines).into_iter().map(|page| page.0).collect()
    }

    /// A chunk peeks at a hundred pages of a table and at some more, and votes on them.
    fn chunk(&mut self, vcpu: u16, table_pages: u32, more: &[u32]) -> Vec<u32> {
        let mix = |value: u64, _| (value ^ value >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let draws = self.draws..self.draws + 100;
        self.draws = draws.end;
        let table = draws.map(|draw| 1024 + ((0..2).fold(draw + 1, mix) >> 32) as u32 % table_pages);
        let pages = Vec::from_iter(table.chain(more.iter().copied()));
        [self.request(vcpu, &pages), self.request(vcpu, &pages)].concat()
    }
}

#[test]
fn a_page_that_one_vcpu_keeps_missing_is_its_own_at_the_third_miss() {
    let mut home = Home::new();
    assert_eq!([(); 3].map(|()| home.request(0, &[5])), [vec![], vec![], vec![5]]);
}

#[test]
fn stacks_are_their_threads_own_and_a_shared_table_is_nobodys() {
    let mut home = Home::new();
    let mut own = Vec::new();
    for vcpu in (0..20).cycle().take(2000) {
        own.extend(home.chunk(vcpu, 2000, &[vcpu.into()]));
    }
    own.sort_unstable();
    own.dedup();
    assert_eq!(own, Vec::from_iter(0..20));
}

#[test]
fn a_stack_with_a_word_that_all_vote_on_stays_far() {
    let mut home = Home::new();
    for vcpu in (0..20).cycle().take(2000) {
        let header: &[u32] = if vcpu == 0 { &[7; 30] } else { &[7] };
        assert_eq!(home.chunk(vcpu, 2000, header), []);
    }
}

#[test]
fn a_lone_thread_does_not_get_a_large_table_page_by_page() {
    let mut home = Home::new();
    let own: usize = (0..2000).map(|_| home.chunk(0, 60_000, &[]).len()).sum();
    assert!(own < 200, "{own} pages for 200,000 lines");
}

#[test]
fn a_page_that_vcpus_take_turns_at_gets_dearer_each_time() {
    let mut home = Home::new();
    let misses = [0, 1, 0].map(|vcpu| (1..).find(|_| !home.request(vcpu, &[5]).is_empty()));
    assert_eq!(misses, [3, 10, 38].map(Some));
}
