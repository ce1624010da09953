//! One node's log, as things for its disk to do.
//!
//! Records are queued as they are, so a worker neither copies nor sums them. The disk is synced when output waits, when the guest
//! is held, and now and then. Only a view's first commit waits for a sync, so that every member's folder names the member and the
//! view. Else a recovery could take a folder for missing, or use the view's number again.
//!
//! A log whose disk has failed, or is [late](super::lateness) for long, is *dropped*: nothing is ever added to it or synced again.
//! When the disk works, a new log begins after a commit, and sweeps all of its columns.
//!
//! A segment is freed only once the durable mark has no use for it, since a recovery may go back as far as that mark.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spanvm_planted::planted;
use spanvm_units::{Code, Epoch, NodeId, PageNumber, View, ViewId};

use super::lateness::Lateness;
use super::marks::{Floor, News, Span, Spans};
use super::record::Lap;
use super::sweep::{Request, Sweep, Swept, most_log_bytes_of};
use super::{Commit, FORMAT, Header, Link, Origin, Point, Record, SegmentId};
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
    /// Whether the logs lapse where output would wait for bad disks. All members must agree.
    pub may_lapse: bool,
}

/// Something for the disk to do, after all that came before. After a failure, call [`Writer::handle_failure`].
#[derive(Debug)]
pub enum Io {
    /// Append a record. A [`Record::Header`] begins a new segment.
    Append(Record),
    /// Make the log's segments and their names durable, and then call [`Writer::handle_synced`].
    Sync,
}

/// Whether a log can stand for its node's share of a held view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has synced the commit.
    Saved,
    /// Its disk is bad, and all other members have synced the commit on the terms that this folder may be missing.
    Spared,
    /// A sync has yet to decide that.
    Undecided,
    /// It cannot. That may be different after more commits.
    Lacking,
}

/// How the members' logs are, as far as one of them knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Durability {
    /// The last commit that would survive a loss of power on every node.
    pub mark: Point,
    /// The members whose disks are full, failing or hung. With two, output waits or the logs lapse.
    pub late: Vec<NodeId>,
    /// Whether the mark is only a commit, which would not survive that.
    pub has_lapsed: bool,
    /// The most that any member's log takes of its folder, in this view.
    pub most_bytes: u64,
}

/// One node's log, in one life.
#[derive(Debug)]
pub struct Writer {
    me: NodeId,
    tuning: Tuning,
    view: Option<Arc<View>>,
    committed: Epoch,
    sweep: Sweep,
    condition: Condition,
    lateness: Lateness,

    segment: SegmentId,
    segment_bytes: usize,
    /// What the open batch has, besides rows.
    batch_bytes: usize,
    last_commit: Option<Link>,
    /// Where a replay of the last commit begins, and where the lap began.
    base: SegmentId,
    lap_start: SegmentId,
    /// The commits from which on no segment before another is needed, and that the mark has yet to pass.
    new_bases: VecDeque<(Point, SegmentId)>,
    first_needed: SegmentId,
    /// The segment that the disk is at, or will begin with. A log that is spared may be far behind the mark.
    open: SegmentId,
    most_bytes: u64,
    queue: VecDeque<(Io, usize)>,
    queued_bytes: usize,

    /// The newest restore points.
    appended: Option<Span>,
    /// How far the log had got when the sync that is under way began, and when the last one that has ended did.
    syncing: Option<Extent>,
    synced: Option<Extent>,
    sync_began_at: Duration,

    awaited: Point,
    spans: Spans,
    mark: Point,
    has_lapsed: bool,
    /// The last mark of a lapse that this log has a note of.
    noted: Option<Point>,
    floor: Floor,
    /// The segment with the newest record of a mark, and with the newest that has been synced.
    marked_in: SegmentId,
    witness: SegmentId,
    news: Vec<(NodeId, News)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Kept,
    Dropped,
    /// It has been dropped, and a new one is to begin.
    Mended,
    /// A new one has begun, and has yet to sweep some columns.
    CatchingUp,
}

/// What a sync makes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Extent {
    view: ViewId,
    last_commit: Option<Link>,
    restore_points: Option<Span>,
    noted: Option<Point>,
    marked_in: SegmentId,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            segment_bytes: 128 << 20,
            least_lap_bytes: 64 << 20,
            backlog_bytes: 256 << 20,
            catch_up_bytes: 64 << 20,
            sync_interval: Duration::from_secs(5),
            may_lapse: false,
        }
    }
}

/// What the engine says.
impl Writer {
    /// A log whose first segment is `first`, which must be above all in its folder. A node that has replayed goes on from its `origin`.
    pub fn new(me: NodeId, tuning: Tuning, first: SegmentId, origin: Option<&Origin>) -> Self {
        let (mut sweep, last_commit) = (Sweep::default(), origin.map(Origin::link));
        sweep.logged = origin.map(|origin| origin.columns.clone()).unwrap_or_default();
        let (lap_start, lap) =
            origin.and_then(|origin| origin.lap.clone()).unwrap_or((first, Lap::default()));
        sweep.lap = lap;
        assert!(last_commit.is_none_or(|link| link.segment < first), "a segment's number is used again");
        Self {
            me,
            tuning,
            view: None,
            committed: Epoch(0),
            sweep,
            condition: Condition::Kept,
            lateness: Lateness::default(),
            segment: first,
            segment_bytes: 0,
            batch_bytes: 0,
            last_commit,
            base: origin.map_or(first, Origin::base),
            lap_start,
            new_bases: VecDeque::new(),
            first_needed: SegmentId::default(),
            open: first,
            most_bytes: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            appended: None,
            syncing: None,
            synced: None,
            sync_began_at: Duration::ZERO,
            awaited: Point::default(),
            spans: Spans::default(),
            mark: Point::default(),
            has_lapsed: false,
            noted: None,
            floor: Floor::default(),
            marked_in: SegmentId::default(),
            witness: SegmentId::default(),
            news: Vec::new(),
        }
    }

    /// A view begins, after the commit that it starts from.
    pub fn enter_view(&mut self, view: &Arc<View>, shards: usize) {
        assert!(self.last_commit.is_none_or(|last| last.point.view < view.id), "views come in order");
        self.committed = view.resume.as_ref().map_or(Epoch(0), |resume| resume.epoch);
        self.sweep.enter_view(view, self.me, shards);
        self.spans.forget_before(view);
        self.most_bytes = most_log_bytes_of(view);
        if self.view.replace(view.clone()).is_some() {
            self.append(Record::View(view.clone()));
        } else {
            self.begin_segment();
            self.free_after_next_commit();
        }
        self.batch_bytes = 0;
        if self.lateness.has(self.me) {
            self.tell_all(News::Late(self.lateness.changes_of(self.me)));
        }
    }

    /// Deltas of the epoch that is being staged, whether this node has made them or received them.
    pub fn handle_deltas(&mut self, page: PageNumber, deltas: Message) {
        assert!(deltas.is_deltas(), "a repair is not logged");
        self.batch_bytes += self.append(Record::Deltas(page, deltas));
    }

    /// The rows to sweep next in a shard that is about to be staged.
    pub fn poll_sweep(&self, shard: usize) -> Option<Request> {
        if self.is_dropped() { None } else { self.sweep.poll(shard) }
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
        let is_next = self.last_commit.is_none_or(|last| last.point.epoch.next() == epoch);
        assert!(is_next, "the log has missed a commit before epoch {epoch}");
        self.committed = epoch;
        match self.condition {
            Condition::Kept | Condition::CatchingUp => self.end_batch(state),
            Condition::Dropped => {}
            Condition::Mended => {
                (self.condition, self.batch_bytes) = (Condition::CatchingUp, 0);
                self.sweep.begin_anew();
                self.begin_segment();
            }
        }
        let point = Point { view: self.view().id, epoch };
        if self.tuning.may_lapse && self.view().devices == self.me && self.lapses_at(point) {
            self.tell_all(News::Lapsed(point));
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
                let Some(common) = view.and_then(|view| self.spans.common(view)) else { return };
                self.lateness.handle_settled(common);
                if (common, true) > (self.mark, !self.has_lapsed) {
                    self.tell_all(News::Durable(common));
                }
            }
            News::Durable(mark) | News::Lapsed(mark) => {
                let is_durable = matches!(news, News::Durable(_));
                if (mark, is_durable) > (self.mark, !self.has_lapsed) {
                    (self.mark, self.has_lapsed) = (mark, !is_durable);
                }
                if is_durable || planted("unnoted-lapse") {
                    self.floor.raise(mark);
                } else {
                    self.note_lapse(mark);
                }
                self.free_for(self.mark);
            }
            News::Noted(mark) => self.view.iter().for_each(|view| self.floor.handle_note(from, mark, view)),
            News::Late(changes) => self.lateness.handle_changes(from, changes),
        }
    }

    /// Judges the disk. Call it many times a second.
    pub fn handle_time(&mut self, now: Duration) {
        if self.lateness.handle_time(now) {
            self.set_late(true);
            let is_dispensable = self.tuning.may_lapse || self.lateness.is_alone(self.me, self.view());
            if is_dispensable && self.lateness.is_hopeless(now, self.is_behind()) {
                self.handle_failure();
            }
        }
        // No commit may come to find this, since a second bad disk holds commits until it is dropped in its turn.
        if let Some(owed) = self.lateness.long_owed()
            && owed.view == self.view().id
            && owed > self.mark
            && !planted("never-lapses")
        {
            self.tell_all(News::Lapsed(Point { epoch: self.committed, ..owed }));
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

    /// On the node with the devices: no recovery goes back behind this mark, even if nobody else has noted it.
    pub fn floor(&self) -> Point {
        self.floor.point()
    }

    /// The mark, and who is late.
    pub fn durability(&self) -> Durability {
        let late = self.view.as_ref().map(|view| self.lateness.members(view));
        let Self { mark, has_lapsed, most_bytes, .. } = *self;
        Durability { mark, late: late.unwrap_or_default(), has_lapsed, most_bytes }
    }

    /// Whether the log has every column of its view, or is dropped. Until then the view is not whole, so what stands in for them is
    /// kept up to date.
    pub fn is_whole(&self) -> bool {
        self.is_dropped() || self.sweep.is_whole()
    }

    /// Whether the next commit must wait for the disk.
    pub fn is_behind(&self) -> bool {
        let may_be_missing = |view: &Arc<View>| self.lateness.is_alone(self.me, view);
        let owes_view = !self.has_synced_view() && !self.view.as_ref().is_some_and(may_be_missing);
        !self.is_dropped()
            && (self.queued_bytes > self.tuning.backlog_bytes || owes_view && !planted("unnamed-folder"))
    }

    /// How the log stands in a held view. A new one that is on its way is waited for, so that the snapshot can do without any folder.
    pub fn standing(&self) -> Standing {
        let is_restore_point = self.appended.is_some_and(|span| span.last.epoch == self.committed);
        let is_whole = is_restore_point && self.sweep.is_whole();
        let may_be_spared = matches!(self.condition, Condition::Kept | Condition::Dropped)
            && self.lateness.is_alone(self.me, self.view());
        let is_spared = match may_be_spared {
            true if planted("spared-on-its-own-word") => Some(true),
            true => self.spans.spare(self.me, self.committed, self.view()),
            false => Some(false),
        };
        match is_spared {
            _ if is_whole && self.is_synced() => Standing::Saved,
            Some(true) => Standing::Spared,
            Some(false) if !is_whole => Standing::Lacking,
            _ => Standing::Undecided,
        }
    }
}

/// What the disk does.
impl Writer {
    /// The next thing to do, once the last is done. Call it again by [`Tuning::sync_interval`] at the latest.
    pub fn poll_io(&mut self, now: Duration) -> Option<Io> {
        if self.wants_sync(now >= self.sync_began_at + self.tuning.sync_interval) {
            (self.syncing, self.sync_began_at) = (Some(self.extent()), now);
            self.queue.push_back((Io::Sync, 0));
        }
        self.lateness.handle_step(self.queue.front().map(|_| now));
        let (io, bytes) = self.queue.pop_front()?;
        self.queued_bytes -= bytes;
        if let Io::Append(Record::Header(header)) = &io {
            self.open = header.segment;
        }
        Some(io)
    }

    /// Whether there is such a thing, whatever the time.
    pub fn has_io(&self) -> bool {
        !self.queue.is_empty() || self.wants_sync(false)
    }

    /// The last [`Io::Sync`] has succeeded.
    pub fn handle_synced(&mut self) {
        if self.is_dropped() {
            return;
        }
        let extent = self.syncing.take().expect("a sync is under way");
        let extent = if planted("sync-covers-later-writes") { self.extent() } else { extent };
        self.witness = extent.marked_in;
        let noted_before = self.synced.replace(extent).and_then(|before| before.noted);
        if let Some(mark) = extent.noted.filter(|&mark| Some(mark) > noted_before) {
            self.tell(self.view().devices, News::Noted(mark));
        }
        self.lateness.handle_step(None);
        match extent.restore_points {
            Some(span) if self.view().is_held() => self.tell_all(News::Synced(span)),
            Some(span) if span.last.view == self.view().id => {
                self.tell(self.view().devices, News::Synced(span))
            }
            _ => {}
        }
        if self.condition == Condition::CatchingUp && self.sweep.is_whole() {
            self.condition = Condition::Kept;
        }
        if self.condition == Condition::Kept && self.sweep.has_slabs() {
            self.set_late(false);
        }
        if planted("early-free") {
            self.free_for(extent.restore_points.map(|span| span.last).unwrap_or_default());
        }
    }

    /// Drops the log. Its segments stay for as long as the mark may need them.
    pub fn handle_failure(&mut self) {
        if self.is_dropped() {
            return;
        }
        self.condition = Condition::Dropped;
        (self.queue, self.queued_bytes) = Default::default();
        (self.last_commit, self.appended, self.syncing, self.synced, self.noted) = Default::default();
        (self.segment, self.marked_in) = (self.segment.next(), self.witness);
        (self.base, self.lap_start, self.open) = (self.segment, self.segment, self.segment);
        self.lateness.handle_step(None);
        self.free_after_next_commit();
        self.set_late(true);
        if planted("dropped-log-freed") {
            self.first_needed = self.base;
        }
    }

    /// Whether the log has been dropped, and no new one has begun.
    pub fn is_dropped(&self) -> bool {
        matches!(self.condition, Condition::Dropped | Condition::Mended)
    }

    /// Whether it waits for [`Writer::handle_mended`].
    pub fn awaits_mending(&self) -> bool {
        self.condition == Condition::Dropped
    }

    /// The disk has let go of the dropped log, and can take a new one.
    pub fn handle_mended(&mut self) {
        assert!(self.awaits_mending(), "only a dropped log is mended");
        self.condition = Condition::Mended;
    }

    /// The folder's segments before this one may be removed, at any time. If the logs may lapse, that must be durable oldest first.
    ///
    /// In a lapse even a dropped log keeps its newest mark, which may be all that shows another folder to be stale.
    pub fn first_needed(&self) -> SegmentId {
        let first = self.first_needed.min(self.open);
        if self.has_lapsed { first.min(self.witness) } else { first }
    }
}

impl Writer {
    fn view(&self) -> &Arc<View> {
        self.view.as_ref().expect("the node is in a view")
    }

    fn end_batch(&mut self, state: impl IntoIterator<Item = Vec<u8>>) {
        let point = Point { view: self.view().id, epoch: self.committed };
        let state_bytes: usize = state.into_iter().map(|part| self.append(Record::State(part))).sum();
        let other_bytes = std::mem::take(&mut self.batch_bytes) + state_bytes;
        let has_lapped = self.sweep.handle_commit(other_bytes, &self.tuning);
        if has_lapped {
            self.base = self.lap_start;
            self.new_bases.push_back((point, self.base));
        }

        let has_had_slabs = self.appended.is_some_and(|span| span.last.view == point.view);
        assert!(self.sweep.has_slabs() || !has_had_slabs, "a log has lost a slab within a view");
        let terms = self.terms_of_restore_point();
        if let Some(spared) = terms {
            self.appended = Some(Span::ending_at(point, spared, self.appended));
        }
        self.append(Record::Commit(Commit {
            point,
            base: terms.map(|_| self.base),
            columns: self.sweep.logged.clone(),
            mark: self.mark,
            spared: terms.flatten(),
            lap: (!has_lapped).then(|| (self.lap_start, self.sweep.lap.clone())),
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

    /// Whom this commit spares, if it is a restore point. Beside a late member that cannot be spared it is none: that one's folder may
    /// look missing, and a recovery would then fail at this commit, although the mark is older.
    fn terms_of_restore_point(&self) -> Option<Option<NodeId>> {
        let view = self.view();
        let can_spare = |node: NodeId| {
            let has_copy = view.replicas.iter().any(|replica| replica.seeded && replica.node != node);
            let has_columns =
                self.sweep.can_do_without_a_folder(view, self.me) || planted("spared-in-repair");
            self.lateness.is_alone(node, view) && has_copy && has_columns
        };
        match self.lateness.members(view)[..] {
            _ if !self.sweep.has_slabs() => None,
            [] => Some(None),
            [late] if late == self.me => Some(None),
            [late] if can_spare(late) => Some(Some(late)),
            _ => planted("restore-point-beside-late-log").then_some(None),
        }
    }

    /// Whether output that waited for this commit would wait for a bad disk, or for a repair that the user has chosen not to wait for.
    fn lapses_at(&mut self, point: Point) -> bool {
        let (view, late) = (self.view(), self.lateness.members(self.view()));
        let lacks_rows = view.inheritances.iter().any(|it| it.from.code == Code::Weighted);
        if late.is_empty() && !(lacks_rows && view.shape.tolerance.unprotected_output) {
            self.lateness.handle_settled(point);
            return false;
        }
        let is_hopeless = late != [self.me] && self.terms_of_restore_point().is_none();
        (self.lateness.handle_owed(point) || is_hopeless) && !planted("never-lapses")
    }

    /// The next commit's record would have it too, but may be a second away.
    fn note_lapse(&mut self, mark: Point) {
        if self.view.is_some() && !self.is_dropped() && Some(mark) > self.noted {
            self.append(Record::Lapsed(mark));
            self.noted = Some(mark);
        }
    }

    fn extent(&self) -> Extent {
        let Self { last_commit, appended, noted, marked_in, .. } = *self;
        Extent { view: self.view().id, last_commit, restore_points: appended, noted, marked_in }
    }

    fn is_synced(&self) -> bool {
        self.synced == Some(self.extent())
    }

    fn wants_sync(&self, is_time: bool) -> bool {
        let Some(view) = self.view.as_ref().filter(|_| !self.is_dropped()) else { return false };
        let is_awaited = view.is_held() || !self.has_synced_view() || self.mark < self.awaited;
        let is_troubled = match self.tuning.may_lapse {
            true => self.has_lapsed || !self.lateness.members(view).is_empty(),
            false => self.lateness.has(self.me),
        };
        (is_time || is_awaited || is_troubled) && self.syncing.is_none() && !self.is_synced()
    }

    fn has_synced_view(&self) -> bool {
        self.synced.map(|synced| synced.view) == self.view.as_ref().map(|view| view.id)
    }

    fn begin_segment(&mut self) {
        let (segment, node, view, follows) = (self.segment, self.me, self.view().clone(), self.last_commit);
        self.segment_bytes = 0;
        let may_lapse = self.tuning.may_lapse;
        self.append(Record::Header(Header { format: FORMAT, segment, node, view, may_lapse, follows }));
    }

    fn append(&mut self, record: Record) -> usize {
        if self.is_dropped() {
            return 0;
        }
        if matches!(record, Record::Commit(_) | Record::Lapsed(_)) {
            self.marked_in = self.segment;
        }
        let bytes = record.bytes();
        self.segment_bytes += bytes;
        self.queued_bytes += bytes;
        self.queue.push_back((Io::Append(record), bytes));
        bytes
    }

    /// What lies before the base is of an earlier log, which has no later commit than the last.
    fn free_after_next_commit(&mut self) {
        self.new_bases.push_back((Point { view: self.view().id, epoch: self.committed.next() }, self.base));
    }

    fn free_for(&mut self, mark: Point) {
        while let Some((_, base)) = self.new_bases.pop_front_if(|(point, _)| *point <= mark) {
            self.first_needed = self.first_needed.max(base);
        }
    }

    fn set_late(&mut self, is_late: bool) {
        if self.lateness.has(self.me) != is_late {
            self.tell_all(News::Late(self.lateness.changes_of(self.me) + 1));
        }
    }

    fn tell_all(&mut self, news: News) {
        self.view().clone().members.iter().for_each(|member| self.tell(member.id, news));
    }

    fn tell(&mut self, to: NodeId, news: News) {
        if to == self.me { self.handle_news(to, news) } else { self.news.push((to, news)) }
    }
}
