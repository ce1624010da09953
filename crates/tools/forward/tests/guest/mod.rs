//! A stand-in for the guest: a second TCP stack with a few servers, at the far end of a bad cable.

use std::collections::{HashMap, VecDeque};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{Device, DeviceCapabilities, Medium, RxToken, TxToken};
use smoltcp::socket::tcp::{Socket, SocketBuffer};
use smoltcp::time::Instant;
use smoltcp::wire::{EthernetAddress, IpCidr, IpProtocol, Ipv4Packet, TcpPacket, TcpSeqNumber};
use spanvm_forward::{Forward, Forwarder, GUEST_ADDRESS, MAX_FRAME_BYTES};

/// Only a hang takes this long.
pub const DEADLINE: Duration = Duration::from_secs(100);

/// Echoes, and closes after its caller has.
pub const ECHO: u16 = 7;
/// Closes at once, and counts what it goes on to read.
pub const COUNT: u16 = 9;
/// Resets the connection at its first byte.
pub const RESET: u16 = 11;
pub const UNUSED: u16 = 13;

#[derive(Default)]
pub struct Control {
    /// The share of frames that is lost, and also the shares that are repeated, reordered and damaged.
    pub harm_percent: AtomicU32,
    /// While set, the guest does not run, and frames for it are lost.
    pub frozen: AtomicBool,
    pub counted_bytes: AtomicUsize,
    pub open_connections: AtomicUsize,
    stopping: AtomicBool,
}

pub struct Guest {
    pub control: Arc<Control>,
    forwards: Vec<Forward>,
    thread: Option<JoinHandle<()>>,
}

impl Guest {
    pub fn start(frozen: bool) -> Self {
        let forwards = [ECHO, COUNT, RESET, UNUSED].map(|guest_port| Forward { host_port: 0, guest_port });
        let (to_guest, frames) = mpsc::channel();
        let forwarder = Forwarder::start(&forwards, move |frame| _ = to_guest.send(frame.to_vec())).unwrap();
        let control = Arc::new(Control { frozen: frozen.into(), ..Control::default() });
        let (forwards, shared) = (forwarder.forwards().to_vec(), control.clone());
        Self { control, forwards, thread: Some(thread::spawn(move || run(&forwarder, &frames, &shared))) }
    }

    pub fn connect(&self, guest_port: u16) -> TcpStream {
        let forward = self.forwards.iter().find(|forward| forward.guest_port == guest_port).unwrap();
        let stream = TcpStream::connect(("127.0.0.1", forward.host_port)).unwrap();
        stream.set_read_timeout(Some(DEADLINE)).unwrap();
        stream
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.control.stopping.store(true, SeqCst);
        assert!(self.thread.take().unwrap().join().is_ok() || thread::panicking());
    }
}

fn run(forwarder: &Forwarder, frames: &mpsc::Receiver<Vec<u8>>, control: &Control) {
    let (mut cable, mut random) = (Cable::default(), StdRng::seed_from_u64(1));
    let config = Config::new(EthernetAddress([0x52, 0x54, 0, 0x12, 0x34, 0x56]).into());
    let mut interface = Interface::new(config, &mut cable, Instant::ZERO);
    interface.update_ip_addrs(|addresses| addresses.extend([IpCidr::new(GUEST_ADDRESS.into(), 24)]));
    let (mut sockets, mut servers) = (SocketSet::new(Vec::new()), Vec::new());
    let started = std::time::Instant::now();
    while !control.stopping.load(SeqCst) {
        let frame = frames.recv_timeout(Duration::from_millis(5)).ok();
        if control.frozen.load(SeqCst) {
            continue;
        }
        let percent = control.harm_percent.load(SeqCst);
        cable.incoming = harm(frame.into_iter().chain(frames.try_iter().take(15)), percent, &mut random);
        // Fast, so that it sends again about as soon as Linux would.
        let now = Instant::from_micros(started.elapsed().as_micros() as i64 * 5);
        listen(&mut sockets, &mut servers);
        interface.poll(now, &mut cable, &mut sockets);
        servers.iter().for_each(|&(handle, port)| serve(sockets.get_mut(handle), port, control));
        interface.poll(now, &mut cable, &mut sockets);
        let active = servers.iter().filter(|&&(handle, _)| sockets.get::<Socket>(handle).is_active());
        control.open_connections.store(active.count(), SeqCst);
        harm(cable.outgoing.drain(..), percent, &mut random)
            .iter()
            .for_each(|frame| forwarder.handle_frame(frame));
    }
}

fn harm(frames: impl Iterator<Item = Vec<u8>>, percent: u32, random: &mut StdRng) -> VecDeque<Vec<u8>> {
    let mut out = VecDeque::new();
    for mut frame in frames {
        match random.random_range(0..100u32).checked_div(percent) {
            Some(0) => {}
            Some(1) => out.extend([frame.clone(), frame]),
            Some(2) => out.push_front(frame),
            // Only IP has checksums.
            Some(3) if frame[12..14] == [8, 0] => {
                let at = random.random_range(0..frame.len());
                frame[at] ^= 1;
                out.push_back(frame);
            }
            _ => out.push_back(frame),
        }
    }
    out
}

/// Keeps a listening socket ready for every frame of a round. None is ever removed: smoltcp gives a frame to
/// the first socket that fits, so a listening one in an early slot would take a repeated SYN.
fn listen(sockets: &mut SocketSet, servers: &mut Vec<(SocketHandle, u16)>) {
    for port in [ECHO, COUNT, RESET] {
        let ready = servers
            .iter()
            .filter(|&&(handle, its)| its == port && sockets.get::<Socket>(handle).is_listening());
        for _ in ready.count()..32 {
            let buffer = || SocketBuffer::new(vec![0; 32 << 10]);
            let mut socket = Socket::new(buffer(), buffer());
            socket.listen(port).unwrap();
            servers.push((sockets.add(socket), port));
        }
    }
}

fn serve(socket: &mut Socket, port: u16, control: &Control) {
    if socket.is_listening() {
        return;
    }
    let mut buffer = [0; 32 << 10];
    match port {
        ECHO if socket.may_send() => {
            let room = socket.send_capacity() - socket.send_queue();
            match socket.recv_slice(&mut buffer[..room]) {
                Ok(count) => _ = socket.send_slice(&buffer[..count]),
                // In LAST-ACK smoltcp ignores a window that opens, so it must not get there with bytes to send.
                Err(_) if socket.send_queue() > 0 => {}
                Err(_) => socket.close(),
            }
        }
        COUNT if socket.may_send() => socket.close(),
        COUNT => _ = control.counted_bytes.fetch_add(socket.recv_slice(&mut buffer).unwrap_or(0), SeqCst),
        RESET if socket.can_recv() && socket.is_open() => socket.abort(),
        _ => {}
    }
}

#[derive(Default)]
struct Cable {
    incoming: VecDeque<Vec<u8>>,
    outgoing: Vec<Vec<u8>>,
    /// How far the gateway has acknowledged, by its port.
    acknowledged: HashMap<u16, TcpSeqNumber>,
}

impl Cable {
    fn note_acknowledgment(&mut self, frame: &mut [u8]) {
        edit_segment(frame, |tcp| {
            if tcp.ack() {
                let known = self.acknowledged.entry(tcp.src_port()).or_insert(tcp.ack_number());
                *known = tcp.ack_number().max(*known);
            }
        });
    }

    /// After a timeout smoltcp gives its bare acknowledgments an old sequence number, which Linux never does. Two
    /// such stacks that time out together discard each other's for ever.
    fn renumber_acknowledgment(&self, frame: &mut [u8]) {
        edit_segment(frame, |tcp| {
            if let Some(&known) = self.acknowledged.get(&tcp.dst_port())
                && tcp.segment_len() == 0
                && !tcp.rst()
            {
                tcp.set_seq_number(tcp.seq_number().max(known));
            }
        });
    }
}

/// Leaves alone a frame that holds no sound segment.
fn edit_segment(frame: &mut [u8], change: impl FnOnce(&mut TcpPacket<&mut [u8]>)) {
    if frame[12..14] == [8, 0]
        && let Ok(mut ip) = Ipv4Packet::new_checked(&mut frame[14..])
        && ip.next_header() == IpProtocol::Tcp
        && let (source, destination) = (ip.src_addr().into(), ip.dst_addr().into())
        && let Ok(mut tcp) = TcpPacket::new_checked(ip.payload_mut())
        && tcp.verify_checksum(&source, &destination)
    {
        change(&mut tcp);
        tcp.fill_checksum(&source, &destination);
    }
}

struct Incoming(Vec<u8>);

impl Device for Cable {
    type RxToken<'a> = Incoming;
    type TxToken<'a> = &'a mut Self;

    fn receive(&mut self, _: Instant) -> Option<(Incoming, &mut Self)> {
        let mut frame = self.incoming.pop_front()?;
        self.note_acknowledgment(&mut frame);
        Some((Incoming(frame), self))
    }

    fn transmit(&mut self, _: Instant) -> Option<&mut Self> {
        Some(self)
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        (capabilities.medium, capabilities.max_transmission_unit) = (Medium::Ethernet, MAX_FRAME_BYTES);
        capabilities
    }
}

impl RxToken for Incoming {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl TxToken for &mut Cable {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, length: usize, fill: F) -> R {
        let mut frame = vec![0; length];
        let result = fill(&mut frame);
        self.renumber_acknowledgment(&mut frame);
        self.outgoing.push(frame);
        result
    }
}
