//! A hostile guest and a careless outside, steered by arbitrary bytes. The fuzz targets use it too.
//!
//! It starts from a working driver and favours nearly valid values, since pure noise never gets past a
//! device's first check. Whatever it does, the board must not panic, stray outside RAM, answer twice,
//! work without end or grow without bound.

use spanvm_board::{DiskError, DiskOp, Mark, Request, StreamId, layout, sbi};
use spanvm_units::{RAM_BASE, VcpuId};

use super::{
    FS, NET, PORTS, QUEUE_SIZE, RAM_BYTES, ROOT_DISK, Rig, Ring, descriptor, register, restored, start,
};

const VCPUS: usize = 4;
const MAX_MOVES: usize = 300;
const MAX_ACCESSES_PER_STEP: u64 = 8192;
const MAX_CHECKPOINT_BYTES: usize = 32 << 20;
/// Where the attack keeps the contents of its buffers, beyond the rings.
const SCRATCH: u64 = RAM_BASE + (1 << 20) - 40;

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Uart,
    Plic,
    Rtc,
    Sbi,
    Block,
    Net,
    Ports,
    Fs,
}

struct Script<'a>(&'a [u8]);

impl Script<'_> {
    fn number(&mut self, bytes: usize) -> u64 {
        (0..bytes).fold(0, |number, _| number << 8 | u64::from(*self.0.split_off_first().unwrap_or(&0)))
    }

    fn below(&mut self, limit: u64) -> u64 {
        self.number(1) % limit
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    fn value(&mut self) -> u64 {
        match self.below(8) {
            0..4 => self.below(16),
            4 => 1 << self.below(64),
            5 => u64::MAX - self.below(4),
            6 => self.address(),
            _ => self.number(8),
        }
    }

    fn address(&mut self) -> u64 {
        match self.below(64) {
            0 => self.number(8),
            1 => RAM_BASE + RAM_BYTES - self.number(1),
            2..8 => RAM_BASE + self.number(2),
            _ => SCRATCH + 16 * self.below(8),
        }
    }

    fn len(&mut self) -> u64 {
        match self.below(32) {
            0 => self.number(4),
            1 => 1 << self.below(25),
            2..8 => self.number(1),
            _ => self.pick(&[1, 8, 16, 16, 32, 512, 513, 528, 1526, 4097]),
        }
    }
}

struct Attack<'a> {
    script: Script<'a>,
    target: Target,
    rig: Rig,
    rings: Vec<Ring>,
    waiting: [bool; VCPUS],
    released: Mark,
}

pub fn attack(target: Target, script: &[u8]) {
    let (script, rig) = (Script(script), Rig::new(VCPUS));
    let mut attack =
        Attack { script, target, rig, rings: Vec::new(), waiting: [false; VCPUS], released: Mark::default() };
    attack.start_driver();
    let chance = attack.script.pick(&[1.0, 1.0, 0.9, 0.5, 0.0]);
    attack.rig.memory.keep_pages_with(chance, 0);
    for _ in 0..MAX_MOVES {
        if attack.script.0.is_empty() {
            break;
        }
        attack.make_move();
        attack.step();
    }
    attack.rig.memory.keep_pages_with(1.0, 0);
    attack.rig.settle();
    assert!(postcard::to_stdvec(&restored(&attack.rig.board)).unwrap().len() < MAX_CHECKPOINT_BYTES);
}

impl Attack<'_> {
    fn start_driver(&mut self) {
        self.rings = match self.target {
            Target::Block => start(&mut self.rig, ROOT_DISK, [0]).into(),
            Target::Net => start(&mut self.rig, NET, [0, 1]).into(),
            Target::Ports => start(&mut self.rig, PORTS, [2, 3, 4, 5]).into(),
            Target::Fs => start(&mut self.rig, FS, [0, 1]).into(),
            _ => Vec::new(),
        };
    }

    fn make_move(&mut self) {
        match (self.script.below(16), self.rings.is_empty()) {
            (0..3, _) => self.serve_outside(),
            (3, _) => self.rig.now.0 += self.script.number(4),
            (_, true) | (4, _) => self.make_request(),
            (5, _) if self.script.below(4) == 0 => self.start_driver(),
            (5..8, _) => self.scribble(),
            _ => self.offer_chain(),
        }
    }

    fn step(&mut self) {
        self.rig.memory.accesses = 0;
        self.rig.step();
        assert!(self.rig.memory.accesses <= MAX_ACCESSES_PER_STEP);
        for (to, _) in self.rig.replies.drain(..) {
            assert!(std::mem::take(&mut self.waiting[to.index()]), "a reply to no request");
        }
    }

    fn make_request(&mut self) {
        // vCPU 0 belongs to the driver.
        let vcpu = 1 + self.script.below(VCPUS as u64 - 1) as usize;
        let request = match self.target {
            Target::Sbi => self.sbi_request(),
            _ => Some(self.register_request()),
        };
        if let Some(request) = request.filter(|_| !self.waiting[vcpu]) {
            self.waiting[vcpu] = true;
            self.rig.board.handle_request(VcpuId(vcpu as u16), request, self.rig.now);
        }
    }

    fn register_request(&mut self) -> Request {
        let script = &mut self.script;
        let (address, bytes) = match self.target {
            Target::Uart | Target::Sbi => (layout::UART.base + script.below(9), 1),
            Target::Rtc => (layout::RTC.base + 4 * script.below(9), 4),
            Target::Plic => {
                let (block, stride) =
                    script.pick(&[(0, 8), (0x1000, 8), (0x2000, 0x80), (0x20_0000, 0x1000)]);
                (layout::PLIC.base + block + stride * script.below(6) + 4 * script.below(2), 4)
            }
            Target::Block => (register(ROOT_DISK, 4 * script.below(80)), 4),
            Target::Net => (register(NET, 4 * script.below(80)), 4),
            Target::Ports => (register(PORTS, 4 * script.below(80)), 4),
            Target::Fs => (register(FS, 4 * script.below(80)), 4),
        };
        let (address, bytes) = match script.below(16) {
            0 => (address.wrapping_add(script.value()), script.pick(&[0, 1, 2, 3, 4, 8, 255])),
            // A PLIC is no use without a source.
            1 => (layout::UART.base + 1, 1),
            _ => (address, bytes),
        };
        match script.below(3) {
            0 => Request::Load { address, bytes },
            _ => Request::Store { address, bytes, value: script.value() },
        }
    }

    fn sbi_request(&mut self) -> Option<Request> {
        let mut registers = std::array::from_fn(|_| self.script.value());
        if self.script.below(8) > 0 {
            let names = [b"\0\0\0\x10", b"TIME", b"\0sPI", b"RFNC", b"\0HSM", b"SRST", b"DBCN"];
            registers[7] = u32::from_be_bytes(*self.script.pick(&names)).into();
            registers[6] %= 4;
        }
        let named = match sbi::decode(registers, VCPUS) {
            sbi::Call::Board(request) => return Some(request),
            sbi::Call::SendIpi(harts) | sbi::Call::RemoteFence { harts, .. } => harts.iter().collect(),
            sbi::Call::HartStart { hart, .. } | sbi::Call::HartStatus(hart) => vec![hart],
            _ => Vec::new(),
        };
        assert!(named.iter().all(|hart| hart.index() < VCPUS));
        None
    }

    /// Writes something like a request's header, a control message or a descriptor, perhaps over a ring.
    fn scribble(&mut self) {
        let script = &mut self.script;
        let ring = &self.rings[script.below(self.rings.len() as u64) as usize];
        let place = script.pick(&[SCRATCH, SCRATCH, SCRATCH, SCRATCH, ring.descriptors, ring.available]);
        let bytes = match script.below(4) {
            0 => descriptor(
                script.address(),
                script.len() as u32,
                script.below(8) as u16,
                script.below(4) as u16,
            ),
            1 => (script.below(5) | script.below(8) << 32 | script.below(3) << 48).to_le_bytes().to_vec(),
            _ => [script.value().to_le_bytes(), script.value().to_le_bytes()].concat(),
        };
        self.rig.memory.put(place + 16 * script.below(8), &bytes);
    }

    fn offer_chain(&mut self) {
        let script = &mut self.script;
        let queue = script.below(self.rings.len() as u64) as usize;
        let head = script.below(QUEUE_SIZE as u64 - 3) as u16;
        let (buffers, readable) = (1 + script.below(3) as u16, script.below(3) as u16);
        for i in 0..buffers {
            let usual = (u16::from(i + 1 < buffers) | u16::from(i >= readable) << 1, head + i + 1);
            let (flags, next) = match script.below(32) {
                0 => (script.below(8) as u16, script.below(40) as u16),
                _ => usual,
            };
            let bytes = descriptor(script.address(), script.len() as u32, flags, next);
            self.rig.memory.put(self.rings[queue].descriptors + 16 * u64::from(head + i), &bytes);
        }
        self.rings[queue].offer_quietly(&mut self.rig, head);
        self.rig.board.handle_request(VcpuId(0), self.rings[queue].notification(), self.rig.now);
        self.waiting[0] = true;
    }

    fn serve_outside(&mut self) {
        let (script, board) = (&mut self.script, &mut self.rig.board);
        let stream = script.pick(&StreamId::ALL);
        let bytes = vec![0xa5; script.len() as usize % (2 << 20)];
        match script.below(8) {
            0 => self.released = board.mark(),
            1 => drop(board.handle_input(stream, board.mark().input[stream.index()], &bytes)),
            2 => drop(board.handle_input(stream, script.value(), &bytes)),
            3 => {
                let output = board.output(stream, script.value(), &self.released);
                let end = output.offset + output.bytes.len() as u64;
                assert!(output.bytes.is_empty() || end <= self.released.output[stream.index()]);
                board.acknowledge(stream, end);
            }
            4 => drop((board.handle_frame(&bytes), board.take_frames(&self.released))),
            5 => {
                board.handle_disk_done(script.value(), script.pick(&[Ok(()), Err(DiskError)]).map(|()| bytes))
            }
            _ => {
                for request in board.disk_requests(0, &self.released).cloned().collect::<Vec<_>>() {
                    board.handle_disk_done(request.id, Ok(vec![1; checked_result_bytes(&request.op)]));
                }
                for request in board.fs_requests(0).cloned().collect::<Vec<_>>() {
                    board.handle_fs_reply(request.id, bytes.clone());
                }
            }
        }
    }
}

fn checked_result_bytes(op: &DiskOp) -> usize {
    let (offset, len, result_bytes) = match *op {
        DiskOp::Read { offset, len } => (offset, len as usize, len as usize),
        DiskOp::Zero { offset, len } => (offset, len as usize, 0),
        DiskOp::Write { offset, ref data } => (offset, data.len(), 0),
        DiskOp::Flush => (0, 0, 0),
    };
    assert!(offset + len as u64 <= super::DISK_BYTES && (offset | len as u64).is_multiple_of(512));
    result_bytes
}
