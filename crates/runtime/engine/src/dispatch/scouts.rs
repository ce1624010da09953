//! Routing for [scouts](crate::scouts).

use std::time::Duration;

use spanvm_units::NodeId;

use super::{Dispatcher, Worked};
use crate::scouts::{self, ScoutMessage, Trip};
use crate::vcpus::Request;
use crate::wire::{Message, Refused};

pub(super) fn handle_message(
    guest: &Dispatcher,
    from: NodeId,
    trip: Trip,
    message: ScoutMessage,
) -> Result<(), Refused> {
    scouts::check(&guest.node, from, trip, &message)?;
    match message {
        ScoutMessage::Report(report) => {
            let waiter = guest.scouts.trails.handle_report(trip, report)?;
            waiter.into_iter().for_each(|slot| guest.request(slot, Request::LinesGranted));
        }
        ScoutMessage::Peek(peek) => {
            let sights = guest.memory(|memory| memory.answer_peek(&peek));
            send(guest, from, trip, ScoutMessage::Sights(sights));
        }
        for_scout => guest.scouts.posts.deliver(&guest.node, trip, for_scout)?,
    }
    Ok(())
}

/// Runs a scout for a slice, if one is ready.
pub(super) fn work(guest: &Dispatcher) -> Worked {
    let Some((trip, outbox)) = guest.scouts.posts.run(&guest.node) else { return Worked::No };
    outbox.into_iter().for_each(|(to, message)| send(guest, to, trip, message));
    Worked::Spun
}

pub(super) fn handle_time(guest: &Dispatcher, now: Duration) {
    for slot in guest.scouts.trails.handle_time(&guest.node, now) {
        guest.request(slot, Request::LinesGranted);
    }
}

fn send(guest: &Dispatcher, to: NodeId, trip: Trip, message: ScoutMessage) {
    if to != guest.node.id {
        guest.node.send(to, Message::Scout(trip, message));
    } else if let Err(refused) = handle_message(guest, to, trip, message) {
        tracing::error!("refused from this node's own scout: {refused}");
    }
}
