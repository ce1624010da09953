//! Doing one thing for many nodes at once, so that a slow one delays no other.

use std::thread;

/// Like `map`, with a thread for each item.
pub(crate) fn fan_out<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
    })
}

/// Like [`fan_out`], for work that can fail. It waits for every item, and gives the first one's error.
pub(crate) fn try_fan_out<T: Send, R: Send, E: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    fan_out(items, work).into_iter().collect()
}
