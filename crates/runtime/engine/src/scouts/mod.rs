//! Remote runahead: while the vCPUs are gathered, the other nodes' idle cores find the lines that they will miss.
//!
//! A [*scout*](scout) is a copy of one of the guest's threads. It runs on another node, millions of instructions ahead of
//! the thread, on a private [snapshot] that it fills by [*peeks*](peeks). A peek takes no right and is never recalled, so the
//! snapshot may be stale and incoherent. The scout reports the lines that it has used, and the gathered node
//! [requests them](trails) in the ordinary way when the thread comes to them.
//!
//! So a scout can only waste time, and all of this may be dropped at any moment. It is, at every move and every view.

mod message;
mod peeks;
mod posts;
mod scout;
mod snapshot;
mod trails;

use spanvm_units::NodeId;

pub(crate) use self::message::{Peek, ScoutMessage, Sight, Trip, page_of};
pub(crate) use self::trails::Next;
use crate::node::LocalNode;
use crate::wire::Refused;

#[derive(Default)]
pub(crate) struct Scouts {
    /// On the gathered node.
    pub trails: trails::Trails,
    /// On the others.
    pub posts: posts::Posts,
}

/// Refuses a message that is unsound, or that has the wrong sender or receiver.
pub(crate) fn check(
    node: &LocalNode,
    from: NodeId,
    trip: Trip,
    message: &ScoutMessage,
) -> Result<(), Refused> {
    let is_in_place = match message {
        ScoutMessage::Start(..) | ScoutMessage::Reached(_) | ScoutMessage::Stop => {
            node.placement() == Some(from)
        }
        ScoutMessage::Report(_) => node.is_gathered_here(),
        ScoutMessage::Peek(_) | ScoutMessage::Sights(_) => node.is_gathered(),
    };
    if !is_in_place || usize::from(trip.scout) >= trails::most_scouts(node) {
        return Err(Refused::Misplaced("a message about no scout"));
    }
    message.check(node.view.shape.ram_pages)
}
