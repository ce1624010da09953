//! Any code runs without a panic, and gives the same results when every page that it needs is missing.

#![no_main]

mod hart_ram;

use std::sync::atomic::AtomicBool;

use hart_ram::{PAGES, Ram};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use spanvm_cpu::{AccessFault, Exit, Hart, Interrupt, Tlb, run};
use spanvm_units::{PAGE_BYTES, RAM_BASE, VcpuId};

const MOST_STEPS: usize = 300;
/// Sets `stvec` and `sstatus` from `t0` and `t1`, and jumps to `t2`.
const PROLOGUE: [u32; 3] = [0x1052_9073, 0x1003_1073, 0x0003_8067];
/// Skips the instruction that trapped.
const HANDLER: [u32; 4] = [0x1410_22f3, 0x0042_8293, 0x1412_9073, 0x1020_0073];
const HANDLER_OFFSET: usize = 16;

#[derive(Arbitrary, Debug)]
struct Input<'a> {
    status: u32,
    bytes_before_page_end: u8,
    /// Each value goes to a floating-point register, and either it or an address in RAM to an integer one.
    registers: Vec<(u8, u64, bool)>,
    interrupts: Vec<(u8, Option<u8>)>,
    code: &'a [u8],
}

struct Machine {
    hart: Hart,
    tlb: Tlb,
    ram: Ram,
}

impl Machine {
    fn new(input: &Input, ram: Ram) -> Self {
        let start = PAGE_BYTES - usize::from(input.bytes_before_page_end & !1);
        let (head, tail) = input.code.split_at(input.code.len().min(PAGE_BYTES - start));
        ram.frames[0].write(0, PROLOGUE.map(u32::to_le_bytes).as_flattened());
        ram.frames[0].write(HANDLER_OFFSET, HANDLER.map(u32::to_le_bytes).as_flattened());
        ram.frames[0].write(start, head);
        ram.frames[1].write(0, &tail[..tail.len().min(PAGE_BYTES)]);

        let mut hart = Hart::new(VcpuId(0));
        hart.start(RAM_BASE, 0);
        for &(number, value, is_address) in &input.registers {
            let address = RAM_BASE + value % (PAGES * PAGE_BYTES) as u64;
            hart.x[usize::from(number % 31 + 1)] = if is_address { address } else { value };
            hart.f[usize::from(number % 32)] = value;
        }
        hart.x[5..8].copy_from_slice(&[
            RAM_BASE + HANDLER_OFFSET as u64,
            input.status.into(),
            RAM_BASE + start as u64,
        ]);
        for &(sender, vector) in &input.interrupts {
            hart.interrupts
                .push(VcpuId(sender.into()), vector.map_or(Interrupt::Software, Interrupt::Vector));
        }
        Self { hart, tlb: Tlb::new(), ram }
    }

    /// Runs one instruction, granting each page that it misses.
    fn step(&mut self) -> Exit {
        loop {
            let exit = run(&mut self.hart, &mut self.tlb, &mut self.ram, 1, &AtomicBool::new(false));
            match exit {
                Exit::Miss { page, access } => {
                    assert!(self.ram.limits[page.index()].replace(access) < Some(access));
                    continue;
                }
                Exit::Device(access) if access.address % 2 == 0 => {
                    self.hart.complete_device(Ok(!access.address))
                }
                Exit::Device(_) => self.hart.complete_device(Err(AccessFault)),
                Exit::Sbi => self.hart.complete_sbi(-2, 0),
                Exit::Limit | Exit::Idle | Exit::Spin => {}
            }
            return exit;
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let [mut rich, mut poor] = Ram::pair().map(|ram| Machine::new(&input, ram));
    for _ in 0..MOST_STEPS.min(PROLOGUE.len() + 2 * input.code.len()) {
        poor.ram.limits.fill(None);
        poor.tlb.forget_all(None);
        assert_eq!(rich.step(), poor.step());
        assert_eq!(rich.hart, poor.hart);
        assert!(rich.hart.x[0] == 0 && rich.hart.pc % 2 == 0);
    }
    assert!(rich.ram.contents() == poor.ram.contents());
});
