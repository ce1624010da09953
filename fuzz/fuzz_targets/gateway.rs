//! No frame from a guest harms the client that forwards a connection into it.
//!
//! Checksums are made right, and sequence numbers nearly so, or nothing would get past the first check.

#![no_main]

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use smoltcp::wire::{Icmpv4Packet, Ipv4Packet, TcpPacket};
use spanvm_forward::{Forward, Forwarder, GATEWAY_ADDRESS, GUEST_ADDRESS};

const GATEWAY_MAC: [u8; 6] = [0x52, 0x55, 10, 0, 2, 2];
const GUEST_MAC: [u8; 6] = [0x52, 0x54, 0, 0x12, 0x34, 0x56];
const ETHERNET_BYTES: usize = 14;
const IP_BYTES: usize = 20;
const ICMP: u8 = 1;
const TCP: u8 = 6;

#[derive(Arbitrary, Debug)]
enum Frame<'a> {
    Raw(&'a [u8]),
    Arp(&'a [u8]),
    Ip { protocol: u8, payload: &'a [u8] },
    Tcp { sequence: i16, acknowledged: i8, length_and_flags: [u8; 2], window: [u8; 2], rest: &'a [u8] },
}

libfuzzer_sys::fuzz_target!(|frames: Vec<Frame>| {
    let (to_guest, from_gateway) = mpsc::channel();
    let forward = Forward { host_port: 0, guest_port: 22 };
    let forwarder = Forwarder::start(&[forward], move |frame| drop(to_guest.send(frame.to_vec()))).unwrap();
    let (guest, gateway) = (GUEST_ADDRESS.octets(), GATEWAY_ADDRESS.octets());
    let arp = [&[0, 1, 8, 0, 6, 4, 0, 1][..], &GUEST_MAC, &guest, &[0; 6], &gateway].concat();
    forwarder.handle_frame(&ethernet(6, &arp));
    let mut caller = TcpStream::connect(("127.0.0.1", forwarder.forwards()[0].host_port)).unwrap();
    // A reset leaves no port in TIME-WAIT.
    socket2::SockRef::from(&caller).set_linger(Some(Duration::ZERO)).unwrap();
    caller.write_all(b"something for the guest").unwrap();
    let Some(syn) = first_segment(&from_gateway) else { return };
    frames.iter().for_each(|frame| forwarder.handle_frame(&encode(frame, &TcpPacket::new_unchecked(&syn))));
});

fn first_segment(frames: &Receiver<Vec<u8>>) -> Option<Vec<u8>> {
    let mut frames = std::iter::from_fn(|| frames.recv_timeout(Duration::from_millis(50)).ok());
    frames.find(|frame| frame[12..14] == [8, 0]).map(|frame| frame[ETHERNET_BYTES + IP_BYTES..].to_vec())
}

fn encode(frame: &Frame, syn: &TcpPacket<&Vec<u8>>) -> Vec<u8> {
    match *frame {
        Frame::Raw(bytes) => bytes.to_vec(),
        Frame::Arp(payload) => ethernet(6, payload),
        Frame::Ip { protocol, payload } => ip(protocol, payload.to_vec()),
        Frame::Tcp { sequence, acknowledged, length_and_flags, window, rest } => {
            let ports = [syn.dst_port(), syn.src_port()].map(u16::to_be_bytes).concat();
            let numbers = [sequence.into(), syn.seq_number().0.wrapping_add(acknowledged.into())];
            let numbers = numbers.map(i32::to_be_bytes).concat();
            ip(TCP, [&ports[..], &numbers, &length_and_flags, &window, &[0; 4], rest].concat())
        }
    }
}

fn ip(protocol: u8, mut payload: Vec<u8>) -> Vec<u8> {
    match protocol {
        TCP if payload.len() >= 20 => TcpPacket::new_unchecked(&mut payload)
            .fill_checksum(&GUEST_ADDRESS.into(), &GATEWAY_ADDRESS.into()),
        ICMP if payload.len() >= 8 => Icmpv4Packet::new_unchecked(&mut payload).fill_checksum(),
        _ => {}
    }
    let [high, low] = ((IP_BYTES + payload.len()) as u16).to_be_bytes();
    let start = [0x45, 0, high, low, 0, 0, 0, 0, 64, protocol, 0, 0];
    let mut packet = [&start[..], &GUEST_ADDRESS.octets(), &GATEWAY_ADDRESS.octets(), &payload].concat();
    Ipv4Packet::new_unchecked(&mut packet).fill_checksum();
    ethernet(0, &packet)
}

/// The kind is the low byte of the EtherType.
fn ethernet(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&GATEWAY_MAC[..], &GUEST_MAC, &[8, kind], payload].concat()
}
