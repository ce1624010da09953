//! Answering a client, on that connection's own thread.
//!
//! A client has the cluster's key, and yet what it sends is checked like anything else from the network. A
//! request that cannot be granted is refused with a reason, and one that cannot be read ends the connection.

use std::fmt::Display;
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use spanvm_control::wire::{self, WireError};
use spanvm_control::{LONGEST_PROFILE, Reply, Request};
use spanvm_disk::{Holdings, RedoReport, RunId, Seal, ShareReport, Source};
use spanvm_membership::SuspensionStep;
use spanvm_transport::ClientStream;

use crate::guest::Guest;
use crate::node::{Node, Parting};
use crate::resuming::Saved;
use crate::session::Caller;
use crate::visit::Visit;
use crate::{growth, loading, relay, resuming, session};

const HUNG: &str = "it hangs, as when its disk is full, failing or hung under memory that it has spilled";

const PROBE_INTERVAL: Duration = Duration::from_secs(15);
const MOST_UNANSWERED_PROBES: u32 = 8;

pub(crate) fn serve(node: &Node, client: ClientStream) {
    let from = client.socket().peer_addr();
    if let Err(error) = keep_alive(client.socket()) {
        return tracing::trace!("a client has gone: {error}");
    }
    match (answer_all(node, client), from) {
        (Err(error @ (WireError::Malformed | WireError::TooLong(_))), Ok(from)) => {
            tracing::warn!("refused the client at {from}: {error}");
        }
        (outcome, _) => tracing::trace!("a client has gone: {outcome:?}"),
    }
}

/// A client may rightly be silent for any time. One whose machine has gone must not keep a thread and a socket for ever.
pub(crate) fn keep_alive(socket: &TcpStream) -> rustix::io::Result<()> {
    sockopt::set_tcp_keepidle(socket, PROBE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, MOST_UNANSWERED_PROBES)?;
    sockopt::set_socket_keepalive(socket, true)
}

fn answer_all(node: &Node, mut client: ClientStream) -> Result<(), WireError> {
    loop {
        let reply = match wire::receive(&mut client)? {
            // A description would wait for the locks that the worker holds.
            Request::Describe if node.guest().is_some_and(|(_, guest)| guest.has_hung_worker()) => {
                Reply::Refused(HUNG.into())
            }
            Request::Describe => Reply::Description(Box::new(node.describe())),
            Request::Room => Reply::Room(spanvm_capacity::free_disk_bytes(&node.folder().0)),
            Request::Load(plan) => return loading::serve(node, &mut client, *plan),
            Request::Attach { run, view, wanted, client: id, claims } => match guest_of(node, run) {
                Ok(guest) => {
                    return session::serve(node, run, &guest, Caller { id, claims, view, wanted }, client);
                }
                Err(refusal) => Reply::Refused(refusal),
            },
            Request::Visit { run, view, mac, notes_marks } => match guest_of(node, run) {
                Ok(guest) => return Visit { node, run, guest: &guest, view, mac, notes_marks }.serve(client),
                Err(refusal) => Reply::Refused(refusal),
            },
            Request::Relay { run, to } => {
                match guest_of(node, run).and_then(|guest| relay::call(node, &guest, to)) {
                    Ok(member) => return relay::serve(client, member),
                    Err(refusal) => Reply::Refused(refusal),
                }
            }
            Request::Evict { run, nodes } => reply(
                guest_of(node, run).map(|guest| nodes.iter().for_each(|&gone| guest.declare_gone(gone))),
            ),
            Request::GoOnAlone { run, warrant } => {
                reply(guest_of(node, run).map(|guest| guest.go_on_alone(warrant)))
            }
            Request::Drain { run, node: leaver } => reply(
                guest_of(node, run).and_then(|guest| guest.drain(leaver).map_err(|why| why.to_string())),
            ),
            Request::Grow { run, ram_bytes } => match guest_of(node, run) {
                Ok(guest) => growth::request(&guest, ram_bytes).map_or_else(Reply::Refused, Reply::Offered),
                Err(_) => Reply::Offered(None),
            },
            Request::Stop { run, is_lost } if node.handle_end_of(run, is_lost) => {
                let sent = wire::send(&mut client, &Reply::Done);
                node.part(Parting::GuestEnded);
                sent?;
                continue;
            }
            Request::Stop { .. } => Reply::Done,
            Request::Holdings(run) => {
                Holdings::of(&node.folder().0, run).map_or_else(refusal, Reply::Holdings)
            }
            Request::ReadCopy { seal, serial, range } => send_copy(node, &mut client, &seal, &serial, range),
            Request::RemovedCopy(run) => {
                reply(guest_of(node, run).and_then(|guest| send_removed_copy(&guest, &mut client)))
            }
            Request::Discard(run) if guest_of(node, run).is_ok() => refusal("the guest has not ended"),
            Request::Discard(run) => {
                let sent = wire::send(&mut client, &reply(spanvm_disk::discard(&node.folder().0, run)));
                node.farewell.handle_copy_discarded();
                sent?;
                continue;
            }
            Request::DiscardLog(run) if guest_of(node, run).is_ok() => refusal("the guest has not ended"),
            Request::DiscardLog(run) => reply(spanvm_disk::remove_redo_log(&node.folder().0, run)),
            Request::Profile { run, duration } => guest_of(node, run).map_or_else(Reply::Refused, |guest| {
                Reply::Profile(Box::new(guest.profile(duration.min(LONGEST_PROFILE))))
            }),
            Request::Suspend { run, view } => {
                reply(guest_of(node, run).map(|guest| guest.request_suspension(view, SuspensionStep::Ask)))
            }
            Request::Stored => {
                spanvm_disk::Stored::all_in(&node.folder().0).map_or_else(refusal, Reply::Stored)
            }
            Request::Share(run) => Reply::Share(ShareReport::of(&node.folder().0, run)),
            Request::LoadShare { run, view } => {
                return resuming::serve(node, &mut client, run, &Saved::Share(view));
            }
            Request::Replay(replay) => {
                return resuming::serve(node, &mut client, replay.run, &Saved::Log(replay));
            }
            Request::Log { run, is_final: true } if guest_of(node, run).is_ok() => {
                refusal("it still has a part in the guest")
            }
            Request::Log { run, .. } => {
                RedoReport::of(&node.folder().0, run, resuming::show_progress(&mut client))
                    .map_or_else(refusal, |report| Reply::Log(Box::new(report)))
            }
            Request::Leave { run, snapshot, last_view } => match guest_of(node, run) {
                Ok(guest) if resuming::has_gone_on(&guest, snapshot, last_view) => {
                    refusal("the guest has gone on from that snapshot")
                }
                Ok(_) => {
                    let sent = wire::send(&mut client, &Reply::Done);
                    node.part(Parting::Suspended);
                    sent?;
                    continue;
                }
                Err(_) => Reply::Done,
            },
            Request::Renew => continue,
            Request::DiskExtent { .. }
            | Request::Segment { .. }
            | Request::Prepare
            | Request::Start(_)
            | Request::Resume { .. } => refusal("no guest is being loaded"),
        };
        wire::send(&mut client, &reply)?;
    }
}

/// Sends the pieces, and returns the reply that ends them.
fn send_copy(node: &Node, client: &mut ClientStream, seal: &Seal, serial: &str, range: Range<u64>) -> Reply {
    let gone = |error: WireError| spanvm_disk::Error::Remote(error.to_string());
    node.farewell.handle_copy_wanted();
    reply(node.folder().0.read(seal, serial, range, &mut |piece| {
        node.farewell.handle_copy_wanted();
        wire::send(client, &Reply::Piece(piece)).map_err(gone)
    }))
}

fn send_removed_copy(guest: &Guest, client: &mut ClientStream) -> Result<(), String> {
    let Some(copy) = guest.disks().removed_copy().map_err(|error| error.to_string())? else { return Ok(()) };
    let send = |part| wire::send(client, &Reply::CopyPart(part)).map_err(std::io::Error::other);
    copy.send(send).map_err(|error| error.to_string())
}

fn guest_of(node: &Node, run: RunId) -> Result<Arc<Guest>, String> {
    let guest = node.guest().and_then(|(ours, guest)| (ours == run).then_some(guest));
    guest.ok_or_else(|| "this node has no part in that guest".to_owned())
}

pub(crate) fn reply(outcome: Result<(), impl Display>) -> Reply {
    outcome.map_or_else(refusal, |()| Reply::Done)
}

pub(crate) fn refusal(reason: impl Display) -> Reply {
    Reply::Refused(reason.to_string())
}
