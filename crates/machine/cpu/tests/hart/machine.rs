//! A machine with one hart and nothing but RAM, whose pages a test can take away.

use std::collections::HashMap;
use std::process::Command;
use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb, run};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, RAM_BASE, VcpuId};

#[derive(Clone)]
pub struct Ram {
    frames: Vec<Frame>,
    /// The most that may be done with a page, where that is less than writing.
    pub limits: HashMap<PageNumber, Option<Access>>,
    /// The limit of every other page.
    pub default_limit: Option<Access>,
    pub lookups: u64,
    pub now: GuestTime,
}

impl Ram {
    pub fn new(bytes: usize) -> Self {
        let frames = (0..bytes / PAGE_BYTES).map(|_| Frame::leak()).collect();
        Self {
            frames,
            limits: HashMap::new(),
            default_limit: Some(Access::Write),
            lookups: 0,
            now: GuestTime(1),
        }
    }

    /// Writes bytes from the start of a page on.
    pub fn write(&self, address: u64, bytes: &[u8]) {
        let frames = &self.frames[page(address).index()..];
        frames.iter().zip(bytes.chunks(PAGE_BYTES)).for_each(|(frame, chunk)| frame.write(0, chunk));
    }

    pub fn contents(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.frames.len() * PAGE_BYTES];
        self.frames.iter().zip(bytes.chunks_mut(PAGE_BYTES)).for_each(|(frame, chunk)| frame.read(0, chunk));
        bytes
    }

    pub fn frame_of(&self, page: PageNumber) -> Frame {
        self.frames[page.index()]
    }

    pub fn page_contents(&self, page: PageNumber) -> [u8; PAGE_BYTES] {
        self.frame_of(page).to_bytes()
    }

    /// Moves a page to the `spare` frame, and returns its old one, full of junk.
    pub fn move_page(&mut self, page: PageNumber, spare: Frame) -> Frame {
        spare.write(0, &self.page_contents(page));
        let old = std::mem::replace(&mut self.frames[page.index()], spare);
        old.write(0, &[0xa5; PAGE_BYTES]);
        old
    }

    pub fn get(&self, address: u64) -> u64 {
        self.frames[page(address).index()].load::<8>(address as usize % PAGE_BYTES)
    }

    pub fn set(&self, address: u64, value: u64) {
        self.frames[page(address).index()].store::<8>(address as usize % PAGE_BYTES, value);
    }
}

impl Bus for Ram {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.lookups += 1;
        match self.frames.get(page.index()) {
            None => Lookup::NotRam,
            Some(_) if *self.limits.get(&page).unwrap_or(&self.default_limit) < Some(access) => {
                Lookup::Missing
            }
            Some(&frame) => Lookup::Present(frame),
        }
    }

    fn now(&self) -> GuestTime {
        self.now
    }
}

pub struct Machine {
    pub hart: Hart,
    pub tlb: Tlb,
    pub ram: Ram,
}

impl Machine {
    pub fn new(ram: Ram, entry: u64) -> Self {
        let mut hart = Hart::new(VcpuId(0));
        hart.start(entry, 0);
        Self { hart, tlb: Tlb::new(), ram }
    }

    /// A machine about to run `source` from the start of 4 MiB of RAM. A trap leads to an SBI call, with
    /// `scause` in `s10` and `stval` in `s11`.
    pub fn with_program(source: &str) -> Self {
        let ram = Ram::new(4 << 20);
        let program = format!(
            "la t0, trapped; csrw stvec, t0; li s10, -1; j begin
             .balign 4; trapped: csrr s10, scause; csrr s11, stval; ecall
             begin: {source}"
        );
        ram.write(RAM_BASE, &assemble(&program));
        Self::new(ram, RAM_BASE)
    }

    pub fn run_for(&mut self, instructions: u64) -> Exit {
        run(&mut self.hart, &mut self.tlb, &mut self.ram, instructions, &AtomicBool::new(false))
    }

    /// Runs to the next exit, other than that for a new address space.
    pub fn run(&mut self) -> Exit {
        loop {
            let satp = self.hart.satp();
            match self.run_for(100_000_000) {
                Exit::Limit if self.hart.satp() != satp => {}
                exit => return exit,
            }
        }
    }

    /// Runs to the next `ecall`, which no trap may precede, answers it, and returns `a0` to `a7`.
    pub fn run_to_call(&mut self) -> [u64; 8] {
        assert_eq!(self.run(), Exit::Sbi);
        assert_eq!(self.hart.x[26], u64::MAX, "the program trapped, with stval {:#x}", self.hart.x[27]);
        let arguments = self.hart.sbi_arguments();
        self.hart.complete_sbi(arguments[0] as i64, arguments[1]);
        arguments
    }

    /// Runs into a trap, and returns `scause` and `stval`.
    pub fn run_to_trap(&mut self) -> (u64, u64) {
        assert_eq!(self.run(), Exit::Sbi);
        (self.hart.x[26], self.hart.x[27])
    }

    /// Changes what the hart may do with a page, as coherence would.
    pub fn limit(&mut self, page: PageNumber, keep: Option<Access>) {
        self.ram.limits.insert(page, keep);
        self.tlb.forget(page, keep);
    }
}

pub fn page(address: u64) -> PageNumber {
    PageNumber::containing(address).unwrap()
}

/// Assembles code that does not depend on where it is loaded.
pub fn assemble(source: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("program.s"), format!(".option norelax\n{source}\n")).unwrap();
    for command in [
        "as -march=rv64gc_zawrs_zicboz_zihintpause_ssaia_sstc program.s -o program.o",
        "ld -Ttext=0 -e 0 program.o -o program.elf",
        "objcopy -O binary -j .text program.elf program.bin",
    ] {
        let (tool, arguments) = command.split_once(' ').unwrap();
        let mut tool = Command::new(format!("riscv64-linux-gnu-{tool}"));
        let status = tool.args(arguments.split(' ')).current_dir(&folder).status();
        assert!(status.expect("install gcc-riscv64-linux-gnu").success(), "cannot assemble {source}");
    }
    std::fs::read(folder.path().join("program.bin")).unwrap()
}
