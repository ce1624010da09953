//! The logs of a stripe with long columns, which the simulator's guests are too small for, against a copy of RAM at each commit.
//! Also logs that have been damaged or put back, which no power cut does.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_memory::{Frame, PageBytes, Pool};
use spanvm_protection::redo::{
    Encoder, FORMAT, Header, Io, News, Point, Record, Recovery, Replay, ReplayError, SegmentId, Survey,
    Tuning, Unrecoverable, Writer,
};
use spanvm_protection::{Action, HomeStore, Shard};
use spanvm_units::{
    Epoch, LINE_BYTES, Member, NodeId, PAGE_BYTES, PageNumber, Shape, SlabId, Stripe, StripeId, View,
};

const SLABS: u32 = 3;
const SLAB_PAGES: u32 = 64;
const SHARDS: u32 = 2;
const HOLDER: usize = SLABS as usize;
const COLUMN_BYTES: usize = SLAB_PAGES as usize * PAGE_BYTES;

type Folder = BTreeMap<SegmentId, Vec<u8>>;

struct Node {
    stores: Vec<HomeStore>,
    writer: Writer,
    encoder: Encoder,
    folder: Folder,
}

struct Cluster {
    rng: ChaCha8Rng,
    view: Arc<View>,
    nodes: Vec<Node>,
    committed: Epoch,
    ram: Vec<PageBytes>,
    ram_at_commit: Vec<PageBytes>,
}

fn id(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

fn pool() -> Arc<Pool> {
    Arc::new(Pool::new(1024, None).unwrap())
}

fn survey(folder: &Folder) -> Survey {
    let mut survey = Survey::default();
    folder.iter().for_each(|(&segment, bytes)| survey.add_segment(segment, &bytes[..]).unwrap());
    survey
}

fn recover(folders: &[Folder], shown: Point) -> Result<Recovery, Unrecoverable> {
    Recovery::choose(&Vec::from_iter(folders.iter().map(survey)), shown)
}

impl Cluster {
    fn new(seed: u64) -> Self {
        let shape = Shape { slab_pages: SLAB_PAGES, ..Shape::new(1, SLABS * SLAB_PAGES, 4, true) };
        let member = |index| Member {
            id: id(index),
            address: ([127, 0, 0, 1], 0).into(),
            pid: 0,
            budget_pages: 1024,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let mut view = spanvm_membership::first_view(shape, (0..=HOLDER).map(member).collect()).unwrap();
        let slabs = (0..SLABS).map(SlabId).collect();
        view.homes = (0..HOLDER).map(id).collect();
        view.stripes = vec![Stripe {
            gaps: 0,
            id: StripeId(0),
            slabs,
            holder: id(HOLDER),
            second_holder: None,
            seeded: true,
        }];
        let view = Arc::new(view);
        let tuning = Tuning {
            segment_bytes: 64 << 10,
            least_lap_bytes: 0,
            sync_interval: Duration::ZERO,
            ..Tuning::default()
        };
        let node = |index| {
            let store = |number| {
                let mut store = HomeStore::new(id(index), shape, Shard { number, count: SHARDS }, pool());
                store.enter_view(&view, &mut Vec::new());
                store.log_changes();
                store
            };
            let mut writer = Writer::new(id(index), tuning, SegmentId(0), None);
            writer.enter_view(&view, SHARDS as usize);
            Node {
                stores: (0..SHARDS).map(store).collect(),
                writer,
                encoder: Encoder::default(),
                folder: Folder::new(),
            }
        };
        let (nodes, ram) =
            ((0..=HOLDER).map(node).collect(), vec![[0; PAGE_BYTES]; shape.ram_pages as usize]);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { rng, view, nodes, committed: Epoch(0), ram_at_commit: ram.clone(), ram }
    }

    fn after(epochs: usize) -> Self {
        let mut cluster = Self::new(0);
        (0..epochs).for_each(|_| cluster.run_epoch());
        cluster
    }

    fn write(&mut self, epoch: Epoch) {
        let page = PageNumber(self.rng.random_range(0..SLABS * SLAB_PAGES));
        let (offset, way) = (self.rng.random_range(0..4) * LINE_BYTES, self.rng.random_range(0..3));
        let content = &mut self.ram[page.index()];
        match self.rng.random_range(0..4) {
            0 if way > 0 => content.fill(0),
            1 | 2 if way > 0 => self.rng.fill(&mut content[..]),
            _ => self.rng.fill(&mut content[offset..][..11]),
        }
        let store = &mut self.nodes[(page.0 / SLAB_PAGES) as usize].stores[Shard::number_of(page, SHARDS)];
        match way {
            0 => store.take_back_line(page.line_at(offset), epoch, content[offset..].first_chunk().unwrap()),
            1 => store.take_back(page, epoch, content),
            _ => store.frame_to_write(page, epoch).write(0, content),
        }
        store.shed_if_blank(page);
    }

    /// The next epoch has written already when this one is swept and staged.
    fn run_epoch(&mut self) {
        let epoch = self.committed.next();
        (0..self.rng.random_range(0..30)).for_each(|_| self.write(epoch));
        self.ram_at_commit = self.ram.clone();
        (0..self.rng.random_range(0..10)).for_each(|_| self.write(epoch.next()));
        for index in 0..=HOLDER {
            (0..SHARDS as usize).for_each(|shard| self.stage(index, shard));
        }
        for node in &mut self.nodes {
            node.stores.iter_mut().for_each(HomeStore::commit);
            node.writer.handle_commit(epoch, [epoch.0.to_le_bytes().into()]);
        }
        self.committed = epoch;
        // The second round takes the mark round, and frees what it has passed.
        (0..2).for_each(|_| (0..=HOLDER).for_each(|index| self.drive(index)));
    }

    fn stage(&mut self, index: usize, shard: usize) {
        let (Node { stores, writer, .. }, mut actions) = (&mut self.nodes[index], Vec::new());
        while let Some(request) = writer.poll_sweep(shard) {
            writer.handle_swept(shard, stores[shard].sweep(request));
        }
        stores[shard].stage(&mut actions);
        for action in actions {
            let Action::Send(to, page, deltas) = action else { panic!("nothing is lost") };
            let node = &mut self.nodes[to.0 as usize - 1];
            node.writer.handle_deltas(page, deltas.clone());
            if to != id(index) {
                node.stores[shard].handle_message(page, deltas, &mut Vec::new()).unwrap();
            }
        }
    }

    fn drive(&mut self, index: usize) {
        let Node { writer, encoder, folder, .. } = &mut self.nodes[index];
        while let Some(io) = writer.poll_io(Duration::ZERO) {
            match io {
                Io::Append(record) => {
                    if let Record::Header(header) = &record {
                        *encoder = Encoder::default();
                        folder.insert(header.segment, Vec::new());
                    }
                    encoder.encode(&record, folder.values_mut().next_back().unwrap());
                }
                Io::Sync => writer.handle_synced(),
            }
        }
        folder.retain(|&segment, _| segment >= writer.first_needed());
        self.pass_news(index);
    }

    fn pass_news(&mut self, from: usize) {
        for (to, news) in self.nodes[from].writer.take_news() {
            self.nodes[to.0 as usize - 1].writer.handle_news(id(from), news);
            self.pass_news(to.0 as usize - 1);
        }
    }

    fn folders(&self) -> Vec<Folder> {
        self.nodes.iter().map(|node| node.folder.clone()).collect()
    }

    fn last_commit(&self) -> Point {
        Point { view: self.view.id, epoch: self.committed }
    }

    fn check_replays(&self) {
        let folders = self.folders();
        let Recovery { point, held, origins, lost, .. } = recover(&folders, Point::default()).unwrap();
        assert_eq!((point, lost, origins.len()), (self.last_commit(), None, HOLDER + 1));
        for (index, origin) in origins {
            let mut replay = Replay::new(id(index), origin, SHARDS, &pool());
            replay.use_threads(2);
            while let Some(link) = replay.next_segment() {
                replay.handle_segment(&folders[index][&link.segment][..]).unwrap();
            }
            let replayed = replay.finish(&held);
            assert_eq!(replayed.state, [point.epoch.0.to_le_bytes()]);
            for offset in 0..SLAB_PAGES {
                let page_of = |slab: usize| PageNumber(slab as u32 * SLAB_PAGES + offset);
                let store = &replayed.stores[Shard::number_of(page_of(0), SHARDS)];
                let (frame, slabs) = match index {
                    HOLDER => (store.parity_frame(StripeId(0), page_of(0)), 0..HOLDER),
                    _ => (store.frame(page_of(index)), index..index + 1),
                };
                let terms = Vec::from_iter(slabs.map(|slab| &self.ram_at_commit[page_of(slab).index()]));
                let sum: PageBytes =
                    std::array::from_fn(|at| terms.iter().fold(0, |sum, term| sum ^ term[at]));
                assert!(
                    frame.map_or([0; PAGE_BYTES], Frame::to_bytes) == sum,
                    "row {offset} of node {index}"
                );
            }
        }
    }
}

#[test]
fn replay_equals_ram_at_every_commit_of_many_laps() {
    for seed in 0..3 {
        let mut cluster = Cluster::new(seed);
        for _ in 0..200 {
            cluster.run_epoch();
            cluster.check_replays();
        }
        let firsts = Vec::from_iter(cluster.nodes.iter().map(|node| node.folder.keys().next().unwrap().0));
        assert!(firsts.iter().all(|&first| first > 20), "too few laps have been freed: {firsts:?}");
    }
}

#[test]
fn batches_that_are_large_enough_for_threads_are_replayed_alike() {
    let mut cluster = Cluster::new(0);
    for _ in 0..20 {
        (0..1000).for_each(|_| cluster.write(cluster.committed.next()));
        cluster.run_epoch();
        cluster.check_replays();
    }
}

#[test]
fn log_stays_within_seven_times_its_columns() {
    let (mut cluster, mut most_bytes) = (Cluster::new(0), 0);
    for _ in 0..1000 {
        cluster.run_epoch();
        let sizes = cluster.nodes.iter().map(|node| node.folder.values().map(Vec::len).sum());
        most_bytes = sizes.fold(most_bytes, usize::max);
    }
    assert!((3 * COLUMN_BYTES..7 * COLUMN_BYTES).contains(&most_bytes), "{most_bytes}");
}

#[test]
fn log_that_is_damaged_before_the_mark_counts_as_missing() {
    let cluster = Cluster::after(60);
    for index in 0..=HOLDER {
        let mut folders = cluster.folders();
        let first = folders[index].values_mut().next().unwrap();
        let middle = first.len() / 2;
        first[middle] ^= 1;
        let recovery = recover(&folders, Point::default()).unwrap();
        assert_eq!((recovery.point, recovery.lost), (cluster.last_commit(), Some(id(index))));
    }
}

#[test]
fn folder_that_was_put_back_counts_as_missing_and_two_are_refused() {
    let (old, cluster) = (Cluster::after(20).folders(), Cluster::after(30));
    let mut folders = cluster.folders();
    folders[1] = old[1].clone();
    let recovery = recover(&folders, Point::default()).unwrap();
    assert_eq!((recovery.point, recovery.lost), (cluster.last_commit(), Some(id(1))));
    folders[2] = old[2].clone();
    assert_eq!(recover(&folders, Point::default()), Err(Unrecoverable::Missing(vec![id(1), id(2)])));
}

#[test]
fn logs_that_are_all_older_than_the_output_are_refused() {
    let (old, shown) = (Cluster::after(20).folders(), Cluster::after(21).last_commit());
    assert_eq!(recover(&old, shown), Err(Unrecoverable::Stale(shown)));
    assert_eq!(recover(&Cluster::after(0).folders(), Point::default()), Err(Unrecoverable::NoCommit));
}

#[test]
fn mark_does_without_a_log_only_once_every_other_has_spared_it() {
    let mut cluster = Cluster::after(20);
    let (before, writer) = (cluster.last_commit(), &mut cluster.nodes[1].writer);
    writer.handle_failure();
    let mut news = writer.take_news();
    let (unaware, delayed) = news.pop().unwrap();
    news.into_iter().for_each(|(to, news)| cluster.nodes[to.0 as usize - 1].writer.handle_news(id(1), news));
    (0..3).for_each(|_| cluster.run_epoch());
    assert!(cluster.nodes.iter().all(|node| node.writer.mark() == before));

    cluster.nodes[unaware.0 as usize - 1].writer.handle_news(id(1), delayed);
    cluster.run_epoch();
    assert!(cluster.nodes.iter().all(|node| node.writer.mark() == cluster.last_commit()));
    let recovery = recover(&cluster.folders(), Point::default()).unwrap();
    assert_eq!((recovery.point, recovery.lost), (cluster.last_commit(), Some(id(1))));
    assert!(cluster.nodes[1].folder.is_empty(), "the dropped log keeps its room");

    cluster.nodes[1].writer.handle_mended();
    (0..5).for_each(|_| cluster.run_epoch());
    assert!(cluster.nodes.iter().all(|node| node.writer.durability().late.is_empty()));
    cluster.check_replays();
}

/// The log of the node with the devices, at its first commit, beside a late one.
fn log_that_may_lapse() -> (Writer, Point, Vec<NodeId>) {
    let view = Cluster::new(0).view;
    let others = Vec::from_iter((0..=HOLDER).map(id).filter(|&node| node != view.devices));
    let tuning = Tuning { may_lapse: true, ..Tuning::default() };
    let mut writer = Writer::new(view.devices, tuning, SegmentId(0), None);
    writer.enter_view(&view, SHARDS as usize);
    writer.handle_news(others[0], News::Late(1));
    writer.handle_commit(Epoch(1), []);
    (writer, Point { view: view.id, epoch: Epoch(1) }, others)
}

#[test]
fn logs_lapse_on_time_although_no_further_commit_comes() {
    let (mut writer, commit, _) = log_that_may_lapse();
    writer.handle_time(Duration::from_millis(900));
    assert_eq!(writer.mark(), Point::default());
    writer.handle_time(Duration::from_millis(1000));
    assert_eq!((writer.mark(), writer.durability().has_lapsed), (commit, true));
}

#[test]
fn lapse_is_on_record_only_once_two_members_have_noted_it() {
    let (mut writer, commit, others) = log_that_may_lapse();
    writer.handle_time(Duration::from_secs(1));
    for node in [others[1], others[1], NodeId(99)] {
        writer.handle_news(node, News::Noted(commit));
        assert_eq!(writer.floor(), Point::default());
    }
    writer.handle_news(others[2], News::Noted(commit));
    assert_eq!(writer.floor(), commit);
}

#[test]
fn folders_may_be_moved_and_copied() {
    let (cluster, mut folders) = (Cluster::after(20), Cluster::after(20).folders());
    folders.push(folders[1].clone());
    folders.reverse();
    let recovery = recover(&folders, Point::default()).unwrap();
    assert_eq!(
        (recovery.point, recovery.lost, recovery.origins.len()),
        (cluster.last_commit(), None, HOLDER + 1)
    );
}

#[test]
fn disk_that_cannot_be_read_is_not_taken_for_a_torn_tail() {
    struct Failing;
    impl Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("the disk has failed"))
        }
    }
    let folders = Cluster::after(20).folders();
    let (&segment, bytes) = folders[0].first_key_value().unwrap();
    assert!(Survey::default().add_segment(segment, bytes[..bytes.len() / 2].chain(Failing)).is_err());
}

#[test]
fn segment_of_a_later_format_is_refused_and_not_taken_for_a_torn_one() {
    let cluster = Cluster::after(1);
    let (segment, node, view) = (SegmentId(0), id(0), cluster.view);
    let header = Header { format: FORMAT + 1, segment, node, view, may_lapse: false, follows: None };
    let mut bytes = Vec::new();
    Encoder::default().encode(&Record::Header(header), &mut bytes);
    let error = Survey::default().add_segment(segment, &bytes[..]).unwrap_err();
    assert!(error.to_string().contains("another release"), "{error}");
}

#[test]
fn survey_from_the_newest_segment_reads_little_and_finds_the_same() {
    let cluster = Cluster::after(100);
    let (folder, mut skimmed, mut read_bytes) = (&cluster.nodes[0].folder, Survey::default(), 0);
    for (&segment, bytes) in folder.iter().rev() {
        let mut rest = &bytes[..];
        skimmed.add_segment(segment, &mut rest).unwrap();
        read_bytes += bytes.len() - rest.len();
    }
    assert!(read_bytes < folder.values().map(Vec::len).sum::<usize>() / 3);
    assert_eq!(
        skimmed.origin(cluster.last_commit()),
        Some(survey(folder).origin(cluster.last_commit()).unwrap())
    );
}

#[test]
fn segment_that_changes_after_its_survey_fails_the_replay() {
    let folders = Cluster::after(20).folders();
    let (_, origin) = recover(&folders, Point::default()).unwrap().origins.remove(0);
    let mut replay = Replay::new(id(0), origin, SHARDS, &pool());
    let bytes = &folders[0][&replay.next_segment().unwrap().segment];
    assert!(matches!(replay.handle_segment(&bytes[..bytes.len() - 1]), Err(ReplayError::CutShort(_))));
}
