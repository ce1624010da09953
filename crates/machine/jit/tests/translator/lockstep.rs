//! A translated hart that keeps losing its pages, and an interpreted one that has them all.
//!
//! After every exit of the first, the second catches up, and they must be equal. The interpreter is told only
//! how many instructions have retired, so it does not matter where the translator chooses to stop.

use std::sync::atomic::AtomicBool;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_cpu::{AccessFault, Company, Exit, Hart, Interrupt, Links, Tlb};
use spanvm_jit::{MOST_OVERRUN, Translator};
use spanvm_memory::LineCache;
use spanvm_units::{Access, PageNumber, VcpuId};

use crate::ram::{Ram, page_of};

/// How many traps in a row the interpreter may take, with nothing retired, to reach the translator's state.
const MOST_TRAPS: u64 = 64;

type Meddler<'a> = Box<dyn FnMut(&Translator, &Hart, &mut Tlb, &mut Ram) + 'a>;

struct Side {
    hart: Hart,
    tlb: Tlb,
    ram: Ram,
}

pub struct Lockstep<'a> {
    translator: &'a Translator,
    translated: Side,
    oracle: Side,
    random: ChaCha8Rng,
    /// The count of retired instructions at the last miss. Until it grows, the instruction is half walked.
    missed_at: Option<u64>,
    meddler: Option<Meddler<'a>>,
    links: Option<Links>,
    pub linked_lines: u64,
    pub misses: u64,
    pub exits: u64,
}

impl<'a> Lockstep<'a> {
    /// RAM ends at `end`. The seed draws the limits and the misses.
    pub fn new(translator: &'a Translator, hart: &Hart, end: u64, seed: u64) -> Self {
        let [translated, oracle] =
            [(); 2].map(|()| Side { hart: hart.clone(), tlb: Tlb::new(), ram: Ram::new(end) });
        let random = ChaCha8Rng::seed_from_u64(seed);
        let (missed_at, meddler, links, linked_lines, misses, exits) = Default::default();
        Self {
            translator,
            translated,
            oracle,
            random,
            missed_at,
            meddler,
            links,
            linked_lines,
            misses,
            exits,
        }
    }

    /// Gives the translated hart a cache of so many lines, from which it is then served most of its pages.
    pub fn serve_by_lines(&mut self, lines: usize) {
        self.translated.ram.lines = Some(LineCache::new(lines).unwrap());
    }

    /// Has the translated hart look for its frames in a table.
    pub fn share_frames(&mut self) {
        self.translated.ram.share_frames();
        self.translated.tlb = self.translated.ram.new_tlb();
    }

    /// Has this called at some of the disturbances, with the translated hart.
    pub fn meddle(&mut self, meddler: impl FnMut(&Translator, &Hart, &mut Tlb, &mut Ram) + 'a) {
        self.meddler = Some(Box::new(meddler));
    }

    /// Has the translated hart traced now and then, and given what links lead to at its misses.
    pub fn follow_links(&mut self) {
        self.links = Some(Links::default());
    }

    pub fn line_misses(&self) -> u64 {
        self.translated.ram.line_misses
    }

    pub fn retired(&self) -> u64 {
        self.oracle.hart.retired()
    }

    /// Writes to both machines' RAM, as a device or another node would.
    pub fn write(&mut self, address: u64, bytes: &[u8]) {
        for Side { tlb, ram, .. } in [&mut self.translated, &mut self.oracle] {
            ram.write(tlb, address, bytes);
        }
    }

    /// Lets the translated hart seal any page at once.
    pub fn write_protect(&mut self) {
        let Side { tlb, ram, .. } = &mut self.translated;
        ram.write_protect(tlb);
    }

    /// Runs to the next exit, checks it, and answers it.
    pub fn step(&mut self) -> Exit {
        let most = *[1, 10, 100, 3000, 20_000, 20_000, 100_000].choose(&mut self.random).unwrap();
        self.step_for(most)
    }

    /// The same, with a limit of at most so many instructions.
    pub fn step_for(&mut self, most: u64) -> Exit {
        let (limit, attention) = (self.random.random_range(1..=most), self.random.random_bool(0.02));
        let (before, Side { hart, tlb, ram }) = (self.oracle.hart.clone(), &mut self.translated);
        let exit = match self.links.as_mut().filter(|links| links.is_tracing()) {
            Some(links) => links.trace(hart, tlb, ram, limit),
            None => self.translator.run(hart, tlb, ram, limit, &AtomicBool::new(attention)),
        };
        let done = hart.retired() - before.retired();
        assert!(done <= limit + MOST_OVERRUN, "{done} instructions ran with a limit of {limit}");
        if !self.catch_up(exit) {
            let (ours, theirs) = (&self.translated.hart, &self.oracle.hart);
            panic!(
                "{exit:x?} after {done} instructions from {:#x}:\n{}",
                before.pc,
                differences(ours, theirs)
            );
        }
        self.answer(exit);
        exit
    }

    /// Whether the interpreter comes to the same state, and by the same exit.
    fn catch_up(&mut self, exit: Exit) -> bool {
        let (target, Side { hart, tlb, ram }) = (&self.translated.hart, &mut self.oracle);
        let is_silent = matches!(exit, Exit::Limit | Exit::Miss { .. });
        let mut traps = 0;
        while traps < MOST_TRAPS {
            let Some(behind) = target.retired().checked_sub(hart.retired()) else { return false };
            if behind == 0 && is_silent && (hart == target || enter_handler(hart) == *target) {
                *hart = target.clone();
                return true;
            }
            let before = hart.retired();
            let own = spanvm_cpu::run(hart, tlb, ram, behind.max(1), &AtomicBool::new(false));
            if own != Exit::Limit {
                return own == exit && hart == target;
            }
            traps = if hart.retired() == before { traps + 1 } else { 0 };
        }
        false
    }

    fn answer(&mut self, exit: Exit) {
        self.exits += 1;
        let Side { tlb, ram, hart } = &mut self.translated;
        if let Exit::Miss { page, access } = exit {
            ram.grant(tlb, page, access);
            if let Some(links) = &mut self.links {
                links.handle_round_trip();
                if let Company::Item(wanted) | Company::Window(wanted) =
                    links.handle_miss(hart, tlb, ram, page)
                {
                    let wanted = [wanted, links.follow(hart, tlb, ram)].concat();
                    self.linked_lines += wanted.len() as u64;
                    wanted.into_iter().for_each(|want| ram.grant_wanted(tlb, want));
                }
            }
            (self.missed_at, self.misses) = (Some(hart.retired()), self.misses + 1);
        }
        for Side { hart, .. } in [&mut self.translated, &mut self.oracle] {
            match exit {
                Exit::Device(access) if access.address & 8 == 0 => hart.complete_device(Err(AccessFault)),
                Exit::Device(access) => hart.complete_device(Ok(!access.address)),
                Exit::Sbi => {
                    let [first, second, ..] = hart.sbi_arguments();
                    hart.complete_sbi(first as i64, second);
                }
                _ => {}
            }
        }
    }

    pub fn serve_by_words(&mut self) {
        self.translated.ram.splits_lines = true;
    }

    /// Whether no instruction has been tried and not finished.
    pub fn is_settled(&self) -> bool {
        self.missed_at != Some(self.retired())
    }

    /// Now and then takes pages away, makes a coming lookup miss, or starts afresh as after a move.
    pub fn disturb(&mut self) {
        if self.translated.ram.lines.is_some() {
            self.disturb_lines();
        }
        if let Some(meddler) = &mut self.meddler
            && self.random.random_bool(0.1)
        {
            let Side { hart, tlb, ram } = &mut self.translated;
            meddler(self.translator, hart, tlb, ram);
        }
        let (random, Side { tlb, ram, .. }) = (&mut self.random, &mut self.translated);
        if random.random_bool(0.5) {
            ram.prepare_seals(tlb);
        }
        let keep = *[None, None, Some(Access::Read)].choose(random).unwrap();
        let pages: Vec<PageNumber> = match random.random_range(0..400) {
            0..140 => ram.touched().choose_multiple(random, 4),
            140..144 => ram.touched().collect(),
            144..200 => return ram.luck = random.random_range(1..8),
            200 => return *tlb = ram.new_tlb(),
            _ => return,
        };
        pages.into_iter().for_each(|page| ram.take(tlb, page, keep));
    }

    /// Now and then splits or merges a page, or takes a line away.
    fn disturb_lines(&mut self) {
        let (random, Side { tlb, ram, .. }) = (&mut self.random, &mut self.translated);
        let (page, keep) =
            (ram.touched().choose(random), *[None, Some(Access::Read)].choose(random).unwrap());
        match (random.random_range(0..100), page) {
            (0..20, Some(page)) => ram.split(tlb, page),
            (20, Some(page)) => ram.merge(page),
            (21..30, _) => {
                let line = ram.cache().lines().choose(random);
                line.into_iter().for_each(|line| ram.take_line(line, keep));
            }
            _ => {}
        }
    }

    /// Sends both harts a software interrupt.
    pub fn interrupt(&mut self) {
        for side in [&mut self.translated, &mut self.oracle] {
            side.hart.interrupts.push(VcpuId(1), Interrupt::Software);
        }
    }

    /// A walk that ended in a miss may have set accessed and dirty bits, so until it is settled `tables` may differ.
    pub fn compare_memory(&mut self, tables: std::ops::Range<u64>) {
        let (ours, theirs, is_settled) = (&self.translated.ram, &self.oracle.ram, self.is_settled());
        let mut pages: Vec<_> = ours.touched().chain(theirs.touched()).collect();
        pages.sort();
        pages.dedup();
        pages.retain(|page| is_settled || !(page_of(tables.start)..page_of(tables.end)).contains(page));
        for page in pages {
            let (ours, theirs) = (self.translated.ram.contents(page), self.oracle.ram.contents(page));
            if ours != theirs {
                let offset = ours.iter().zip(theirs).position(|(&ours, theirs)| ours != theirs).unwrap();
                panic!("page {page} differs at {offset:#x}, with pc at {:#x}", self.oracle.hart.pc);
            }
        }
    }
}

/// The hart once it has taken any interrupt that is due. With no RAM at hand, it gets no further.
fn enter_handler(hart: &Hart) -> Hart {
    let (mut hart, mut ram) = (hart.clone(), Ram::new(u64::from(u32::MAX)));
    ram.luck = 1;
    spanvm_cpu::run(&mut hart, &mut Tlb::new(), &mut ram, 1, &AtomicBool::new(false));
    hart
}

fn differences(ours: &Hart, theirs: &Hart) -> String {
    let (ours, theirs) = (format!("{ours:#x?}"), format!("{theirs:#x?}"));
    let lines = ours.lines().zip(theirs.lines()).enumerate().filter(|(_, (ours, theirs))| ours != theirs);
    lines
        .map(|(line, (ours, theirs))| format!("line {line}: {} is not {}\n", ours.trim(), theirs.trim()))
        .collect()
}
