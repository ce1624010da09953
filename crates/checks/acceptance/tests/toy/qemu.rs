//! On QEMU's `virt` board. This shows that the guest is unmodified, and that its checks are sound: they
//! pass on a machine that we did not write, and fail when a rule is broken on purpose.

use std::process::Command;

use spanvm_acceptance::{Finished, Sandbox, guest};

use crate::{BENCHMARKS, LIMIT, PROGRAMS, assert_blocks_saved, blank_disk, figures, litmus_figures, passed};

const PLIC: &str = "-machine virt";

/// With a thread for each hart, QEMU 7.2 sometimes hangs under vectored interrupts.
const IMSIC: &str = "-machine virt,aia=aplic-imsic -accel tcg,thread=single";

const TWO_NODES: &str = "-object memory-backend-ram,id=a,size=128M -numa node,cpus=0-2,memdev=a \
                         -object memory-backend-ram,id=b,size=128M -numa node,cpus=3-5,memdev=b";
const DISK: &str =
    "-drive file=data.img,format=raw,if=none,id=d -device virtio-blk-device,drive=d,serial=data";
const NET: &str = "-netdev user,id=n,restrict=on -device virtio-net-device,netdev=n";

fn run(sandbox: &Sandbox, board: &[&str], cpus: u64, program: &str) -> Finished {
    let mut qemu = Command::new(env!("SPANVM_QEMU"));
    qemu.args(board.iter().flat_map(|words| words.split_whitespace()))
        .args(["-m", "256M", "-display", "none", "-monitor", "none", "-serial", "stdio"])
        .args(["-global", "virtio-mmio.force-legacy=false", "-smp", &cpus.to_string()])
        .args(["-append", &format!("test={program}"), "-kernel"])
        .arg(guest("toy.elf"));
    sandbox.start(&mut qemu).finish(LIMIT)
}

#[test]
fn programs_pass_on_every_kind_of_board() {
    let sandbox = Sandbox::new();
    for (board, cpus) in [(&[PLIC][..], 1), (&[PLIC], 5), (&[IMSIC], 5), (&[PLIC, TWO_NODES], 6)] {
        for program in PROGRAMS {
            assert_eq!(passed(&run(&sandbox, board, cpus, program), program)["cpus"], cpus);
        }
    }
}

#[test]
fn the_benchmarks_programs_pass() {
    let sandbox = Sandbox::new();
    for program in BENCHMARKS {
        passed(&run(&sandbox, &[PLIC, TWO_NODES], 6, program), program);
    }
    passed(&run(&sandbox, &[IMSIC], 3, "echo"), "echo");
}

#[test]
fn sv39_and_the_sbi_timer_work_too() {
    let sandbox = Sandbox::new();
    for program in ["user sv48=0", "preempt sv48=0 sstc=0", "timer sstc=0"] {
        passed(&run(&sandbox, &[PLIC], 2, program), program);
    }
}

#[test]
fn drivers_work_by_interrupt_and_by_polling() {
    let sandbox = Sandbox::new();
    for board in [PLIC, IMSIC] {
        let disk = blank_disk(&sandbox);
        for program in ["disk rounds=3", "disk verify=3", "net"] {
            passed(&run(&sandbox, &[board, DISK, NET], 4, program), program);
        }
        assert_blocks_saved(&disk, 3);
    }
}

/// The attacks on devices are left out, because QEMU 7.2 aborts under them.
#[test]
fn attacks_end_in_the_faults_that_qemu_gives() {
    let sandbox = Sandbox::new();
    for attack in ["addresses", "tables", "instructions", "sbi", "flood"] {
        passed(&run(&sandbox, &[IMSIC], 3, &format!("hostile attack={attack}")), "hostile");
    }
}

/// QEMU passes guest accesses straight to the host, which is x86. The counts are the published ones.
#[test]
fn the_model_allows_what_x86_does_and_no_more() {
    let finished = run(&Sandbox::new(), &[PLIC], 4, "litmus rounds=1");
    passed(&finished, "litmus");
    let one_forbidden = [("MP", 3), ("LB", 3), ("S", 3), ("2+2W", 3), ("CoRR", 3), ("WRC", 7), ("ISA2", 7)];
    for (shape, allowed) in one_forbidden.into_iter().chain([("IRIW", 15), ("CoWW", 1)]) {
        assert_eq!(litmus_figures(&finished, &format!("{shape} plain"))["allowed"], allowed, "{shape}");
    }
    for (shape, all) in [("SB", 4), ("R", 4), ("SB+rfi", 4), ("RWC", 8), ("3.SB", 8)] {
        assert_eq!(litmus_figures(&finished, &format!("{shape} plain"))["allowed"], all, "{shape}");
        for flavour in ["fenced", "amo", "amo-loads", "lrsc"] {
            let test = format!("{shape} {flavour}");
            assert_eq!(litmus_figures(&finished, &test)["allowed"], all - 1, "{test}");
        }
    }
}

#[test]
fn races_run_in_user_mode_too() {
    let sandbox = Sandbox::new();
    for program in ["litmus user=1 rounds=1 shape=SB", "race user=1", "race user=1 sv48=0"] {
        passed(&run(&sandbox, &[PLIC], 4, program), program);
    }
}

#[test]
fn a_broken_rule_gets_the_verdict_wrong() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    for (program, verdict) in [
        ("litmus shape=CoWW reversed=1", "WRONG litmus forbidden: CoWW"),
        ("litmus shape=CoWW reversed=1 user=1", "WRONG litmus forbidden: CoWW"),
        ("shootdown method=none", "WRONG shootdown cpu="),
        ("interrupts method=vector queued=1", "WRONG interrupts cpu="),
        ("disk verify=1", "WRONG disk cpu="),
        ("hello ruonds=3", "WRONG hello unknown key 'ruonds'"),
        ("nothing", "WRONG nothing test must be one of:"),
    ] {
        let finished = run(&sandbox, &[IMSIC, DISK], 4, program);
        assert!(finished.last_line().starts_with(verdict), "{finished}");
    }
}

#[test]
fn progress_lines_are_numbered_without_gaps() {
    let finished = run(&Sandbox::new(), &[PLIC], 3, "clock rounds=20 passes=2 progress=10");
    passed(&finished, "clock");
    let lines: Vec<_> = finished.stdout.lines().filter(|line| line.starts_with("progress ")).collect();
    assert_eq!(lines.len(), 3 * 4);
    let mut steps = [0; 3];
    for (number, line) in (1..).zip(lines) {
        assert!(line.starts_with(&format!("progress {number} ")), "{finished}");
        let step = &mut steps[figures(line)["cpu"] as usize];
        *step += 10;
        assert_eq!(figures(line)["step"], *step, "{finished}");
    }
}
