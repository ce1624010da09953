//! In round 1, step S of vCPU C stores `10CS`.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

fn is_allowed(threads: &[&str], finals: &str) -> bool {
    let mut story = Story::default();
    for (cpu, thread) in threads.iter().enumerate() {
        story.prints(&format!("race 1 cpu={cpu} {thread}"));
    }
    let broken = story.prints(&format!("final 1 {finals}")).broken();
    assert!(broken.iter().all(|&check| check == Check::Tso));
    broken.is_empty()
}

#[test]
fn a_load_may_pass_a_store_unless_fenced() {
    assert!(is_allowed(&["S0 L1=0", "S1 L0=0"], "L0=1000 L1=1010"));
    assert!(is_allowed(&["S0 L0=1000 L1=0", "S1 L1=1010 L0=0"], "L0=1000 L1=1010"));
    assert!(!is_allowed(&["S0 F L1=0", "S1 F L0=0"], "L0=1000 L1=1010"));
    assert!(!is_allowed(&["X0=0 L1=0", "S1 X2=0 L0=0"], "L0=1000 L1=1010"));
}

#[test]
fn the_classic_forbidden_outcomes_are_caught() {
    let forbidden: [(&str, &[&str], &str); 10] = [
        ("MP", &["S0 S1", "L1=1001 L0=0"], "L0=1000"),
        ("LB", &["L0=1011 S1", "L1=1001 S0"], "L0=1011"),
        ("2+2W", &["S0 S1", "S1 S0"], "L0=1000 L1=1010"),
        ("WRC", &["S0", "L0=1000 S1", "L1=1011 L0=0"], "L0=1000"),
        ("IRIW", &["S0", "S1", "L0=1000 L1=0", "L1=1010 L0=0"], "L0=1000"),
        ("CoRR", &["S0", "L0=1000 L0=0"], "L0=1000"),
        ("own store unseen", &["S0 L0=0"], "L0=1000"),
        ("two swaps see one value", &["X0=0", "X0=0"], "L0=1000"),
        ("lost store", &["S0"], "L0=0"),
        ("value from nowhere", &["L0=bad"], "L0=0"),
    ];
    for (name, threads, finals) in forbidden {
        assert!(!is_allowed(threads, finals), "{name}");
    }
}

#[test]
fn a_round_starts_where_the_last_ended() {
    let mut story = Story::default();
    story
        .prints("race 1 cpu=0 S0")
        .prints("final 1 L0=1000")
        .prints("race 2 cpu=0 L0=0")
        .prints("final 2 L0=1000");
    assert_eq!(story.broken(), [Check::Tso]);
}

#[test]
fn a_machine_with_store_buffers_is_never_accused() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2000 {
        let (threads, [a, b, c]) = run_with_store_buffers(&mut random);
        let threads: Vec<_> = threads.iter().map(String::as_str).collect();
        assert!(is_allowed(&threads, &format!("L0={a:x} L1={b:x} L2={c:x}")), "{threads:?}");
    }
}

/// The operational model of x86-TSO, on a random program with a random schedule.
fn run_with_store_buffers(random: &mut impl Rng) -> ([String; 4], [usize; 3]) {
    let mut memory = [0; 3];
    let mut buffers: [Vec<(usize, usize)>; 4] = Default::default();
    let mut threads: [Vec<String>; 4] = Default::default();
    while threads.iter().any(|it| it.len() < 8) || buffers.iter().any(|it| !it.is_empty()) {
        let (cpu, variable) = (random.random_range(0..4), random.random_range(0..3));
        let (buffer, thread) = (&mut buffers[cpu], &mut threads[cpu]);
        let value = 0x1000 | cpu << 4 | thread.len();
        match random.random_range(0..8) {
            0 if !buffer.is_empty() => {
                let (variable, value) = buffer.remove(0);
                memory[variable] = value;
            }
            _ if thread.len() == 8 => {}
            1 if buffer.is_empty() => {
                thread.push(format!("X{variable}={:x}", std::mem::replace(&mut memory[variable], value)));
            }
            2..5 => {
                buffer.push((variable, value));
                thread.push(format!("S{variable}"));
            }
            _ => {
                let buffered = buffer.iter().rfind(|store| store.0 == variable);
                thread.push(format!("L{variable}={:x}", buffered.map_or(memory[variable], |store| store.1)));
            }
        }
    }
    (threads.map(|thread| thread.join(" ")), memory)
}
