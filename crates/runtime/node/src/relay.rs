//! Passing a client's connection on to a member that the client cannot reach.
//!
//! A node calls only members of its view. It keeps nothing back, and either end's going ends the other's connection.

use std::io::{self, BufReader};
use std::net::Shutdown;
use std::thread;
use std::time::Duration;

use spanvm_control::Reply;
use spanvm_control::wire::{self, WireError};
use spanvm_transport::{ClientReader, ClientStream, ClientWriter, connect_client};
use spanvm_units::NodeId;

use crate::guest::Guest;
use crate::node::Node;
use crate::requests::keep_alive;

const PATIENCE: Duration = Duration::from_secs(5);
const BUFFER_BYTES: usize = 128 << 10;

pub(crate) fn call(node: &Node, guest: &Guest, to: NodeId) -> Result<ClientStream, String> {
    let member = guest.view().and_then(|view| view.member(to).copied()).ok_or("that node is no member")?;
    match connect_client(node.route_to(member.address), &node.keys, PATIENCE) {
        Ok(stream) if stream.node() == to => Ok(stream),
        Ok(_) => Err("another node has that member's address".into()),
        Err(error) => Err(error.to_string()),
    }
}

pub(crate) fn serve(mut client: ClientStream, member: ClientStream) -> Result<(), WireError> {
    keep_alive(member.socket()).map_err(io::Error::from)?;
    wire::send(&mut client, &Reply::Done)?;
    let ((from_client, to_client), (from_member, to_member)) = (client.split(), member.split());
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, || carry(from_client, to_member))?;
        Ok(carry(from_member, to_client)?)
    })
}

fn carry(mut from: ClientReader, mut to: ClientWriter) -> io::Result<()> {
    let outcome = io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, &mut from), &mut to);
    for socket in [from.socket(), to.socket()] {
        let _ = socket.shutdown(Shutdown::Both);
    }
    outcome.map(drop)
}
