//! When a node copies a region of far pages.

use std::time::Duration;

use spanvm_policy::{Grain, Grains, LineUse, Policy, Switches, Tally, Whereabouts};
use spanvm_units::{Access, LineNumber, PAGE_LINES, PageNumber, VcpuId};

const REGION_PAGES: u32 = 512;
const TABLE_PAGES: u32 = 8 * REGION_PAGES;

/// A spread node with room for so many pages, which has fetched every eighth line of a table once.
fn after_reading(room_pages: u32) -> Grains {
    let mut policy = Policy::default();
    policy.grains = Grains::new(LineUse::Chunks, 1 << 16, 1 << 16, 256);
    policy.on_tally(&Tally { has_booted: true, is_busy_with_lines: true, ..Tally::default() });
    let lines = (0..u64::from(TABLE_PAGES) * PAGE_LINES as u64).step_by(8);
    policy.grains.on_fetches(&Vec::from_iter(lines.map(|line| (LineNumber(line), Access::Read))));
    policy.grains.on_time(Duration::from_secs(1), false);
    policy.grains.on_room(room_pages as usize, Switches::default());
    policy.grains
}

/// Other nodes keep this one renting.
fn pass_time(grains: &Grains, second: u64) {
    grains.on_time(Duration::from_secs(second), false);
    grains.renting.join();
}

fn is_copied_at_a_miss(grains: &Grains, page: u32) -> bool {
    grains.on_miss(LineNumber(u64::from(page) * PAGE_LINES as u64 + 5));
    grains.of(PageNumber(page)) == Grain::Page
}

#[test]
fn table_that_is_only_read_is_copied_if_it_fits() {
    assert!(is_copied_at_a_miss(&after_reading(TABLE_PAGES), 700));
    assert!(!is_copied_at_a_miss(&after_reading(TABLE_PAGES / 2), 700));
    assert!(after_reading(0).are_mostly_read());
}

#[test]
fn write_recall_or_eviction_ends_the_copying_of_its_region_alone() {
    let events: [fn(&Grains, PageNumber); 4] =
        [Grains::on_far_write, Grains::on_rivals_recall, Grains::on_loss, |grains, page| {
            grains.on_fetches(&[(page.lines().next().unwrap(), Access::Write)])
        }];
    for event in events {
        let grains = after_reading(TABLE_PAGES);
        assert!(is_copied_at_a_miss(&grains, 3));
        event(&grains, PageNumber(3));
        assert!(!is_copied_at_a_miss(&grains, 100) && is_copied_at_a_miss(&grains, REGION_PAGES + 100));
    }
}

/// A node that has found its first region to be a table, and then writes it for some seconds as `write` does.
fn after_writing_table(write: fn(&Grains, PageNumber)) -> Grains {
    let grains = after_reading(0);
    (0..48).for_each(|page| grains.on_scattered_write(PageNumber(page)));
    for second in 2..12 {
        (0..100).for_each(|page| write(&grains, PageNumber(page)));
        grains.on_fetches(&[(LineNumber(0), Access::Write); 4096]);
        grains.on_time(Duration::from_secs(second), false);
    }
    grains
}

fn is_taken_as_own(grains: &Grains, page: u32) -> bool {
    grains.on_own(PageNumber(page));
    grains.of(PageNumber(page)) == Grain::Page
}

#[test]
fn table_stays_far_for_as_long_as_a_lone_thread_writes_single_lines_of_it() {
    let grains = after_writing_table(Grains::on_lone_write);
    assert!(!is_taken_as_own(&grains, 300));
    assert!(is_taken_as_own(&after_writing_table(Grains::on_far_write), 300));

    (0..100).for_each(|page| grains.on_lone_write(PageNumber(REGION_PAGES + page)));
    assert!(is_taken_as_own(&grains, REGION_PAGES + 300), "such writes alone make no table");
}

#[test]
fn buffer_among_a_tables_items_comes_whole_until_a_rival_wants_it() {
    let (grains, buffer) = (after_writing_table(Grains::on_lone_write), PageNumber(300));
    grains.on_buffer(buffer);
    assert_eq!([buffer, PageNumber(301)].map(|page| grains.of(page)), [Grain::Page, Grain::Line]);
    grains.on_rivals_recall(buffer);
    assert_eq!(grains.of(buffer), Grain::Line);
}

#[test]
fn copied_region_outlasts_a_few_recalls_but_not_many() {
    let grains = after_reading(TABLE_PAGES);
    assert!((0..REGION_PAGES).all(|page| is_copied_at_a_miss(&grains, page)));
    let recall = |pages| (0..pages).for_each(|page| grains.on_rivals_recall(PageNumber(page)));
    for second in 2..6 {
        recall(100);
        assert!((0..100).all(|page| is_copied_at_a_miss(&grains, page)));
        pass_time(&grains, second);
    }
    recall(300);
    assert!(!is_copied_at_a_miss(&grains, 0));
}

#[test]
fn table_that_is_seldom_written_is_copied() {
    let is_copied = |reads_per_write: usize| {
        let grains = after_reading(TABLE_PAGES);
        (0..100).for_each(|_| grains.on_far_write(PageNumber(0)));
        let reads =
            Vec::from_iter((0..reads_per_write as u64).map(|line| (LineNumber(2 * line), Access::Read)));
        for second in 2..22 {
            grains.on_fetches(&[(LineNumber(0), Access::Write)]);
            grains.on_fetches(&reads);
            pass_time(&grains, second);
        }
        is_copied_at_a_miss(&grains, 300)
    };
    assert_eq!([64, 256].map(is_copied), [false, true]);
}

#[test]
fn home_needs_no_room_for_its_own_table() {
    let mut grains = after_reading(0);
    assert!(!is_copied_at_a_miss(&grains, 700));
    let lines = (0..TABLE_PAGES).map(|page| (LineNumber(u64::from(page) * PAGE_LINES as u64), Access::Read));
    let lines = Vec::from_iter(lines);
    grains.on_fetches(&lines);
    grains.on_fetches_at_home(&lines);
    pass_time(&grains, 2);
    grains.on_room(0, Switches::default());
    assert!(is_copied_at_a_miss(&grains, 701));
}

#[test]
fn thread_is_at_home_only_while_few_of_its_lines_are_remote() {
    let is_at_home = |remote_lines| {
        let mut whereabouts = Whereabouts::default();
        (0..100).for_each(|_| whereabouts.handle_peek(20, remote_lines));
        whereabouts.is_at_home()
    };
    assert_eq!([0, 3, 6, 180].map(is_at_home), [true, true, false, false]);
}

#[test]
fn thread_at_home_gets_a_whole_region_but_for_what_others_use() {
    let grains = after_reading(0);
    let (hot, shared) = (PageNumber(9), PageNumber(REGION_PAGES));
    for _ in 0..3 {
        grains.on_peek_at_home(PageNumber(3));
        grains.on_rivals_recall(hot);
        grains.on_scattered_write(PageNumber(3));
    }
    grains.on_peek_at_home(shared);
    assert_eq!(grains.of(shared), Grain::Page);
    (0..10).for_each(|vcpu| {
        _ = grains.users.handle_request(VcpuId(vcpu), 0, [shared.lines().next().unwrap()].into_iter())
    });
    assert_eq!(grains.of(shared), Grain::Line);
    [PageNumber(3), shared].into_iter().for_each(|page| grains.on_peek_at_home(page));
    let pages = [PageNumber(3), PageNumber(REGION_PAGES - 1), hot, shared];
    assert_eq!(pages.map(|page| grains.of(page)), [Grain::Page, Grain::Page, Grain::Line, Grain::Line]);
}

#[test]
fn table_that_one_thread_uses_comes_whole_only_where_there_is_room() {
    let grain = |room_pages| {
        let (grains, page) = (after_reading(room_pages), PageNumber(TABLE_PAGES));
        grains.on_items(page.lines());
        grains.on_own(page);
        grains.of(page)
    };
    assert_eq!([2 * TABLE_PAGES, 10 * TABLE_PAGES].map(grain), [Grain::Line, Grain::Page]);
}
