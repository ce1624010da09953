//! Runahead: running a copy of a vCPU that waits, only to learn which pages it will miss next.
//!
//! Nothing that the copy does counts. It has a TLB of its own, which is never given a frame of the guest's to
//! write: a page that it writes is copied first, into a frame that is in no pool. A page that is not here reads as
//! zeros, which is a free lock, an empty list or a pointer that traps. It takes no interrupt, and ends at a trap, a
//! device, a call or a wait.
//!
//! Coherence does not know of that TLB, so no page waits for runahead. A frame may be put to another use while the
//! copy reads it, which spoils a guess. Each episode starts with the TLB empty.

use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;

use spanvm_cpu::{Bus, Exit, Hart, Lookup, Tlb};
use spanvm_jit::Translator;
use spanvm_memory::Frame;
use spanvm_policy::Guess;
use spanvm_units::{Access, GuestTime, PageNumber};

const TLB_ENTRIES: usize = 512;
const MOST_GUESSES: usize = 32;
const MOST_WRITTEN_PAGES: usize = 128;
const MOST_INSTRUCTIONS: u64 = 100_000;
/// An episode ends when it has gone this far with no new guess.
const FRUITLESS_INSTRUCTIONS: u64 = 4000;
const FRUITLESS_PAGES: usize = 64;

static ZEROS: LazyLock<Frame> = LazyLock::new(Frame::leak);
thread_local!(static SCRATCH: [Frame; MOST_WRITTEN_PAGES] = std::array::from_fn(|_| Frame::leak()));

/// Guest memory, as far as runahead may know it.
pub(crate) trait Survey {
    /// `None` outside RAM.
    fn look(&self, page: PageNumber, access: Access) -> Option<Presence>;
}

/// What a node has of a page.
pub(crate) struct Presence {
    /// Its frame, to read.
    pub frame: Option<Frame>,
    /// Whether the access would miss, and the page may be asked for.
    pub is_wanted: bool,
}

/// What a worker keeps from one episode to the next.
pub(super) struct PageRunahead {
    tlb: Tlb,
    /// The copy to run next.
    copy: Option<Hart>,
}

struct Episode<'a, T> {
    memory: &'a T,
    now: GuestTime,
    /// The pages in the scratch frames, in order.
    written: Vec<PageNumber>,
    guesses: Vec<Guess>,
    fruitless_pages: usize,
}

impl Default for PageRunahead {
    fn default() -> Self {
        Self { tlb: Tlb::with_most_entries(TLB_ENTRIES), copy: None }
    }
}

impl PageRunahead {
    pub fn fork(&mut self, hart: &Hart) {
        self.copy = Some(hart.without_interrupts());
    }

    /// Runs the copy, until it finds nothing more or has enough.
    pub fn run(
        &mut self,
        memory: &impl Survey,
        translator: Option<&Translator>,
        now: GuestTime,
    ) -> Vec<Guess> {
        let mut copy = self.copy.take().expect("a vCPU has been forked");
        let (tlb, start, never) = (&mut self.tlb, copy.retired(), AtomicBool::new(false));
        tlb.fence(None, None);
        tlb.forget_all(None);
        let mut episode =
            Episode { memory, now, written: Vec::new(), guesses: Vec::new(), fruitless_pages: 0 };
        loop {
            let known = episode.guesses.len();
            let exit = match translator {
                Some(translator) => {
                    translator.run(&mut copy, tlb, &mut episode, FRUITLESS_INSTRUCTIONS, &never)
                }
                None => spanvm_cpu::run(&mut copy, tlb, &mut episode, FRUITLESS_INSTRUCTIONS, &never),
            };
            if exit != Exit::Limit
                || episode.guesses.len() == known
                || copy.retired() - start > MOST_INSTRUCTIONS
            {
                return episode.guesses;
            }
        }
    }
}

impl<T: Survey> Episode<'_, T> {
    fn guess(&mut self, page: PageNumber, access: Access) {
        self.fruitless_pages = 0;
        match self.guesses.iter_mut().find(|(guessed, _)| *guessed == page) {
            Some((_, guessed)) => *guessed = access.max(*guessed),
            None => self.guesses.push((page, access)),
        }
    }

    fn scratch_copy(&mut self, page: PageNumber, original: Frame) -> Lookup {
        let Some(frame) = SCRATCH.with(|frames| frames.get(self.written.len()).copied()) else {
            return Lookup::Missing;
        };
        frame.copy_from(original);
        self.written.push(page);
        Lookup::Present(frame)
    }
}

/// A page is called missing only to end the episode.
impl<T: Survey> Bus for Episode<'_, T> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if let Some(position) = self.written.iter().position(|&written| written == page) {
            return Lookup::Present(SCRATCH.with(|frames| frames[position]));
        }
        self.fruitless_pages += 1;
        if self.guesses.len() == MOST_GUESSES || self.fruitless_pages > FRUITLESS_PAGES {
            return Lookup::Missing;
        }
        let Some(presence) = self.memory.look(page, access) else { return Lookup::NotRam };
        if presence.is_wanted {
            self.guess(page, access);
        }
        let frame = presence.frame.unwrap_or(*ZEROS);
        if access == Access::Write { self.scratch_copy(page, frame) } else { Lookup::Present(frame) }
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.memory.look(page, Access::Read)?.frame
    }

    fn is_rehearsal(&self) -> bool {
        true
    }

    fn now(&self) -> GuestTime {
        self.now
    }
}
