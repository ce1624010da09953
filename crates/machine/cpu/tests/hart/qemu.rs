//! The differential test: random programs leave the same RAM behind here as on QEMU.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

use spanvm_cpu::decode::decode;
use spanvm_cpu::instruction::Instruction;
use spanvm_cpu::{AccessFault, Exit};
use spanvm_units::RAM_BASE;

use crate::machine::{Machine, Ram};
use crate::random::opcodes::{self, Opcode};
use crate::random::*;

const PROGRAMS: u64 = 23;
const CASES_PER_PROGRAM: usize = 2000;
/// RV64I, M, A, F, D, C, Zba, Zbb, Zbs, Zicsr, Zifencei, `pause`, and the supervisor's three.
const OPCODES: usize = 52 + 13 + 22 + 30 + 32 + 36 + 8 + 24 + 8 + 6 + 1 + 1 + 3;

#[test]
fn ten_million_random_instructions_give_the_same_results_as_on_qemu() {
    let opcodes = opcodes::all();
    let ram = Ram::new(RAM_BYTES);
    let mut tally = Tally::new(&opcodes);
    let mut causes = BTreeSet::new();
    for seed in 0..PROGRAMS {
        let program = generate(seed, CASES_PER_PROGRAM, &opcodes);
        let (ours, theirs) = std::thread::scope(|scope| {
            let qemu = scope.spawn(|| run_on_qemu(&program));
            (run_here(&program, ram.clone(), &mut tally), qemu.join().unwrap())
        });
        let differences = differences(&program, &ours, &theirs);
        assert!(differences.is_empty(), "program {seed} differs:\n{}", differences.join("\n"));
        causes.extend(traps(&ours).map(|trap| trap.cause));
    }

    let retired: u64 = tally.retired.iter().sum();
    println!("{} random instructions, of which {retired} did not trap", tally.executed.iter().sum::<u64>());
    assert!(retired >= 10_000_000);
    let legal = opcodes.iter().enumerate().filter(|(_, opcode)| !opcode.name.starts_with("Illegal"));
    assert_eq!(legal.clone().count(), OPCODES);
    for (index, opcode) in legal {
        let always_traps = opcode.name.starts_with("Ebreak") || opcode.name == "Ecall";
        let count = if always_traps { tally.executed[index] } else { tally.retired[index] };
        assert!(count >= 1000, "{} was covered only {count} times", opcode.name);
    }
    let interrupts = [1, 5, 9].map(|line| 1 << 63 | line);
    assert_eq!(causes, [1, 2, 3, 4, 5, 6, 7, 8, 12, 13, 15].into_iter().chain(interrupts).collect());
}

/// How often each opcode's random instances were reached, and how often they completed.
struct Tally {
    executed: Vec<u64>,
    retired: Vec<u64>,
}

impl Tally {
    fn new(opcodes: &[Opcode]) -> Self {
        Self { executed: vec![0; opcodes.len()], retired: vec![0; opcodes.len()] }
    }
}

fn run_here(program: &Program, ram: Ram, tally: &mut Tally) -> Vec<u8> {
    let mut opcode_at = vec![None; (LOG - RAM_BASE) as usize / 2];
    for site in &program.sites {
        opcode_at[(site.address - RAM_BASE) as usize / 2] = Some(site.opcode as u16);
    }
    ram.write(RAM_BASE, &program.image);
    let mut machine = Machine::new(ram, ENTRY);
    for _ in 0..100_000_000 {
        let (offset, retired) =
            (machine.hart.pc.wrapping_sub(RAM_BASE) & !USER_OFFSET, machine.hart.retired());
        match machine.run_for(1) {
            Exit::Sbi => break,
            Exit::Device(_) => machine.hart.complete_device(Err(AccessFault)),
            exit => assert!(matches!(exit, Exit::Limit | Exit::Spin), "{exit:?}"),
        }
        if let Some(&Some(opcode)) = opcode_at.get(offset as usize / 2) {
            tally.executed[usize::from(opcode)] += 1;
            tally.retired[usize::from(opcode)] += machine.hart.retired() - retired;
        }
    }
    assert_eq!(machine.hart.unanswered(), Some(Exit::Sbi), "the program did not end");
    machine.ram.contents()
}

/// QEMU's RAM is a file, which holds the program before and the results after. A second hart, which stays
/// parked, makes QEMU treat an AMO as one access, and not as a load followed by a store.
fn run_on_qemu(program: &Program) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &program.image).unwrap();
    let ram =
        format!("memory-backend-file,id=ram,size={RAM_BYTES},share=on,mem-path={}", file.path().display());
    let status = Command::new("timeout")
        .args(["300", env!("SPANVM_QEMU"), "-nodefaults", "-display", "none", "-bios", "none", "-smp", "2"])
        .args(["-machine", "virt,aia=aplic-imsic,memory-backend=ram", "-object", &ram])
        .args(["-cpu", "rv64,h=false,zba=true,zbb=true,zbc=false,zbs=true"])
        .stdin(Stdio::null())
        .status();
    assert!(status.unwrap().success(), "QEMU failed: has `make qemu` been run?");
    std::fs::read(&file).unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Trap {
    cause: u64,
    pc: u64,
    value: u64,
    status: u64,
}

fn words(ram: &[u8], start: u64, end: u64) -> impl Iterator<Item = u64> {
    let bytes = &ram[(start - RAM_BASE) as usize..(end - RAM_BASE) as usize];
    bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word))
}

fn traps(ram: &[u8]) -> impl Iterator<Item = Trap> {
    let mut words = words(ram, TRAP_LOG, END);
    let traps = std::iter::from_fn(move || {
        Some(Trap { cause: words.next()?, pc: words.next()?, value: words.next()?, status: words.next()? })
    });
    traps.take_while(|trap| trap.cause != 0)
}

/// Whether QEMU 7.2 departs from the specification here, in one of the two ways that we know. Both concern
/// an address with nothing behind it: QEMU rounds it down in `stval`, and blames an AMO's load.
fn is_quirk(program: &Program, ours: Trap, theirs: Trap) -> bool {
    const LOAD_ACCESS_FAULT: u64 = 5;
    const STORE_ACCESS_FAULT: u64 = 7;
    let site = program.sites.binary_search_by_key(&(ours.pc & !USER_OFFSET), |site| site.address);
    let is_atomic = site.is_ok_and(|site| matches!(decode(program.sites[site].bits), Instruction::Atomic(_)));
    match ours.cause {
        LOAD_ACCESS_FAULT => {
            [1_u64, 3, 7].iter().any(|low| theirs == Trap { value: ours.value & !low, ..ours })
        }
        STORE_ACCESS_FAULT => is_atomic && theirs == Trap { cause: LOAD_ACCESS_FAULT, ..ours },
        _ => false,
    }
}

/// The first few differences in the traps, and in the rest of RAM.
fn differences(program: &Program, ours: &[u8], theirs: &[u8]) -> Vec<String> {
    let describe = |site: Option<&Site>| {
        site.map(|site| format!("{site:x?} {:?}", decode(site.bits))).unwrap_or_default()
    };
    let padded = |ram| traps(ram).map(Some).chain([None]);
    let agree = |a: Option<Trap>, b| a == b || a.zip(b).is_some_and(|(a, b)| is_quirk(program, a, b));
    let in_traps = padded(ours).zip(padded(theirs)).filter(|&(a, b)| !agree(a, b)).map(|(a, b)| {
        let pc = a.or(b).unwrap().pc & !USER_OFFSET;
        let site = program.sites.iter().rfind(|site| site.address <= pc);
        format!("here {a:x?}, QEMU {b:x?}, at or after {}", describe(site))
    });
    let pairs = words(ours, RAM_BASE, TRAP_LOG).zip(words(theirs, RAM_BASE, TRAP_LOG));
    let in_ram = (RAM_BASE..).step_by(8).zip(pairs).filter(|(_, (a, b))| a != b).map(|(address, (a, b))| {
        let offset = address.checked_sub(LOG).map(|offset| offset % LOG_BYTES_PER_ROUND);
        let site = program.sites.iter().rfind(|site| Some(site.log_offset) <= offset);
        format!("{address:#x}: here {a:#x}, QEMU {b:#x}, from {}", describe(site))
    });
    in_traps.take(10).chain(in_ram.take(10)).collect()
}
