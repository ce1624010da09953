//! How much a repair may ask for at once.

use std::time::Duration;

use spanvm_protection::ReadWindow;

const QUICK: Duration = Duration::from_millis(20);

#[test]
fn window_grows_only_while_it_is_used_and_commits_are_quick() {
    let mut window = ReadWindow::new(1 << 20);
    let first = window.pages();
    (0..20).for_each(|_| window.handle_commit(QUICK, QUICK, 0));
    assert_eq!(window.pages(), first);
    (0..20).for_each(|_| window.handle_commit(QUICK, QUICK, 1 << 20));
    assert_eq!(window.pages(), 4096);
    window.handle_stall();
    assert_eq!(window.pages(), 2048);
    (0..20).for_each(|_| window.handle_commit(QUICK, Duration::from_secs(1), 1 << 20));
    assert_eq!(window.pages(), first);
}

#[test]
fn window_never_exceeds_the_nodes_room() {
    let mut window = ReadWindow::new(100);
    (0..20).for_each(|_| window.handle_commit(QUICK, QUICK, 1 << 20));
    assert_eq!(window.pages(), 100);
}

/// The last sizes of a window that gives way, on a link whose round trip holds so many pages. More only make a queue.
fn sizes_giving_way(link_pages: u32) -> (ReadWindow, Vec<usize>) {
    let mut window = ReadWindow::new(1 << 20);
    let sizes = (0..50).map(|_| {
        window.set_giving_way(true);
        let took = QUICK * link_pages.max(window.pages() as u32) / link_pages;
        window.handle_commit(took, took, 1 << 20);
        window.pages()
    });
    let sizes = Vec::from_iter(sizes).split_off(30);
    (window, sizes)
}

#[test]
fn window_that_gives_way_fills_its_link_and_leaves_a_short_queue() {
    for link_pages in [48, 300, 1000] {
        let fitting = link_pages as usize..3 * link_pages as usize;
        let (mut window, sizes) = sizes_giving_way(link_pages);
        assert!(sizes.iter().all(|pages| fitting.contains(pages)), "{link_pages}: {sizes:?}");
        window.set_giving_way(false);
        assert!(window.pages() >= ReadWindow::new(1 << 20).pages());
    }
}

#[test]
fn window_that_gives_way_does_not_grow_while_the_queues_drain() {
    let mut window = ReadWindow::new(1 << 20);
    window.set_giving_way(true);
    let least = window.pages();
    for took in [120, 110, 60, 41, 44, 20].map(Duration::from_millis) {
        window.handle_commit(took, took, 1 << 20);
        assert_eq!(window.pages(), least);
    }
}
