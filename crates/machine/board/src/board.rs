//! The board: routes vCPUs' requests to devices, and joins the devices to the world.
//!
//! Only [`Board::advance`] touches guest memory. Any other call that changes the board may give it work,
//! so follow it with `advance`, and then take the events.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spanvm_units::{GuestTime, VcpuId};

use crate::dma::{Pass, RamExtent};
use crate::layout::{self, RTC_IRQ, UART_IRQ, VIRTIO_IRQ, VIRTIO_SLOT_BYTES};
use crate::outside::Outside;
use crate::plic::Plic;
use crate::rtc::Rtc;
use crate::terminal::{Terminal, Transfer};
use crate::uart::Uart;
use crate::virtio::{self, Slot};
use crate::{
    AccessFault, ClientId, Config, DiskError, DiskRequest, Dma, Event, Flow, FsRequest, Halt,
    MAX_FRAME_BYTES, Mark, Miss, Output, Progress, RamSizes, Request, StreamId,
};

/// Every device of one guest, and everything on its way in or out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    ram: RamExtent,
    plic: Plic,
    rtc: Rtc,
    uart: Uart,
    terminal: Terminal,
    virtio: Vec<Slot>,
    outside: Outside,
    events: VecDeque<Event>,
    misses_reported: u8,
}

/// A device register, by its offset in the device.
#[derive(Clone, Copy)]
enum Register {
    Uart(u64),
    Rtc(u64),
    Plic(u64),
    Virtio { slot: usize, offset: u64 },
}

impl Register {
    fn decode(address: u64, bytes: u8) -> Result<Self, AccessFault> {
        if !matches!(bytes, 1 | 2 | 4 | 8) || !address.is_multiple_of(bytes.into()) {
            return Err(AccessFault);
        }
        let virtio = |offset| Self::Virtio {
            slot: (offset / VIRTIO_SLOT_BYTES) as usize,
            offset: offset % VIRTIO_SLOT_BYTES,
        };
        let word = |window: layout::Window| window.offset_of(address).filter(|_| bytes == 4);
        (layout::UART.offset_of(address).map(Self::Uart))
            .or(word(layout::RTC).map(Self::Rtc))
            .or(word(layout::PLIC).map(Self::Plic))
            .or(layout::VIRTIO.offset_of(address).map(virtio))
            .ok_or(AccessFault)
    }
}

/// The vCPUs' side.
impl Board {
    /// A board as it is at power-on.
    ///
    /// # Panics
    /// If there are more than [`layout::MAX_DISKS`] disks, which [`boot::prepare`](crate::boot::prepare)
    /// refuses.
    pub fn new(config: &Config) -> Self {
        Self {
            ram: RamExtent { bytes: config.ram_bytes },
            plic: Plic::new(config.vcpus),
            rtc: Rtc::new(config.wall_clock_at_boot_ns),
            uart: Uart::default(),
            terminal: Terminal::default(),
            virtio: virtio::slots(config),
            outside: Outside::default(),
            events: VecDeque::new(),
            misses_reported: 0,
        }
    }

    /// Takes a vCPU's request. The reply is an event: at once, or after some [`Board::advance`].
    pub fn handle_request(&mut self, from: VcpuId, request: Request, now: GuestTime) {
        self.rtc.handle_time(now);
        self.plic.handle_time(now);
        let result = match request {
            Request::Load { address, bytes } => self.load(from, address, bytes, now).map(Some),
            Request::Store { address, bytes, value } => self.store(from, address, bytes, value, now),
            Request::ConsoleWriteByte(byte) => Ok(self.print(from, byte)),
            Request::ConsoleWrite { address, len } => {
                self.terminal.submit(from, Transfer::Write, address, len, self.ram)
            }
            Request::ConsoleRead { address, len } => {
                self.terminal.submit(from, Transfer::Read, address, len, self.ram)
            }
            Request::Halt(halt) => {
                self.outside.halt.get_or_insert(halt);
                Ok(None)
            }
            Request::LineReceipt => {
                self.plic.handle_receipt(from);
                Ok(None)
            }
        };
        // Lines first, so that a vCPU which has claimed an interrupt does not take it again.
        self.update_lines();
        self.events.extend(result.transpose().map(|result| Event::Reply { to: from, result }));
    }

    /// Lets every device do a bounded amount of work.
    ///
    /// A [`Miss`] loses nothing, and other devices have had their turn despite it. Advance again when
    /// the page is here, or sooner.
    pub fn advance(&mut self, dma: &mut impl Dma, now: GuestTime) -> Result<Progress, Miss> {
        self.rtc.handle_time(now);
        self.plic.handle_time(now);
        self.outside.handle_time(now);
        let mut pass = Pass::new(dma, self.ram);
        let console = self.outside.stream_mut(StreamId::Console);
        pass.run(|ram| self.terminal.advance(ram, console, &mut self.events, now));
        let results_before = self.outside.disks.uncollected();
        for slot in &mut self.virtio {
            slot.advance(&mut pass, &mut self.outside);
        }
        if self.outside.disks.uncollected() < results_before {
            // The disks share their room, and one may have been waiting for what a later one freed.
            pass.ask_for_another();
        }
        self.update_lines();
        pass.finish(&mut self.misses_reported)
    }

    /// The next thing that a vCPU must hear.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// When to [`Board::advance`] even if nothing else has happened.
    pub fn deadline(&self) -> Option<GuestTime> {
        [self.rtc.deadline(), self.terminal.deadline(), self.plic.deadline()].into_iter().flatten().min()
    }

    fn load(&mut self, from: VcpuId, address: u64, bytes: u8, now: GuestTime) -> Result<u64, AccessFault> {
        let console = self.outside.stream_mut(StreamId::Console);
        Ok(match Register::decode(address, bytes)? {
            Register::Uart(offset) => self.uart.load(from, offset, &mut console.input).into(),
            Register::Rtc(offset) => self.rtc.load(offset, now).into(),
            Register::Plic(offset) => self.plic.load(offset, now).into(),
            Register::Virtio { slot, offset } => self.virtio[slot].load(offset, bytes)?,
        })
    }

    /// Returns `None` if the reply must wait.
    fn store(
        &mut self,
        from: VcpuId,
        address: u64,
        bytes: u8,
        value: u64,
        now: GuestTime,
    ) -> Result<Option<u64>, AccessFault> {
        match Register::decode(address, bytes)? {
            Register::Uart(offset) => {
                if let Some(byte) = self.uart.store(offset, value as u8) {
                    return Ok(self.print(from, byte));
                }
            }
            Register::Rtc(offset) => self.rtc.store(offset, value as u32, now),
            Register::Plic(offset) => self.plic.store(offset, value as u32, now),
            Register::Virtio { slot, offset } => self.virtio[slot].store(offset, bytes, value as u32)?,
        }
        Ok(Some(0))
    }

    fn print(&mut self, from: VcpuId, byte: u8) -> Option<u64> {
        self.terminal.print(from, byte, &mut self.outside.stream_mut(StreamId::Console).output)
    }

    fn update_lines(&mut self) {
        let uart = self.uart.is_interrupting(&self.outside.stream(StreamId::Console).input);
        let virtio = (VIRTIO_IRQ..).zip(self.virtio.iter().map(Slot::is_interrupting));
        let sources = virtio.chain([(UART_IRQ, uart), (RTC_IRQ, self.rtc.is_interrupting())]);
        let levels = sources.fold(0, |levels, (source, level)| levels | u32::from(level) << source);
        self.plic.update(levels, &mut self.events);
    }
}

/// The world's side. `released` is the [`Mark`] of the last commit, or the present one if the guest is
/// not protected.
impl Board {
    /// How far everything has got.
    pub fn mark(&self) -> Mark {
        self.outside.mark()
    }

    /// A copy for a checkpoint. It has most of its data in [`Board::shared_buffers`].
    pub fn save(&mut self) -> Self {
        self.outside.freeze_streams();
        self.clone()
    }

    /// The buffers of data on its way in or out, which never change, and which copies of the board share.
    pub fn shared_buffers(&self) -> impl Iterator<Item = &Bytes> {
        self.outside.shared_buffers()
    }

    /// Gives the streams to another client, once that is released.
    pub fn handle_claim(&mut self, client: ClientId) {
        self.outside.client = client;
    }

    /// If the guest can be given more RAM: its sizes, and how much it has been offered beyond the first.
    pub fn offered_ram(&self) -> Option<(RamSizes, u64)> {
        self.virtio.iter().find_map(Slot::offered_ram)
    }

    /// Offers the guest all the RAM within an extent, which the nodes must have. An offer is never taken back.
    pub fn offer_ram(&mut self, extent_bytes: u64) {
        self.ram.bytes = self.ram.bytes.max(extent_bytes);
        self.virtio.iter_mut().for_each(|slot| slot.offer_ram(extent_bytes));
    }

    /// Says that this very board is in a snapshot.
    pub fn handle_snapshot(&mut self) {
        self.outside.at_snapshot = self.mark();
    }

    /// Sets the real-time clock forward, if it is behind. An alarm that it passes rings.
    pub fn advance_wall_clock(&mut self, since_1970_ns: u64, now: GuestTime) {
        self.rtc.advance_to(since_1970_ns, now);
    }

    /// The same, by so much.
    pub fn add_to_wall_clock(&mut self, step_ns: u64, now: GuestTime) {
        self.rtc.advance_by(step_ns, now);
    }

    /// Whether a client would learn anything that the snapshot does not hold: output, a frame, the halt, or that input has been taken.
    pub fn has_outrun_snapshot(&self, released: &Mark) -> bool {
        let shown =
            |mark: &Mark| mark.output.into_iter().chain(mark.input).chain([mark.frames, mark.halted.into()]);
        shown(released).zip(shown(&self.outside.at_snapshot)).any(|(now, then)| now > then)
    }

    /// Lets the windows of the disks, of standard output and of a job's results each grow to so many bytes, while
    /// that much flows through them.
    pub fn allow_windows(&mut self, most_bytes: usize) {
        self.outside.allow_windows(most_bytes);
    }

    /// Whether a stream is full, and a commit would free a good part of it.
    pub fn is_stream_blocked_on_commit(&self, released: &Mark) -> bool {
        let mut outputs = self.outside.streams.iter().map(|stream| &stream.output).zip(released.output);
        outputs.any(|(pipe, released)| pipe.room() == 0 && pipe.len_beyond(released) >= pipe.len() / 4)
    }

    /// How urgent the next cut is for the data that has come since the last, which had this mark.
    pub fn flow_since(&self, cut: &Mark) -> Flow {
        self.outside.flow_since(cut)
    }

    /// How many more bytes of output a stream would take now.
    pub fn output_room(&self, stream: StreamId) -> usize {
        self.outside.stream(stream).output.room()
    }

    /// Offers a stream the bytes that begin at `offset`, and returns the offset that it wants next.
    /// It skips what it has, takes what fits, and takes nothing beyond a gap.
    pub fn handle_input(&mut self, stream: StreamId, offset: u64, bytes: &[u8]) -> u64 {
        let input = &mut self.outside.stream_mut(stream).input;
        input.push_at(offset, bytes);
        input.end()
    }

    /// How many more bytes of input a stream would take now.
    pub fn input_room(&self, stream: StreamId) -> usize {
        self.outside.stream(stream).input.room()
    }

    /// A stream's released output, from `from_offset` or else from the oldest byte that it still has.
    pub fn output(&self, stream: StreamId, from_offset: u64, released: &Mark) -> Output<'_> {
        self.outside.stream(stream).output.between(from_offset, released.output[stream.index()])
    }

    /// Forgets a stream's output before `offset`, which the client has.
    pub fn acknowledge(&mut self, stream: StreamId, offset: u64) {
        let output = &mut self.outside.stream_mut(stream).output;
        output.discard_before(offset);
        if stream == StreamId::Console {
            self.terminal.handle_acknowledgment(offset.min(output.end()));
        }
    }

    /// No output has been released since then, so the console's patience begins anew, unless it had run out already.
    pub fn excuse_client(&mut self, since: GuestTime) {
        self.terminal.excuse_client(since);
    }

    /// Offers the guest an Ethernet frame. Returns false if it was dropped, as too long or one too many.
    pub fn handle_frame(&mut self, frame: &[u8]) -> bool {
        let fits = frame.len() <= MAX_FRAME_BYTES && self.outside.frames_in.has_room();
        if fits {
            self.outside.frames_in.push(frame.to_vec());
        }
        fits
    }

    /// Removes the released frames that the guest has sent.
    pub fn take_frames(&mut self, released: &Mark) -> Vec<Vec<u8>> {
        self.outside.frames_out.pop_until(released.frames)
    }

    /// How the guest halted, once that is released.
    pub fn halt(&self, released: &Mark) -> Option<Halt> {
        self.outside.halt.filter(|_| released.halted)
    }

    /// The pending disk requests from `from_id` on, in order, up to the first write or flush that is
    /// not released. Go on from the last id plus one; after a rollback, start again from 0.
    pub fn disk_requests(
        &self,
        from_id: u64,
        released: &Mark,
    ) -> impl Iterator<Item = &DiskRequest> + use<'_> {
        self.outside.disks.released(from_id, released.disk_requests)
    }

    /// Completes a disk request, with a read's data or else none. Unknown ids are ignored.
    ///
    /// A rollback gives the ids of undone reads to new requests. So the caller must drop the result of
    /// any request that it took from the board before the last rollback.
    pub fn handle_disk_done(&mut self, id: u64, result: Result<Vec<u8>, DiskError>) {
        self.outside.disks.complete(id, result);
    }

    /// How many requests about the host's files the guest has made.
    pub fn fs_requests_made(&self) -> u64 {
        self.outside.host_files.submitted()
    }

    /// Those that have no reply yet, from `from_id` on. They need not be released.
    pub fn fs_requests(&self, from_id: u64) -> impl Iterator<Item = &FsRequest> {
        self.outside.host_files.pending(from_id)
    }

    /// Answers one of them. Unknown ids are ignored, and a rollback matters as in [`Board::handle_disk_done`].
    pub fn handle_fs_reply(&mut self, id: u64, reply: Vec<u8>) {
        self.outside.host_files.complete(id, reply);
    }
}
