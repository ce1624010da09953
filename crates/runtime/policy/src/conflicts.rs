//! What a vCPU learns from chunks that fail. Each step is dearer, and surer, than the last.
//!
//! 1. A word that another has changed under a chunk is *hot*. Its loads are followed, since it may only be a counter.
//! 2. A hot word that fails chunks in a row is *claimed*. It is fetched just before its use, which gets a short chunk of its own.
//! 3. Chunks that fail in a row get shorter.
//! 4. After ten failures in a row the vCPU has a *spell* on whole pages, which it is sure to get. The first is one instruction
//!    long. Until chunks get somewhere again, each is twice as long as the last, and two failures lead to the next.

use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_units::{LineNumber, Rights, Words};

const LONGEST_CHUNK_INSTRUCTIONS: u64 = 4_000_000;
/// A vote at ten homes costs about as much as running so many again.
const LOWEST_CEILING_INSTRUCTIONS: u64 = 150_000;
const SHORTEST_CHUNK_INSTRUCTIONS: u64 = 64;
const IN_LOCK_CHUNK_INSTRUCTIONS: u64 = 2_000;
const GROWTH: u64 = 8;
const FAILURES_BEFORE_SHRINKING: u32 = 2;
const FAILURES_BEFORE_PAGE: u32 = 10;
const FAILURES_BETWEEN_SPELLS: u32 = 2;
/// In instructions that miss a line.
const LONGEST_SPELL: u32 = 256;
const FAILURES_BEFORE_CLAIM: u8 = 3;
/// For how long after its last failure a word is claimed, and hot.
const CLAIMED_FOR: Duration = Duration::from_millis(100);
const HOT_FOR: Duration = Duration::from_secs(2);
const MOST_LINES: usize = 256;

/// One vCPU's lessons.
#[derive(Debug)]
pub struct Conflicts {
    lines: FxHashMap<LineNumber, Trouble>,
    chunk_instructions: u64,
    /// The most that a chunk runs, however few have failed in a row.
    ceiling: u64,
    failures_in_a_row: u32,
    /// How long the next spell is, and how much is left of this one.
    next_spell: u32,
    spell_left: u32,
    fell_back_at: Option<u64>,
}

#[derive(Debug, Default)]
struct Trouble {
    hot: Words,
    claimed: Words,
    hot_failures: u8,
    failed_at: Duration,
}

impl Default for Conflicts {
    fn default() -> Self {
        Self {
            lines: FxHashMap::default(),
            chunk_instructions: LONGEST_CHUNK_INSTRUCTIONS,
            ceiling: LONGEST_CHUNK_INSTRUCTIONS,
            failures_in_a_row: 0,
            next_spell: 1,
            spell_left: 0,
            fell_back_at: None,
        }
    }
}

impl Conflicts {
    /// How long a chunk should be at most, if it `has_claim` or not.
    pub fn chunk_instructions(&self, has_claim: bool) -> u64 {
        if has_claim { SHORTEST_CHUNK_INSTRUCTIONS } else { self.chunk_instructions.min(self.ceiling) }
    }

    /// What a chunk may do to a line without stopping, if that is not everything. A hot word is not readable, and a
    /// claimed one is not writable either.
    #[inline]
    pub fn rights_to(&self, line: LineNumber) -> Option<Rights> {
        self.lines.get(&line).map(|trouble| Rights { readable: !trouble.hot, writable: !trouble.claimed })
    }

    /// The lines that have such an answer.
    pub fn lines(&self) -> impl Iterator<Item = LineNumber> {
        self.lines.keys().copied()
    }

    /// A chunk has failed for a line in which others had changed some words. It had `used` some.
    pub fn on_stale(&mut self, line: LineNumber, changed: Words, used: Words, now: Duration) {
        if self.lines.len() == MOST_LINES && !self.lines.contains_key(&line) {
            let oldest = self.lines.iter().min_by_key(|(_, it)| (it.hot_failures, it.failed_at));
            oldest.map(|(&line, _)| line).map(|line| self.lines.remove(&line));
        }
        let trouble = self.lines.entry(line).or_default();
        let again = changed & used & trouble.hot;
        trouble.hot_failures = trouble.hot_failures.saturating_add((!again.is_empty()).into());
        if trouble.hot_failures >= FAILURES_BEFORE_CLAIM {
            trouble.claimed = trouble.claimed | again;
        }
        (trouble.hot, trouble.failed_at) = (trouble.hot | changed, now);
    }

    /// A chunk of so many instructions has been found stale, or has committed. Long ones that others' writes hit by chance
    /// fail less, and lose less, if they are shorter. The ceiling settles where about one in three fails.
    pub fn on_verdict(&mut self, instructions: u64, is_stale: bool) {
        let ceiling = match is_stale {
            true => self.ceiling.saturating_sub(instructions / 2).min(instructions),
            false => self.ceiling + instructions / 4,
        };
        self.ceiling = ceiling.clamp(LOWEST_CEILING_INSTRUCTIONS, LONGEST_CHUNK_INSTRUCTIONS);
    }

    /// A chunk of so many instructions has been undone, for whatever reason.
    pub fn on_failure(&mut self, instructions: u64) {
        self.failures_in_a_row += 1;
        if self.failures_in_a_row > FAILURES_BEFORE_SHRINKING {
            self.chunk_instructions = (instructions / 4).max(SHORTEST_CHUNK_INSTRUCTIONS);
        }
    }

    /// A chunk has committed some instructions.
    pub fn on_commit(&mut self, now: Duration) {
        (self.failures_in_a_row, self.next_spell) = (0, (self.next_spell * 3 / 4).max(1));
        self.chunk_instructions = LONGEST_CHUNK_INSTRUCTIONS.min(GROWTH * self.chunk_instructions);
        self.lines.retain(|_, trouble| {
            if now >= trouble.failed_at + CLAIMED_FOR {
                trouble.claimed = Words::NONE;
            }
            if trouble.claimed.is_empty() {
                trouble.hot_failures = 0;
            }
            now < trouble.failed_at + HOT_FOR
        });
    }

    /// The vCPU has begun a loop of system calls, whose words are best held plainly.
    pub fn on_loop(&mut self) {
        self.lines.clear();
    }

    /// That chunk has ended inside a lock, for which others may now wait until another has given it up.
    pub fn on_commit_in_lock(&mut self) {
        self.chunk_instructions = self.chunk_instructions.min(IN_LOCK_CHUNK_INSTRUCTIONS);
    }

    /// Whether the next miss should be served by its page, and not by a chunk.
    pub fn is_stuck(&self) -> bool {
        self.failures_in_a_row >= FAILURES_BEFORE_PAGE
    }

    /// The vCPU has missed a line after so many instructions. Says whether to ask for its page. That holds for all of the
    /// instruction's misses, since a chunk would give up the pages that it has got so far.
    pub fn falls_back(&mut self, retired: u64) -> bool {
        if self.is_stuck() {
            self.failures_in_a_row = FAILURES_BEFORE_PAGE - FAILURES_BETWEEN_SPELLS;
            (self.spell_left, self.next_spell) = (self.next_spell, LONGEST_SPELL.min(2 * self.next_spell));
        }
        if self.fell_back_at != Some(retired) && self.spell_left > 0 {
            (self.spell_left, self.fell_back_at) = (self.spell_left - 1, Some(retired));
        }
        self.fell_back_at == Some(retired)
    }
}
