//! A chunk's dealings with others: its peeks, its commit, and its end. [`chunk_run`](super::chunk_run) runs it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_chunks::{Answer, Ask, Asks, Coordinator, Lines, Request as ChunkRequest, Verdict};
use spanvm_coherence::HolderId;
use spanvm_profile::Count;
use spanvm_units::{Access, LineNumber, NodeId, PageNumber};

use super::chunk_run::{self, Need};
use super::{Dispatcher, chunk_loop};
use crate::chunker::{Chunk, Chunker, SIZABLE_INSTRUCTIONS, Sequel, Stage};
use crate::node::Urgency;
use crate::vcpus::{Request, VcpuState};
use crate::wire::{Message, Refused};

/// Policy hears of one written line in so many, and so of none in a chunk that writes only a few hot ones.
const SAMPLED_WRITES: usize = 8;
/// Others may be waiting for the holds that a vCPU keeps.
const LONGEST_HOLD: Duration = Duration::from_millis(2);
/// A sizable chunk that busy homes have put off so often is undone, and so counts as a failure.
const MOST_DEFERRALS: u32 = 24;

/// A vCPU that has run chunks, and is out of its slot.
pub(super) struct Chunks<'a> {
    pub guest: &'a Dispatcher,
    pub slot: usize,
    pub state: &'a mut VcpuState,
}

/// How a slice of a chunk has ended. The vCPU may also have to [wait for homes](Chunker::awaits_homes).
#[derive(Default)]
pub(super) struct Pause {
    /// How many instructions the chunk has run, and its runahead.
    pub instructions: u64,
    pub missed: Option<(PageNumber, Access)>,
    pub has_spun: bool,
}

impl Chunks<'_> {
    /// Opens a chunk where the vCPU's hart is.
    pub fn begin(&mut self) {
        let (node, VcpuState { chunker, vcpu, .. }) = (&self.guest.node, &mut *self.state);
        let chunker = chunker.get_or_insert_with(|| Chunker::new(node.peeked_lines()).into());
        chunker.begin(&vcpu.hart, node.host_time());
        node.cpus.tlbs().open_chunk(self.slot);
    }

    /// Takes the open chunk on, as far as it can go in one slice.
    pub fn step(&mut self) -> Pause {
        let mut pause = Pause::default();
        if let Stage::Voting(sequel) = self.chunk().stage {
            pause.has_spun = self.count_votes(sequel);
            return pause;
        }
        let peeked = self.coordinator().take_lines();
        self.install(&peeked);
        let need = chunk_run::run(self, &mut pause.instructions);
        if !matches!(need, Need::Commit(_)) {
            self.release();
        }
        match need {
            Need::Core => {}
            Need::Lines(mut lines) => {
                chunk_loop::peek_ahead(&self.chunker().calls, &mut lines);
                self.peek(&lines)
            }
            Need::Trail(lines) => {
                let now = self.guest.node.host_time();
                self.chunker().sweep(now);
                self.peek(&lines);
            }
            Need::Page(page, access) => pause.missed = Some((page, access)),
            Need::Commit(sequel) => pause.has_spun = self.prepare(sequel),
            Need::Restart(page) => {
                self.guest.node.count(Count::RestartedChunks, 1);
                self.end(false);
                self.guest.node.cpus.tlbs().unguard(self.slot, page);
                self.follow_with(Sequel::Chunk);
            }
        }
        pause
    }

    fn install(&mut self, peeked: &[Lines]) {
        let Chunker { lines, conflicts, .. } = self.chunker();
        lines.install_all(peeked.iter().flat_map(Lines::iter), conflicts);
    }

    fn peek(&mut self, lines: &[(LineNumber, Access)]) {
        let (node, mut batches) = (&self.guest.node, FxHashMap::<_, Vec<_>>::default());
        let batch = || Vec::with_capacity(lines.len().min(2 * lines.len() / node.view.members.len()));
        lines
            .iter()
            .for_each(|&it| batches.entry(node.view.home_of(it.0.page())).or_insert_with(batch).push(it));
        node.count(Count::LineRequests, lines.len() as u64);
        node.count(if self.state.awaits_batch() { Count::BatchTrips } else { Count::LineTrips }, 1);
        node.policy.grains.on_fetches(lines);
        let own = batches.get(&node.id).map_or(&[][..], Vec::as_slice);
        node.policy.grains.on_fetches_at_home(own);
        let whereabouts = &mut self.chunker().whereabouts;
        whereabouts.handle_peek(own.len(), lines.len() - own.len());
        let heap = own.last().filter(|_| whereabouts.is_at_home()).map(|(line, _)| line.page());
        self.ask(|coordinator| coordinator.peek(node.epoch, batches));
        // Only now, since the peek takes its pages from this node as from any other.
        heap.inspect(|&page| node.policy.grains.on_peek_at_home(page));
    }

    /// Says whether the chunk has ended in a spin already, as it has if it has used no far line.
    fn prepare(&mut self, sequel: Sequel) -> bool {
        let (node, chunker) = (&self.guest.node, self.state.chunker.as_mut().expect("a chunk is open"));
        let mut proposals = chunker.lines.proposals(|page| node.view.home_of(page));
        node.count(Count::UsedLines, proposals.values().map(|it| it.lines().len() as u64).sum());
        chunk_loop::note_end(node, chunker, sequel, &proposals);
        if sequel == Sequel::Hart
            && chunker.coordinator.holds_all_of(&proposals)
            && node.host_time() < chunker.holds_until
        {
            self.end(true);
            node.count(Count::HeldChunks, 1);
            self.ask(|coordinator| coordinator.store(proposals));
            return false;
        }
        if sequel == Sequel::Hart && chunk_loop::read_ahead(chunker, &proposals) {
            proposals = chunker.lines.proposals(|page| node.view.home_of(page));
        }
        self.release();
        let written = proposals.values().flat_map(|proposal| proposal.changes()).filter(|it| it.writes());
        for line in written.step_by(SAMPLED_WRITES).skip(1).map(|it| it.line()) {
            node.policy.grains.on_far_write(line.page());
            if !self.chunker().lines.has_used_neighbours(line) {
                node.policy.grains.on_lone_write(line.page());
            }
        }
        let is_empty = proposals.is_empty();
        node.count(Count::VoteTrips, (!is_empty).into());
        self.chunk().stage = Stage::Voting(sequel);
        self.ask(|coordinator| coordinator.propose(node.epoch, proposals));
        is_empty && self.count_votes(if sequel == Sequel::Chunk { Sequel::Hart } else { sequel })
    }

    /// Ends the holds that the vCPU has kept, if it has any.
    pub fn release(&mut self) {
        if self.state.keeps_holds() {
            self.ask(Coordinator::release);
        }
    }

    /// Says whether the chunk has committed, and has ended in a spin.
    fn count_votes(&mut self, sequel: Sequel) -> bool {
        let (node, verdict) = (&self.guest.node, self.coordinator().take_verdict());
        let (commits, instructions) = (matches!(verdict, Verdict::Yes), self.chunk().instructions());
        if instructions >= SIZABLE_INSTRUCTIONS && !matches!(verdict, Verdict::Busy) {
            self.chunker().conflicts.on_verdict(instructions, !commits);
        }
        match verdict {
            Verdict::Yes => self.end(true),
            Verdict::Busy if self.defer_or_vote_again() => return false,
            Verdict::Busy => {
                node.count(Count::BusyChunks, 1);
                self.end(false);
            }
            Verdict::Stale(stale) => {
                node.count(Count::StaleChunks, 1);
                let now = node.host_time();
                let Chunker { lines, conflicts, planner, .. } = self.chunker();
                planner.handle_stale_chunk(instructions);
                for (line, bytes) in stale.iter().flat_map(Lines::iter) {
                    conflicts.on_stale(line, lines.changed_words(line, bytes), lines.used_words(line), now);
                }
                self.end(false);
                self.install(&stale);
            }
        }
        node.policy.placer.on_vote(commits);
        self.follow_with(if commits { sequel } else { Sequel::Chunk });
        commits && sequel == Sequel::Spin
    }

    /// A chunk that has found a home busy gives up its holds, but not its work. Says no if it should be undone.
    fn defer_or_vote_again(&mut self) -> bool {
        if self.coordinator().is_deferred() {
            let is_ready = self.coordinator().are_homes_ready();
            if is_ready {
                self.guest.node.count(Count::VoteTrips, 1);
                self.guest.node.count(Count::RepeatedVotes, 1);
                self.ask(Coordinator::propose_again);
            }
            return is_ready;
        }
        let chunk = self.chunk();
        let most = if chunk.instructions() >= SIZABLE_INSTRUCTIONS { MOST_DEFERRALS } else { 1 };
        let is_worth_it = !chunk.is_hurried && chunk.deferrals < most;
        if is_worth_it {
            chunk.deferrals += 1;
            self.ask(Coordinator::defer);
        }
        is_worth_it
    }

    /// Commits or undoes the open chunk, here and at every home that was asked to prepare it.
    pub fn end(&mut self, commits: bool) {
        let (guest, node) = (self.guest, &self.guest.node);
        if commits && node.cx.host.replays_chunks() {
            super::chunk_audit::record(self);
        }
        let chunk = self.chunker().end(commits, node.host_time());
        if commits {
            self.state.vcpu.hart.catch_up_with(&chunk.hart);
        } else {
            node.count(Count::UndoneInstructions, chunk.instructions());
        }
        node.count(if commits { Count::Chunks } else { Count::UndoneChunks }, 1);
        match chunk.stage {
            Stage::Voting(sequel) if commits => {
                let keeps_holds = sequel == Sequel::Hart && chunk.instructions() < SIZABLE_INSTRUCTIONS;
                self.ask(|coordinator| coordinator.commit(keeps_holds));
                self.chunker().holds_until = node.host_time() + LONGEST_HOLD;
            }
            Stage::Voting(_) => self.ask(Coordinator::release),
            _ => {}
        }
        for page in node.cpus.tlbs().close_chunk(self.slot) {
            guest.memory(|memory| memory.handle_revoked(page));
        }
    }

    fn follow_with(&mut self, sequel: Sequel) {
        let has_wakeup = self.state.vcpu.hart.has_wakeup(self.guest.node.now())
            || self.state.is_due_to_hop(&self.guest.node);
        let chunker = self.chunker();
        match sequel {
            Sequel::Chunk if !has_wakeup && !chunker.awaits_homes() && !chunker.conflicts.is_stuck() => {
                self.begin()
            }
            Sequel::Chunk | Sequel::Hart | Sequel::Spin => {}
        }
    }

    /// Sends what the coordinator asks. This node's own home comes last, so that the others work meanwhile.
    fn ask(&mut self, event: impl FnOnce(&mut Coordinator) -> Asks) {
        let Asks(ticket, asks) = event(self.coordinator());
        let (node, vcpu, mut own) = (&self.guest.node, self.state.vcpu.id(), None);
        for (home, ask) in asks {
            if home == node.id {
                own = Some(ask)
            } else {
                let urgency =
                    if matches!(ask, Ask::Store(_)) { Urgency::Unhurried } else { Urgency::Ordinary };
                node.send_in(node.epoch, home, Message::ForFarHome(vcpu, ticket, ask), urgency)
            }
        }
        if let Some(ask) = own {
            handle_ask(self.guest, (HolderId(node.id, vcpu), ticket), ask)
                .expect("a node keeps its own rules");
        }
    }

    fn coordinator(&mut self) -> &mut Coordinator {
        &mut self.chunker().coordinator
    }

    fn chunk(&mut self) -> &mut Chunk {
        self.chunker().open.as_mut().expect("a chunk is open")
    }

    fn chunker(&mut self) -> &mut Chunker {
        self.state.chunker.as_mut().expect("the vCPU has run chunks")
    }
}

pub(super) fn handle_ask(guest: &Dispatcher, request: ChunkRequest, ask: Ask) -> Result<(), Refused> {
    match &ask {
        Ask::Peek(lines) => super::nearness::note_use(guest, request, lines.iter().map(|&(line, _)| line)),
        Ask::Prepare(proposal) => super::nearness::note_use(guest, request, proposal.lines()),
        _ => {}
    }
    let answer = guest.memory(|memory| memory.handle_ask(request, ask))?;
    answer.into_iter().for_each(|answer| send_answer(guest, request, answer));
    Ok(())
}

pub(super) fn send_answer(guest: &Dispatcher, (HolderId(host, vcpu), ticket): ChunkRequest, answer: Answer) {
    if host != guest.node.id {
        guest.node.send(host, Message::FromFarHome(vcpu, ticket, answer));
    } else if let Ok(slot) = guest.vcpus.slot_of(vcpu) {
        guest.request(slot, Request::Answer(ticket, answer));
    }
}

/// The vCPU may have left this node since it asked.
pub(super) fn handle_answer(
    guest: &Dispatcher,
    from: NodeId,
    request: ChunkRequest,
    answer: Answer,
) -> Result<(), Refused> {
    if let Answer::Peeked(lines) | Answer::Stale(lines) = &answer
        && lines.iter().any(|(line, _)| guest.node.home_of_line(line) != Some(from))
    {
        return Err(Refused::Misplaced("a line with another home"));
    }
    send_answer(guest, request, answer);
    Ok(())
}

/// Undoes every open chunk just before a cut, and ends every hold and every wait for homes.
pub(super) fn undo_all(guest: &Dispatcher) {
    for slot in (0..guest.vcpus.len()).filter(|_| guest.node.cx.switches.lines.are_in_chunks()) {
        let effects = guest.vcpus.change(&guest.node, slot, |state| {
            if state.is_in_chunk() {
                guest.node.count(Count::CutChunks, 1);
                Chunks { guest, slot, state }.end(false);
            }
            if state.chunker.is_some() {
                Chunks { guest, slot, state }.ask(Coordinator::handle_cut);
            }
        });
        guest.route(slot, effects);
    }
}
