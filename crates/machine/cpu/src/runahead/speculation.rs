//! What a runahead's accesses work with, from the start of a pass to the end of its last round.

use std::collections::VecDeque;
use std::mem;
use std::sync::Mutex;
use std::thread::{self, ThreadId};

use spanvm_units::{Access, LINE_BYTES, PageNumber};

use super::buffer::{Origin, Slots, StoreBuffer};
use super::policy::Guess;
use super::resumption::{Miss, Resumptions};
use super::sites::Sites;
use super::{Guessed, Want};
use crate::{Exit, Hart};

/// A pass ends when it has saved so many, which take about 0.8 MiB.
const MOST_RESUMPTIONS: usize = 1024;
const MOST_MISSES_IN_LOOP: usize = 4;
const MOST_WANTED_PAGES: usize = 64;

/// Those that are not in use. There are only as many as have been at once.
static SPARE: Mutex<Vec<(ThreadId, Box<Speculation>)>> = Mutex::new(Vec::new());

/// The TLB has this while the copy runs.
#[derive(Default)]
pub(crate) struct Speculation {
    pub(super) buffer: StoreBuffer,
    pub(super) wanted: Vec<Want>,
    wanted_pages: Vec<PageNumber>,
    pub(super) guesses: Vec<Guessed>,
    /// The virtual lines, by their numbers, at which the pass ends.
    pub(super) border: Vec<u64>,
    pub(super) resumptions: Resumptions,
    /// They are on loan from the [`Runahead`](super::Runahead).
    pub(super) sites: Sites,
    /// How many have begun.
    pub(super) rounds: u32,
    /// That of the resumption that is running.
    pub(super) longest_instructions: u64,
    guess: Guess,
    pub frees_locks: bool,
    /// Whether it has lately come to a new line of a page that the node lacks.
    pub(super) has_touched_lines: bool,
    pub(super) last_miss: Miss,
}

impl Speculation {
    /// The exit of a copy that can go no further, and that of one that has found all that it was to look for.
    pub const DEAD_END: Exit = Exit::Idle;
    pub const FOUND: Exit = Exit::Spin;

    pub(super) fn begin(sites: Sites, guess: Guess, frees_locks: bool) -> Box<Self> {
        let mut new = Self::take_spare().unwrap_or_default();
        new.buffer.scale_to(sites.tariff.scale);
        (new.sites, new.guess, new.frees_locks) = (sites, guess, frees_locks);
        (new.rounds, new.has_touched_lines) = (0, false);
        new
    }

    /// By preference, one that is still in this core's caches.
    fn take_spare() -> Option<Box<Self>> {
        let (spare, me) =
            (&mut *SPARE.lock().expect("nothing panics under the lock"), thread::current().id());
        let own = spare.iter().rposition(|&(last_user, _)| last_user == me);
        Some(spare.remove(own.or(spare.len().checked_sub(1))?).1)
    }

    /// Returns the sites.
    pub(super) fn end(mut self: Box<Self>) -> Sites {
        self.buffer.clear();
        self.wanted.clear();
        self.wanted_pages.clear();
        self.guesses.clear();
        self.border.clear();
        self.resumptions.clear();
        let sites = mem::take(&mut self.sites);
        SPARE.lock().expect("nothing panics under the lock").push((thread::current().id(), self));
        sites
    }

    /// Puts a guess in the place of a line that is absent.
    pub(super) fn guess(&mut self, address: u64, origin: Option<Origin>, access: Access) {
        self.buffer.add_line(address, &self.guess.bytes(), origin, access);
        self.last_miss = Miss { address, line: origin.map(|origin| origin.line) };
    }

    /// A line has been guessed for the hart's next instruction. Returns an exit if the hart is not to go on.
    pub fn handle_guess(&mut self, hart: &Hart) -> Option<Exit> {
        if let Miss { address, line: Some(line) } = self.last_miss
            && self.sites.tariff.has_links
        {
            self.guesses.push(Guessed { pc: hart.pc, address, line });
            if self.rounds == 0 && self.border.contains(&(address / LINE_BYTES as u64)) {
                return Some(Self::FOUND);
            }
        }
        for earlier in self
            .resumptions
            .queue
            .iter_mut()
            .take(MOST_MISSES_IN_LOOP)
            .filter(|it| self.rounds == 0 && it.pc == hart.pc)
        {
            let lap = (hart.retired - earlier.saved_at).saturating_add(self.sites.tariff.detour_instructions);
            earlier.longest_instructions = earlier.longest_instructions.min(lap);
        }
        if let Some(reach) = self.sites.handle_miss(hart.pc, self.rounds == 0) {
            let mut resumption = self.resumptions.save(hart, self.last_miss, reach, &self.buffer);
            if self.rounds > 0 {
                resumption.longest_instructions = self.longest_instructions;
            }
            let add = if self.rounds == 0 { VecDeque::push_front } else { VecDeque::push_back };
            add(&mut self.resumptions.queue, resumption);
        }
        (self.rounds > 0 || self.resumptions.queue.len() == MOST_RESUMPTIONS * self.sites.tariff.scale)
            .then_some(Self::FOUND)
    }

    pub fn want_page(&mut self, page: PageNumber, access: Access) {
        if self.wanted_pages.len() < MOST_WANTED_PAGES && !self.wanted_pages.contains(&page) {
            self.wanted_pages.push(page);
            self.wanted.push(Want::Page(page, access));
        }
    }

    pub fn slots(&mut self) -> &mut Slots {
        self.buffer.slots()
    }

    /// The virtual pages whose own frames the copy must not see.
    pub fn written_pages(&self) -> impl Iterator<Item = u64> {
        self.buffer.written_pages()
    }

    /// Empties the store buffer of lines, which include every guess.
    pub(super) fn drain(&mut self) {
        self.buffer.drain(|want| self.wanted.push(want));
    }
}
