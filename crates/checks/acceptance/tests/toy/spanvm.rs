//! On spanvm: every program on one node, from 1 to 4,096 vCPUs, and then across 2, 10 and 64 nodes.

use std::process::Command;

use spanvm_acceptance::{Finished, Sandbox, guest};

use crate::{BENCHMARKS, LIMIT, PROGRAMS, assert_blocks_saved, blank_disk, litmus_figures, passed};

const CPUS_PER_NODE: u64 = 4;

fn command(sandbox: &Sandbox, nodes: u64, cpus: u64, program: &str) -> Command {
    let mut run = sandbox.spanvm("run");
    // However starved the host is, these programs must race across nodes.
    run.env("SPANVM_NO_GATHER", "1");
    run.args(["--nodes", &nodes.to_string(), "--cpus", &cpus.to_string(), "--memory", "1G"]);
    run.args(["--append", &format!("test={program}"), "--kernel"]).arg(guest("toy.elf"));
    run
}

fn run(nodes: u64, cpus: u64, program: &str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.start(&mut command(&sandbox, nodes, cpus, program)).finish(LIMIT)
}

#[track_caller]
fn passes(nodes: u64, cpus: u64, program: &str) {
    assert_eq!(passed(&run(nodes, cpus, program), program)["cpus"], cpus);
}

#[test]
fn every_program_passes_on_one_node() {
    let more =
        ["interrupts queued=1", "preempt sv48=0 sstc=0", "counter spin=1", "litmus rounds=1", "hostile"];
    for cpus in [1, 7] {
        PROGRAMS.iter().chain(&more).for_each(|program| passes(1, cpus, program));
    }
}

#[test]
fn one_node_runs_4096_vcpus() {
    assert_eq!(run(1, 4096, "hello").last_line(), "ok hello cpus=4096");
    for program in [
        "user rounds=1",
        "preempt processes=1 slices=2 slice_us=50",
        "timer rounds=2",
        "clock rounds=10",
        "counter rounds=2",
        "memory rounds=3 bytes=8K",
        "interrupts queued=1 rounds=2 peers=8 burst=4",
        "shootdown rounds=8",
        "litmus rounds=1",
    ] {
        passes(1, 4096, program);
    }
}

#[test]
fn the_verdict_wrong_is_exit_status_one() {
    let finished = run(1, 4, "shootdown method=none");
    assert!(finished.last_line().starts_with("WRONG shootdown cpu="), "{finished}");
    assert_eq!(finished.code, Some(1), "{finished}");
}

#[test]
fn the_benchmarks_programs_pass_across_nodes_and_notice_a_skipped_shootdown() {
    BENCHMARKS.iter().chain(&["echo"]).for_each(|program| passes(3, 15, program));
    let finished = run(3, 15, "unmap method=none ms=10000");
    assert!(finished.last_line().starts_with("WRONG unmap cpu="), "{finished}");
}

#[test]
fn devices_serve_any_vcpu_and_outlast_a_hostile_one() {
    for nodes in [1, 3] {
        for program in ["disk rounds=3", "net", "hostile"] {
            let sandbox = Sandbox::new();
            let disk = blank_disk(&sandbox);
            let mut run = command(&sandbox, nodes, 6, program);
            run.args(["--forward", "0:80", "--disk"]).arg(&disk);
            passed(&sandbox.start(&mut run).finish(LIMIT), program);
            if program.starts_with("disk") {
                assert_blocks_saved(&disk, 3);
            }
        }
    }
}

#[test]
fn processes_memory_and_time_are_right_across_nodes() {
    for program in ["user", "preempt", "timer", "clock", "memory"] {
        passes(4, 4 * CPUS_PER_NODE, program);
    }
}

/// A node stops if a vCPU runs on in an address space that its TLB was not lent for.
#[test]
fn a_time_slice_on_a_hot_page_ends_with_its_address_space() {
    passes(4, 4 * CPUS_PER_NODE, "counter method=atomic switch=1 rounds=20000 seconds=2");
}

/// Otherwise they would wait in silence, and `Stall` would blame the machine. The total is then no number of whole passes.
#[test]
fn vcpus_of_a_witness_that_have_counted_their_share_count_on_until_all_have() {
    const ROUNDS: u64 = 50_000;
    let (sandbox, program) = (Sandbox::new(), format!("counter method=atomic rounds={ROUNDS} witness=1"));
    let mut run = sandbox.start(&mut command(&sandbox, 3, 12, &program));
    run.send(b"q");
    let finished = run.finish(LIMIT);
    let total = passed(&finished, "counter")["total"];
    assert!(total > 12 * ROUNDS && !total.is_multiple_of(12 * ROUNDS), "{finished}");
}

/// Besides passing, the races must really happen: between nodes, each of these shapes must end in
/// more than one way.
fn litmus_passes(nodes: u64) {
    let finished = run(nodes, nodes * CPUS_PER_NODE, "litmus rounds=2");
    assert_eq!(passed(&finished, "litmus")["tests"], 125);
    for shape in ["MP", "SB", "LB", "S", "R", "2+2W", "WRC", "RWC", "ISA2", "IRIW", "CoRR"] {
        assert!(litmus_figures(&finished, &format!("{shape} plain"))["far"] > 1, "{shape}: {finished}");
    }
}

fn counters_are_exact(nodes: u64) {
    let cpus = nodes * CPUS_PER_NODE;
    let rounds = 2560 / cpus;
    let finished = run(nodes, cpus, &format!("counter rounds={rounds}"));
    assert_eq!(passed(&finished, "counter")["total"], 4 * cpus * rounds);
}

macro_rules! across {
    ($module:ident, $nodes:literal) => {
        mod $module {
            use super::*;

            #[test]
            fn memory_obeys_tso() {
                litmus_passes($nodes);
            }

            #[test]
            fn interrupts_arrive_exactly_once_and_in_order() {
                passes($nodes, $nodes * CPUS_PER_NODE, "interrupts queued=1 rounds=5 burst=8");
            }

            #[test]
            fn no_mapping_outlives_its_shootdown() {
                passes($nodes, $nodes * CPUS_PER_NODE, "shootdown rounds=20");
            }

            #[test]
            fn no_increment_is_lost() {
                counters_are_exact($nodes);
            }
        }
    };
}

across!(on_2_nodes, 2);
across!(on_10_nodes, 10);
across!(on_64_nodes, 64);
