//! A stripe of three slabs and two parities under random writes, misses, commits and losses, against a list of the writes.
//!
//! Any node may be lost at any step at which the stripe can spare it, so views interrupt every part of a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_memory::{Frame, PageBytes, Pool};
use spanvm_protection::{Action, HomeStore, Message, Piece, Shard};
use spanvm_units::{
    Code, Epoch, Inheritance, LINE_BYTES, Lane, Medium, Member, NodeId, PAGE_BYTES, PageNumber, Parity,
    Resume, Shape, SlabId, Stripe, StripeId, Tolerance, View,
};

const SLABS: u32 = 3;
const SLAB_PAGES: u32 = 16;
const NODES: u32 = 10;
/// Enough for the slabs and both parities.
const LEAST_NODES: usize = 5;

struct Node {
    store: HomeStore,
    committed: Epoch,
    /// Whether it was whole, once it has staged the next epoch.
    staged: Option<bool>,
}

struct Cluster {
    rng: ChaCha8Rng,
    view: View,
    nodes: BTreeMap<NodeId, Node>,
    /// `None` is a marker.
    lanes: BTreeMap<Route, VecDeque<Option<(PageNumber, Message)>>>,
    committed: Epoch,
    is_whole: bool,
    writes: Vec<(Epoch, PageNumber, PageBytes)>,
    demanded: BTreeSet<PageNumber>,
    /// How many views have had two lost slabs to rebuild.
    pairs: usize,
}

type Route = (NodeId, NodeId, Lane);

impl Cluster {
    fn new(seed: u64, medium: Medium) -> Self {
        let mut cluster = Self::before_first_view(seed, medium, SLABS, SLAB_PAGES, 1024).unwrap();
        cluster.enter_view_with_new_stripe();
        cluster
    }

    /// Many stripes, which membership lays out and mends.
    fn planned(seed: u64, medium: Medium, slab_pages: u32) -> Self {
        let with_budget =
            |slabs| Self::before_first_view(seed, medium, 2 * NODES, slab_pages, slabs * slab_pages);
        let tightest = (3..).find(|&slabs| with_budget(slabs).is_some_and(|it| it.view.has_second_parity()));
        let mut cluster = with_budget(tightest.unwrap() + [0, 1, 20][seed as usize % 3]).unwrap();
        cluster.enter_view();
        cluster
    }

    fn before_first_view(
        seed: u64,
        medium: Medium,
        slabs: u32,
        slab_pages: u32,
        budget_pages: u32,
    ) -> Option<Self> {
        let shape = Shape {
            slab_pages,
            tolerance: Tolerance::two_losses(medium),
            allows_hub: false,
            ..Shape::new(1, slabs * slab_pages, 3, true)
        };
        let member = |id| Member {
            id: NodeId(id),
            address: ([127, 0, 0, 1], 0).into(),
            pid: 0,
            budget_pages,
            spill_pages: u32::MAX,
            file_system: 0,
        };
        let view = spanvm_membership::first_view(shape, (1..=NODES).map(member).collect()).ok()?;
        let pool = Arc::new(Pool::new(4096.max(8 * shape.ram_pages as usize), None).unwrap());
        let node = |id| {
            let store = HomeStore::new(id, shape, Shard { number: 0, count: 1 }, pool.clone());
            (id, Node { store, committed: Epoch(0), staged: None })
        };
        let (rng, nodes) = (ChaCha8Rng::seed_from_u64(seed), (1..=NODES).map(NodeId).map(node).collect());
        let (lanes, committed, writes, demanded, pairs) = Default::default();
        Some(Self { rng, view, nodes, lanes, committed, is_whole: true, writes, demanded, pairs })
    }

    fn enter_view_with_new_stripe(&mut self) {
        let free = self.nodes.keys().copied().filter(|node| !self.view.homes.contains(node));
        let holders = free.choose_multiple(&mut self.rng, 2);
        let (id, slabs) = (StripeId(self.view.id.0), (0..SLABS).map(SlabId).collect());
        self.view.stripes = vec![Stripe {
            gaps: 0,
            id,
            slabs,
            holder: holders[0],
            second_holder: Some(holders[1]),
            seeded: self.is_whole,
        }];
        self.enter_view();
    }

    fn enter_view(&mut self) {
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            let (view, window) = (self.view.clone(), self.rng.random_range(1..24));
            self.call(id, |store, out| store.enter_view(&view, out));
            self.call(id, |store, out| store.set_read_window(window, out));
        }
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    fn call<R>(&mut self, id: NodeId, call: impl FnOnce(&mut HomeStore, &mut Vec<Action>) -> R) -> R {
        let mut actions = Vec::new();
        let result = call(&mut self.node(id).store, &mut actions);
        for action in actions {
            match action {
                Action::Send(to, page, message) => {
                    self.lanes.entry((id, to, message.lane())).or_default().push_back(Some((page, message)))
                }
                Action::Found(page) => {
                    self.demanded.remove(&page);
                    self.checked_content(page);
                }
            }
        }
        result
    }

    fn checked_content(&self, page: PageNumber) -> PageBytes {
        let store = &self.nodes[&self.view.home_of(page)].store;
        let expected =
            self.writes.iter().rfind(|write| write.1 == page).map_or([0; PAGE_BYTES], |write| write.2);
        let found = store.frame(page).map_or([0; PAGE_BYTES], Frame::to_bytes);
        assert!(!store.is_lost(page) && found == expected, "page {page} is wrong");
        found
    }

    fn step(&mut self, may_write: bool) {
        let id = *self.nodes.keys().choose(&mut self.rng).unwrap();
        match self.rng.random_range(0..20) {
            0..3 if may_write => self.write(),
            3..6 => self.stage(id),
            6..9 => self.learn_commit(id),
            9 => _ = self.node(id).store.update_parity(Piece::of_bytes(1)),
            _ => self.deliver(),
        }
        self.commit_if_staged();
    }

    fn write(&mut self) {
        let page = PageNumber(self.rng.random_range(0..self.view.shape.ram_pages));
        let home = self.view.home_of(page);
        if self.node(home).store.is_lost(page) {
            self.demanded.insert(page);
            return self.call(home, |store, out| store.demand(page, out));
        }
        let (mut content, node) = (self.checked_content(page), self.nodes.get_mut(&home).unwrap());
        let epoch = Epoch(node.committed.0 + 1 + u64::from(node.staged.is_some()));
        let (offset, way) = (self.rng.random_range(0..4) * LINE_BYTES, self.rng.random_range(0..3));
        match self.rng.random_range(0..4) {
            0 if way > 0 => content.fill(0),
            1 if way > 0 => self.rng.fill(&mut content[..]),
            _ => self.rng.fill(&mut content[offset..][..11]),
        }
        match way {
            0 => node.store.take_back_line(
                page.line_at(offset),
                epoch,
                content[offset..].first_chunk().unwrap(),
            ),
            1 => node.store.take_back(page, epoch, &content),
            _ => node.store.frame_to_write(page, epoch).write(0, &content),
        }
        node.store.shed_if_blank(page);
        self.writes.push((epoch, page, content));
    }

    /// Only a lane that has something in it needs a marker.
    fn stage(&mut self, id: NodeId) {
        if self.nodes[&id].staged.is_none()
            && self.nodes.values().all(|node| node.committed == self.committed)
        {
            self.node(id).staged = Some(self.call(id, |store, out| store.stage(out).is_whole));
            let own = self.lanes.iter_mut().filter(|((from, _, lane), _)| (*from, *lane) == (id, Lane::Bulk));
            own.for_each(|(_, queue)| queue.push_back(None));
        }
    }

    fn deliver(&mut self) {
        let Some((&(_, to, _), queue)) = self.lanes.iter_mut().choose(&mut self.rng) else { return };
        if let Some((page, message)) = queue.pop_front().flatten() {
            self.call(to, |store, out| store.handle_message(page, message, out).unwrap());
        }
        self.lanes.retain(|_, queue| !queue.is_empty());
    }

    fn commit_if_staged(&mut self) {
        let have_staged =
            self.nodes.values().all(|node| node.committed == self.committed && node.staged.is_some());
        if have_staged && self.lanes.values().flatten().all(Option::is_some) {
            self.committed = self.committed.next();
            self.is_whole |= self.nodes.values().all(|node| node.staged == Some(true));
        }
    }

    fn learn_commit(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).unwrap();
        if node.committed < self.committed {
            node.store.commit();
            (node.committed, node.staged) = (self.committed, None);
        } else if self.is_whole {
            node.store.drop_degraded();
        }
    }

    /// Loses a node, unless the stripe would then have more lost slabs than parities.
    fn lose_a_node(&mut self) {
        let (lost, mut view) =
            (*self.nodes.keys().choose(&mut self.rng).unwrap(), self.view.successor(self.is_whole));
        let mut spare: Vec<Parity> =
            view.stripes.iter().filter(|it| it.seeded).flat_map(Stripe::parities).collect();
        spare.append(&mut view.degraded);
        spare.retain(|parity| parity.holder != lost);
        view.inheritances.retain(|inheritance| inheritance.from.holder != lost);
        if let Some(slab) = view.homes.iter().position(|&home| home == lost) {
            let Some(from) = (!spare.is_empty()).then(|| spare.remove(0)) else { return };
            view.homes[slab] = from.holder;
            view.inheritances.push(Inheritance { slab: SlabId(slab as u32), from });
        }
        self.pairs += usize::from(view.inheritances.len() == 2);
        let resume = self.resume();
        self.leave_view(lost);
        self.view = View { degraded: spare, resume: Some(resume), ..view };
        self.enter_view_with_new_stripe();
    }

    /// The same, into the view that membership makes.
    fn fail_over(&mut self) {
        let resume = Resume { is_held: true, ..self.resume() };
        let mut last = View { resume: Some(resume), ..self.view.successor(self.is_whole) };
        last.replicas.iter_mut().for_each(|replica| replica.seeded = true);
        let lost = *self.nodes.keys().choose(&mut self.rng).unwrap();
        let Some(view) = spanvm_membership::view_after_suspension(last.into(), Some(lost)) else { return };
        let rebuilt = BTreeSet::from_iter(view.inheritances.iter().map(|it| it.from.stripe));
        self.pairs += usize::from(rebuilt.len() < view.inheritances.len());
        self.leave_view(lost);
        self.view = Arc::unwrap_or_clone(view);
        self.enter_view();
    }

    fn resume(&self) -> Resume {
        let (epoch, devices_source) = (self.committed, self.view.devices);
        Resume { epoch, vcpu_sources: Vec::new(), devices_source, is_held: false, failovers: 0 }
    }

    fn leave_view(&mut self, lost: NodeId) {
        self.nodes.remove(&lost);
        for id in Vec::from_iter(self.nodes.keys().copied()) {
            self.learn_commit(id);
            self.node(id).staged = None;
        }
        self.writes.retain(|write| write.0 <= self.committed);
        (self.lanes, self.demanded, self.is_whole) = Default::default();
    }

    /// Finishes the repair, and compares every parity that is in RAM with its slabs.
    fn check_parities(&mut self) {
        self.finish_repair();
        let settled = Epoch(self.committed.0 + 3);
        while self.nodes.values().any(|node| node.committed < settled) {
            self.step(false);
        }
        self.nodes.values_mut().for_each(|node| _ = node.store.update_parity(Piece::WHOLE));
        let (shape, parities) = (self.view.shape, self.view.stripes.iter().flat_map(Stripe::parities));
        let double = |byte: u8| byte << 1 ^ if byte >= 0x80 { 0x1d } else { 0 };
        for parity in parities.filter(|it| it.code == Code::Xor || !shape.tolerance.logs_parity()) {
            for row in 0..shape.slab_pages {
                let frame = self.nodes[&parity.holder].store.parity_frame(parity.stripe, PageNumber(row));
                let mut rest = frame.map_or([0; PAGE_BYTES], Frame::to_bytes);
                for &slab in &parity.slabs {
                    let mut term = self.checked_content(shape.page(slab, row));
                    (0..parity.exponent_of(slab).unwrap()).for_each(|_| term = term.map(double));
                    rest.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
                }
                assert!(rest == [0; PAGE_BYTES], "row {row} of {parity:?} is wrong");
            }
        }
    }

    fn finish_repair(&mut self) {
        let is_repaired = (0..100_000).any(|_| {
            self.step(false);
            self.is_whole
        });
        assert!(is_repaired && self.demanded.is_empty());
        assert!(self.nodes.values().all(|node| node.store.rows_left() == 0));
        (0..self.view.shape.ram_pages).for_each(|page| _ = self.checked_content(PageNumber(page)));
    }
}

#[test]
fn no_committed_write_is_lost_wherever_a_view_interrupts_a_repair() {
    interrupt_repairs(Medium::Ram);
}

#[test]
fn none_is_lost_with_the_second_parity_on_disk() {
    interrupt_repairs(Medium::Disk);
}

fn interrupt_repairs(medium: Medium) {
    let mut pairs = 0;
    for seed in 0..600 {
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, medium);
        while cluster.nodes.len() > LEAST_NODES {
            let most_steps = 1 << cluster.rng.random_range(0..12);
            (0..cluster.rng.random_range(0..most_steps)).for_each(|_| cluster.step(true));
            cluster.lose_a_node();
        }
        cluster.finish_repair();
        pairs += cluster.pairs;
    }
    assert!(pairs > 100, "only {pairs} views had two slabs to rebuild");
}

/// A second parity on disk that was copied wrongly shows only after two more losses.
#[test]
fn mended_stripes_lose_no_write_through_further_losses() {
    let (mut pairs, mut copies, mut differences) = (0, 0, 0);
    for seed in 0..100 {
        println!("seed {seed}");
        // The long columns have several bins on disk, and take several epochs to copy.
        let (medium, slab_pages) =
            ([Medium::Ram, Medium::Disk][seed % 2], if seed % 10 < 8 { 16 } else { 512 });
        let mut cluster = Cluster::planned(seed as u64, medium, slab_pages);
        (0..5000).for_each(|_| cluster.step(true));
        while cluster.nodes.len() > LEAST_NODES {
            cluster.fail_over();
            for fill in cluster.view.fills().filter(|fill| fill.base.is_some()) {
                (copies, differences) = (copies + 1, differences + fill.slabs_to_read().count());
            }
            let most_steps = 1 << cluster.rng.random_range(4..14);
            (0..cluster.rng.random_range(0..most_steps)).for_each(|_| cluster.step(true));
            if cluster.rng.random_ratio(1, 3) {
                cluster.check_parities();
            }
        }
        cluster.check_parities();
        pairs += cluster.pairs;
    }
    assert!(pairs > 20 && copies > 250 && differences > 100, "{pairs}, {copies} and {differences}");
}

/// A release build has no planted bugs.
#[cfg(debug_assertions)]
#[test]
fn bugs_in_mending_are_caught() {
    for bug in ["copy-misses-deltas", "shared-pair", "unread-difference"] {
        let mut test = std::process::Command::new(std::env::current_exe().unwrap());
        test.env("SPANVM_PLANT", bug)
            .args(["--exact", "mended_stripes_lose_no_write_through_further_losses"]);
        let report = String::from_utf8(test.output().unwrap().stdout).unwrap();
        assert!(report.contains("is wrong"), "{bug} escaped: {report}");
    }
}

/// See journal/bugs/lone-slab-keeps-its-coefficient.md.
#[test]
fn only_slab_of_a_stripe_with_gaps_comes_back_from_its_second_parity() {
    for (medium, gaps) in
        [Medium::Ram, Medium::Disk].into_iter().flat_map(|it| [0, 1, 7].map(|gaps| (it, gaps)))
    {
        let mut cluster = Cluster::before_first_view(1, medium, 1, SLAB_PAGES, 1024).unwrap();
        let (slab, home) = (SlabId(0), cluster.view.homes[0]);
        let others = Vec::from_iter(cluster.nodes.keys().copied().filter(|&node| node != home));
        let (holder, heir) = (others[0], others[1]);
        let stripe = Stripe {
            gaps,
            id: StripeId(0),
            slabs: vec![slab],
            holder,
            second_holder: Some(heir),
            seeded: true,
        };
        let from = stripe.parities().last().unwrap();
        cluster.view.stripes = vec![stripe];
        cluster.enter_view();
        (0..3000).for_each(|_| cluster.step(true));
        let (resume, mut view) = (cluster.resume(), cluster.view.successor(true));
        (view.homes[0], view.stripes, view.inheritances) =
            (heir, Vec::new(), vec![Inheritance { slab, from }]);
        cluster.nodes.remove(&holder);
        cluster.leave_view(home);
        cluster.view = View { resume: Some(resume), ..view };
        cluster.enter_view();
        let contents = Vec::from_iter((0..SLAB_PAGES).map(|page| cluster.checked_content(PageNumber(page))));
        assert!(contents.iter().any(|content| *content != [0; PAGE_BYTES]));
    }
}

#[test]
fn repair_needs_no_commit_and_reads_just_what_it_said_was_left() {
    let mut cluster = Cluster::new(1, Medium::Ram);
    for page in (0..SLABS * SLAB_PAGES).map(PageNumber) {
        cluster.node(cluster.view.home_of(page)).store.take_back(page, Epoch(1), &[7; PAGE_BYTES]);
        cluster.writes.push((Epoch(1), page, [7; PAGE_BYTES]));
    }
    while cluster.view.inheritances.is_empty() {
        (0..5000).for_each(|_| cluster.step(false));
        cluster.lose_a_node();
    }
    let left = |cluster: &Cluster| cluster.nodes.values().map(|node| node.store.rows_left()).sum::<usize>();
    let announced = left(&cluster);
    while !cluster.lanes.is_empty() {
        cluster.deliver();
    }
    let staged = Vec::from_iter(cluster.nodes.values_mut().map(|node| node.store.stage(&mut Vec::new())));
    assert!(staged.iter().all(|shard| shard.is_whole));
    assert_eq!((staged.iter().map(|shard| shard.read_pages).sum(), left(&cluster)), (announced, 0));
}

#[test]
fn reads_and_answers_for_misses_may_come_after_the_repair_is_over() {
    let mut late_answers = 0;
    for seed in 0..100 {
        let (mut cluster, mut late) = (Cluster::new(seed, Medium::Ram), Vec::new());
        (0..1000).for_each(|_| cluster.step(true));
        (0..1 + seed % 2).for_each(|_| cluster.lose_a_node());
        for _ in 0..5000 {
            cluster.step(true);
            let is_held = |&(from, to, lane): &Route, _: &mut _| lane == Lane::Pages && from < to;
            late.extend(cluster.lanes.extract_if(.., is_held));
        }
        assert!(cluster.is_whole && cluster.demanded.is_empty());
        cluster.nodes.values_mut().for_each(|node| node.store.drop_degraded());
        for (route, mut queue) in late {
            late_answers += queue.iter().flatten().filter(|it| matches!(it.1, Message::Answer(_))).count();
            cluster.lanes.entry(route).or_default().append(&mut queue);
        }
        while !cluster.lanes.is_empty() {
            cluster.deliver();
        }
        (0..SLABS * SLAB_PAGES).for_each(|page| _ = cluster.checked_content(PageNumber(page)));
    }
    assert!(late_answers > 10, "only {late_answers} answers were late");
}

#[test]
fn page_of_small_numbers_is_read_verbatim_and_one_of_mostly_zeros_is_not() {
    for (stride, is_verbatim) in [(8, true), (64, false)] {
        let (mut cluster, mut most_bytes) = (Cluster::new(1, Medium::Ram), 0);
        let content: PageBytes = std::array::from_fn(|at| u8::from(at % stride == 0));
        for page in (0..SLABS).map(|slab| PageNumber(slab * SLAB_PAGES)) {
            cluster.node(cluster.view.home_of(page)).store.take_back(page, Epoch(1), &content);
            cluster.writes.push((Epoch(1), page, content));
        }
        while cluster.view.inheritances.is_empty() {
            (0..5000).for_each(|_| cluster.step(false));
            cluster.lose_a_node();
        }
        while !cluster.lanes.is_empty() {
            let messages = cluster.lanes.values().flatten().flatten();
            most_bytes = messages.map(|(_, message)| message.repair_bytes()).fold(most_bytes, u64::max);
            cluster.deliver();
        }
        assert_eq!(most_bytes > PAGE_BYTES as u64, is_verbatim);
        (0..SLABS * SLAB_PAGES).for_each(|page| _ = cluster.checked_content(PageNumber(page)));
    }
}
