//! Hands smoltcp a FIN apart from the bytes that came with it.
//!
//! smoltcp cuts a segment down to its window, but still takes the FIN, and the stream then ends too early. A guest may
//! rightly send that far, since a scaled window is rounded down and so can shrink (RFC 7323, 2.4). A FIN on its own counts
//! only after every byte before it.

use smoltcp::wire::{ETHERNET_HEADER_LEN, Ipv4Packet, TcpPacket};

use crate::wire::parse;

/// If `frame` holds both bytes and a FIN, takes the FIN out of it and returns that as the next frame.
pub fn split_off(frame: &mut [u8]) -> Option<Vec<u8>> {
    let (ip, tcp) = parse(frame).filter(|(ip, tcp)| {
        tcp.fin()
            && !tcp.payload().is_empty()
            && tcp.verify_checksum(&ip.src_addr().into(), &ip.dst_addr().into())
    })?;
    let (headers_bytes, payload_bytes) = (ip.header_len() + tcp.header_len(), tcp.payload().len());
    let mut fin = frame[..ETHERNET_HEADER_LEN + usize::from(headers_bytes)].to_vec();
    let mut ip = Ipv4Packet::new_unchecked(&mut fin[ETHERNET_HEADER_LEN..]);
    ip.set_total_len(headers_bytes.into());
    ip.fill_checksum();
    edit(&mut fin, |tcp| tcp.set_seq_number(tcp.seq_number() + payload_bytes));
    edit(frame, |tcp| tcp.set_fin(false));
    Some(fin)
}

fn edit(frame: &mut [u8], change: impl FnOnce(&mut TcpPacket<&mut [u8]>)) {
    let mut ip = Ipv4Packet::new_unchecked(&mut frame[ETHERNET_HEADER_LEN..]);
    let (source, destination) = (ip.src_addr().into(), ip.dst_addr().into());
    let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
    change(&mut tcp);
    tcp.fill_checksum(&source, &destination);
}
