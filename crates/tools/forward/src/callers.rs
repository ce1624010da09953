//! Whose socket is at the other end of a connection on loopback, by the kernel's word. See sock_diag(7).
//!
//! Linux forgets the owner of a socket once it is closed. So a caller that has sent its bytes and left cannot be told from the
//! user's own, and is let in. It reads no answer.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use rustix::process::geteuid;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
/// Naming it also finds a socket that is bound to it.
const LOOPBACK_INTERFACE: u32 = 1;
const REQUEST_BYTES: u32 = 72;
/// Where an answer has `nlmsg_type`, and `idiag_uid`, which is root's for a socket that has no owner.
const TYPE_AT: usize = 4;
const USER_AT: usize = 80;

pub struct Callers(OwnedFd);

impl Callers {
    pub fn new() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        Ok(Self(socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))?))
    }

    /// Whether the `caller` of a port belongs to a user other than this one and root.
    pub fn is_stranger(&self, caller: SocketAddr, port: u16) -> io::Result<bool> {
        let SocketAddr::V4(caller) = caller else { return Ok(true) };
        let mut answer = [0; USER_AT + 4];
        // The kernel has answered by the time that this returns.
        send(&self.0, &request(caller, port), SendFlags::empty())?;
        recv(&self.0, &mut answer, RecvFlags::empty())?;
        let is_found = answer[TYPE_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
        Ok(is_found && [0, geteuid().as_raw()].iter().all(|user| answer[USER_AT..] != user.to_ne_bytes()))
    }
}

/// An `nlmsghdr` and an `inet_diag_req_v2`.
fn request(caller: SocketAddrV4, port: u16) -> Vec<u8> {
    let (unnumbered, all_states, rest_of_address, no_cookie) = ([0; 8], [!0; 4], [0; 12], [!0; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &unnumbered,
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &all_states,
        &caller.port().to_be_bytes(),
        &port.to_be_bytes(),
        &caller.ip().octets(),
        &rest_of_address,
        &Ipv4Addr::LOCALHOST.octets(),
        &rest_of_address,
        &LOOPBACK_INTERFACE.to_ne_bytes(),
        &no_cookie,
    ]
    .concat()
}
