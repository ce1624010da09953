//! The cable between the gateway and the guest, as a smoltcp device.

use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::time::Instant;
use smoltcp::wire::{ArpOperation, ArpPacket, ArpRepr, EthernetAddress, EthernetFrame, EthernetProtocol};

use crate::{GATEWAY_ADDRESS, GUEST_ADDRESS, MAX_FRAME_BYTES};

/// The same as QEMU's gateway.
pub const GATEWAY_MAC: EthernetAddress = EthernetAddress([0x52, 0x55, 10, 0, 2, 2]);
/// Ethernet's shortest frame.
const MIN_FRAME_BYTES: usize = 60;

pub type ToGuest = Box<dyn FnMut(&[u8]) + Send>;

pub struct Wire {
    /// The guest's frame that smoltcp is to take next.
    pub incoming: Option<Vec<u8>>,
    pub to_guest: ToGuest,
}

pub struct Incoming(Vec<u8>);

impl Wire {
    /// Sends something that any guest with a network answers.
    pub fn ask_for_guest(&mut self) {
        let request = ArpRepr::EthernetIpv4 {
            operation: ArpOperation::Request,
            source_hardware_addr: GATEWAY_MAC,
            source_protocol_addr: GATEWAY_ADDRESS,
            target_hardware_addr: EthernetAddress::default(),
            target_protocol_addr: GUEST_ADDRESS,
        };
        self.consume(MIN_FRAME_BYTES, |bytes| {
            let mut frame = EthernetFrame::new_unchecked(bytes);
            frame.set_src_addr(GATEWAY_MAC);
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
        Some((Incoming(self.incoming.take()?), self))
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
            (self.to_guest)(&frame);
        }
        result
    }
}
