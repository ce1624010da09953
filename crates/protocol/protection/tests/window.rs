//! How much a repair may ask for at once.

use std::time::Duration;

use spanvm_protection::ReadWindow;

const QUICK: Duration = Duration::from_millis(20);

#[test]
fn window_grows_only_while_it_is_used_and_commits_are_quick() {
    let mut window = ReadWindow::new(1 << 20);
    let first = window.pages();
    (0..20).for_each(|_| window.handle_commit(QUICK, 0));
    assert_eq!(window.pages(), first);
    (0..20).for_each(|_| window.handle_commit(QUICK, 1 << 20));
    assert_eq!(window.pages(), 4096);
    window.handle_stall();
    assert_eq!(window.pages(), 2048);
    (0..20).for_each(|_| window.handle_commit(Duration::from_secs(1), 1 << 20));
    assert_eq!(window.pages(), first);
}

#[test]
fn window_never_exceeds_the_nodes_room() {
    let mut window = ReadWindow::new(100);
    (0..20).for_each(|_| window.handle_commit(QUICK, 1 << 20));
    assert_eq!(window.pages(), 100);
}
