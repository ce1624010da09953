//! A node among many peers that are too busy to answer.

mod common;

use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use common::Node;
use spanvm_transport::Keys;
use spanvm_units::{Lane, NodeId};

/// Every call costs its peer a handshake, even if the caller has hung up by then. A slow machine only makes fewer.
#[test]
fn a_busy_peer_is_not_called_again_and_again() {
    let node = Node::start(0, &Keys::generate());
    let peers = Vec::from_iter((0..64).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    for (id, peer) in (1..).zip(&peers) {
        node.transport.add_peer(NodeId(id), peer.local_addr().unwrap());
    }
    node.send(NodeId(64), Lane::Urgent, 64);
    let mut calls: Vec<TcpStream> = vec![peers[63].accept().unwrap().0];
    thread::sleep(Duration::from_millis(6500));
    drop(node);
    peers[63].set_nonblocking(true).unwrap();
    calls.extend(peers[63].incoming().map_while(Result::ok));
    assert!(calls.len() <= 4, "{} calls", calls.len());
}
