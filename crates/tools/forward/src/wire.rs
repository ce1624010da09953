//! The cable between the gateway and the guest, as a smoltcp device.

use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::time::Instant;
use smoltcp::wire::{
    ArpOperation, ArpPacket, ArpRepr, EthernetAddress, EthernetFrame, EthernetProtocol, IpProtocol,
    Ipv4Packet, TcpPacket,
};

use crate::recovery::Recovery;
use crate::{GUEST_ADDRESS, MAX_FRAME_BYTES, Station};

/// Ethernet's shortest frame.
const MIN_FRAME_BYTES: usize = 60;

pub type ToGuest = Box<dyn FnMut(&[u8]) + Send>;

pub struct Wire {
    pub station: Station,
    /// The guest's frame that smoltcp is to take next.
    pub incoming: Option<Vec<u8>>,
    pub to_guest: ToGuest,
    pub recovery: Recovery,
}

pub struct Incoming(Vec<u8>);

impl Wire {
    /// Makes up for what was lost since the last session.
    pub fn handle_new_session(&mut self) {
        let frames = self.recovery.handle_new_session();
        // The guest may have given up on this station's address, and learns it again from the question. Its answer
        // would spend the snapshot of a guest that has just been resumed, so a gateway with no connection asks nothing.
        if !frames.is_empty() {
            self.ask_for_guest();
        }
        frames.iter().for_each(|frame| (self.to_guest)(frame));
    }

    /// Tells the guest which of its segments were lost before this session, once its answers have shown that.
    pub fn report_losses(&mut self) {
        self.recovery.poll_reports().iter().for_each(|frame| (self.to_guest)(frame));
    }

    /// The guest's keepalives may be waiting at the gate, so their answers are sent unasked.
    pub fn show_life(&mut self) {
        self.recovery.signs_of_life().iter().for_each(|frame| (self.to_guest)(frame));
    }

    /// Sends something that any guest with a network answers.
    pub fn ask_for_guest(&mut self) {
        let mac = EthernetAddress(self.station.mac());
        let request = ArpRepr::EthernetIpv4 {
            operation: ArpOperation::Request,
            source_hardware_addr: mac,
            source_protocol_addr: self.station.address,
            target_hardware_addr: EthernetAddress::default(),
            target_protocol_addr: GUEST_ADDRESS,
        };
        self.consume(MIN_FRAME_BYTES, |bytes| {
            let mut frame = EthernetFrame::new_unchecked(bytes);
            frame.set_src_addr(mac);
            frame.set_dst_addr(EthernetAddress::BROADCAST);
            frame.set_ethertype(EthernetProtocol::Arp);
            request.emit(&mut ArpPacket::new_unchecked(frame.payload_mut()));
        });
    }
}

impl Device for Wire {
    type RxToken<'a> = Incoming;
    type TxToken<'a> = &'a mut Self;

    fn receive(&mut self, _: Instant) -> Option<(Incoming, &mut Self)> {
        let frame = self.incoming.take().filter(|frame| self.recovery.is_plausible(frame))?;
        self.recovery.handle_received(&frame);
        Some((Incoming(frame), self))
    }

    fn transmit(&mut self, _: Instant) -> Option<&mut Self> {
        Some(self)
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        capabilities.medium = Medium::Ethernet;
        capabilities.max_transmission_unit = MAX_FRAME_BYTES;
        capabilities
    }
}

impl RxToken for Incoming {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl TxToken for &mut Wire {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, fill: F) -> R {
        let mut frame = vec![0; length];
        let result = fill(&mut frame);
        // smoltcp echoes a ping of any length.
        if length <= MAX_FRAME_BYTES {
            self.recovery.handle_sent(&frame);
            (self.to_guest)(&frame);
        }
        result
    }
}

/// The packet in a frame and the segment in that, if it holds one.
#[allow(clippy::type_complexity, reason = "two headers over the same bytes")]
pub fn parse(frame: &[u8]) -> Option<(Ipv4Packet<&[u8]>, TcpPacket<&[u8]>)> {
    let frame =
        EthernetFrame::new_checked(frame).ok().filter(|it| it.ethertype() == EthernetProtocol::Ipv4)?;
    let ip =
        Ipv4Packet::new_checked(frame.payload()).ok().filter(|it| it.next_header() == IpProtocol::Tcp)?;
    let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
    Some((ip, tcp))
}
