//! Two homes and their parity, under writes of every density, against plain copies of the pages.

use std::ops::Range;
use std::sync::Arc;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_membership::{Inheritance, Member, Resume, Shape, Stripe, View};
use spanvm_memory::{Frame, PageBytes, Pool};
use spanvm_protection::{Action, Changes, Delta, HomeStore, Message, Piece, Shard, Violation};
use spanvm_units::{
    Epoch, LINE_BYTES, NodeId, PAGE_BYTES, PAGE_LINES, PageNumber, SlabId, StripeId, Tolerance, ViewId,
};

const SHAPE: Shape = Shape {
    vcpus: 1,
    ram_pages: 64,
    slab_pages: 32,
    protect: true,
    interpret: false,
    disk_pages: 0,
    allows_hub: true,
    tolerance: Tolerance::ONE_LOSS,
};
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const HOLDER: usize = 2;

struct Cluster {
    view: View,
    pool: Arc<Pool>,
    home_stores: [HomeStore; 3],
    pages: Vec<PageBytes>,
}

impl Cluster {
    fn new() -> Self {
        let member = |id| Member {
            id,
            address: ([127, 0, 0, 1], 0).into(),
            pid: 0,
            budget_pages: 1024,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let mut view = spanvm_membership::first_view(SHAPE, NODES.map(member).into()).unwrap();
        let slabs = vec![SlabId(0), SlabId(1)];
        view.homes = NODES[..HOLDER].into();
        view.stripes = vec![Stripe {
            gaps: 0,
            id: StripeId(0),
            slabs,
            holder: NODES[HOLDER],
            second_holder: None,
            seeded: true,
        }];
        let pool = Arc::new(Pool::new(1024, None).unwrap());
        let mut home_stores =
            NODES.map(|id| HomeStore::new(id, SHAPE, Shard { number: 0, count: 1 }, pool.clone()));
        home_stores.iter_mut().for_each(|home_store| home_store.enter_view(&view, &mut Vec::new()));
        Self { view, pool, home_stores, pages: vec![[0; PAGE_BYTES]; SHAPE.ram_pages as usize] }
    }

    fn home(&mut self, page: PageNumber) -> &mut HomeStore {
        &mut self.home_stores[self.view.home_of(page).index() - 1]
    }

    fn write(&mut self, page: PageNumber, epoch: u64, in_place: bool, change: impl FnOnce(&mut PageBytes)) {
        change(&mut self.pages[page.index()]);
        let content = self.pages[page.index()];
        match in_place {
            true => self.home(page).frame_to_write(page, Epoch(epoch)).write(0, &content),
            false => self.home(page).take_back(page, Epoch(epoch), &content),
        }
    }

    fn write_at_random(&mut self, epoch: u64, rng: &mut ChaCha8Rng) {
        for _ in 0..rng.random_range(0..150) {
            let (page, in_place) = (PageNumber(rng.random_range(0..SHAPE.ram_pages)), rng.random_ratio(1, 8));
            let (stores, longest) = ((1 << rng.random_range(0..10)) - 1, 1 << rng.random_range(0..8));
            self.write(page, epoch, in_place, |bytes| {
                for _ in 0..stores {
                    let start = rng.random_range(0..PAGE_BYTES);
                    let run = &mut bytes[start..PAGE_BYTES.min(start + rng.random_range(1..=longest))];
                    if rng.random() { rng.fill(run) } else { run.fill(0) }
                }
            });
        }
    }

    /// Stages the oldest open epoch.
    fn stage(&mut self) {
        self.stage_and_seed(1);
    }

    fn stage_and_seed(&mut self, pages: usize) {
        let mut actions = Vec::new();
        self.home_stores[HOLDER].set_read_window(pages, &mut actions);
        self.home_stores[HOLDER].begin_seeding(&mut actions);
        self.deliver(std::mem::take(&mut actions));
        self.home_stores.iter_mut().for_each(|home_store| assert!(home_store.stage(&mut actions).is_whole));
        self.deliver(actions);
    }

    fn deliver(&mut self, mut actions: Vec<Action>) {
        while let Some(action) = actions.pop() {
            if let Action::Send(to, page, message) = action {
                self.home_stores[to.index() - 1].handle_message(page, message, &mut actions).unwrap();
            }
        }
    }

    /// The first home is lost, and the others go back to a commit.
    fn fail_over(&mut self, committed: u64) {
        let from = self.view.stripes.remove(0).parities().next().unwrap();
        let resume = Resume {
            epoch: Epoch(committed),
            vcpu_sources: Vec::new(),
            devices_source: NODES[1],
            is_held: false,
            failovers: 1,
        };
        (self.view.id, self.view.resume, self.view.homes[0]) = (ViewId(2), Some(resume), NODES[HOLDER]);
        self.view.inheritances = vec![Inheritance { slab: SlabId(0), from }];
        let mut actions = Vec::new();
        self.home_stores[1..]
            .iter_mut()
            .for_each(|home_store| home_store.enter_view(&self.view, &mut actions));
        self.deliver(actions);
    }
}

fn assert_pages_are(cluster: &mut Cluster, committed: Vec<[u8; PAGE_BYTES]>, seed: u64) {
    for (page, wanted) in (0..).map(PageNumber).zip(committed) {
        let found = cluster.home(page).frame(page).map_or([0; PAGE_BYTES], Frame::to_bytes);
        assert!(!cluster.home(page).is_lost(page) && found == wanted, "seed {seed}, page {page}");
    }
}

#[test]
fn writes_of_every_density_are_undone_and_rebuilt_as_of_the_last_commit() {
    for (seed, seeded_pages) in (0..200).flat_map(|seed| [(seed, 0), (seed, usize::MAX)]) {
        let (mut rng, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let (last_commit, mut committed) = (rng.random_range(0..5), cluster.pages.clone());
        cluster.write_at_random(1, &mut rng);
        for epoch in 1..=last_commit + 1 {
            let staged = cluster.pages.clone();
            cluster.write_at_random(epoch + 1, &mut rng);
            cluster.stage_and_seed(seeded_pages);
            if epoch <= last_commit {
                cluster.home_stores.iter_mut().for_each(HomeStore::commit);
                committed = staged;
            }
        }
        cluster.fail_over(last_commit);
        assert_pages_are(&mut cluster, committed, seed);
    }
}

#[test]
fn repeated_pages_are_undone_and_rebuilt_among_other_writes() {
    for (seed, seeded_pages) in (0..100).flat_map(|seed| [(seed, 0), (seed, usize::MAX)]) {
        let (mut rng, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let (last_commit, mut committed) = (rng.random_range(0..3), cluster.pages.clone());
        let mut write = |cluster: &mut Cluster, epoch| {
            for _ in 0..rng.random_range(0..40) {
                let page = PageNumber(rng.random_range(0..SHAPE.ram_pages));
                let mask = [0, 0xff00, u64::MAX][rng.random_range(0..3)];
                let line = rng.random::<[u64; 8]>().map(|word| word & mask);
                cluster.pages[page.index()] =
                    std::array::from_fn(|at| line[at / 8 % 8].to_le_bytes()[at % 8]);
                cluster.home(page).take_back_repeated(page, Epoch(epoch), line);
            }
            if rng.random() {
                cluster.write_at_random(epoch, &mut rng);
            }
        };
        write(&mut cluster, 1);
        for epoch in 1..=last_commit + 1 {
            let staged = cluster.pages.clone();
            write(&mut cluster, epoch + 1);
            cluster.stage_and_seed(seeded_pages);
            if epoch <= last_commit {
                cluster.home_stores.iter_mut().for_each(HomeStore::commit);
                committed = staged;
            }
        }
        cluster.fail_over(last_commit);
        assert_pages_are(&mut cluster, committed, seed);
    }
}

#[test]
fn a_page_that_changes_alike_in_all_lines_is_staged_as_one_line() {
    for (stride, is_small) in [(1, true), (16, true), (64, true), (128, false), (24, false)] {
        for in_place in [false, true] {
            let (mut cluster, mut actions) = (Cluster::new(), Vec::new());
            cluster.write(PageNumber(0), 1, in_place, |bytes| {
                bytes.iter_mut().step_by(stride).for_each(|it| *it = 9)
            });
            cluster.home_stores[0].stage(&mut actions);
            let [Action::Send(_, _, message)] = &actions[..] else { panic!("{actions:?}") };
            assert_eq!(postcard::to_stdvec(message).unwrap().len() < 100, is_small, "{stride}");
        }
    }
}

#[test]
fn writes_and_losses_between_the_pieces_of_staging_and_of_a_commit_spoil_nothing() {
    for seed in 0..200 {
        let (mut rng, mut cluster) = (ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let (last_commit, mut committed) = (rng.random_range(0..4), cluster.pages.clone());
        cluster.write_at_random(1, &mut rng);
        for epoch in 1..=last_commit + 1 {
            let staged = cluster.pages.clone();
            for _ in 0..rng.random_range(0..4) {
                let (piece, mut actions) = (Piece::of_bytes(rng.random_range(0..30_000)), Vec::new());
                cluster.home_stores[HOLDER].update_parity(piece);
                cluster.home_stores[rng.random_range(0..HOLDER)].stage_some(piece, &mut actions);
                cluster.deliver(actions);
                cluster.write_at_random(epoch + 1, &mut rng);
            }
            if epoch <= last_commit {
                cluster.stage();
                cluster.home_stores.iter_mut().for_each(HomeStore::commit);
                committed = staged;
            }
        }
        cluster.fail_over(last_commit);
        assert_pages_are(&mut cluster, committed, seed);
    }
}

/// Writes by the line and by the page, in any order that coherence allows them to reach a home while two epochs are open.
struct TwoEpochs {
    cluster: Cluster,
    rng: ChaCha8Rng,
    oldest: u64,
    /// The pages as the oldest epoch leaves them, and as the last commit did.
    staged: Vec<PageBytes>,
    committed: Vec<PageBytes>,
    /// For each page, a bit for each line that the later epoch has had.
    in_later_epoch: Vec<u64>,
}

impl TwoEpochs {
    /// Few, so that their lines meet. Each home has half.
    const PAGES: [u32; 6] = [0, 1, 2, 32, 33, 34];

    fn new(seed: u64, is_seeded: bool) -> Self {
        let mut cluster = Cluster::new();
        cluster.view.stripes[0].seeded = is_seeded;
        cluster.home_stores[HOLDER].hold_seeding(true);
        cluster.home_stores.iter_mut().for_each(|store| store.enter_view(&cluster.view, &mut Vec::new()));
        let (staged, committed) = (cluster.pages.clone(), cluster.pages.clone());
        let (rng, in_later_epoch) = (ChaCha8Rng::seed_from_u64(seed), vec![0; staged.len()]);
        Self { cluster, rng, oldest: 1, staged, committed, in_later_epoch }
    }

    /// The oldest epoch's writes stop when its staging begins.
    fn write_at_random(&mut self, is_staging: bool) {
        let pages_one_in = 1 << self.rng.random_range(2..12);
        for _ in 0..1 << self.rng.random_range(0..11) {
            let page = PageNumber(Self::PAGES[self.rng.random_range(0..Self::PAGES.len())]);
            let line =
                (!self.rng.random_ratio(1, pages_one_in)).then(|| self.rng.random_range(0..PAGE_LINES));
            let lines = line.map_or(u64::MAX, |line| 1 << line);
            let is_later =
                is_staging || self.in_later_epoch[page.index()] & lines != 0 || self.rng.random_ratio(1, 4);
            if !self.cluster.home(page).is_lost(page) {
                self.write(page, line, is_later);
                self.in_later_epoch[page.index()] |= if is_later { lines } else { 0 };
            }
        }
    }

    fn write(&mut self, page: PageNumber, line: Option<usize>, is_later: bool) {
        let (rng, epoch) = (&mut self.rng, self.oldest + u64::from(is_later));
        let span = line.map_or(0..PAGE_BYTES, |line| line * LINE_BYTES..(line + 1) * LINE_BYTES);
        let mut bytes = self.cluster.pages[page.index()];
        match rng.random_range(0..8) {
            0 => bytes[span.clone()].fill(0),
            1 => bytes[span.clone()].copy_from_slice(&self.committed[page.index()][span.clone()]),
            2 | 3 => bytes[rng.random_range(span.clone())] = rng.random(),
            _ => rng.fill(&mut bytes[span.clone()]),
        }
        if line.is_some() {
            self.cluster.pages[page.index()] = bytes;
            let content = bytes[span.clone()].try_into().unwrap();
            self.cluster.home(page).take_back_line(page.line_at(span.start), Epoch(epoch), &content);
        } else {
            self.cluster.write(page, epoch, rng.random(), |old| *old = bytes);
            self.cluster.home(page).shed_if_blank(page);
        }
        if !is_later {
            self.staged[page.index()][span.clone()].copy_from_slice(&bytes[span]);
        }
    }

    fn begin_staging(&mut self) {
        self.write_at_random(false);
        for _ in 0..self.rng.random_range(0..3) {
            let (piece, mut actions) = (Piece::of_bytes(self.rng.random_range(0..6000)), Vec::new());
            self.cluster.home_stores[self.rng.random_range(1..=HOLDER)].stage_some(piece, &mut actions);
            self.cluster.deliver(actions);
            self.write_at_random(true);
        }
    }

    /// Runs an epoch to its commit on the nodes that are `alive`, and perhaps seeds a new stripe meanwhile.
    fn commit(&mut self, alive: Range<usize>, seeding_chance: f64) {
        self.begin_staging();
        let mut actions = Vec::new();
        self.cluster.home_stores[alive.clone()].iter_mut().for_each(|store| _ = store.stage(&mut actions));
        if self.rng.random_bool(seeding_chance) {
            self.cluster.home_stores[HOLDER].begin_seeding(&mut actions);
        }
        self.cluster.deliver(actions);
        self.write_at_random(true);
        self.cluster.home_stores[alive].iter_mut().for_each(HomeStore::commit);
        self.committed = std::mem::replace(&mut self.staged, self.cluster.pages.clone());
        self.in_later_epoch.fill(0);
        self.oldest += 1;
    }

    fn fail_over(&mut self) {
        self.begin_staging();
        self.cluster.fail_over(self.oldest - 1);
        (self.cluster.pages, self.staged) = (self.committed.clone(), self.committed.clone());
        self.in_later_epoch.fill(0);
    }
}

#[test]
fn lines_of_two_open_epochs_are_undone_and_rebuilt_beside_whole_pages() {
    for (seed, is_seeded) in (0..300).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut run = TwoEpochs::new(seed, is_seeded);
        (0..seed % 4).for_each(|_| run.commit(0..3, 0.5));
        if !is_seeded {
            run.commit(0..3, 1.0);
        }
        run.fail_over();
        assert_pages_are(&mut run.cluster, run.committed, seed);
    }
}

#[test]
fn lines_that_are_written_during_a_rebuild_spoil_no_lost_page() {
    for seed in 0..300 {
        let (mut run, mut actions) = (TwoEpochs::new(seed, true), Vec::new());
        (0..2).for_each(|_| run.commit(0..3, 0.0));
        run.cluster.home_stores[HOLDER].hold_background_rebuild();
        run.fail_over();
        (0..seed % 3).for_each(|_| run.commit(1..3, 0.0));
        run.write_at_random(false);
        run.cluster.home_stores[HOLDER].resume_background_rebuild(&mut actions);
        run.cluster.deliver(actions);
        let latest = run.cluster.pages.clone();
        assert_pages_are(&mut run.cluster, latest, seed);
    }
}

#[test]
fn scattered_store_takes_one_cell_of_undo_and_a_commit_frees_it() {
    let mut cluster = Cluster::new();
    let pages = || (0..SHAPE.slab_pages).map(PageNumber);
    pages().for_each(|page| cluster.write(page, 1, false, |bytes| bytes[808..816].fill(7)));
    assert_eq!(cluster.home_stores[0].undo_bytes(Epoch(1)), 64 * pages().count());
    cluster.stage();
    assert_eq!(cluster.pool.usage().ram_pages, pages().count() + 2);
    cluster.home_stores.iter_mut().for_each(HomeStore::commit);
    assert!(!cluster.home_stores[HOLDER].update_parity(Piece::WHOLE));
    assert_eq!(cluster.pool.usage().ram_pages, 2 * pages().count());
}

#[test]
fn page_that_comes_back_again_and_again_takes_no_more_undo() {
    let mut cluster = Cluster::new();
    for count in 0..10_000u64 {
        cluster.write(PageNumber(3), 1, false, |bytes| bytes[..8].copy_from_slice(&count.to_le_bytes()));
    }
    assert_eq!(cluster.home_stores[0].undo_bytes(Epoch(1)), 64);
}

#[test]
fn page_that_changes_wholly_takes_one_page_of_undo() {
    let mut cluster = Cluster::new();
    (1..10).for_each(|byte| cluster.write(PageNumber(3), 1, false, |bytes| bytes.fill(byte)));
    assert_eq!(cluster.home_stores[0].undo_bytes(Epoch(1)), PAGE_BYTES);
}

#[test]
fn page_that_is_cleared_after_a_cut_is_still_seeded_as_the_cut_found_it() {
    let (mut cluster, page) = (Cluster::new(), PageNumber(3));
    cluster.view.stripes[0].seeded = false;
    cluster.home_stores[HOLDER].hold_seeding(true);
    cluster
        .home_stores
        .iter_mut()
        .for_each(|home_store| home_store.enter_view(&cluster.view, &mut Vec::new()));
    cluster.write(page, 1, false, |bytes| bytes[9] = 1);
    cluster.write(page, 2, true, |bytes| bytes.fill(0));
    cluster.home(page).shed_if_blank(page);
    let mut actions = Vec::new();
    cluster.home_stores.iter_mut().for_each(|store| _ = store.stage(&mut actions));
    cluster.deliver(actions);
    cluster.home_stores.iter_mut().for_each(HomeStore::commit);
    cluster.stage_and_seed(usize::MAX);
    cluster.home_stores.iter_mut().for_each(HomeStore::commit);
    cluster.fail_over(2);
    assert!(cluster.home(page).frame(page).is_none_or(Frame::is_blank));
}

#[test]
fn mangled_deltas_from_a_peer_are_refused_or_harmless() {
    let (mut rng, mut cluster) = (ChaCha8Rng::seed_from_u64(1), Cluster::new());
    cluster.write(PageNumber(0), 1, false, |bytes| bytes[40..200].fill(1));
    let mut actions = Vec::new();
    cluster.home_stores[0].stage(&mut actions);
    let [Action::Send(_, page, Message::Changes(changes))] = &actions[..] else { panic!("{actions:?}") };
    let sound: Vec<u8> = postcard::from_bytes(&postcard::to_stdvec(changes).unwrap()).unwrap();
    let mut receive = |bytes: &[u8]| {
        let bytes = postcard::to_stdvec(bytes).unwrap();
        let changes: Changes = postcard::from_bytes(&bytes).unwrap();
        let _ = postcard::from_bytes::<Delta>(&bytes).unwrap().check();
        cluster.home_stores[HOLDER].handle_message(*page, Message::Changes(changes), &mut Vec::new())
    };
    (1..sound.len()).for_each(|cut| assert_eq!(receive(&sound[..cut]), Err(Violation::MalformedDelta)));
    for _ in 0..20_000 {
        let mut mangled = sound.clone();
        mangled[rng.random_range(4..sound.len())] = rng.random();
        mangled[rng.random_range(8..sound.len())..].shuffle(&mut rng);
        let _ = receive(&mangled);
    }
    cluster.home_stores[HOLDER].commit();
    cluster.home_stores[HOLDER].update_parity(Piece::WHOLE);
}

#[test]
fn held_rebuild_brings_back_only_what_is_demanded_until_it_is_resumed() {
    let (mut cluster, mut actions) = (Cluster::new(), Vec::new());
    let pages = [PageNumber(0), PageNumber(1)];
    for page in pages {
        cluster.home(page).take_back(page, Epoch(1), &[7; PAGE_BYTES]);
    }
    cluster.stage();
    cluster.home_stores.iter_mut().for_each(HomeStore::commit);
    cluster.home_stores[HOLDER].hold_background_rebuild();
    cluster.fail_over(1);

    cluster.home_stores[HOLDER].demand(pages[1], &mut actions);
    cluster.deliver(std::mem::take(&mut actions));
    assert_eq!(pages.map(|page| cluster.home(page).is_lost(page)), [true, false]);
    cluster.home_stores[HOLDER].resume_background_rebuild(&mut actions);
    cluster.deliver(actions);
    assert_eq!(
        pages.map(|page| cluster.home(page).frame(page).map(Frame::to_bytes)),
        [Some([7; PAGE_BYTES]); 2]
    );
}
