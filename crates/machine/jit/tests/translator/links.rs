//! Links are learned from the real run, fetch chains and arrays of them in batches, and change nothing.

use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Company, Exit, Hart, Links, Tlb, Want};
use spanvm_jit::Translator;
use spanvm_memory::LineCache;
use spanvm_units::{Access, PAGE_BYTES, PageNumber};

use crate::planner::Planned;
use crate::ram::{Ram, page_of};
use crate::runahead::{DRAW, Guest, NEAR, TABLE, Watched};
use crate::same_state::seeds;
use crate::trial;

const HEADS: u64 = 4096;
const CHAIN_ITEMS: u64 = 3;
const ITEMS: u64 = 4 * HEADS;
/// Each item has three lines to itself. An array that is far comes after them all.
const ITEM_BYTES: u64 = 192;
const FAR_HEADS: u64 = TABLE.start + ITEMS * ITEM_BYTES;
/// Multiplying by one undoes the other, for numbers of items.
const SCATTER: u64 = 40_503;
const GATHER: u64 = 30_599;

fn address_of(item: u64) -> u64 {
    TABLE.start + item * SCATTER % ITEMS * ITEM_BYTES + item % 4 * 16
}

/// A table whose items have their link at some offset, a pointer that no program follows at 8, and otherwise ones.
fn table(source: &str, link: u64) -> Guest {
    let mut guest = Guest::new(source, |address| {
        let item = (address - TABLE.start) / ITEM_BYTES * GATHER % ITEMS;
        match address.wrapping_sub(address_of(item)) {
            _ if address >= FAR_HEADS + 8 * HEADS => 0,
            _ if address >= FAR_HEADS => address_of((address - FAR_HEADS) / 8),
            at if at == link && item < (CHAIN_ITEMS - 1) * HEADS => address_of(item + HEADS),
            at if at == link => 0,
            8 => TABLE.end - (item * SCATTER % HEADS + 1) * 64,
            _ => 1,
        }
    });
    guest.ram.lines = Some(LineCache::new(60_000).unwrap());
    let heads = Vec::from_iter((0..HEADS).flat_map(|head| address_of(head).to_le_bytes()));
    guest.ram.write(&mut guest.tlb, NEAR, &heads);
    guest
}

/// What a vCPU's chunks do at their misses.
struct Seeker {
    links: Links,
    passes: Planned,
    waits: u64,
    lines: u64,
    /// One window in so many never comes.
    windows_per_loss: u64,
    windows: u64,
}

impl Seeker {
    fn new() -> Self {
        Self {
            links: Links::default(),
            passes: Planned::new(),
            waits: 0,
            lines: 0,
            windows_per_loss: u64::MAX,
            windows: 0,
        }
    }

    /// Runs until the program sets `s5`, and returns the waits and the lines meanwhile.
    fn run(&mut self, Guest { translator, hart, tlb, ram }: &mut Guest) -> (u64, u64) {
        (hart.x[21], self.waits, self.lines) = (0, 0, 0);
        while hart.x[21] == 0 {
            let exit = match self.links.is_tracing() {
                true => self.links.trace(hart, tlb, ram, 10_000),
                false => translator.run(hart, tlb, ram, 10_000, &AtomicBool::new(false)),
            };
            if let Exit::Miss { page, .. } = exit {
                self.handle_miss(translator, hart, tlb, ram, page);
            }
        }
        (self.waits, self.lines)
    }

    /// Drops the lines that nothing has foreseen.
    fn sweep(&mut self, ram: &mut Ram) {
        self.links.handle_sweep(ram.cache());
        ram.drop_unforeseen_lines();
    }

    fn handle_miss(
        &mut self,
        translator: &Translator,
        hart: &Hart,
        tlb: &mut Tlb,
        ram: &mut Ram,
        page: PageNumber,
    ) {
        let missed = ram.missed_line.take();
        let company = self.links.handle_miss(hart, tlb, &mut Watched(ram), page);
        let mut wanted = if let Company::Window(wanted) = company {
            self.sweep(ram);
            self.windows += 1;
            if self.windows.is_multiple_of(self.windows_per_loss) {
                return;
            }
            wanted
        } else if let Some(limits) = self.passes.planner.handle_miss(hart, ram.cache()) {
            let (found, _) = self.passes.pass((translator, hart, tlb, ram), limits, self.links.border());
            [found.wanted, self.links.handle_guesses(hart, tlb, &mut Watched(ram), &found.guesses)].concat()
        } else if let Company::Item(wanted) = company {
            wanted
        } else {
            Vec::new()
        };
        ram.missed_line = missed;
        ram.grant(tlb, page, Access::Write);
        loop {
            self.links.handle_round_trip();
            self.passes.planner.handle_batch(wanted.len());
            (self.waits, self.lines) = (self.waits + 1, self.lines + wanted.len() as u64);
            wanted
                .iter()
                .filter_map(Want::line)
                .for_each(|line| ram.grant_wanted(tlb, Want::Line(line, Access::Write)));
            wanted = self.links.follow(hart, tlb, &mut Watched(ram));
            if wanted.is_empty() {
                break;
            }
        }
    }
}

/// Runs some code for each head of an array, which is in `a0`. Returns what that has summed in `s3`, the waits and the lines.
fn visit(array: u64, link: u64, code: &str) -> (u64, u64, u64) {
    let end = array + 8 * HEADS;
    let source = format!(
        "li s1, {array}; li s4, {end}; 1: ld a0, (s1); {code}; addi s1, s1, 8; bne s1, s4, 1b; 9: li s5, 1; j 9b"
    );
    let mut guest = table(&source, link);
    let (waits, lines) = Seeker::new().run(&mut guest);
    (guest.hart.x[19], waits, lines)
}

/// As in a rehash, each link is overwritten before it is followed. No pass gets past an item, since a guess leads nowhere.
#[test]
fn arrays_of_chains_come_in_batches_wherever_the_array_and_the_link_are() {
    for (array, link, field) in [(NEAR, 0, 32), (FAR_HEADS, 0, 32), (NEAR, 72, 16), (FAR_HEADS, 24, 96)] {
        let (sum, waits, lines) = visit(
            array,
            link,
            &format!(
                "2: ld t0, {field}(a0); bnez t0, 3f; ecall
                 3: ld a1, {link}(a0); add s3, s3, t0; sd zero, {link}(a0); mv a0, a1
                    li t0, 20; 4: addi t0, t0, -1; bnez t0, 4b; bnez a0, 2b"
            ),
        );
        assert_eq!(sum, CHAIN_ITEMS * HEADS);
        assert!(25 * waits < sum && 2 * lines < 5 * sum, "{waits} waits and {lines} lines for {sum} items");
    }
}

/// A cut undoes the chunk that waits for a window.
#[test]
fn a_window_that_is_lost_is_asked_for_again() {
    let end = FAR_HEADS + 8 * HEADS;
    let source = format!(
        "li s1, {FAR_HEADS}; li s4, {end}; 1: ld a0, (s1); 2: ld t0, 32(a0); bnez t0, 3f; ecall
         3: ld a0, (a0); li t0, 20; 4: addi t0, t0, -1; bnez t0, 4b; bnez a0, 2b
         addi s1, s1, 8; bne s1, s4, 1b; 9: li s5, 1; j 9b"
    );
    let mut seeker = Seeker { windows_per_loss: 2, ..Seeker::new() };
    let (waits, _) = seeker.run(&mut table(&source, 0));
    assert!(
        seeker.windows > 4 && 25 * waits < CHAIN_ITEMS * HEADS,
        "{waits} waits, {} windows",
        seeker.windows
    );
}

/// One instruction reads each item twice, as `memcpy` would, and the link is read only afterwards.
#[test]
fn a_link_is_learned_though_the_item_is_first_read_by_shared_code() {
    let (sum, waits, _) = visit(
        NEAR,
        0,
        "2: addi a1, a0, 16; li a2, 2
         3: ld t0, (a1); bnez t0, 5f; ecall; 5: addi a1, a1, 32; addi a2, a2, -1; bnez a2, 3b
            add s3, s3, t0; ld a0, (a0); li t0, 20; 4: addi t0, t0, -1; bnez t0, 4b; bnez a0, 2b",
    );
    assert_eq!(sum, CHAIN_ITEMS * HEADS);
    assert!(25 * waits < sum, "{waits} waits for {sum} items");
}

#[test]
fn a_program_that_skips_most_items_is_not_sent_them_all() {
    let (sum, _, lines) =
        visit(NEAR, 0, "andi t0, s1, 255; bnez t0, 2f; ld t0, 16(a0); add s3, s3, t0; 2: nop");
    assert_eq!(sum, HEADS / 32);
    assert!(lines < 4 * sum, "{lines} lines for {sum} items");
}

/// A loop reads the key. The field is read only when that matches, which a guess never does.
#[test]
fn lookups_come_with_their_whole_chains_and_no_resumption() {
    const LOOKUPS: u64 = 1500;
    for (link, key, field) in [(0, 16, 56), (88, 24, 0)] {
        let mut guest = table(
            &format!(
                "li s4, {FAR_HEADS}; 0: li s6, {LOOKUPS}
                 1: {DRAW}; slli a0, a0, 52; srli a0, a0, 49; add a0, a0, s4; ld a0, (a0); beqz a0, 4f
                 2: addi a1, a0, {key}; addi a2, a1, 24
                 6: ld t0, (a1); beqz t0, 3f; addi a1, a1, 8; bne a1, a2, 6b; ld t0, {field}(a0); add s3, s3, t0
                 3: ld a0, {link}(a0); bnez a0, 2b
                 4: li t0, 100; 5: addi t0, t0, -1; bnez t0, 5b; addi s6, s6, -1; bnez s6, 1b; li s5, 1; j 0b"
            ),
            link,
        );
        let mut seeker = Seeker::new();
        let [.., (waits, lines)] = [(); 12].map(|()| {
            TABLE.step_by(PAGE_BYTES).for_each(|at| guest.ram.take(&mut guest.tlb, page_of(at), None));
            seeker.run(&mut guest)
        });
        let items = CHAIN_ITEMS * LOOKUPS;
        assert!(guest.hart.x[19] >= 12 * items);
        assert!(25 * waits < items && lines < 4 * items, "{waits} waits and {lines} lines for {items} items");
    }
}

/// The interpreted hart has no links, and the two machines' memories, page tables included, must stay equal.
#[test]
fn random_programs_cannot_tell_that_they_were_traced_or_their_links_followed() {
    let mut wanted = 0;
    for seed in seeds(3).take(60) {
        let tally = trial::run_with(&trial::translator(seed), seed, 100_000, |pair| {
            pair.serve_by_lines(1000);
            pair.follow_links();
        });
        wanted += tally.linked_lines;
    }
    assert!(wanted > 100, "only {wanted} lines were wanted");
}
