//! Serving what chunks ask of this home's [far pages](super::far).
//!
//! A peek takes no lock. A vote takes the lock of each part in turn, as if those were different homes, and gives up what it has
//! held if one of them does not say yes. One holder's asks come one at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::sync::atomic::fence;

use smallvec::SmallVec;
use spanvm_chunks::{Answer, Ask, Change, FarPage, FarPages, LineWords, Lines, Proposal, Request, Vote};
use spanvm_coherence::HolderId;
use spanvm_planted::planted;
use spanvm_sync::Mutex;
use spanvm_units::{Access, Epoch, LineNumber, NodeId};

use super::far::Content;
use super::{Call, MOST_SHARDS};
use crate::node::LocalNode;
use crate::wire::Refused;

/// For each vCPU, the chunks that every part has said yes to. One that has just moved may have a second, from its last node.
pub(super) struct PreparedChunks(Box<[Mutex<SmallVec<[Prepared; 1]>>]>);

#[derive(Clone)]
struct Prepared {
    from: NodeId,
    epoch: Epoch,
    proposal: Arc<Proposal>,
    parts: Parts,
}

/// Those in which a chunk has holds.
type Parts = SmallVec<[u8; 16]>;

/// The positions of some changes, in groups by the low bits of their pages.
struct Groups {
    positions: Vec<u32>,
    ends: [u32; MOST_SHARDS as usize],
    count: usize,
}

impl PreparedChunks {
    pub fn new(node: &LocalNode) -> Self {
        let vcpus = if node.cx.switches.lines.are_in_chunks() { node.view.shape.vcpus } else { 0 };
        Self((0..vcpus).map(|_| Mutex::default()).collect())
    }

    fn get(&self, HolderId(from, vcpu): HolderId) -> Option<Prepared> {
        self.0[vcpu.index()].lock().iter().find(|it| it.from == from).cloned()
    }

    fn take(&self, HolderId(from, vcpu): HolderId) -> Option<Prepared> {
        let mut own = self.0[vcpu.index()].lock();
        own.iter().position(|it| it.from == from).map(|position| own.swap_remove(position))
    }
}

impl Groups {
    /// `count` is a power of two.
    fn of<'a>(changes: impl Iterator<Item = Change<'a>> + Clone, count: usize) -> Self {
        let (group_of, mut ends) =
            (|change: Change| change.page().index() & (count - 1), [0; MOST_SHARDS as usize]);
        changes.clone().for_each(|change| ends[group_of(change)] += 1);
        let total = ends[..count].iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
        let mut positions = vec![0; total as usize];
        for change in changes {
            let end = &mut ends[group_of(change)];
            positions[*end as usize] = change.position();
            *end += 1;
        }
        Self { positions, ends, count }
    }

    /// Each that is not empty, with its number.
    fn iter(&self) -> impl Iterator<Item = (usize, &[u32])> {
        let ranges = std::iter::once(&0).chain(&self.ends).zip(&self.ends[..self.count]);
        let groups = ranges.map(|(&start, &end)| &self.positions[start as usize..end as usize]);
        groups.enumerate().filter(|(_, group)| !group.is_empty())
    }
}

impl Call<'_> {
    /// Takes what a vCPU's chunks ask of this home. Only a decision has no answer.
    pub fn handle_ask(
        &mut self,
        request @ (holder, _): Request,
        ask: Ask,
    ) -> Result<Option<Answer>, Refused> {
        let node = self.node;
        let is_own = |line| node.home_of_line(line) == Some(node.id);
        match ask {
            _ if !node.cx.switches.lines.are_in_chunks() || holder.1.0 >= node.view.shape.vcpus => {
                Err(Refused::Misplaced("a chunk"))
            }
            Ask::Peek(lines) if lines.iter().all(|&(line, _)| is_own(line)) => {
                Ok(Some(Answer::Peeked(self.show(&lines))))
            }
            Ask::Prepare(proposal) if proposal.is_well_formed() && proposal.lines().all(is_own) => {
                self.prepare(request, &proposal).map(Some)
            }
            Ask::Store(proposal) if proposal.is_well_formed() => {
                self.commit(holder, Some(&proposal)).map(|()| None)
            }
            Ask::Peek(_) | Ask::Prepare(_) | Ask::Store(_) => {
                Err(Refused::Misplaced("a line with another home"))
            }
            Ask::Commit { keeps_holds } => {
                self.commit(holder, None)?;
                if !keeps_holds {
                    self.release(holder);
                }
                Ok(None)
            }
            Ask::Release => {
                self.release(holder);
                Ok(None)
            }
        }
    }

    /// A page that another node writes is recalled, but the answer does not wait for it.
    fn show(&mut self, lines: &[(LineNumber, Access)]) -> Lines {
        self.memory.common.far.pages.expect(lines.iter().map(|&(line, _)| line));
        let show = |&(line, access): &(LineNumber, Access)| {
            let bytes = self.look_at(line, access).map(bytemuck::cast).unwrap_or_else(|| {
                self.change(line.page(), |shard| {
                    shard.want_for_chunks(line.page(), access);
                    Content(shard.home.frame(line.page())).bytes(line)
                })
            });
            (line, bytes)
        };
        lines.iter().map(show).collect()
    }

    /// A line of a far page, which may be stale or torn. The second look shows that its frame had not gone to another page.
    #[inline]
    fn look_at(&self, line: LineNumber, access: Access) -> Option<LineWords> {
        let pages = &self.memory.common.far.pages;
        let content = pages.for_access(line.page(), access)?;
        let words = content.read(line);
        fence(Acquire);
        (pages.for_access(line.page(), access) == Some(content)).then_some(words)
    }

    fn prepare(
        &mut self,
        request @ (holder, ticket): Request,
        proposal: &Arc<Proposal>,
    ) -> Result<Answer, Refused> {
        let (far, node) = (&self.memory.common.far, self.node);
        // Its node is about to cut, and will then undo it.
        if ticket.epoch != node.epoch {
            return Ok(Answer::Busy);
        } else if far.prepared.get(holder).is_some() {
            return Err(Refused::Misplaced("a second chunk from one vCPU"));
        }
        far.pages.expect(proposal.lines());
        // A vote that fails takes no hold, and the host's misses come before any lock is taken.
        let stale = self.stale_lines(proposal, false);
        if stale.iter().len() > 0 {
            return Ok(Answer::Stale(stale));
        }
        let has_room = !node.is_protected() || self.memory.common.undo.has_room_for_lines(node);
        let mut parts = Parts::new();
        for (part, positions) in Groups::of(proposal.changes(), far.parts()).iter() {
            match far.in_part(part, &mut self.pending, |it| {
                it.handle_prepare(request, proposal, positions, has_room)
            }) {
                Vote::Yes => parts.push(part as u8),
                vote => {
                    self.end_holds(holder, &parts);
                    return Ok(self.decline(proposal, vote));
                }
            }
        }
        let prepared = Prepared { from: holder.0, epoch: ticket.epoch, proposal: proposal.clone(), parts };
        far.prepared.0[holder.1.index()].lock().push(prepared);
        Ok(Answer::Yes)
    }

    /// One part has not said yes. This finds all that is stale or lacking in any, so that one more try may do.
    fn decline(&mut self, proposal: &Proposal, vote: Vote) -> Answer {
        let stale = self.stale_lines(proposal, true);
        if vote == Vote::Stale || stale.iter().len() > 0 { Answer::Stale(stale) } else { Answer::Busy }
    }

    /// The lines that are not as a chunk saw them. The pages that it lacks may be asked for.
    fn stale_lines(&mut self, proposal: &Proposal, wants_pages: bool) -> Lines {
        let mut stale = Vec::new();
        for change in proposal.changes() {
            let (line, page, access) = (change.line(), change.page(), change.access());
            match self.look_at(line, access) {
                Some(words) if change.holds_for(&words) => {}
                Some(words) => stale.push((line, bytemuck::cast(words))),
                None if wants_pages => self.change(page, |shard| shard.want_for_chunks(page, access)),
                None => {}
            }
        }
        stale.into_iter().collect()
    }

    /// Applies the chunk that is prepared, or a `later` one that its holds cover.
    fn commit(&mut self, holder: HolderId, later: Option<&Proposal>) -> Result<(), Refused> {
        let prepared = self.memory.common.far.prepared.get(holder);
        let prepared = prepared.filter(|it| later.is_none_or(|later| it.proposal.covers(later)));
        let Prepared { epoch, proposal, .. } =
            prepared.ok_or(Refused::Misplaced("a chunk that is not prepared"))?;
        self.apply(
            later.unwrap_or(&proposal),
            if planted("chunk-in-wrong-epoch") { self.node.epoch } else { epoch },
        )
    }

    fn release(&mut self, holder: HolderId) {
        if let Some(Prepared { parts, .. }) = self.memory.common.far.prepared.take(holder) {
            self.end_holds(holder, &parts);
        }
    }

    fn end_holds(&mut self, holder: HolderId, parts: &[u8]) {
        for &part in parts {
            for page in
                self.memory.common.far.in_part(part.into(), &mut self.pending, |it| it.handle_decided(holder))
            {
                self.change(page, |shard| shard.release_unless_held(page));
            }
        }
    }

    /// Each shard is locked once.
    fn apply(&mut self, proposal: &Proposal, epoch: Epoch) -> Result<(), Refused> {
        let writes = proposal.changes().filter(|change| change.writes());
        self.memory.common.far.pages.expect(writes.clone().map(Change::line));
        let (groups, mut undo_bytes) = (Groups::of(writes, self.memory.shards()), 0);
        for (shard, positions) in groups.iter() {
            let changes = positions.iter().map(|&position| proposal.change_at(position));
            undo_bytes += self.in_shard(shard, |shard| shard.store_far(epoch, changes))?;
        }
        self.memory.common.undo.count_lines(self.node, epoch, groups.positions.len(), undo_bytes);
        Ok(())
    }
}
