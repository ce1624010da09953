//! Harts on several host threads, sharing frames, see x86-TSO.

use spanvm_cpu::Exit;

use crate::machine::Ram;
use crate::race::{self, SHARED};

fn race(source: &str) -> Ram {
    race::race(source, |mut machine| {
        while machine.run() != Exit::Sbi {}
        assert_eq!(machine.hart.x[26], u64::MAX);
    })
}

#[test]
fn fences_and_atomics_keep_a_load_behind_an_earlier_store() {
    race::assert_no_store_is_buffered(1, race);
}

#[test]
fn stores_are_seen_in_order_and_whole_within_a_cache_line() {
    let ram = race(
        "li t1, 0; li t4, 0x100000001; bnez s0, 2f
         1: addi t1, t1, 1; mul t2, t1, t4; sd t2, 3(s1); sd t1, 128(s1); bne t1, s2, 1b; j 4f
         2: ld t1, 128(s1); ld t2, 3(s1); srli t3, t2, 32; sext.w t2, t2
            bne t2, t3, 3f; bltu t2, t1, 3f; bne t1, s2, 2b; j 4f
         3: sd s2, 256(s1)
         4:",
    );
    assert_eq!(ram.get(SHARED + 256), 0);
}

#[test]
fn contended_atomics_lose_no_update() {
    race::assert_contended_atomics_lose_no_update(race);
}

#[test]
fn pairs_change_as_one() {
    race::assert_pairs_change_as_one(race);
}
