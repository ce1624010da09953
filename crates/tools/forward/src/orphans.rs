//! The connections that have ended with an earlier client, and that the guest still holds.
//!
//! Each client notes its open connections in a file. The next one sends each of them an empty segment. The guest acknowledges that,
//! which draws the reset that it lacks, or resets it, which shows that the connection has gone (RFC 9293, 3.5.1).

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use smoltcp::wire::{
    ETHERNET_HEADER_LEN, EthernetAddress, EthernetFrame, EthernetProtocol, IPV4_HEADER_LEN, IpProtocol,
    Ipv4Packet, Ipv4Repr, TCP_HEADER_LEN, TcpPacket, TcpSeqNumber,
};

use crate::wire::{Wire, parse};
use crate::{GUEST_ADDRESS, Station};

const PROBES_PER_ROUND: usize = 64;
/// A damaged record must leave ports for callers.
const MOST_ORPHANS: usize = 8192;
const RECORD_BYTES: u64 = 2 << u16::BITS;

#[derive(Default)]
pub struct Orphans {
    /// For each port of the gateway, the guest's port that it is connected to, or 0.
    record: Option<File>,
    /// The same, for the connections that are not known to have gone.
    left: BTreeMap<u16, u16>,
    /// Set if the guest has been heard since the last probes, so that none pile up before a frozen one.
    guest: Option<EthernetAddress>,
}

impl Orphans {
    pub fn load(path: &Path) -> io::Result<Self> {
        let (record, mut bytes) =
            (File::options().read(true).write(true).create(true).truncate(false).open(path)?, Vec::new());
        (&record).take(RECORD_BYTES).read_to_end(&mut bytes)?;
        let guest_ports = bytes.as_chunks().0.iter().map(|&port| u16::from_le_bytes(port));
        let left = (0..=u16::MAX)
            .zip(guest_ports)
            .filter(|&(port, guest_port)| port != 0 && guest_port != 0)
            .take(MOST_ORPHANS)
            .collect();
        Ok(Self { record: Some(record), left, guest: None })
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty()
    }

    pub fn holds(&self, port: u16) -> bool {
        self.left.contains_key(&port)
    }

    /// A full disk is no reason to refuse a caller.
    pub fn note(&self, port: u16, guest_port: Option<u16>) {
        if let Some(record) = &self.record {
            let _ = record.write_all_at(&guest_port.unwrap_or(0).to_le_bytes(), 2 * u64::from(port));
        }
    }

    pub fn handle_frame(&mut self, frame: &[u8]) {
        if self.is_empty() {
            return;
        }
        self.guest = EthernetFrame::new_checked(frame).ok().map(|frame| frame.src_addr());
        if let Some((_, tcp)) = parse(frame).filter(|(_, tcp)| tcp.rst())
            && self.left.remove(&tcp.dst_port()).is_some()
        {
            self.note(tcp.dst_port(), None);
        }
    }

    pub fn probe(&mut self, wire: &mut Wire) {
        match self.guest.take() {
            _ if self.is_empty() => {}
            None => wire.ask_for_guest(),
            Some(guest) => {
                for (&port, &guest_port) in self.left.iter().take(PROBES_PER_ROUND) {
                    (wire.to_guest)(&empty_segment(wire.station, port, guest, guest_port));
                }
            }
        }
    }
}

/// Its numbers are random, since a segment that happens to fit gets no answer.
fn empty_segment(station: Station, port: u16, guest: EthernetAddress, guest_port: u16) -> Vec<u8> {
    let mut frame =
        EthernetFrame::new_unchecked(vec![0; ETHERNET_HEADER_LEN + IPV4_HEADER_LEN + TCP_HEADER_LEN]);
    frame.set_src_addr(EthernetAddress(station.mac()));
    frame.set_dst_addr(guest);
    frame.set_ethertype(EthernetProtocol::Ipv4);
    let (src_addr, dst_addr, mut ip) =
        (station.address, GUEST_ADDRESS, Ipv4Packet::new_unchecked(frame.payload_mut()));
    let header = Ipv4Repr {
        src_addr,
        dst_addr,
        next_header: IpProtocol::Tcp,
        payload_len: TCP_HEADER_LEN,
        hop_limit: 64,
    };
    header.emit(&mut ip, &Default::default());
    let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
    tcp.set_src_port(port);
    tcp.set_dst_port(guest_port);
    tcp.set_header_len(TCP_HEADER_LEN as u8);
    tcp.set_ack(true);
    tcp.set_seq_number(TcpSeqNumber(rand::random()));
    tcp.set_ack_number(TcpSeqNumber(rand::random()));
    tcp.fill_checksum(&src_addr.into(), &dst_addr.into());
    frame.into_inner()
}
