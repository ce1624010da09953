//! Footprints, followed loads and proposals, together: on any lines for which a chunk's proposal holds, the plain
//! interpreter must end with the chunk's registers, and with the lines that the proposal leaves.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_chunks::{LineWords, Proposal, Slack};
use spanvm_cpu::{Bus, Exit, Followed, Hart, Lookup, Tlb, follow_load};
use spanvm_jit::{Options, Translator};
use spanvm_memory::{Frame, LineBytes, LineCache, LineFrame};
use spanvm_units::{Access, Footprint, GuestTime, LineNumber, PageNumber, Rights, Use, VcpuId, Words};

use crate::random::code::ECALL;

const DATA: PageNumber = PageNumber(0);
const LINES: [LineNumber; 2] = [LineNumber(0), LineNumber(1)];
/// Programs keep to the four words about the border of the lines. Each of these registers points to one.
const FIRST_WORD: usize = 14;
const POINTERS: [u32; 4] = [10, 11, 12, 13];
const REGISTERS: [u32; 4] = [0, 5, 6, 7];

type Lines = [LineWords; 2];

/// With `are_lines_used`, the data is in the cache, and otherwise in its frame.
struct Memory {
    code: Frame,
    data: Frame,
    cache: LineCache,
    are_lines_used: bool,
    missed: Option<(LineNumber, Words)>,
    slacks: BTreeMap<(usize, Words), Slack>,
}

struct Rig {
    tlb: Tlb,
    memory: Memory,
    code_page: PageNumber,
}

struct Chunk {
    hart: Hart,
    footprints: [Footprint; 2],
    proposal: Proposal,
}

impl Bus for Memory {
    fn frame(&mut self, page: PageNumber, _: Access) -> Lookup {
        match page {
            _ if page != DATA => Lookup::Present(self.code),
            _ if self.are_lines_used => Lookup::Missing,
            _ => Lookup::Present(self.data),
        }
    }

    fn lines(&self) -> Option<&LineCache> {
        self.are_lines_used.then_some(&self.cache)
    }

    fn note_missed_line(&mut self, line: LineNumber, words: Words) {
        self.missed = Some((line, words));
    }

    fn follows_loads(&self) -> bool {
        true
    }

    fn note_followed(&mut self, Followed { line, words, slack, .. }: Followed) {
        if let Some((least, most)) = slack {
            let known = self.slacks.entry((line.0 as usize, words)).or_insert((least, most));
            *known = (known.0.max(least), known.1.min(most));
        } else {
            self.note_read(line, words);
        }
    }

    fn seal(&mut self, _: PageNumber) -> Option<Frame> {
        Some(self.code)
    }

    fn is_tentative(&self) -> bool {
        true
    }

    fn now(&self) -> GuestTime {
        GuestTime(1)
    }
}

impl Memory {
    fn note_read(&self, line: LineNumber, words: Words) {
        let readable = self.cache.standing(line).0.readable | words;
        self.cache.note(line.0 as usize, Use::Load, words);
        self.cache.restrict(line.0 as usize, Rights { readable, writable: Words::ALL });
    }
}

fn to_bytes(line: &LineWords) -> LineBytes {
    line.map(u32::to_le_bytes).as_flattened().try_into().unwrap()
}

fn to_words(frame: LineFrame) -> LineWords {
    let bytes = frame.to_bytes();
    std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word]))
}

impl Rig {
    fn new() -> Self {
        let (code, data, cache) =
            (Frame::leak(), Frame::leak(), LineCache::with_footprints(LINES.len()).unwrap());
        Self {
            code_page: DATA,
            tlb: Tlb::new(),
            memory: Memory {
                code,
                data,
                cache,
                are_lines_used: false,
                missed: None,
                slacks: BTreeMap::new(),
            },
        }
    }

    /// Each program is on a page of its own, since code that keeps changing is not translated.
    fn load(&mut self, program: &[u32]) -> u64 {
        self.tlb.forget(self.code_page, None);
        self.code_page.0 += 1;
        self.memory.code.write(0, &Vec::from_iter(program.iter().flat_map(|bits| bits.to_le_bytes())));
        self.code_page.address()
    }

    fn run_plainly(&mut self, mut hart: Hart, lines: &Lines) -> (Hart, Lines) {
        self.memory.are_lines_used = false;
        let frames = LINES.map(|line| LineFrame::containing(self.memory.data, line.offset()));
        frames.iter().zip(lines).for_each(|(frame, line)| frame.write(&to_bytes(line)));
        assert_eq!(
            spanvm_cpu::run(&mut hart, &mut self.tlb, &mut self.memory, 1000, &AtomicBool::new(false)),
            Exit::Idle
        );
        (hart, frames.map(to_words))
    }

    /// As `dispatch/chunk_run.rs` in the engine.
    fn run_chunk(
        &mut self,
        translator: Option<&Translator>,
        mut hart: Hart,
        seen: &Lines,
        hot: Words,
    ) -> Chunk {
        let (Self { tlb, memory, .. }, attention) = (self, AtomicBool::new(false));
        tlb.forget(DATA, None);
        memory.are_lines_used = true;
        memory.cache.clear_footprints();
        memory.cache.clear();
        for line in LINES {
            let way = memory.cache.add(line).unwrap();
            memory.cache.restrict(way, Rights { readable: !hot, writable: Words::ALL });
            memory.cache.frame(way).write(&to_bytes(&seen[way]));
        }
        memory.slacks.clear();
        loop {
            let exit = match translator {
                Some(translator) => translator.run(&mut hart, tlb, memory, 1000, &attention),
                None => spanvm_cpu::run(&mut hart, tlb, memory, 1000, &attention),
            };
            let (line, words) = match exit {
                Exit::Idle => break,
                Exit::Miss { .. } => memory.missed.take().unwrap(),
                _ => continue,
            };
            if !follow_load(&mut hart, tlb, memory) {
                memory.note_read(line, words);
            }
        }
        let (footprints, mut proposal) =
            ([0, 1].map(|way| memory.cache.footprint(way).unwrap_or_default()), Proposal::default());
        for (way, line) in LINES.into_iter().enumerate() {
            let now = to_words(memory.cache.frame(way));
            assert_eq!(to_words(memory.cache.original(way)), seen[way]);
            proposal.push(line, footprints[way], [&seen[way], &now], |words| {
                memory.slacks.get(&(way, words)).copied()
            });
        }
        assert!(proposal.is_well_formed());
        let mut listed = [Footprint::default(); 2];
        memory.cache.footprints().for_each(|(way, footprint)| listed[way] = footprint);
        assert_eq!(listed, footprints);
        Chunk { hart, footprints, proposal }
    }
}

fn encode(opcode: u32, funct3: u32, [rd, rs1, rs2]: [u32; 3], funct7: u32) -> u32 {
    funct7 << 25 | rs2 << 20 | rs1 << 15 | funct3 << 12 | rd << 7 | opcode
}

/// Any access to the four words, of any size and alignment.
fn access(random: &mut ChaCha8Rng) -> u32 {
    const ATOMICS: [u32; 13] = [0, 0, 0, 1, 2, 3, 4, 8, 12, 16, 20, 24, 28];
    let [rd, rs2] = [(); 2].map(|()| *REGISTERS.choose(random).unwrap());
    let (size, is_wide) = (random.random_range(0..4), random.random_range(0..2));
    let offset = random.random_range(0..=16 - (1 << size)) & if random.random() { !0 } else { !0 << size };
    let pointer = POINTERS[random.random_range(0..4usize) & !is_wide as usize];
    match random.random_range(0..41) {
        0..10 => encode(
            0x03,
            if size < 3 && random.random() { size + 4 } else { size },
            [rd, POINTERS[0], offset],
            0,
        ),
        10..20 => encode(0x23, size, [offset, POINTERS[0], rs2], 0),
        20..30 => encode(0x2f, 2 + is_wide, [0, pointer, rs2], 0),
        30..40 => {
            let op = *ATOMICS.choose(random).unwrap();
            encode(0x2f, 2 + is_wide, [rd, pointer, if op == 2 { 0 } else { rs2 }], op << 2)
        }
        // cbo.zero
        _ => encode(0x0f, 2, [0, pointer, 4], 0),
    }
}

/// Mostly sums, and branches over one instruction.
fn computation(random: &mut ChaCha8Rng) -> u32 {
    let [rd, rs1, rs2] = [0.8, 0.5, 0.2]
        .map(|odds| if random.random_bool(odds) { 5 } else { *REGISTERS.choose(random).unwrap() });
    let narrow = random.random_range(0..2) * 8;
    match random.random_range(0..10) {
        0..2 => encode(0x13 + narrow, 0, [rd, rs1, 0], 0) | (random.random_range(-3i32..4) << 20) as u32,
        2..4 => encode(0x33 + narrow, 0, [rd, rs1, rs2], random.random_range(0..2) * 0x20),
        4 => encode(0x33, random.random_range(0..8), [rd, rs1, rs2], random.random_range(0..2)),
        _ => encode(0x63, *[0, 1, 4, 5, 6, 7].choose(random).unwrap(), [8, rs1, rs2], 0),
    }
}

/// Accesses of any kind, and loads whose values are worked on, perhaps stored, and then dead.
fn program(random: &mut ChaCha8Rng) -> Vec<u32> {
    let mut program = Vec::new();
    for _ in 0..random.random_range(1..6) {
        if random.random() {
            program.push(access(random));
            continue;
        }
        let (kind, offset) = *[(2, 0), (2, 4), (6, 4), (6, 8), (3, 0), (3, 8)].choose(random).unwrap();
        program.push(encode(0x03, kind, [5, POINTERS[0], offset], 0));
        for _ in 0..random.random_range(0..5) {
            program.push(match random.random_range(0..10) {
                0 => access(random),
                1..4 => encode(0x23, kind % 4, [offset, POINTERS[0], 5], 0),
                _ => computation(random),
            });
        }
        program.push(encode(0x13, 0, [5, 0, 0], 0));
    }
    program.extend([ECALL; 2]);
    program
}

/// Close to where one of the ways to read it wraps.
fn value(random: &mut ChaCha8Rng) -> u64 {
    [0u64, 0, 0, 1 << 31, 1 << 32, !0 << 31, 1 << 63]
        .choose(random)
        .unwrap()
        .wrapping_add_signed(random.random_range(-4..5))
}

/// What others might have made of the lines: a counter moved to an end of its slack, or any word changed.
fn drift(random: &mut ChaCha8Rng, mut lines: Lines, proposal: &Proposal) -> Lines {
    for (change, line) in proposal.changes().zip(&mut lines) {
        for counter in change.counters() {
            let (seen, (least, most)) = counter.bound.unwrap_or((value(random), (0, 0)));
            let drifted =
                seen.wrapping_add_signed(*[least, most, least.max(-1), most.min(1)].choose(random).unwrap());
            counter
                .words
                .positions()
                .zip([drifted, drifted >> 32])
                .for_each(|(word, half)| line[word] = half as u32);
        }
    }
    if random.random() {
        lines.as_flattened_mut()[random.random_range(FIRST_WORD - 1..FIRST_WORD + 5)] ^=
            random.random::<u32>() >> random.random_range(0..32);
    }
    lines
}

fn case(seed: u64, rig: &mut Rig) -> (ChaCha8Rng, Hart, Lines) {
    let (mut random, mut hart, mut seen) =
        (ChaCha8Rng::seed_from_u64(seed), Hart::new(VcpuId(0)), Lines::default());
    hart.start(rig.load(&program(&mut random)), 0);
    REGISTERS[1..].iter().for_each(|&register| hart.x[register as usize] = value(&mut random));
    for (word, register) in (FIRST_WORD..).zip(POINTERS) {
        hart.x[register as usize] = DATA.address() + 4 * word as u64;
    }
    for pair in seen.as_flattened_mut().as_chunks_mut().0 {
        let value = value(&mut random);
        *pair = [value as u32, (value >> 32) as u32];
    }
    (random, hart, seen)
}

fn translator() -> Translator {
    Translator::new(Options { hot_after: 0, ..Options::default() }).unwrap()
}

fn assert_proposals_say_all(translator: Option<&Translator>) {
    let (mut rig, mut drifts, mut tight_drifts) = (Rig::new(), 0, 0);
    for seed in 0..40_000 {
        let (mut random, hart, seen) = case(seed, &mut rig);
        let hot = *[Words::ALL, Words::ALL, Words::NONE, Words(random.random())].choose(&mut random).unwrap();
        let Chunk { hart: ended, proposal, .. } = rig.run_chunk(translator, hart.clone(), &seen, hot);
        let holds_for =
            |lines: &Lines| proposal.changes().zip(lines).all(|(change, line)| change.holds_for(line));
        assert!(holds_for(&seen), "seed {seed}: the chunk could never commit");
        let mut bounds = proposal.changes().flat_map(|change| change.counters()).filter_map(|it| it.bound);
        let is_tight = bounds.any(|(_, (least, most))| most.min(-least) < 16);
        for lines in (0..12).map(|_| drift(&mut random, seen, &proposal)).filter(holds_for) {
            let mut applied = lines;
            proposal.changes().zip(&mut applied).for_each(|(change, line)| change.apply(line));
            let (due, left) = rig.run_plainly(hart.clone(), &lines);
            let [ended, due] = [&ended, &due].map(|it| (it.x, it.pc, it.retired(), it.reservation()));
            assert_eq!((ended, applied), (due, left), "seed {seed}: {proposal:x?} on {lines:x?}");
            drifts += u32::from(lines != seen);
            tight_drifts += u32::from(lines != seen && is_tight);
        }
    }
    assert!(
        drifts > 100_000 && tight_drifts > 20_000,
        "{drifts} drifts, of which {tight_drifts} had little slack"
    );
}

#[test]
fn interpreted_chunk_does_the_same_wherever_its_proposal_holds() {
    assert_proposals_say_all(None);
}

#[test]
fn translated_chunk_does_the_same_wherever_its_proposal_holds() {
    assert_proposals_say_all(Some(&translator()));
}

/// The interpreter takes every store for an update. Programs with an SC are left out, since translated code also notes one
/// that has another size than its LR, and so fails.
#[test]
fn translators_footprint_is_the_interpreters_but_for_blind_stores() {
    let (mut rig, translator, mut blind_stores) = (Rig::new(), translator(), 0);
    for seed in 0..20_000 {
        let (_, hart, seen) = case(seed, &mut rig);
        if program(&mut ChaCha8Rng::seed_from_u64(seed))
            .iter()
            .any(|bits| (bits & 0x7f, bits >> 27) == (0x2f, 3))
        {
            continue;
        }
        let [ours, theirs] = [Some(&translator), None]
            .map(|it| rig.run_chunk(it, hart.clone(), &seen, Words::NONE).footprints);
        for (ours, theirs) in ours.into_iter().zip(theirs) {
            assert_eq!(Footprint { read: ours.read | ours.stored, ..ours }, theirs, "seed {seed}");
            blind_stores += u32::from(ours != theirs);
        }
    }
    assert!(blind_stores > 500, "translated code made only {blind_stores} blind stores");
}
