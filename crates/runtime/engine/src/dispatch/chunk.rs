//! A chunk's dealings with others: its peeks, its commit, and its end. [`chunk_run`](super::chunk_run) runs it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use spanvm_chunks::{Request as ChunkRequest, Ticket};
use spanvm_coherence::HolderId;
use spanvm_profile::Count;
use spanvm_units::{Access, LineNumber, NodeId, PageNumber};

use super::Dispatcher;
use super::chunk_run::{self, Need};
use crate::chunker::{Answer, Ask, Chunk, Chunker, Proposals, SIZABLE_INSTRUCTIONS, Sequel, Stage};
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
        let (answers, mut pause) = (self.chunker().take_answers(), Pause::default());
        let Chunker { open, lines, conflicts, .. } = self.chunker();
        match open.as_ref().map(|chunk| &chunk.stage) {
            Some(&Stage::Voting(_, sequel)) => {
                pause.has_spun = self.count_votes(&answers, sequel);
                return pause;
            }
            Some(Stage::Deferred(..)) => {
                self.vote_again();
                return pause;
            }
            _ => {}
        }
        for answer in &answers {
            let Answer::Peeked(peeked) = answer else { continue };
            peeked.iter().for_each(|(line, bytes)| lines.install(line, bytes, conflicts));
        }
        let need = chunk_run::run(self, &mut pause.instructions);
        if !matches!(need, Need::Commit(_)) {
            self.release();
        }
        match need {
            Need::Core => {}
            Need::Lines(lines) => self.peek(&lines),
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

    fn peek(&mut self, lines: &[(LineNumber, Access)]) {
        let (node, mut batches) = (&self.guest.node, FxHashMap::<_, Vec<_>>::default());
        lines.iter().for_each(|&it| batches.entry(node.view.home_of(it.0.page())).or_default().push(it));
        node.count(Count::LineRequests, lines.len() as u64);
        node.count(if self.state.awaits_batch() { Count::BatchTrips } else { Count::LineTrips }, 1);
        node.policy.grains.on_fetches(lines);
        let ticket = self.chunker().next_ticket(node.epoch, batches.len());
        self.ask(ticket, batches.into_iter().map(|(home, lines)| (home, Ask::Peek(lines))));
    }

    /// Says whether the chunk has ended in a spin already, as it has if it has used no far line.
    fn prepare(&mut self, sequel: Sequel) -> bool {
        let (node, chunker) = (&self.guest.node, self.state.chunker.as_mut().expect("a chunk is open"));
        let proposals = chunker.lines.proposals(|page| node.view.home_of(page));
        node.count(Count::UsedLines, proposals.values().map(|it| it.lines().len() as u64).sum());
        if sequel == Sequel::Hart && chunker.holds_all_of(&proposals, node.host_time()) {
            self.commit_under_holds(proposals);
            return false;
        }
        self.release();
        let written = proposals.values().flat_map(|proposal| proposal.changes()).filter(|it| it.writes());
        written
            .step_by(SAMPLED_WRITES)
            .skip(1)
            .for_each(|change| node.policy.grains.on_far_write(change.page()));
        let is_empty = proposals.is_empty();
        self.propose(proposals, sequel);
        is_empty && self.count_votes(&[], if sequel == Sequel::Chunk { Sequel::Hart } else { sequel })
    }

    fn propose(&mut self, proposals: Proposals, sequel: Sequel) {
        let epoch = self.guest.node.epoch;
        self.guest.node.count(Count::VoteTrips, (!proposals.is_empty()).into());
        let ticket = self.chunker().next_ticket(epoch, proposals.len());
        self.chunk().stage = Stage::Voting(proposals.clone(), sequel);
        self.ask(ticket, proposals.into_iter().map(|(home, proposal)| (home, Ask::Prepare(proposal))));
    }

    /// Gives up the holds of a chunk that has found a home busy, but not its work. Says no if it should be undone.
    fn defer(&mut self) -> bool {
        let (ticket, chunk) = (self.chunker().ticket(), self.chunk());
        let most = if chunk.instructions() >= SIZABLE_INSTRUCTIONS { MOST_DEFERRALS } else { 1 };
        let is_worth_it = !chunk.is_hurried && chunk.deferrals < most;
        let (Stage::Voting(proposals, sequel), true) = (&mut chunk.stage, is_worth_it) else { return false };
        let homes = Vec::from_iter(proposals.keys().copied());
        chunk.stage = Stage::Deferred(std::mem::take(proposals), *sequel);
        chunk.deferrals += 1;
        self.ask(ticket, homes.into_iter().map(|home| (home, Ask::Release)));
        true
    }

    /// A deferred chunk's homes are ready, or it has been hurried.
    fn vote_again(&mut self) {
        match std::mem::replace(&mut self.chunk().stage, Stage::Running) {
            Stage::Deferred(proposals, sequel) if self.chunker().are_homes_ready() => {
                self.propose(proposals, sequel)
            }
            _ => {
                self.guest.node.count(Count::BusyChunks, 1);
                self.end(false);
                self.follow_with(Sequel::Chunk);
            }
        }
    }

    /// Commits the open chunk with no vote, since the homes still hold every word that it has used.
    fn commit_under_holds(&mut self, proposals: Proposals) {
        self.end(true);
        self.guest.node.count(Count::HeldChunks, 1);
        let writing = proposals.into_iter().filter(|(_, proposal)| proposal.changes().any(|it| it.writes()));
        let ticket = self.chunker().ticket();
        self.ask(ticket, writing.map(|(home, proposal)| (home, Ask::Store(proposal))));
    }

    /// Ends the holds that the vCPU has kept, if it has any.
    pub fn release(&mut self) {
        if let Some((held, _)) = self.state.chunker.as_mut().and_then(|chunker| chunker.kept_holds.take()) {
            let ticket = self.chunker().ticket();
            self.ask(ticket, held.into_keys().map(|home| (home, Ask::Release)));
        }
    }

    /// Says whether the chunk has committed, and has ended in a spin.
    fn count_votes(&mut self, votes: &[Answer], sequel: Sequel) -> bool {
        let (node, commits) = (&self.guest.node, votes.iter().all(|vote| matches!(vote, Answer::Yes)));
        let stale =
            votes.iter().filter_map(|vote| if let Answer::Stale(lines) = vote { Some(lines) } else { None });
        let (stale, now) = (stale.flat_map(|lines| lines.iter()), node.host_time());
        if !commits && stale.clone().next().is_none() && self.defer() {
            return false;
        }
        let Chunker { lines, conflicts, runahead, open, .. } = self.chunker();
        if let Some(chunk) = open.as_ref().filter(|_| stale.clone().next().is_some()) {
            runahead.handle_repeat(chunk.instructions());
            node.count(Count::StaleChunks, 1);
        } else if !commits {
            node.count(Count::BusyChunks, 1);
        }
        for (line, bytes) in stale.clone() {
            conflicts.on_stale(line, lines.changed_words(line, bytes), lines.used_words(line), now);
        }
        if !commits {
            node.policy.placer.on_lost_chunk();
        }
        self.end(commits);
        let Chunker { lines, conflicts, .. } = self.chunker();
        stale.for_each(|(line, bytes)| lines.install(line, bytes, conflicts));
        self.follow_with(if commits { sequel } else { Sequel::Chunk });
        commits && sequel == Sequel::Spin
    }

    /// Commits or undoes the open chunk, here and at every home that was asked to prepare it.
    pub fn end(&mut self, commits: bool) {
        let (guest, node) = (self.guest, &self.guest.node);
        if commits && node.cx.host.replays_chunks() {
            super::chunk_audit::record(self);
        }
        let (ticket, chunk) = (self.chunker().ticket(), self.chunker().end(commits, node.host_time()));
        if commits {
            self.state.vcpu.hart.catch_up_with(&chunk.hart);
        } else {
            node.count(Count::UndoneInstructions, chunk.instructions());
        }
        node.count(if commits { Count::Chunks } else { Count::UndoneChunks }, 1);
        let is_sizable = chunk.instructions() >= SIZABLE_INSTRUCTIONS;
        if let Stage::Voting(proposals, sequel) = chunk.stage {
            let keeps_holds = commits && sequel == Sequel::Hart && !is_sizable;
            let decision = || if commits { Ask::Commit { keeps_holds } } else { Ask::Release };
            self.ask(ticket, proposals.keys().map(|&home| (home, decision())));
            self.chunker().kept_holds = keeps_holds.then(|| (proposals, node.host_time() + LONGEST_HOLD));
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

    /// This node's own home comes last, so that the others work meanwhile.
    fn ask(&self, ticket: Ticket, asks: impl Iterator<Item = (NodeId, Ask)>) {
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
            Chunks { guest, slot, state }.release();
            state.chunker.iter_mut().for_each(|chunker| _ = chunker.next_ticket(guest.node.epoch, 0));
        });
        guest.route(slot, effects);
    }
}
