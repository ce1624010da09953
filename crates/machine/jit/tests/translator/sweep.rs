//! A sweep fetches a chained table's items in batches, and fetches little where they are not wanted.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Exit, Sweep, Want};
use spanvm_units::{Access, LineNumber, PAGE_BYTES};

use crate::runahead::{Guest, NEAR, TABLE};

const HEADS: u64 = 4096;
const ITEMS: u64 = 4 * HEADS;
/// Each item has two lines to itself, and half of them reach into the second.
const ITEM_BYTES: u64 = 128;
const CHAIN_ITEMS: u64 = 3;
/// Multiplying by one undoes the other, for numbers of items.
const SCATTER: u64 = 40_503;
const GATHER: u64 = 30_599;

fn address_of(item: u64) -> u64 {
    TABLE.start + item * SCATTER % ITEMS * ITEM_BYTES + item % 4 * 16
}

/// An item has a link, a pointer that no program follows, and then ones.
fn content(address: u64) -> u64 {
    let item = (address - TABLE.start) / ITEM_BYTES * GATHER % ITEMS;
    match address.wrapping_sub(address_of(item)) {
        0 if item < (CHAIN_ITEMS - 1) * HEADS => address_of(item + HEADS),
        0 => 0,
        8 => TABLE.end - (item * SCATTER % HEADS + 1) * 64,
        _ => 1,
    }
}

/// Runs some code for each head, which is in `a0`. Returns what that has summed in `s3`, the waits, and the lines that were wanted.
fn visit(code: &str) -> (u64, u64, u64) {
    let end = NEAR + 8 * HEADS;
    let source = format!("li s4, {end}; 1: ld a0, (s1); {code}; addi s1, s1, 8; bne s1, s4, 1b; 9: j 9b");
    let Guest { translator, mut hart, mut tlb, mut ram } = Guest::new(&source, content);
    ram.write(&mut tlb, NEAR, &Vec::from_iter((0..HEADS).flat_map(|head| address_of(head).to_le_bytes())));
    let (mut sweep, mut waits, mut lines) = (Sweep::default(), 0, 0);
    while hart.x[9] != end {
        let exit = translator.run(&mut hart, &mut tlb, &mut ram, 10_000, &AtomicBool::new(false));
        let Exit::Miss { page, .. } = exit else { continue };
        sweep.handle_new_page(hart.x[9] & !(PAGE_BYTES as u64 - 1));
        let line = tlb.address_in(&hart, page).and_then(LineNumber::containing);
        let swept = line.map(|line| sweep.handle_miss(&hart, &mut tlb, &mut ram, line)).unwrap_or_default();
        for line in swept.spent {
            if ram.cache().peek(line).is_some() {
                ram.take_line(line, None);
            }
        }
        ram.grant(&mut tlb, page, Access::Write);
        swept.wanted.iter().filter_map(Want::line).for_each(|line| ram.grant_line(line, Access::Write));
        (waits, lines) = (waits + 1, lines + swept.wanted.len() as u64);
        sweep.handle_items(&hart, &mut tlb, &mut ram);
    }
    (hart.x[19], waits, lines)
}

/// As in a rehash, each link is overwritten before it is followed.
#[test]
fn chains_come_in_batches_without_what_else_their_items_point_to() {
    let (sum, waits, lines) =
        visit("2: ld a1, (a0); ld t0, 32(a0); add s3, s3, t0; sd zero, (a0); mv a0, a1; bnez a0, 2b");
    assert_eq!(sum, CHAIN_ITEMS * HEADS);
    assert!(100 * waits < sum && lines < 2 * sum, "{waits} waits and {lines} lines for {sum} items");
}

#[test]
fn a_program_that_skips_most_items_is_not_sent_them_all() {
    let (sum, _, lines) = visit("andi t0, s1, 1023; bnez t0, 2f; ld t0, 16(a0); add s3, s3, t0; 2: nop");
    assert_eq!(sum, HEADS / 128);
    assert!(lines < 8 * sum, "{lines} lines for {sum} items");
}
