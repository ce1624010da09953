//! Threads that are used again.
//!
//! Starting or ending a thread changes the process's mappings, which holds up all of its other threads. On a virtual
//! machine whose host is busy that takes milliseconds. The hundreds of connections that follow a reset would then stall
//! every proxy of every run, a fault that nobody asked for.

use std::sync::mpsc::{self, Sender};
use std::thread;

use parking_lot::Mutex;

type Task = Box<dyn FnOnce() + Send>;

static IDLE: Mutex<Vec<Sender<Task>>> = Mutex::new(Vec::new());

/// Runs a task at once, on a thread of its own.
pub fn spawn(task: impl FnOnce() + Send + 'static) {
    let idle = IDLE.lock().pop();
    idle.unwrap_or_else(hire).send(Box::new(task)).expect("an idle thread waits for ever");
}

fn hire() -> Sender<Task> {
    let (sender, tasks) = mpsc::channel::<Task>();
    let own = sender.clone();
    thread::spawn(move || {
        for task in tasks {
            task();
            IDLE.lock().push(own.clone());
        }
    });
    sender
}
