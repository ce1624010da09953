//! A new session makes up for lost frames at once.
//!
//! The tests play the guest. It keeps silent until the gateway's clock has stopped, so no segment after that is a timer's doing.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use smoltcp::wire::{Icmpv4Packet, Ipv4Address, Ipv4Packet, TcpPacket};
use spanvm_forward::{Forwarder, GUEST_ADDRESS, Station};

const GUEST_MAC: [u8; 6] = [0x52, 0x54, 0, 0x12, 0x34, 0x56];
const PATIENCE: Duration = Duration::from_secs(10);
const ARP: u8 = 6;
const ACK: u8 = 0x10;
const SYN_ACK: u8 = 0x12;

struct Guest {
    forwarder: Forwarder,
    caller: UnixStream,
    frames: Receiver<Vec<u8>>,
    mac: [u8; 6],
    syn: TcpPacket<Vec<u8>>,
}

impl Guest {
    /// It has been sent a SYN.
    fn called() -> Self {
        let (station, (to_guest, frames)) = (Station::visitor(), mpsc::channel());
        let (forwarder, caller) =
            Forwarder::visit(station, move |it| _ = to_guest.send(it.to_vec())).unwrap();
        let syn = TcpPacket::new_unchecked(Vec::new());
        let mut guest = Self { forwarder, caller, frames, mac: station.mac(), syn };
        let (ours, theirs) = (GUEST_ADDRESS.octets(), guest.address().octets());
        guest.send(ARP, &[&[0, 1, 8, 0, 6, 4, 0, 2][..], &GUEST_MAC, &ours, &guest.mac, &theirs].concat());
        guest.syn = guest.next_segment();
        guest
    }

    /// Its own bytes are numbered from 1.
    fn connected() -> Self {
        let guest = Self::called();
        guest.send_segment(0, 0, SYN_ACK, &[]);
        while guest.next_segment().syn() {}
        guest
    }

    fn address(&self) -> Ipv4Address {
        Ipv4Address::from_octets(*self.mac.last_chunk().unwrap())
    }

    fn send(&self, kind: u8, payload: &[u8]) {
        self.forwarder.handle_frame(&[&self.mac[..], &GUEST_MAC, &[8, kind], payload].concat());
    }

    fn send_segment(&self, sequence: i32, taken_bytes: usize, flags: u8, bytes: &[u8]) {
        let ports = [self.syn.dst_port(), self.syn.src_port()].map(u16::to_be_bytes).concat();
        let numbers = [sequence, (self.syn.seq_number() + 1 + taken_bytes).0].map(i32::to_be_bytes).concat();
        let mut tcp = [&ports[..], &numbers, &[5 << 4, flags, 255, 255, 0, 0, 0, 0], bytes].concat();
        TcpPacket::new_unchecked(&mut tcp).fill_checksum(&GUEST_ADDRESS.into(), &self.address().into());
        let start = [0x45, 0, 0, 20 + tcp.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0];
        let mut packet = [&start[..], &GUEST_ADDRESS.octets(), &self.address().octets(), &tcp].concat();
        Ipv4Packet::new_unchecked(&mut packet).fill_checksum();
        self.send(0, &packet);
    }

    /// The payload of the next IP packet.
    fn next_payload(&self) -> Vec<u8> {
        let deadline = Instant::now() + PATIENCE;
        let next = || self.frames.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let frame = std::iter::from_fn(next).find(|frame| frame[13] != ARP).expect("the gateway is silent");
        let packet = Ipv4Packet::new_checked(&frame[14..]).unwrap();
        assert!(packet.verify_checksum());
        packet.payload().to_vec()
    }

    fn next_segment(&self) -> TcpPacket<Vec<u8>> {
        let segment = TcpPacket::new_checked(self.next_payload()).unwrap();
        assert!(segment.verify_checksum(&self.address().into(), &GUEST_ADDRESS.into()));
        segment
    }

    /// Where it begins among the caller's bytes, what it acknowledges, and what it holds.
    fn next_summary(&self) -> (i32, i32, Vec<u8>) {
        let mut segment = self.next_segment();
        let offset = segment.seq_number().0.wrapping_sub((self.syn.seq_number() + 1).0);
        (offset, segment.ack_number().0, segment.payload_mut().to_vec())
    }

    /// The gateway asks by ARP once its clock has stopped, if it waits for anything.
    fn lose_frames_then_reconnect(&self) {
        while self.frames.recv_timeout(PATIENCE).unwrap()[13] != ARP {}
        self.forwarder.handle_new_session();
    }
}

#[test]
fn lost_call_is_repeated() {
    let guest = Guest::called();
    guest.lose_frames_then_reconnect();
    assert_eq!(guest.next_segment(), guest.syn);
}

#[test]
fn only_unacknowledged_bytes_are_repeated() {
    let mut guest = Guest::connected();
    let [_, second] = [b"one", b"two"].map(|word| {
        guest.caller.write_all(word).unwrap();
        std::iter::repeat_with(|| guest.next_summary()).find(|it| it.2.ends_with(word)).unwrap()
    });
    guest.send_segment(1, 3, ACK, &[]);
    guest.lose_frames_then_reconnect();
    assert_eq!(guest.next_summary(), second);
}

#[test]
fn guest_is_told_of_a_loss_only_if_the_probe_shows_one() {
    let guest = Guest::connected();
    guest.send_segment(1, 0, ACK, b"came");
    while guest.next_summary().1 != 5 {}
    for sent in [5, 9] {
        guest.forwarder.handle_new_session();
        assert_eq!([guest.next_summary(), guest.next_summary()], [(0, 5, vec![]), (-1, 5, vec![0])]);
        guest.send_segment(sent, 0, ACK, &[]);
    }
    // smoltcp may answer the segment that is out of order first.
    let is_report = |payload: &Vec<u8>| payload.len() == 36;
    for report in std::iter::repeat_with(|| guest.next_payload()).filter(is_report).take(10) {
        assert!(Icmpv4Packet::new_unchecked(&report).verify_checksum());
        assert_eq!(report[..2], [3, 1]);
        assert_eq!(report[20..28], [GUEST_ADDRESS.octets(), guest.address().octets()].concat());
        let quoted = TcpPacket::new_unchecked(&report[28..]);
        assert_eq!((quoted.dst_port(), quoted.seq_number().0), (guest.syn.src_port(), 5));
    }
}
