//! Running an open chunk, or its runahead, until it needs something.
//!
//! A chunk never uses both the frame and the lines of one page. It ends where it holds no lock, if it can, since a lock is
//! elided only if it is taken and given up within one chunk.

mod ahead;

use std::time::Duration;

use spanvm_coherence::TlbId;
use spanvm_cpu::{Bus, Exit, Followed, Links, Lookup, Planner, Runahead, Tlb};
use spanvm_memory::{Frame, LineCache};
use spanvm_policy::{Conflicts, History, LineStreams};
use spanvm_profile::Count;
use spanvm_units::{Access, GuestTime, LineNumber, PageNumber, Rights, Words};

use super::chunk::Chunks;
use super::prefetch::is_rented;
use super::{Dispatcher, prefetch};
use crate::backend::{Backend, Executor, observe_hart};
use crate::chunker::{Chunk, Chunker, NearUndo, Peeked, SIZABLE_INSTRUCTIONS, Sequel, Stage};
use crate::vcpus::VcpuState;

/// The vCPU's timer waits for the chunk.
const LONGEST_CHUNK: Duration = Duration::from_millis(8);
/// A chunk that should end goes on for so many blocks to leave a lock.
const MOST_OVERTIME: u32 = 200;
/// An instruction that has missed so often is left to the vCPU's own hart, whose pins ensure progress.
const MOST_MISSES: u32 = 8;
/// A chunk that cannot keep the pages of its first instruction counts as so many more failures.
const FAILURES_PER_FALSE_START: u32 = 4;

/// What a chunk needs in order to go on.
pub(super) enum Need {
    Core,
    Lines(Vec<(LineNumber, Access)>),
    /// The first lines of a deep pass, which take the place of those that it has not come to.
    Trail(Vec<(LineNumber, Access)>),
    Page(PageNumber, Access),
    Commit(Sequel),
    /// To be undone, and to run again without this page's frame.
    Restart(PageNumber),
}

struct Run<'a> {
    chunk: &'a mut Chunk,
    runahead: &'a mut Runahead,
    planner: &'a mut Planner,
    links: &'a mut Links,
    conflicts: &'a mut Conflicts,
    is_at_home: bool,
    end_of_trail: &'a mut Option<LineNumber>,
    executor: Executor<'a>,
    tlb: &'a mut Tlb,
    bus: ChunkBus<'a>,
}

struct ChunkBus<'a> {
    guest: &'a Dispatcher,
    slot: usize,
    tlb: TlbId,
    lines: &'a mut Peeked,
    undo: &'a mut NearUndo,
    streams: &'a mut LineStreams,
    history: &'a mut History,
    is_ahead: bool,
    missed_line: Option<(LineNumber, Words)>,
    /// Whether the last miss was of something that no chunk can have, or not this one.
    is_refused: bool,
    bought: Vec<PageNumber>,
    followed_loads: u64,
}

/// Runs for at most a slice, and counts the instructions.
pub(super) fn run(&mut Chunks { guest, slot, ref mut state }: &mut Chunks, instructions: &mut u64) -> Need {
    let VcpuState { vcpu, context, history, chunker, .. } = state;
    let is_at_home = chunker.as_ref().is_some_and(|chunker| chunker.whereabouts.is_at_home());
    let Chunker { lines, undo, streams, runahead, planner, links, conflicts, end_of_trail, open, .. } =
        chunker.as_deref_mut().expect("it has chunks");
    let chunk = open.as_mut().expect("a chunk is open");
    let (before, ahead_before) = (chunk.instructions(), runahead.instructions());
    let revoked = |page| guest.memory(|memory| memory.handle_revoked(page));
    let need = guest.node.cpus.run_chunk(slot, &vcpu.hart, context, revoked, |executor, id, tlb| {
        let (is_ahead, missed_line, is_refused, bought, followed_loads) = Default::default();
        let bus = ChunkBus {
            guest,
            slot,
            tlb: id,
            lines,
            undo,
            streams,
            history,
            is_ahead,
            missed_line,
            is_refused,
            bought,
            followed_loads,
        };
        let mut run =
            Run { chunk, runahead, planner, links, conflicts, is_at_home, end_of_trail, executor, tlb, bus };
        let mut need = run.go_on();
        if let Need::Lines(lines) | Need::Trail(lines) = &mut need {
            run.links.handle_round_trip();
            run.planner.handle_batch(lines.len());
            // Runahead must guess what counts as rented, even if the chunk has the whole page.
            for page in guest.node.cpus.tlbs().take_guarded(slot, lines) {
                guest.node.policy.grains.buy(page);
            }
        }
        guest.node.count(Count::FollowedLoads, run.bus.followed_loads);
        run.chunk.bought.append(&mut run.bus.bought);
        need
    });
    guest.node.count(Count::RunaheadInstructions, runahead.instructions() - ahead_before);
    *instructions = chunk.instructions() - before + runahead.instructions() - ahead_before;
    need
}

impl Run<'_> {
    fn go_on(&mut self) -> Need {
        let slice_end = self.chunk.instructions() + self.executor.slice_instructions();
        loop {
            let need = match self.chunk.stage {
                Stage::Running => self.execute(slice_end),
                Stage::Ahead { missed } if !self.chunk.is_hurried => Some(self.run_ahead(missed)),
                Stage::Ahead { .. } => {
                    self.stop_looking(false);
                    None
                }
                Stage::Fetching { is_deep } => {
                    let need = if self.chunk.is_hurried { None } else { self.look_further() };
                    if need.is_none() {
                        self.stop_looking(is_deep);
                    }
                    need
                }
                Stage::Voting(..) => unreachable!("a chunk that is prepared does not run"),
            };
            if let Some(need) = need {
                return need;
            }
        }
    }

    fn execute(&mut self, slice_end: u64) -> Option<Need> {
        let (chunk, node) = (&mut *self.chunk, &self.bus.guest.node);
        let (done, length) =
            (chunk.instructions(), self.conflicts.chunk_instructions(!chunk.claims.is_empty()));
        chunk.is_ending |= done >= length || done > 0 && node.host_time() >= chunk.began_at + LONGEST_CHUNK;
        (self.bus.missed_line, self.bus.is_refused) = (None, false);
        let exit = if chunk.is_ending {
            chunk.overtime += 1;
            if chunk.overtime > MOST_OVERTIME || done > 0 && !self.bus.lines.holds_lock() {
                return Some(Need::Commit(Sequel::Chunk));
            }
            self.executor.execute(&mut chunk.hart, self.tlb, &mut self.bus, 1)
        } else if done >= slice_end || node.cpus.is_kicked(self.bus.slot) {
            return Some(Need::Core);
        } else if self.links.is_tracing() {
            self.links.trace(&mut chunk.hart, self.tlb, &mut self.bus, length - done)
        } else {
            // The pieces double, so that a spin on a stale word is soon seen.
            let limit = (length.min(slice_end) - done).min(done + SIZABLE_INSTRUCTIONS / 4);
            match self.executor.execute(&mut chunk.hart, self.tlb, &mut self.bus, limit) {
                Exit::Limit => spanvm_cpu::run_looking_for_spin(&mut chunk.hart, self.tlb, &mut self.bus),
                exit => exit,
            }
        };
        match exit {
            Exit::Limit => None,
            Exit::Miss { page, access } => self.handle_miss(page, access),
            Exit::Spin => Some(Need::Commit(Sequel::Spin)),
            Exit::Idle => Some(Need::Commit(Sequel::Hart)),
            Exit::Device(_) | Exit::Sbi => unreachable!("a chunk stays in its program"),
        }
    }

    fn handle_miss(&mut self, page: PageNumber, access: Access) -> Option<Need> {
        let retired = self.chunk.hart.retired();
        let misses = if self.chunk.misses_at.0 == retired { self.chunk.misses_at.1 + 1 } else { 1 };
        self.chunk.misses_at = (retired, misses);
        let line = self.bus.missed_line.filter(|(line, _)| line.page() == page);
        match line {
            _ if misses > MOST_MISSES => Some(self.leave_to_hart()),
            Some((line, words)) if self.bus.lines.cache().way_of(line).is_some() => {
                self.handle_troubled(line, words, access)
            }
            _ if self.bus.is_refused => {
                self.rent_scattered_pages();
                Some(Need::Commit(Sequel::Hart))
            }
            Some((line, _)) if self.is_far(line, access) => self.handle_far_miss(line, access),
            Some((line, _)) if !self.bus.lines.drop_page(page) => {
                // Or else the next chunk would use one of its lines again first, and the page would never come.
                self.bus.note_bought(page);
                self.handle_far_miss(line, access)
            }
            _ if self.chunk.is_hurried => Some(self.leave_to_hart()),
            Some(_) if access == Access::Read && !self.bus.guest.node.policy.grains.are_far() => {
                let (policy, cpu) = (&self.bus.guest.node.policy, observe_hart(&self.chunk.hart));
                Some(Need::Page(page, policy.access_for_load(self.bus.history, page, cpu)))
            }
            _ => Some(Need::Page(page, access)),
        }
    }

    /// A node with few frames evicts each page that a chunk has waited for. Its next chunks would fare no better.
    fn leave_to_hart(&mut self) -> Need {
        if self.chunk.instructions() == 0 && self.chunk.misses_at.1 > 1 {
            (0..FAILURES_PER_FALSE_START).for_each(|_| self.conflicts.on_failure(0));
        }
        Need::Commit(Sequel::Hart)
    }

    fn handle_far_miss(&mut self, line: LineNumber, access: Access) -> Option<Need> {
        let node = &self.bus.guest.node;
        if node.cpus.tlbs().is_guarded(self.bus.slot, line.page()) {
            let may_end = self.chunk.instructions() >= SIZABLE_INSTRUCTIONS && !self.bus.lines.holds_lock();
            return Some(if may_end { Need::Commit(Sequel::Chunk) } else { Need::Restart(line.page()) });
        } else if !self.bus.lines.has_room() {
            return Some(Need::Commit(Sequel::Chunk));
        }
        node.count(Count::Misses, 1);
        node.count(Count::LineMisses, 1);
        Some(self.look_ahead((line, access)))
    }

    /// The line is here, but it ends a trail, or some of the words are hot or claimed.
    fn handle_troubled(&mut self, line: LineNumber, words: Words, access: Access) -> Option<Need> {
        let lines = &self.bus.lines;
        if self.end_of_trail.take_if(|last| *last == line).is_some() {
            lines.allow(line, self.conflicts.rights_to(line).unwrap_or(Access::Write.into()));
            self.chunk.is_ending |= self.chunk.instructions() >= SIZABLE_INSTRUCTIONS;
        } else if self.conflicts.rights_to(line).is_none() {
            lines.allow(line, Access::Write.into());
        } else if lines.cache().standing(line).0.allow(Access::Write, words) {
            if !spanvm_cpu::follow_load(&mut self.chunk.hart, self.tlb, &mut self.bus) {
                self.bus.lines.note_followed(line, words, None);
            }
        } else if self.chunk.claims.is_empty() && self.chunk.instructions() > 0 && !lines.holds_lock() {
            return Some(Need::Commit(Sequel::Chunk));
        } else if self.chunk.claims.contains(&line) || !lines.used_words(line).is_empty() {
            lines.allow(line, Rights { readable: Words::NONE, writable: Words::ALL });
        } else {
            self.bus.guest.node.count(Count::Claims, 1);
            self.chunk.claims.push(line);
            return Some(Need::Lines(vec![(line, access)]));
        }
        None
    }

    /// The chunk has missed a line. Says whether to fetch only that.
    fn is_far(&mut self, line: LineNumber, access: Access) -> bool {
        let (guest, node) = (self.bus.guest, &self.bus.guest.node);
        if !node.policy.grains.are_far() && !is_rented(guest, line.page()) {
            let cpu = observe_hart(&self.chunk.hart);
            node.policy.on_program_miss(self.bus.history, line.page(), cpu, guest.situation());
        }
        match access {
            Access::Read => node.policy.grains.on_miss(line),
            Access::Write => _ = node.rents_to_write(line.page()),
        }
        is_rented(self.bus.guest, line.page())
    }
}

impl ChunkBus<'_> {
    /// A page's lines are to be dropped when the chunk ends.
    fn note_bought(&mut self, page: PageNumber) {
        if !self.bought.contains(&page) {
            self.bought.push(page);
        }
    }
}

impl Bus for ChunkBus<'_> {
    fn frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        let (guest, writes) = (self.guest, access == Access::Write);
        if !guest.node.is_ram(page) {
            return Lookup::NotRam;
        }
        self.is_refused = writes && self.undo.is_full() && !self.undo.has(page);
        if self.is_refused || !self.lines.drop_page(page) {
            return Lookup::Missing;
        }
        if guest.node.policy.on_tlb_fill(self.history, page, access, true) {
            prefetch::follow_stride(guest, self.history);
        }
        match guest.memory(|memory| memory.map_near(page, access, self.tlb, self.is_ahead)) {
            Some(frame) if writes => {
                self.undo.keep(page, frame);
                Lookup::Writable(frame)
            }
            Some(frame) => {
                self.follow_stream(page);
                Lookup::Present(frame)
            }
            None => Lookup::Missing,
        }
    }

    /// A walk is not ordered with other accesses, so its tables may change under a chunk. But a chunk sets no bit in one.
    fn table_frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        self.is_refused = access == Access::Write;
        if !self.guest.node.is_ram(page) {
            return Lookup::NotRam;
        }
        let map = || self.guest.memory(|memory| memory.map(page, Access::Read, self.tlb, None));
        (!self.is_refused).then(map).flatten().map_or(Lookup::Missing, |(frame, _)| Lookup::Present(frame))
    }

    fn data_frame(&mut self, page: PageNumber, access: Access) -> Lookup {
        if self.is_rented(page) && !self.undo.has(page) { Lookup::Missing } else { self.frame(page, access) }
    }

    fn lines(&self) -> Option<&LineCache> {
        Some(self.lines.cache())
    }

    fn is_rented(&self, page: PageNumber) -> bool {
        is_rented(self.guest, page)
    }

    fn may_write(&self, page: PageNumber) -> bool {
        !self.guest.memory(|memory| memory.peek(page, Access::Write)).1
    }

    fn seal(&mut self, page: PageNumber) -> Option<Frame> {
        self.guest.memory(|memory| memory.seal(page, self.tlb))
    }

    fn note_missed_line(&mut self, line: LineNumber, words: Words) {
        self.missed_line = Some((line, words));
    }

    fn note_line_hit(&mut self, line: LineNumber) -> bool {
        if prefetch::handle_sampled_hit(self.guest, self.history, line) {
            self.note_bought(line.page());
        }
        false
    }

    fn follows_loads(&self) -> bool {
        !self.is_ahead
    }

    fn note_followed(&mut self, Followed { line, words, slack, .. }: Followed) {
        self.followed_loads += 1;
        self.lines.note_followed(line, words, slack);
    }

    fn is_tentative(&self) -> bool {
        true
    }

    fn now(&self) -> GuestTime {
        self.guest.node.now()
    }
}
