//! The scouts that this node runs for the gathered one.
//!
//! Each has a *post*, where its messages wait. A worker takes the scout out to run it, so a message never waits for a lock.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use spanvm_sync::Mutex;
use spanvm_units::NodeId;

use super::message::{ScoutMessage, Trip};
use super::peeks::Hints;
use super::scout::{Camp, Scout};
use crate::node::LocalNode;
use crate::wire::Refused;

/// Far more than a scout can have asked for.
const MOST_MAIL: usize = 4096;

#[derive(Default)]
pub(crate) struct Posts {
    state: Mutex<State>,
    /// Whether any post is ready, for workers that look all the time.
    has_work: AtomicBool,
    hints: OnceLock<Hints>,
}

#[derive(Default)]
struct State {
    posts: BTreeMap<u16, Post>,
    ready: VecDeque<u16>,
}

#[derive(Default)]
struct Post {
    /// Messages about any other trip are dropped.
    trip: u32,
    mail: Vec<ScoutMessage>,
    /// It is not here while it runs, nor between a stop and a start.
    scout: Option<Box<Scout>>,
    /// Whether the post is ready, or a worker has it.
    is_scheduled: bool,
}

impl Posts {
    pub fn has_work(&self) -> bool {
        self.has_work.load(SeqCst)
    }

    /// Takes a message for a scout.
    pub fn deliver(&self, node: &LocalNode, trip: Trip, message: ScoutMessage) -> Result<(), Refused> {
        let mut state = self.state.lock();
        let post = state.posts.entry(trip.scout).or_default();
        match message {
            ScoutMessage::Start(..) => (post.trip, post.mail) = (trip.number, vec![message]),
            _ if post.trip != trip.number => return Ok(()),
            _ if post.mail.len() == MOST_MAIL => return Err(Refused::Misplaced("too much for one scout")),
            _ => post.mail.push(message),
        }
        if !std::mem::replace(&mut post.is_scheduled, true) {
            state.ready.push_back(trip.scout);
            self.has_work.store(true, SeqCst);
            drop(state);
            node.cx.host.wake_worker();
        }
        Ok(())
    }

    /// Runs a scout that is ready, for a slice. Returns the messages that it sends.
    pub fn run(&self, node: &LocalNode) -> Option<(Trip, Vec<(NodeId, ScoutMessage)>)> {
        let (trip, mail, mut scout) = self.take()?;
        let mut outbox = Vec::new();
        let camp =
            &mut Camp { node, hints: self.hints.get_or_init(|| Hints::new(node)), outbox: &mut outbox };
        for message in mail {
            match (message, &mut scout) {
                (ScoutMessage::Start(hart, lines), scout) => {
                    scout.get_or_insert_with(|| Scout::new().into()).start(camp, &hart, lines)
                }
                (ScoutMessage::Reached(reports), Some(scout)) => scout.handle_reached(reports),
                (ScoutMessage::Sights(sights), Some(scout)) => scout.handle_sights(camp, sights),
                (_, scout) => *scout = None,
            }
        }
        scout.iter_mut().for_each(|scout| scout.run(camp));
        self.put_back(trip.scout, scout);
        Some((trip, outbox))
    }

    fn take(&self) -> Option<(Trip, Vec<ScoutMessage>, Option<Box<Scout>>)> {
        let state = &mut *self.has_work().then(|| self.state.lock())?;
        let number = state.ready.pop_front()?;
        self.has_work.store(!state.ready.is_empty(), SeqCst);
        let post = state.posts.get_mut(&number).expect("a post is never removed");
        Some((Trip { scout: number, number: post.trip }, std::mem::take(&mut post.mail), post.scout.take()))
    }

    fn put_back(&self, number: u16, scout: Option<Box<Scout>>) {
        let state = &mut *self.state.lock();
        let post = state.posts.get_mut(&number).expect("a post is never removed");
        post.is_scheduled = !post.mail.is_empty() || scout.as_ref().is_some_and(|scout| scout.can_run());
        post.scout = scout;
        if post.is_scheduled {
            state.ready.push_back(number);
            self.has_work.store(true, SeqCst);
        }
    }
}
