//! What a runahead's accesses work with, from the start of a pass to the end of its last round.

use std::collections::VecDeque;
use std::mem;
use std::sync::Mutex;
use std::thread::{self, ThreadId};

use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber};

use super::buffer::{Content, MOST_LINES, Origin, StoreBuffer, Vacancy};
use super::policy::Guess;
use super::resumption::{Miss, Resumptions};
use super::sites::Sites;
use super::{Guessed, Want};
use crate::{Exit, Hart};

/// A pass ends when it has saved so many, which take about 0.8 MiB.
const MOST_RESUMPTIONS: usize = 1024;
/// It also ends when it has come to so many lines, which its vCPU must be able to own at once.
const MOST_OWNED_LINES: usize = 2048;
const MOST_WANTED_PAGES: usize = 64;

/// Those that are not in use. There are only as many as have been at once.
static SPARE: Mutex<Vec<(ThreadId, Box<Speculation>)>> = Mutex::new(Vec::new());

/// The TLB has this while the copy runs.
#[derive(Default)]
pub(crate) struct Speculation {
    pub(super) buffer: StoreBuffer,
    pub(super) wanted: Vec<Want>,
    wanted_pages: Vec<PageNumber>,
    /// With this, the pass is [limited](super::Limits). It ends at so many guesses, which it keeps, and it has no resumptions.
    most_guesses: Option<usize>,
    pub(super) guesses: Vec<Guessed>,
    /// The virtual lines, by their numbers, at a guess of which it ends, and a line that it ends before.
    pub(super) border: Vec<u64>,
    pub(super) end_of_trail: Option<LineNumber>,
    /// How many lines it has come to that are here, and that the real hart has yet to use.
    pub(super) unused_lines: u32,
    pub(super) resumptions: Resumptions,
    /// They are on loan from the [`Runahead`](super::Runahead).
    pub(super) sites: Sites,
    /// How many have begun.
    pub(super) rounds: u32,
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

    pub(super) fn begin(
        sites: Sites,
        guess: Guess,
        frees_locks: bool,
        most_guesses: Option<usize>,
    ) -> Box<Self> {
        let mut new = Self::take_spare().unwrap_or_default();
        new.buffer.limit_to(if most_guesses.is_some() { MOST_LINES } else { MOST_OWNED_LINES });
        (new.most_guesses, new.end_of_trail, new.unused_lines) = (most_guesses, None, 0);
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

    pub(super) fn is_limited(&self) -> bool {
        self.most_guesses.is_some()
    }

    /// Says that the pass is about to come to many lines.
    pub(super) fn expect_many(&mut self) {
        self.buffer.expect_many();
        self.guesses.reserve(self.most_guesses.unwrap_or(0).saturating_sub(self.guesses.len()));
    }

    pub(super) fn ends_at(&self, line: LineNumber) -> bool {
        self.end_of_trail == Some(line)
    }

    /// Puts a guess in the place of a line that is absent.
    #[inline]
    pub(super) fn guess(&mut self, place: (u64, Vacancy), origin: Option<Origin>, access: Access) -> Content {
        self.last_miss = Miss { address: place.0, line: origin.map(|origin| origin.line) };
        self.buffer.add_line(place, self.guess.line(), origin, access)
    }

    /// A line has been guessed for the hart's next instruction. Returns an exit if the hart is not to go on.
    #[inline]
    pub fn handle_guess(&mut self, hart: &Hart) -> Option<Exit> {
        let Some(most_guesses) = self.most_guesses else { return self.save_resumption(hart) };
        let Miss { address, line } = self.last_miss;
        self.guesses.push(Guessed { pc: hart.pc, address, line: line?, retired: hart.retired });
        (self.guesses.len() >= most_guesses || self.is_at_border()).then_some(Self::FOUND)
    }

    #[inline]
    pub(super) fn is_at_border(&self) -> bool {
        self.guesses.last().is_some_and(|last| self.border.contains(&(last.address / LINE_BYTES as u64)))
    }

    fn save_resumption(&mut self, hart: &Hart) -> Option<Exit> {
        if let Some(reach) = self.sites.handle_miss(hart.pc) {
            let resumption = self.resumptions.save(hart, self.last_miss, reach, &self.buffer);
            let add = if self.rounds == 0 { VecDeque::push_front } else { VecDeque::push_back };
            add(&mut self.resumptions.queue, resumption);
        }
        (self.rounds > 0 || self.resumptions.queue.len() == MOST_RESUMPTIONS).then_some(Self::FOUND)
    }

    pub fn want_page(&mut self, page: PageNumber, access: Access) {
        if self.wanted_pages.len() < MOST_WANTED_PAGES && !self.wanted_pages.contains(&page) {
            self.wanted_pages.push(page);
            self.wanted.push(Want::Page(page, access));
        }
    }

    /// The virtual pages whose own frames the copy must not see.
    pub fn written_pages(&self) -> impl Iterator<Item = u64> {
        self.buffer.written_pages()
    }

    /// Empties the store buffer of lines, which include every guess.
    pub(super) fn drain(&mut self) {
        self.wanted.reserve(self.guesses.len());
        self.buffer.drain(|want| self.wanted.push(want));
    }
}
