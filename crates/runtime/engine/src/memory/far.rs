//! The far pages of this home: [`spanvm_chunks::Home`], joined to the shards' directories and stores.
//!
//! Its one lock is taken under a shard's. Whatever changes its standing in a directory is done under both.

use std::sync::Arc;

use spanvm_chunks::{Change, FarPage, Home, LineWords, Proposal, Request, Vote};
use spanvm_coherence::{BY_CHUNKS, Need};
use spanvm_memory::{Frame, LineBytes, LineFrame, prefetch};
use spanvm_planted::planted;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{Access, Epoch, LINE_BYTES, LineNumber, PageNumber};

use super::shard::{OWN_MESSAGE, OpenShard};
use super::{Call, Pending, Wake};
use crate::chunker::{Answer, Ask, Lines};
use crate::wire::Refused;

pub(super) struct Far(Mutex<Home<Content>>);

/// A page with no frame is zero.
#[derive(Clone, Copy)]
struct Content(Option<Frame>);

impl Content {
    fn bytes(self, line: LineNumber) -> LineBytes {
        self.0.map_or([0; LINE_BYTES], |frame| LineFrame::containing(frame, line.offset()).to_bytes())
    }
}

impl FarPage for Content {
    fn read(self, line: LineNumber) -> LineWords {
        bytemuck::cast(self.bytes(line))
    }

    fn expect(self, line: LineNumber) {
        self.0.inspect(|&frame| prefetch(LineFrame::containing(frame, line.offset()).address()));
    }
}

impl Far {
    pub fn new() -> Self {
        Self(Mutex::new(Level::Lines, Home::default()))
    }

    fn change<R>(&self, pending: &mut Pending, change: impl FnOnce(&mut Home<Content>) -> R) -> R {
        let mut home = self.0.lock();
        let result = change(&mut home);
        pending.wakes.extend(home.poll_ready().into_iter().map(Wake::Ready));
        result
    }
}

impl OpenShard<'_> {
    /// The directory has granted a page to the chunks.
    pub(super) fn grant_to_chunks(&mut self, page: PageNumber, access: Access) {
        let content = Content(self.home.frame(page));
        if access == Access::Write {
            self.record_far(page, Some(access));
        }
        self.common.far.change(self.pending, |far| far.handle_grant(page, access, content));
    }

    /// It wants the page back.
    pub(super) fn recall_from_chunks(&mut self, page: PageNumber, keep: Option<Access>) {
        self.common.far.0.lock().handle_recall(page, keep);
        self.release_unless_held(page);
    }

    fn release_unless_held(&mut self, page: PageNumber) {
        if let Some(keep) = self.common.far.change(self.pending, |far| far.poll_release(page)) {
            if self.home.may_write(page, BY_CHUNKS) {
                self.record_far(page, None);
            }
            self.home.handle_release(page, BY_CHUNKS, keep).expect(OWN_MESSAGE);
        }
    }

    /// Makes some changes, each to a page whose content may be known. Returns the bytes of undo that they take.
    fn store_far<'a>(
        &mut self,
        epoch: Epoch,
        changes: impl Iterator<Item = (&'a Change<'a>, Option<Content>)>,
    ) -> Result<usize, Refused> {
        let store = self.home.store_mut();
        store.check_open(epoch)?;
        let (before, mut has_allocated) = (store.undo_bytes(epoch), false);
        for (change, content) in changes {
            let (line, page) = (change.line, change.line.page());
            let frame = content.and_then(|content| content.0).unwrap_or_else(|| {
                let frame = store.frame_to_read(page);
                self.common.far.0.lock().handle_move(page, Content(Some(frame)));
                has_allocated = true;
                frame
            });
            let mut words = Content(Some(frame)).read(line);
            if !change.holds_for(&words) {
                return Err(Refused::Misplaced("a change to held words"));
            }
            change.apply(&mut words);
            store.write_line(line, frame, epoch, &bytemuck::cast(words));
        }
        let undo_bytes = store.undo_bytes(epoch) - before;
        if has_allocated {
            self.settle();
        }
        Ok(undo_bytes)
    }

    fn record_far(&self, page: PageNumber, access: Option<Access>) {
        let node = self.node;
        node.cx.host.record_far_page((node.view.id, node.epoch), page, access, self.home.frame(page));
    }

    fn want_for_chunks(&mut self, page: PageNumber, access: Access) {
        if self.common.far.0.lock().want(page, access) {
            let need = if access == Access::Write { Need::Write } else { Need::ReadOrWrite };
            self.home
                .request_for_lines(self.node, &self.common.undo, page, BY_CHUNKS, need)
                .expect(OWN_MESSAGE);
        }
    }
}

impl Call<'_> {
    /// Takes what a vCPU's chunks ask of this home. Only a decision has no answer.
    pub fn handle_ask(&mut self, request: Request, ask: Ask) -> Result<Option<Answer>, Refused> {
        let node = self.node;
        let is_own = |line| node.home_of_line(line) == Some(node.id);
        match ask {
            _ if !node.cx.switches.lines.are_in_chunks() || request.0.1.0 >= node.view.shape.vcpus => {
                Err(Refused::Misplaced("a chunk"))
            }
            Ask::Peek(lines) if lines.iter().all(|&(line, _)| is_own(line)) => {
                Ok(Some(Answer::Peeked(self.show(&lines))))
            }
            Ask::Prepare(proposal)
                if proposal.is_well_formed() && proposal.changes().all(|it| is_own(it.line)) =>
            {
                self.prepare(request, &proposal).map(Some)
            }
            Ask::Store(proposal) if proposal.is_well_formed() => {
                self.commit(request, Some(&proposal)).map(|()| None)
            }
            Ask::Peek(_) | Ask::Prepare(_) | Ask::Store(_) => {
                Err(Refused::Misplaced("a line with another home"))
            }
            Ask::Commit { keeps_holds } => {
                self.commit(request, None)?;
                if !keeps_holds {
                    self.release(request);
                }
                Ok(None)
            }
            Ask::Release => {
                self.release(request);
                Ok(None)
            }
        }
    }

    /// A page that another node writes is recalled, but the answer does not wait for it.
    fn show(&mut self, lines: &[(LineNumber, Access)]) -> Lines {
        let far = self.memory.common.far.0.lock();
        let pages = far.pages_of(lines.iter().copied());
        let mut shown = Lines::blank(lines.iter().map(|&(line, _)| line).collect());
        for ((line, bytes), content) in shown.iter_mut().zip(&pages) {
            content.inspect(|content| *bytes = content.bytes(line));
        }
        drop(far);
        for (((line, bytes), &(_, access)), _) in
            shown.iter_mut().zip(lines).zip(pages).filter(|it| it.1.is_none())
        {
            *bytes = self.change(line.page(), |shard| {
                shard.want_for_chunks(line.page(), access);
                Content(shard.home.frame(line.page())).bytes(line)
            });
        }
        shown
    }

    fn prepare(&mut self, request: Request, proposal: &Arc<Proposal>) -> Result<Answer, Refused> {
        let (common, node) = (&self.memory.common, self.node);
        // Its node is about to cut, and will then undo it.
        if request.1.epoch != node.epoch {
            return Ok(Answer::Busy);
        }
        let has_room = !node.is_protected() || common.undo.has_room_for_lines(node);
        let vote = common.far.change(&mut self.pending, |far| {
            (!far.has_prepared(request.0)).then(|| far.handle_prepare(request, proposal, has_room))
        });
        Ok(match vote.ok_or(Refused::Misplaced("a second chunk from one vCPU"))? {
            Ok(Vote::Yes) => Answer::Yes,
            Ok(Vote::Stale(lines)) => {
                Answer::Stale(lines.into_iter().map(|(line, words)| (line, bytemuck::cast(words))).collect())
            }
            Ok(Vote::Busy) => Answer::Busy,
            Err(lacking) => {
                for (page, access) in lacking {
                    self.change(page, |shard| shard.want_for_chunks(page, access));
                }
                Answer::Busy
            }
        })
    }

    /// Applies the chunk that is prepared, or a `later` one that its holds cover.
    fn commit(&mut self, (holder, _): Request, later: Option<&Proposal>) -> Result<(), Refused> {
        let prepared = self.memory.common.far.0.lock().prepared(holder);
        let prepared = prepared.filter(|(_, prepared)| later.is_none_or(|later| prepared.covers(later)));
        let (epoch, prepared) = prepared.ok_or(Refused::Misplaced("a chunk that is not prepared"))?;
        self.apply(
            later.unwrap_or(&prepared),
            if planted("chunk-in-wrong-epoch") { self.node.epoch } else { epoch },
        )
    }

    fn release(&mut self, (holder, _): Request) {
        for page in self.memory.common.far.change(&mut self.pending, |far| far.handle_decided(holder)) {
            self.change(page, |shard| shard.release_unless_held(page));
        }
    }

    /// Each shard is locked once.
    fn apply(&mut self, proposal: &Proposal, epoch: Epoch) -> Result<(), Refused> {
        let changes = Vec::from_iter(proposal.changes().filter(Change::writes));
        let lines = changes.iter().map(|change| (change.line, Access::Write));
        let pages = self.memory.common.far.0.lock().pages_of(lines);
        let mut order = Vec::from_iter(
            changes.iter().enumerate().map(|(at, it)| (self.shard_of(it.line.page()) as u32, at as u32)),
        );
        order.sort_unstable_by_key(|&(shard, _)| shard);
        let mut undo_bytes = 0;
        for run in order.chunk_by(|a, b| a.0 == b.0) {
            undo_bytes += self.in_shard(run[0].0 as usize, |shard| {
                shard.store_far(epoch, run.iter().map(|&(_, at)| (&changes[at as usize], pages[at as usize])))
            })?;
        }
        self.memory.common.undo.count_lines(self.node, epoch, changes.len(), undo_bytes);
        Ok(())
    }
}
