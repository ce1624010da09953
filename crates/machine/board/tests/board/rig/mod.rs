//! A board with memory, a clock and drivers around it, in fair or foul weather.

pub mod attack;
mod driver;
mod memory;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_board::{AccessFault, Board, Config, DiskConfig, Event, Progress, Request, layout};
use spanvm_units::{GuestTime, VcpuId};

pub use driver::*;
pub use memory::Memory;

pub const RAM_BYTES: u64 = 32 << 20;
pub const DISK_BYTES: u64 = 64 << 20;
pub const BOOT_TIME_NS: u64 = 1_800_000_000_000_000_000;

/// The virtio slots.
pub const ROOT_DISK: u64 = 0;
pub const DATA_DISK: u64 = 1;
pub const NET: u64 = 2;
pub const PORTS: u64 = 3;
pub const FS: u64 = 4;

pub fn config(vcpus: usize) -> Config {
    let disk =
        |serial: &str| DiskConfig { serial: serial.to_owned(), bytes: DISK_BYTES, halts_on_error: false };
    Config {
        vcpus,
        ram_bytes: RAM_BYTES,
        disks: vec![disk("root"), disk("data")],
        has_host_files: false,
        wall_clock_at_boot_ns: BOOT_TIME_NS,
        rng_seed: [7; 32],
        ..Config::default()
    }
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

/// The board that another node would have after reading a checkpoint of this one.
pub fn restored(board: &Board) -> Board {
    let copy = postcard::from_bytes(&postcard::to_stdvec(board).unwrap()).unwrap();
    assert!(*board == copy, "a checkpoint lost something");
    copy
}

pub struct Rig {
    pub board: Board,
    pub memory: Memory,
    pub now: GuestTime,
    /// The replies that nobody has looked at.
    pub replies: Vec<(VcpuId, Result<u64, AccessFault>)>,
    /// Each vCPU's external line, by the events so far.
    pub lines: Vec<bool>,
    restores: bool,
}

impl Rig {
    pub fn new(vcpus: usize) -> Self {
        Self {
            board: Board::new(&Config { has_host_files: true, ..config(vcpus) }),
            memory: Memory::new(RAM_BYTES),
            now: GuestTime(0),
            replies: Vec::new(),
            lines: vec![false; vcpus],
            restores: false,
        }
    }

    /// Rigs that must all behave alike: one with every page at hand, and others whose pages keep going
    /// away, and whose board is restored from a checkpoint after every step.
    pub fn in_all_weathers() -> impl Iterator<Item = Self> {
        let fair = std::iter::once(Self::new(4));
        fair.chain([0.0, 0.2, 0.5, 0.8].into_iter().zip(0..).map(|(chance, seed)| {
            let mut rig = Self { restores: true, ..Self::new(4) };
            rig.memory.keep_pages_with(chance, seed);
            rig
        }))
    }

    /// Makes a request, and returns the reply unless that has to wait for the outside.
    pub fn request(&mut self, vcpu: u16, request: Request) -> Option<Result<u64, AccessFault>> {
        self.board.handle_request(VcpuId(vcpu), request, self.now);
        self.settle();
        let position = self.replies.iter().position(|(to, _)| *to == VcpuId(vcpu))?;
        Some(self.replies.remove(position).1)
    }

    pub fn load(&mut self, address: u64, bytes: u8) -> u64 {
        self.request(0, Request::Load { address, bytes }).unwrap().unwrap()
    }

    pub fn store(&mut self, address: u64, bytes: u8, value: u64) {
        self.request(0, Request::Store { address, bytes, value }).unwrap().unwrap();
    }

    /// Whether a device holds this PLIC source high.
    pub fn is_pending(&mut self, source: u32) -> bool {
        self.load(layout::PLIC.base + 0x1000, 4) >> source & 1 == 1
    }

    /// Advances once, fetching the page that the board then asks for. Says whether it is idle.
    pub fn step(&mut self) -> bool {
        let outcome = self.board.advance(&mut self.memory, self.now);
        if let Err(miss) = outcome {
            self.memory.fetch(miss);
        }
        if self.restores {
            self.board = restored(&self.board);
        }
        while let Some(event) = self.board.poll_event() {
            match event {
                Event::Reply { to, result } => self.replies.push((to, result)),
                Event::ExternalLine { vcpu, raised } => {
                    assert_ne!(std::mem::replace(&mut self.lines[vcpu.index()], raised), raised);
                    self.board.handle_request(vcpu, Request::LineReceipt, self.now);
                }
            }
        }
        outcome == Ok(Progress::Idle)
    }

    pub fn settle(&mut self) {
        assert!((0..100_000).any(|_| self.step()), "the board never went idle");
    }
}
