//! How fast the interpreter runs `workloads.c`, and what the operations on its TLB cost.

use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb, run};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PAGE_BYTES, PageNumber, VcpuId};

const WORKLOADS: [&str; 6] =
    ["sort", "k-mers, 256 KiB", "k-mers, 32 MiB", "k-mers, 512 MiB", "locks", "floating point"];
const RAM_PAGES: u32 = (528 << 20) / PAGE_BYTES as u32;

struct Ram(Vec<Frame>);

impl Bus for Ram {
    fn frame(&mut self, page: PageNumber, _: Access) -> Lookup {
        self.0.get(page.index()).map_or(Lookup::NotRam, |&frame| Lookup::Present(frame))
    }

    fn now(&self) -> GuestTime {
        GuestTime(0)
    }
}

fn main() {
    let program = compile();
    let mut ram = Ram((0..RAM_PAGES).map(|_| Frame::leak()).collect());
    for (number, name) in (0..).zip(WORKLOADS) {
        ram.0.iter().for_each(|frame| frame.write(0, &[0; PAGE_BYTES]));
        ram.0.iter().zip(program.chunks(PAGE_BYTES)).for_each(|(frame, bytes)| frame.write(0, bytes));
        let (mut hart, mut tlb) = (Hart::new(VcpuId(0)), Tlb::new());
        hart.start(PageNumber(0).address(), number);
        let start = processor_time();
        assert_eq!(run(&mut hart, &mut tlb, &mut ram, 10_000_000_000, &AtomicBool::new(false)), Exit::Sbi);
        let mips = hart.retired() as f64 / (processor_time() - start).as_secs_f64() / 1e6;

        let start = Instant::now();
        (0..RAM_PAGES).for_each(|page| tlb.forget(PageNumber(page), None));
        let forget_ns = start.elapsed().as_nanos() as f64 / f64::from(RAM_PAGES);
        println!("{name:16} {mips:4.0} MIPS, then {forget_ns:.1} ns to forget a page");
    }
}

/// Unlike the wall clock, this leaves out the time when other work had the core.
fn processor_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
}

fn compile() -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("workloads.c"), include_str!("workloads.c")).unwrap();
    let script = "riscv64-linux-gnu-gcc -O2 -ffreestanding -nostdlib -static -fno-pie -mcmodel=medany \
                  -fno-toplevel-reorder -Wl,-Ttext=0x80000000,--build-id=none,--no-relax workloads.c \
                  && riscv64-linux-gnu-objcopy -O binary a.out workloads.bin";
    assert!(Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap().success());
    std::fs::read(folder.path().join("workloads.bin")).unwrap()
}
