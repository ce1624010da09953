//! The home's half of a shard: the directory, and the store of pages with their undo and parity.
//!
//! A request reaches the directory only once its page exists, which after a loss means that it has been rebuilt, and only
//! once no lease is in its way, and the epoch has room for the page's undo, if it is to be written.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use spanvm_coherence::{
    BY_CHUNKS, BY_LINES, Directory, HolderId, HomeAction, LineAction, LineDirectory, LineRequest, Need,
    Violation,
};
use spanvm_membership::View;
use spanvm_memory::{Frame, LineBytes, LineFrame};
use spanvm_planted::strikes;
use spanvm_policy::Heuristic;
use spanvm_profile::Count;
use spanvm_protection::{self as protection, HomeStore, Piece, StagedShard};
use spanvm_units::{Access, Epoch, LineNumber, NodeId, PageNumber, Words};

use super::LINES_PER_WRITTEN_PAGE;
use super::extents::Extents;
use super::line_batch::{Record, ZEROS};
use super::undo_budget::UndoBudget;
use crate::node::LocalNode;
use crate::wire::{Claim, Content, Draft, Message, Request};

pub(super) struct Home {
    directory: Directory,
    lines: LineDirectory,
    store: HomeStore,
    extents: Arc<Extents>,
    /// Requests for pages that are being rebuilt, or whose leases are being recalled.
    deferred: FxHashMap<PageNumber, Vec<(NodeId, Request)>>,
    /// The pages that this epoch has room to change.
    reserved: FxHashSet<PageNumber>,
    /// Requests to write for which this epoch has no room.
    awaiting_cut: Vec<(PageNumber, NodeId)>,
    lines_awaiting_cut: Vec<LineRequest>,
    /// How many written lines have come back, and have not been counted as a page yet.
    uncharged_lines: usize,
    /// The pages that have got their frames since the last sweep, and in the interval before it.
    new_pages: [Vec<PageNumber>; 2],
    /// What the state machines have asked for. All are empty whenever the shard is unlocked.
    pub actions: Vec<HomeAction>,
    pub line_actions: Vec<LineAction>,
    store_actions: Vec<protection::Action>,
}

/// Coherence.
impl Home {
    pub fn new(me: NodeId, store: HomeStore, extents: Arc<Extents>) -> Self {
        let (deferred, reserved, awaiting_cut, new_pages, actions, store_actions) = Default::default();
        let (directory, (lines, lines_awaiting_cut, line_actions)) = (Directory::new(me), Default::default());
        Self {
            directory,
            lines,
            lines_awaiting_cut,
            line_actions,
            uncharged_lines: 0,
            store,
            extents,
            deferred,
            reserved,
            awaiting_cut,
            new_pages,
            actions,
            store_actions,
        }
    }

    pub fn handle_request(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        page: PageNumber,
        from: NodeId,
        request: Request,
    ) -> Result<(), Violation> {
        if request.claim == Claim::Boosted && from != node.id {
            node.policy.on_urgent_miss(page);
        }
        if self.store.is_lost(page) {
            self.deferred.entry(page).or_default().push((from, request));
            self.store.demand(page, &mut self.store_actions);
        } else if !self.extents.handle_request(node, page, request.access) {
            self.deferred.entry(page).or_default().push((from, request));
        } else if request.access == Access::Write
            && ![BY_LINES, BY_CHUNKS].contains(&from)
            && !self.reserve_undo(node, undo, page, request.claim)
        {
            self.awaiting_cut.push((page, from));
        } else {
            self.directory.handle_request(page, from, request.access, &mut self.actions)?;
        }
        Ok(())
    }

    /// A page has been rebuilt, or the leases on it have come back.
    pub fn serve_deferred(&mut self, node: &LocalNode, undo: &UndoBudget, page: PageNumber) {
        for (from, request) in self.deferred.remove(&page).unwrap_or_default() {
            report_if_refused(from, self.handle_request(node, undo, page, from, request));
        }
    }

    /// A request that waits for room may have been a guess, which a vCPU has come to need.
    pub fn handle_raise(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        page: PageNumber,
        from: NodeId,
        claim: Claim,
    ) -> Result<(), Violation> {
        let Some(position) = self.awaiting_cut.iter().position(|&waiting| waiting == (page, from)) else {
            return Ok(());
        };
        self.awaiting_cut.remove(position);
        self.handle_request(node, undo, page, from, Request { access: Access::Write, claim })
    }

    pub fn handle_release(
        &mut self,
        page: PageNumber,
        from: NodeId,
        keep: Option<Access>,
    ) -> Result<(), Violation> {
        self.directory.handle_release(page, from, keep, &mut self.actions)
    }

    /// This node gives up a page of its own. One that holds only zeros needs no frame, unless a grant of a line may
    /// have yet to read that.
    pub fn handle_own_release(
        &mut self,
        node: &LocalNode,
        page: PageNumber,
        keep: Option<Access>,
    ) -> Result<(), Violation> {
        let has_lines = [BY_LINES, BY_CHUNKS].iter().any(|&by| self.directory.access_of(page, by).is_some());
        if keep.is_none() && !has_lines && node.policy.uses(Heuristic::ShedFrames) {
            node.count(Count::ShedFrames, self.store.shed_if_blank(page).into());
        }
        self.handle_release(page, node.id, keep)
    }

    /// Only a page's writer writes it back, and only just after a cut.
    pub fn check_write_back(
        &self,
        page: PageNumber,
        from: NodeId,
        is_in_new_epoch: bool,
    ) -> Result<(), Violation> {
        let is_writer = self.directory.access_of(page, from) == Some(Access::Write);
        (is_writer && is_in_new_epoch).then_some(()).ok_or(Violation::NotHeld(page))
    }

    /// Another node returns a page, as its writes in an epoch have left it.
    pub fn take_back(&mut self, undo: &UndoBudget, page: PageNumber, written_in: Epoch, content: Content) {
        let stays_untouched = matches!(content, Content::Zero) && self.store.frame(page).is_none();
        if let Some(bytes) = content.bytes().filter(|_| !stays_untouched) {
            undo.meter(&mut self.store, written_in, |store| store.take_back(page, written_in, &bytes));
        }
    }

    /// The same for one of the pages of a draft.
    pub fn take_draft(&mut self, undo: &UndoBudget, page: PageNumber, written_in: Epoch, draft: Draft) {
        match draft {
            Draft::Page { content, .. } => self.take_back(undo, page, written_in, content),
            Draft::Run { line, .. } => undo
                .meter(&mut self.store, written_in, |store| store.take_back_repeated(page, written_in, line)),
        }
    }

    /// Whether one of this home's pages can be had without a word to anybody.
    pub fn is_at_hand(&self, page: PageNumber) -> bool {
        self.directory.is_only_at_home(page) && !self.store.is_lost(page)
    }

    pub fn may_write(&self, page: PageNumber, holder: NodeId) -> bool {
        self.directory.access_of(page, holder) == Some(Access::Write)
    }

    /// A page's frame, unless it is untouched.
    pub fn frame(&self, page: PageNumber) -> Option<Frame> {
        self.store.frame(page)
    }

    /// A page's frame, for this node to read or to write in place.
    pub fn frame_for_own_use(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        page: PageNumber,
        access: Access,
    ) -> Frame {
        if self.store.frame(page).is_none() && node.policy.uses(Heuristic::ShedFrames) {
            self.new_pages[0].push(page);
        }
        match access {
            Access::Read => self.store.frame_to_read(page),
            Access::Write => {
                undo.meter(&mut self.store, node.epoch, |store| store.frame_to_write(page, node.epoch))
            }
        }
    }

    /// Writes a page that nobody holds.
    pub fn overwrite(&mut self, page: PageNumber, epoch: Epoch, offset: usize, bytes: &[u8]) {
        self.store.frame_to_write(page, epoch).write(offset, bytes);
    }

    pub fn has_new_pages(&self) -> bool {
        self.new_pages.iter().any(|pages| !pages.is_empty())
    }

    /// Those of the pages that were new at the last call which hold only zeros.
    pub fn take_blank_pages(&mut self) -> impl Iterator<Item = PageNumber> {
        self.new_pages.swap(0, 1);
        self.new_pages[0].drain(..).filter(|&page| self.store.frame(page).is_some_and(Frame::is_blank))
    }
}

/// Lines. Their undo is not reserved, but counted as it comes: the holders' caches bound what can still come once the epoch is full.
impl Home {
    pub fn handle_line(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        from: HolderId,
        sent_in: Epoch,
        line: LineNumber,
        record: Record,
    ) -> Result<(), Violation> {
        let (held, words, bytes) = match record {
            Record::Request(need, words) => {
                return self
                    .request_line(LineRequest { line, from, need, words }, undo.has_room_for_lines(node));
            }
            Record::Release(kept, bytes) => {
                let held = self.lines.handle_release(line, from, kept, &mut self.line_actions)?;
                (held, held.writable, bytes)
            }
            Record::WriteBack(words, bytes) => (self.lines.rights_of(line, from), words, Some(bytes)),
            Record::Grant(..) | Record::Recall(_) => unreachable!("the caller sorts records"),
        };
        let Some(bytes) = bytes else { return Ok(()) };
        if words.is_empty() || !held.allow(Access::Write, words) {
            return Err(Violation::NotHeld(line.page()));
        }
        let read = |frame| LineFrame::containing(frame, line.offset()).to_bytes();
        let words = if strikes("unmasked-line", 1) { Words::ALL } else { words };
        let content = words.blend(|| self.frame(line.page()).map_or(ZEROS, read), bytes);
        self.take_back_line(node, undo, line, sent_in, &content);
        Ok(())
    }

    /// Stores a line as an epoch's writes have left it.
    pub fn take_back_line(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        line: LineNumber,
        epoch: Epoch,
        content: &LineBytes,
    ) {
        undo.meter(&mut self.store, epoch, |store| store.take_back_line(line, epoch, content));
        self.uncharged_lines = (self.uncharged_lines + 1) % LINES_PER_WRITTEN_PAGE;
        if self.uncharged_lines == 0 && node.is_protected() {
            undo.reserve(node, 1, Claim::Overdraft);
        }
    }

    fn request_line(&mut self, request: LineRequest, has_room: bool) -> Result<(), Violation> {
        if request.need == Need::Write && !has_room {
            self.lines_awaiting_cut.push(request);
            return Ok(());
        }
        let need = if has_room { request.need } else { Need::Read };
        self.lines.handle_request(LineRequest { need, ..request }, &self.directory, &mut self.line_actions)
    }

    /// A page's lines ask for it, or the chunks do.
    pub fn request_for_lines(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        page: PageNumber,
        by: NodeId,
        need: Need,
    ) -> Result<(), Violation> {
        let request = Request { access: self.directory.access_for(page, need), claim: Claim::Ordinary };
        self.handle_request(node, undo, page, by, request)
    }

    /// The directory has granted a page to its lines.
    pub fn serve_lines(&mut self, page: PageNumber, access: Access) {
        self.lines.handle_page_grant(page, access, &mut self.line_actions);
    }

    /// The directory wants a page back from its lines.
    pub fn recall_lines(&mut self, page: PageNumber, keep: Option<Access>) {
        self.lines.handle_page_recall(page, keep, &mut self.line_actions);
    }
}

/// Epochs and views.
impl Home {
    /// Makes sure that the epoch has room for a page's undo, unless it is full.
    pub fn reserve_undo(
        &mut self,
        node: &LocalNode,
        undo: &UndoBudget,
        page: PageNumber,
        claim: Claim,
    ) -> bool {
        !node.is_protected()
            || self.reserved.contains(&page)
            || undo.reserve(node, 1, claim) && self.reserved.insert(page)
    }

    /// Admits the requests that waited for this epoch, whatever its limit.
    pub fn begin_epoch(&mut self, undo: &UndoBudget) {
        self.reserved.clear();
        for request in std::mem::take(&mut self.lines_awaiting_cut) {
            report_if_refused(request.from.0, self.request_line(request, true));
        }
        for (page, from) in self.awaiting_cut.drain(..) {
            undo.charge(self.reserved.insert(page).into());
            report_if_refused(
                from,
                self.directory.handle_request(page, from, Access::Write, &mut self.actions),
            );
        }
    }

    pub fn stage_piece(&mut self, piece: Piece, read_window_pages: usize) -> Option<StagedShard> {
        if self.store.stage_some(piece, &mut self.store_actions) {
            return None;
        }
        self.store.set_read_window(read_window_pages, &mut self.store_actions);
        Some(self.store.stage(&mut self.store_actions))
    }

    pub fn commit(&mut self) {
        self.store.commit();
    }

    pub fn update_parity(&mut self, piece: Piece) -> bool {
        self.store.update_parity(piece)
    }

    pub fn enter_view(&mut self, view: &View, defers_rebuild: bool, awaits_claims: bool) {
        self.store.hold_background_rebuild();
        self.store.hold_seeding(awaits_claims);
        self.store.enter_view(view, &mut self.store_actions);
        self.defer_rebuild(defers_rebuild);
    }

    pub fn defer_rebuild(&mut self, defers: bool) {
        match defers {
            true => self.store.hold_background_rebuild(),
            false => self.store.resume_background_rebuild(&mut self.store_actions),
        }
    }

    pub fn rows_left(&self) -> usize {
        self.store.rows_left()
    }

    pub fn begin_seeding(&mut self) {
        self.store.begin_seeding(&mut self.store_actions);
    }

    pub fn continue_repair(&mut self) {
        self.store.continue_sweep(&mut self.store_actions);
    }

    pub fn drop_degraded(&mut self) {
        self.store.drop_degraded();
    }

    pub fn drop_unseeded(&mut self) {
        self.store.drop_unseeded();
    }

    pub fn store_mut(&mut self) -> &mut HomeStore {
        &mut self.store
    }

    pub fn store(&self) -> &HomeStore {
        &self.store
    }

    pub fn leave(self) -> (HomeStore, Directory) {
        (self.store, self.directory)
    }

    pub fn handle_store_message(
        &mut self,
        page: PageNumber,
        message: protection::Message,
    ) -> Result<(), protection::Violation> {
        self.store.handle_message(page, message, &mut self.store_actions)
    }

    pub fn has_actions(&self) -> bool {
        !(self.actions.is_empty() && self.line_actions.is_empty() && self.store_actions.is_empty())
    }

    /// Does what the store has asked for so far. That may make it ask for more.
    pub fn act_for_store(&mut self, node: &LocalNode, undo: &UndoBudget) {
        for action in std::mem::take(&mut self.store_actions) {
            match action {
                protection::Action::Send(to, page, deltas) if to == node.id && deltas.is_deltas() => {
                    node.cx.log_deltas(page, deltas)
                }
                protection::Action::Send(to, page, message) => {
                    node.count(Count::RepairBytesSent, message.repair_bytes());
                    node.send(to, Message::Store(page, message))
                }
                protection::Action::Found(page) => {
                    node.count(Count::RebuiltPages, self.frame(page).is_some_and(|it| !it.is_blank()).into());
                    self.serve_deferred(node, undo, page)
                }
            }
        }
    }
}

/// For a request that had to wait, and so can no longer be refused on arrival.
fn report_if_refused(from: NodeId, outcome: Result<(), Violation>) {
    if let Err(violation) = outcome {
        tracing::error!("refused from node {from}: {violation}");
    }
}
