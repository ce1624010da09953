//! One node's log, as things for its disk to do.
//!
//! Records are queued as they are, so a worker neither copies nor sums them. The disk is synced when output waits, when the guest
//! is held, and now and then. Only a view's first commit waits for a sync, so that every member's folder names the member and the
//! view. Else a recovery could take a folder for missing, or use the view's number again.
//!
//! A segment is freed only once the durable mark's replay begins after it, since a recovery may go back as far as that mark.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use spanvm_planted::planted;
use spanvm_units::{Epoch, NodeId, PageNumber, View, ViewId};

use super::marks::{News, Span, Spans};
use super::sweep::{Request, Sweep, Swept};
use super::{Commit, Header, Link, Origin, Point, Record, SegmentId};
use crate::Message;

/// Sizes and times, on which no safety rests.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A segment ends with the batch that makes it this long.
    pub segment_bytes: usize,
    /// A lap is at least this long, so that a node with little memory does not make a file for each epoch.
    pub least_lap_bytes: usize,
    /// While more than this is queued, the next commit waits.
    pub backlog_bytes: usize,
    /// How much an epoch sweeps of columns that the log lacks.
    pub catch_up_bytes: usize,
    /// The most work that a power cut takes back, if no output has waited.
    pub sync_interval: Duration,
}

/// Something for the disk to do, after all that came before.
#[derive(Debug)]
pub enum Io {
    /// Append a record. A [`Record::Header`] begins a new segment.
    Append(Record),
    /// Make every segment and its name durable, even those of an earlier life, and then call [`Writer::handle_synced`]. After a
    /// failure, never call that again.
    Sync,
    /// Remove every segment before this one.
    FreeBefore(SegmentId),
}

/// One node's log, in one life.
#[derive(Debug)]
pub struct Writer {
    me: NodeId,
    tuning: Tuning,
    view: Option<Arc<View>>,
    sweep: Sweep,

    segment: SegmentId,
    segment_bytes: usize,
    /// What the open batch has, besides rows.
    batch_bytes: usize,
    last_commit: Option<Link>,
    /// Where a replay of the last commit begins, and where the lap began.
    base: SegmentId,
    lap_start: SegmentId,
    /// The commits at which the base has moved, and that the mark has yet to pass.
    new_bases: VecDeque<(Point, SegmentId)>,
    queue: VecDeque<(Io, usize)>,
    queued_bytes: usize,

    /// The restore points of the newest view that has any.
    appended: Option<Span>,
    /// How far the log had got when the sync that is under way began, and when the last one that has ended did.
    syncing: Option<Extent>,
    synced: Option<Extent>,
    sync_began_at: Duration,

    awaited: Point,
    spans: Spans,
    mark: Point,
    news: Vec<(NodeId, News)>,
}

/// What a sync makes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Extent {
    view: ViewId,
    restore_points: Option<Span>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            segment_bytes: 1 << 30,
            least_lap_bytes: 64 << 20,
            backlog_bytes: 256 << 20,
            catch_up_bytes: 64 << 20,
            sync_interval: Duration::from_secs(5),
        }
    }
}

/// What the engine says.
impl Writer {
    /// A log whose first segment is `first`, which must be above all in its folder. A node that has replayed goes on from its `origin`.
    pub fn new(me: NodeId, tuning: Tuning, first: SegmentId, origin: Option<&Origin>) -> Self {
        let (mut sweep, last_commit) = (Sweep::default(), origin.map(Origin::link));
        sweep.logged = origin.map(|origin| origin.columns.clone()).unwrap_or_default();
        assert!(last_commit.is_none_or(|link| link.segment < first), "a segment's number is used again");
        let base = origin.map_or(first, Origin::base);
        Self {
            me,
            tuning,
            view: None,
            sweep,
            segment: first,
            segment_bytes: 0,
            batch_bytes: 0,
            last_commit,
            base,
            lap_start: first,
            new_bases: VecDeque::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            appended: None,
            syncing: None,
            synced: None,
            sync_began_at: Duration::ZERO,
            awaited: Point::default(),
            spans: Spans::default(),
            mark: Point::default(),
            news: Vec::new(),
        }
    }

    /// A view begins, after the commit that it starts from.
    pub fn enter_view(&mut self, view: &Arc<View>, shards: usize) {
        assert!(self.last_commit.is_none_or(|last| last.point.view < view.id), "views come in order");
        self.sweep.enter_view(view, self.me, shards);
        self.spans.forget_before(view);
        match self.view.replace(view.clone()) {
            Some(_) => _ = self.append(Record::View(view.clone())),
            None => self.begin_segment(),
        }
        self.batch_bytes = 0;
    }

    /// Deltas of the epoch that is being staged, whether this node has made them or received them.
    pub fn handle_deltas(&mut self, page: PageNumber, deltas: Message) {
        assert!(deltas.is_deltas(), "a repair is not logged");
        self.batch_bytes += self.append(Record::Deltas(page, deltas));
    }

    /// The rows to sweep next in a shard that is about to be staged.
    pub fn poll_sweep(&self, shard: usize) -> Option<Request> {
        self.sweep.poll(shard)
    }

    /// The answer to that.
    pub fn handle_swept(&mut self, shard: usize, swept: Swept) {
        let bytes = if let Swept::Rows(rows, _) = &swept { rows.content.0.len().max(1) } else { 0 };
        self.sweep.handle_swept(shard, &swept, bytes);
        if let Swept::Rows(rows, _) = swept {
            self.append(Record::Rows(rows));
        }
    }

    /// An epoch has committed, and has left this node so much of the guest besides memory.
    pub fn handle_commit(&mut self, epoch: Epoch, state: impl IntoIterator<Item = Vec<u8>>) {
        let point = Point { view: self.view().id, epoch };
        let is_next = self.last_commit.is_none_or(|last| last.point.epoch.next() == epoch);
        assert!(is_next, "the log has missed a commit before epoch {epoch}");
        let state_bytes: usize = state.into_iter().map(|part| self.append(Record::State(part))).sum();
        let other_bytes = std::mem::take(&mut self.batch_bytes) + state_bytes;
        let has_lapped = self.sweep.handle_commit(other_bytes, &self.tuning);
        if has_lapped {
            self.base = self.lap_start;
            self.new_bases.push_back((point, self.base));
        }

        let span = self.appended.filter(|span| span.last.view == point.view);
        let base = self.sweep.has_slabs().then_some(self.base);
        assert!(base.is_some() || span.is_none(), "a log has lost a slab within a view");
        if base.is_some() {
            self.appended = Some(Span { first: span.map_or(epoch, |span| span.first), last: point });
        }
        self.append(Record::Commit(Commit {
            point,
            base,
            columns: self.sweep.logged.clone(),
            mark: self.mark,
        }));
        self.last_commit = Some(Link { segment: self.segment, point });

        if has_lapped || self.segment_bytes >= self.tuning.segment_bytes {
            self.segment = self.segment.next();
            self.begin_segment();
        }
        if has_lapped {
            self.lap_start = self.segment;
        }
    }

    /// On the node with the devices: output waits for an epoch that has just been cut.
    pub fn handle_output(&mut self, epoch: Epoch) {
        self.tell_all(News::Awaited(Point { view: self.view().id, epoch }));
    }

    /// Takes a member's news.
    pub fn handle_news(&mut self, from: NodeId, news: News) {
        match news {
            News::Awaited(point) => self.awaited = self.awaited.max(point),
            News::Synced(span) => {
                self.spans.insert(from, span);
                let view = self.view.as_ref().filter(|view| view.devices == self.me);
                if let Some(mark) = view.and_then(|view| self.spans.common(view)).filter(|&it| it > self.mark)
                {
                    self.tell_all(News::Durable(mark));
                }
            }
            News::Durable(mark) => {
                self.mark = self.mark.max(mark);
                self.free_for(self.mark);
            }
        }
    }

    /// What there is to tell other members.
    pub fn take_news(&mut self) -> Vec<(NodeId, News)> {
        std::mem::take(&mut self.news)
    }

    /// The durable mark, as far as this node knows.
    pub fn mark(&self) -> Point {
        self.mark
    }

    /// Whether the log has every column of its view. Until then the view is not whole, so what stands in for them is kept up to date.
    pub fn is_whole(&self) -> bool {
        self.sweep.is_whole()
    }

    /// Whether the next commit must wait for the disk.
    pub fn is_behind(&self) -> bool {
        self.queued_bytes > self.tuning.backlog_bytes || !self.has_synced_view() && !planted("unnamed-folder")
    }

    /// Whether every restore point so far would survive a loss of power.
    pub fn is_synced(&self) -> bool {
        self.view.is_none() || self.synced == Some(self.extent())
    }
}

/// What the disk does.
impl Writer {
    /// The next thing to do. Call it again by [`Tuning::sync_interval`] at the latest.
    pub fn poll_io(&mut self, now: Duration) -> Option<Io> {
        let is_held = self.view.as_ref()?.is_held();
        let is_awaited = !self.has_synced_view() || self.last_synced() < self.awaited;
        let is_due = is_held || is_awaited || now >= self.sync_began_at + self.tuning.sync_interval;
        if is_due && self.syncing.is_none() && !self.is_synced() {
            (self.syncing, self.sync_began_at) = (Some(self.extent()), now);
            self.queue.push_back((Io::Sync, 0));
        }
        let (io, bytes) = self.queue.pop_front()?;
        self.queued_bytes -= bytes;
        Some(io)
    }

    /// The last [`Io::Sync`] has succeeded.
    pub fn handle_synced(&mut self) {
        let extent = self.syncing.take().expect("a sync is under way");
        let extent = if planted("sync-covers-later-writes") { self.extent() } else { extent };
        self.synced = Some(extent);
        if let Some(span) = extent.restore_points.filter(|span| span.last.view == self.view().id) {
            self.tell(self.view().devices, News::Synced(span));
        }
        if planted("early-free") {
            self.free_for(self.last_synced());
        }
    }
}

impl Writer {
    fn view(&self) -> &Arc<View> {
        self.view.as_ref().expect("the node is in a view")
    }

    fn extent(&self) -> Extent {
        Extent { view: self.view().id, restore_points: self.appended }
    }

    fn has_synced_view(&self) -> bool {
        self.synced.map(|synced| synced.view) == self.view.as_ref().map(|view| view.id)
    }

    fn last_synced(&self) -> Point {
        self.synced.and_then(|synced| synced.restore_points).map(|span| span.last).unwrap_or_default()
    }

    fn begin_segment(&mut self) {
        let (segment, node, view, follows) = (self.segment, self.me, self.view().clone(), self.last_commit);
        self.segment_bytes = 0;
        self.append(Record::Header(Header { segment, node, view, follows }));
    }

    fn append(&mut self, record: Record) -> usize {
        let bytes = record.bytes();
        self.segment_bytes += bytes;
        self.queued_bytes += bytes;
        self.queue.push_back((Io::Append(record), bytes));
        bytes
    }

    fn free_for(&mut self, mark: Point) {
        let passed = std::iter::from_fn(|| self.new_bases.pop_front_if(|(point, _)| *point <= mark));
        if let Some((_, base)) = passed.last() {
            self.queue.push_back((Io::FreeBefore(base), 0));
        }
    }

    fn tell_all(&mut self, news: News) {
        self.view().clone().members.iter().for_each(|member| self.tell(member.id, news));
    }

    fn tell(&mut self, to: NodeId, news: News) {
        if to == self.me { self.handle_news(to, news) } else { self.news.push((to, news)) }
    }
}
