//! What the gateway sends when it has a new session, so that no connection waits for a timer.
//!
//! Frames are lost in both directions between two sessions, and each TCP doubles its wait meanwhile. So the gateway
//! repeats, for every connection, what the guest has not acknowledged, its own latest acknowledgment, and a probe. The
//! answer to the probe says how far the guest has sent. If some of that is missing, the gateway reports the outage by
//! ICMP, and each report undoes one doubling of the guest's wait (RFC 6069). A guest that ignores them still has its timer.

use std::collections::{HashMap, VecDeque};

use smoltcp::wire::{
    ETHERNET_HEADER_LEN, IPV4_HEADER_LEN, Icmpv4DstUnreachable, Icmpv4Message, Icmpv4Packet, IpProtocol,
    Ipv4Packet, TCP_HEADER_LEN, TcpPacket, TcpSeqNumber,
};

use crate::wire::parse;

/// More segments than fill a window. Any beyond these are left to TCP's timer.
const MAX_SEGMENTS: usize = 128;
/// For all connections together. Each may still keep one segment beyond it, whose acknowledgment starts TCP again.
const MAX_BYTES: usize = 16 << 20;
const MAX_RESETS: usize = 128;
/// Linux's wait goes from a fifth of a second to its limit of two minutes in so many doublings.
const REPORTS: usize = 10;
/// No true segment lies further from the gateway's latest acknowledgment.
const MAX_DISTANCE_BYTES: u32 = 1 << 28;
/// The gateway's own packets have no IP options.
const HEADERS_BYTES: usize = ETHERNET_HEADER_LEN + IPV4_HEADER_LEN;

type Frame = Vec<u8>;

/// It sees every frame that smoltcp sends or takes.
#[derive(Default)]
pub struct Recovery {
    /// By their port on the gateway.
    flows: HashMap<u16, Flow>,
    /// The length of all their unacknowledged frames.
    bytes: usize,
    /// The latest, which nothing acknowledges.
    resets: VecDeque<Frame>,
}

/// What has crossed on one connection.
struct Flow {
    /// The segment with the gateway's latest acknowledgment and window.
    latest: Frame,
    /// Each with the number that acknowledges it, the oldest first.
    unacknowledged: VecDeque<(TcpSeqNumber, Frame)>,
    /// How far the gateway has sent, and how far the guest has acknowledged that.
    sent: TcpSeqNumber,
    acknowledged: TcpSeqNumber,
    /// Where the guest's latest segment began, if it came after a probe.
    guest_sent: Option<TcpSeqNumber>,
    /// Set from a probe until the next report.
    is_probed: bool,
}

impl Recovery {
    pub fn handle_sent(&mut self, frame: &[u8]) {
        let Some((_, tcp)) = parse(frame) else { return };
        let (port, start) = (tcp.src_port(), tcp.seq_number());
        if tcp.rst() {
            self.resets.drain(..self.resets.len().saturating_sub(MAX_RESETS - 1));
            return self.resets.push_back(frame.to_vec());
        }
        if tcp.syn() {
            self.forget(port);
            self.flows.insert(port, Flow::new(start));
        }
        let Some(flow) = self.flows.get_mut(&port) else { return };
        flow.latest.clear();
        flow.latest.extend(frame);
        let end = start + tcp.segment_len();
        if end > flow.sent {
            flow.sent = end;
            let has_room = flow.unacknowledged.len() < MAX_SEGMENTS && self.bytes + frame.len() <= MAX_BYTES;
            if has_room || flow.unacknowledged.is_empty() {
                self.bytes += frame.len();
                flow.unacknowledged.push_back((end, frame.to_vec()));
            }
        }
    }

    /// Whether smoltcp may see a frame of the guest's. A FIN can leave its window ending before it begins. A segment half of
    /// all numbers away then seems to lie inside, and makes it panic.
    pub fn is_plausible(&self, frame: &[u8]) -> bool {
        let Some((_, tcp)) = parse(frame) else { return true };
        self.flows.get(&tcp.dst_port()).is_none_or(|flow| match flow.received() {
            Some(received) => {
                tcp.seq_number().0.wrapping_sub(received.0).unsigned_abs() <= MAX_DISTANCE_BYTES
            }
            // The guest cannot close before its SYN is acknowledged.
            None => !tcp.fin(),
        })
    }

    pub fn handle_received(&mut self, frame: &[u8]) {
        let Some((ip, tcp)) = parse(frame).filter(|(_, tcp)| tcp.ack()) else { return };
        let Some(flow) = self.flows.get_mut(&tcp.dst_port()) else { return };
        flow.guest_sent = flow.is_probed.then_some(tcp.seq_number());
        let number = tcp.ack_number();
        // The probe's byte is made up, so it must lie where the guest truly has one already.
        if flow.acknowledged < number
            && number <= flow.sent
            && tcp.verify_checksum(&ip.src_addr().into(), &ip.dst_addr().into())
        {
            flow.acknowledged = number;
            while let Some((_, frame)) = flow.unacknowledged.pop_front_if(|(end, _)| *end <= number) {
                self.bytes -= frame.len();
            }
        }
    }

    pub fn forget(&mut self, port: u16) {
        let frames = self.flows.remove(&port).into_iter().flat_map(|flow| flow.unacknowledged);
        self.bytes -= frames.map(|(_, frame)| frame.len()).sum::<usize>();
    }

    /// The frames that a new session begins with.
    pub fn handle_new_session(&mut self) -> Vec<Frame> {
        let mut frames = Vec::from(self.resets.clone());
        for flow in self.flows.values_mut() {
            flow.is_probed = true;
            frames.extend(flow.unacknowledged.iter().map(|(_, frame)| frame.clone()));
            if flow.received().is_some() {
                frames.extend([flow.latest.clone(), flow.probe()]);
            }
        }
        frames
    }

    /// Frames that the guest's TCP takes for a sign of life, whatever it has received of the rest. One beyond a closed window is none.
    pub fn signs_of_life(&self) -> Vec<Frame> {
        let mut frames = Vec::new();
        for flow in self.flows.values().filter(|flow| flow.received().is_some()) {
            frames.push(flow.acknowledgment(flow.sent, &[]));
            frames.extend((flow.acknowledged < flow.sent).then(|| flow.probe()));
        }
        frames
    }

    /// Reports for the connections that lack bytes of the guest's. smoltcp must have acknowledged all that it has.
    pub fn poll_reports(&mut self) -> Vec<Frame> {
        let mut frames = Vec::new();
        for flow in self.flows.values_mut() {
            if let Some(guest_sent) = flow.guest_sent.take()
                && let Some(missing) = flow.received().filter(|&received| received < guest_sent)
            {
                flow.is_probed = false;
                frames.extend(std::iter::repeat_n(flow.report(missing), REPORTS));
            }
        }
        frames
    }
}

impl Flow {
    fn new(start: TcpSeqNumber) -> Self {
        let (latest, unacknowledged) = Default::default();
        Self { latest, unacknowledged, sent: start, acknowledged: start, guest_sent: None, is_probed: false }
    }

    fn latest(&self) -> (Ipv4Packet<&[u8]>, TcpPacket<&[u8]>) {
        parse(&self.latest).expect("only segments are kept")
    }

    /// How far the gateway has acknowledged the guest's bytes, once the connection is open.
    fn received(&self) -> Option<TcpSeqNumber> {
        let (_, tcp) = self.latest();
        tcp.ack().then(|| tcp.ack_number())
    }

    /// A keep-alive with one old byte (RFC 9293, 3.8.4). Linux rations its answers to an empty one.
    fn probe(&self) -> Frame {
        self.acknowledgment(self.acknowledged - 1, &[0])
    }

    /// The latest acknowledgment again, in a segment that begins at `start`.
    fn acknowledgment(&self, start: TcpSeqNumber, payload: &[u8]) -> Frame {
        let (ip, _) = self.latest();
        let mut bytes = [&ip.payload()[..TCP_HEADER_LEN], payload].concat();
        let mut tcp = TcpPacket::new_unchecked(&mut bytes);
        tcp.set_header_len(TCP_HEADER_LEN as u8);
        tcp.clear_flags();
        tcp.set_ack(true);
        tcp.set_seq_number(start);
        tcp.fill_checksum(&ip.src_addr().into(), &ip.dst_addr().into());
        self.frame(IpProtocol::Tcp, &bytes)
    }

    /// Says that the guest's segment at `missing` could not be delivered, and quotes its beginning (RFC 792).
    fn report(&self, missing: TcpSeqNumber) -> Frame {
        let (ip, tcp) = self.latest();
        let mut quoted = self.frame(IpProtocol::Tcp, &[0; 8]).split_off(ETHERNET_HEADER_LEN);
        let mut quoted_ip = Ipv4Packet::new_unchecked(&mut quoted);
        quoted_ip.set_src_addr(ip.dst_addr());
        quoted_ip.set_dst_addr(ip.src_addr());
        let mut quoted_tcp = TcpPacket::new_unchecked(quoted_ip.payload_mut());
        quoted_tcp.set_src_port(tcp.dst_port());
        quoted_tcp.set_dst_port(tcp.src_port());
        quoted_tcp.set_seq_number(missing);
        let mut bytes = [&[0; 8][..], &quoted].concat();
        let mut icmp = Icmpv4Packet::new_unchecked(&mut bytes);
        icmp.set_msg_type(Icmpv4Message::DstUnreachable);
        icmp.set_msg_code(Icmpv4DstUnreachable::HostUnreachable.into());
        icmp.fill_checksum();
        self.frame(IpProtocol::Icmp, &bytes)
    }

    /// A frame for the guest, with the addresses of the latest.
    fn frame(&self, protocol: IpProtocol, payload: &[u8]) -> Frame {
        let mut frame = [&self.latest[..HEADERS_BYTES], payload].concat();
        let mut ip = Ipv4Packet::new_unchecked(&mut frame[ETHERNET_HEADER_LEN..]);
        ip.set_next_header(protocol);
        ip.set_total_len((IPV4_HEADER_LEN + payload.len()) as u16);
        ip.fill_checksum();
        frame
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOAD_BYTES: usize = 1460;

    /// A full frame between two ports of the same number, so that it also serves as the guest's answer.
    fn segment(port: u16, index: usize, is_syn: bool) -> Frame {
        let mut frame = vec![0; HEADERS_BYTES + TCP_HEADER_LEN + PAYLOAD_BYTES];
        frame[12..18].copy_from_slice(&[8, 0, 0x45, 0, 5, 220]);
        let mut ip = Ipv4Packet::new_unchecked(&mut frame[ETHERNET_HEADER_LEN..]);
        ip.set_next_header(IpProtocol::Tcp);
        let (address, number) = (ip.src_addr().into(), TcpSeqNumber(0) + index * PAYLOAD_BYTES);
        let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
        tcp.set_src_port(port);
        tcp.set_dst_port(port);
        tcp.set_header_len(TCP_HEADER_LEN as u8);
        tcp.set_seq_number(number);
        tcp.set_ack_number(number);
        tcp.set_syn(is_syn);
        tcp.set_ack(!is_syn);
        tcp.fill_checksum(&address, &address);
        frame
    }

    #[test]
    fn copies_for_a_guest_that_acknowledges_nothing_are_held_to_a_budget_that_comes_back() {
        let mut recovery = Recovery::default();
        for port in (1..=300).chain(1..=100) {
            (0..90).for_each(|index| recovery.handle_sent(&segment(port, index, index == 0)));
        }
        assert!(recovery.flows.values().all(|flow| !flow.unacknowledged.is_empty()));
        assert!(recovery.handle_new_session().concat().len() < MAX_BYTES + (1 << 20));
        (1..=50).for_each(|port| recovery.forget(port));
        (51..=300).for_each(|port| recovery.handle_received(&segment(port, 90, false)));
        assert_eq!(recovery.bytes, 0);
    }
}
