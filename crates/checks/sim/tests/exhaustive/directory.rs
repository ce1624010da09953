//! The directory protocol: one [`Directory`] and each node's [`PageCache`], for one page, with no bound on
//! how often anything happens.
//!
//! The bytes are reduced to whether they are the latest. Every TLB takes all that it is allowed, and every
//! writer writes all the time, which is the worst case for both rules. Node 0 is the home, and what it says to
//! itself is delayed like any other message. One node may also translate code from the page, and lose its
//! vCPUs to a move. One may be *idle*: it writes only now and then, so its write-backs matter, and its copy can return
//! without its bytes. Every other writer may give up writing unasked, in each way that there is. One may compress its copy,
//! and decompress it for good or on temporary frame.

use std::collections::BTreeSet;

use spanvm_coherence::{Directory, Fate, HolderAction, HomeAction, PageCache, Place, TlbId, TlbSet, Waiter};
use spanvm_units::{Access, NodeId, PageNumber};

use crate::printed::Printed;
use crate::search::{Flaw, Model, require, search};

const PAGE: PageNumber = PageNumber(0);
/// Passes through a cache of one copy, to push the page out.
const INTRUDER: PageNumber = PageNumber(1);
const HOME: usize = 0;

type Keep = Option<Access>;
/// Whether some bytes are the latest.
type Latest = bool;

#[derive(Clone, Hash)]
struct State {
    directory: Printed<Directory>,
    home_frame: Latest,
    nodes: Vec<Node>,
    /// By link, and oldest first within each.
    in_flight: Vec<(Link, Message)>,
}

#[derive(Clone, Hash)]
struct Node {
    page_cache: Printed<PageCache<()>>,
    copy: Latest,
    vcpus: [Option<Vcpu>; 2],
    unmapping: Option<(Keep, TlbSet)>,
    is_idle: bool,
    has_temporary_frame: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Vcpu {
    tlb: Option<Access>,
    awaits: Option<Access>,
    has_pin: bool,
    /// Whether its TLB has code that was translated from the page.
    has_code: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Link {
    From(usize),
    To(usize),
}

#[derive(Clone, Copy, Debug, Hash)]
enum Message {
    Request(Access),
    Release(Keep, Option<Latest>),
    WriteBack(Latest),
    Grant(Access, Option<Latest>),
    Recall(Keep),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Miss { node: usize, vcpu: u16, access: Access },
    Store { node: usize, vcpu: u16 },
    Evict { node: usize },
    EndEpoch { node: usize, fate: Fate },
    Wake { node: usize },
    LoseWritingAtCut { node: usize },
    GiveUpWriting { node: usize },
    Compress { node: usize },
    Borrow { node: usize },
    Promote { node: usize },
    EvictCompressed { node: usize },
    Seal { node: usize, vcpu: u16 },
    Move { node: usize },
    Unpin { node: usize, vcpu: u16 },
    FinishUnmap { node: usize },
    Deliver { link: Link, position: usize },
}

struct Protocol {
    links_keep_order: bool,
    /// The node that seals the page, and whose vCPUs move.
    versatile: Option<usize>,
    /// The node that compresses its copy, and how often that has left it without a frame.
    compressor: Option<usize>,
    compressings: usize,
    loses_write_backs: bool,
    writers_give_up: bool,
    /// How many steps have begun an eviction.
    evictions: usize,
    /// The nodes that have lost the right to write at a cut while the page was pinned.
    cut_while_pinned: BTreeSet<usize>,
}

impl Model for Protocol {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        for (node, Node { page_cache, vcpus, unmapping, is_idle, .. }) in state.nodes.iter().enumerate() {
            for (vcpu, Vcpu { awaits, has_pin, .. }) in (0..).zip(vcpus.iter().flatten()) {
                if *has_pin {
                    steps.push(Step::Unpin { node, vcpu });
                } else if awaits.is_none() {
                    steps.extend([Access::Read, Access::Write].map(|access| Step::Miss {
                        node,
                        vcpu,
                        access,
                    }));
                }
            }
            let holds = |access| page_cache.0.lookup(PAGE, access).is_some();
            steps.extend(page_cache.0.is_dormant(PAGE).then_some(Step::Wake { node }));
            steps.extend(unmapping.map(|_| Step::FinishUnmap { node }));
            if *is_idle && holds(Access::Write) {
                steps.extend((0..).zip(vcpus.iter().flatten()).map(|(vcpu, _)| Step::Store { node, vcpu }));
            }
            // An epoch commits only after its write-backs have come, and the next cannot end before that.
            let is_staging =
                state.in_flight.iter().any(|(_, message)| matches!(message, Message::WriteBack(_)));
            if holds(Access::Write) && !(*is_idle && is_staging) {
                steps.extend(state.nodes[node].fates().map(|fate| Step::EndEpoch { node, fate }));
            }
            if self.writers_give_up && !is_idle && holds(Access::Write) {
                steps.extend([Step::LoseWritingAtCut { node }, Step::GiveUpWriting { node }]);
            }
            steps.extend((node != HOME && holds(Access::Read)).then_some(Step::Evict { node }));
        }
        if let Some(node) = self.versatile {
            let Node { vcpus, unmapping, .. } = &state.nodes[node];
            let running = (0..).zip(vcpus.iter().flatten()).filter(|(_, vcpu)| vcpu.awaits.is_none());
            steps.extend(running.map(|(vcpu, _)| Step::Seal { node, vcpu }));
            steps.extend(unmapping.is_none().then_some(Step::Move { node }));
        }
        if let Some(node) = self.compressor {
            state.adjust_for_compressing(node, &mut steps);
        }
        for (position, &(link, _)) in state.in_flight.iter().enumerate() {
            let is_oldest = position == 0 || state.in_flight[position - 1].0 != link;
            steps.extend((is_oldest || !self.links_keep_order).then_some(Step::Deliver { link, position }));
        }
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        match step {
            Step::Miss { node, vcpu, access } => {
                state.nodes[node].vcpu(Waiter(vcpu)).awaits = Some(access);
                state.as_holder(node, |page_cache, out| {
                    page_cache.handle_miss(PAGE, access, Waiter(vcpu), out)
                })?;
            }
            Step::Store { node, vcpu } => {
                state.as_holder(node, |page_cache, _| _ = page_cache.map(PAGE, Access::Write, TlbId(vcpu)))?
            }
            Step::Evict { node } => {
                state.as_holder(node, let_the_intruder_through)?;
                self.evictions += usize::from(state.nodes[node].held().is_none());
            }
            Step::Wake { node } => state.as_holder(node, |page_cache, _| page_cache.wake(PAGE))?,
            Step::EndEpoch { node, fate } => {
                state.nodes[node].protect_tlbs();
                state.as_holder(node, |page_cache, out| page_cache.end_epoch(|_| fate, out))?
            }
            Step::LoseWritingAtCut { node } => {
                state.lose_writing_at_cut(node)?;
                let Node { vcpus, unmapping, .. } = &state.nodes[node];
                require(unmapping.is_some(), "a cut leaves the right to write")?;
                self.cut_while_pinned.extend(vcpus.iter().flatten().any(|vcpu| vcpu.has_pin).then_some(node));
            }
            // As when it wants to translate code from the page. The bytes go with the release.
            Step::GiveUpWriting { node } => state
                .as_holder(node, |page_cache, out| page_cache.handle_recall(PAGE, Some(Access::Read), out))?,
            Step::Compress { node } => {
                state.nodes[node].has_temporary_frame = false;
                state.as_holder(node, |page_cache, out| page_cache.compress(PAGE, out))?;
            }
            Step::Borrow { node } => {
                (state.nodes[node].has_temporary_frame, self.compressings) = (true, self.compressings + 1);
                state.as_holder(node, |page_cache, _| page_cache.handle_decompressed(PAGE, ()))?;
            }
            Step::Promote { node } => state.as_holder(node, |page_cache, _| {
                page_cache.handle_decompressed(PAGE, ());
                page_cache.keep_decompressed(PAGE);
            })?,
            Step::EvictCompressed { node } => {
                state.as_holder(node, |page_cache, out| page_cache.evict(PAGE, out))?
            }
            Step::Seal { node, vcpu } => {
                let mut frame = None;
                state.as_holder(node, |page_cache, out| frame = page_cache.seal(PAGE, TlbId(vcpu), out))?;
                state.nodes[node].vcpu(Waiter(vcpu)).has_code |= frame.is_some();
            }
            Step::Move { node } => {
                let vcpus = state.nodes[node].vcpus.iter_mut().flatten();
                let pins = vcpus.map(std::mem::take).filter(|vcpu| vcpu.has_pin).count();
                state.as_holder(node, |page_cache, out| {
                    page_cache.forget_waiters(|_| true);
                    (0..pins).for_each(|_| page_cache.unpin(PAGE, out));
                })?;
            }
            Step::Unpin { node, vcpu } => {
                state.nodes[node].vcpu(Waiter(vcpu)).has_pin = false;
                state.as_holder(node, |page_cache, out| page_cache.unpin(PAGE, out))?;
            }
            Step::FinishUnmap { node } => {
                state.nodes[node].cut_down_tlbs();
                state.as_holder(node, |page_cache, out| page_cache.handle_unmapped(PAGE, out))?;
            }
            Step::Deliver { link: Link::From(node) | Link::To(node), position } => {
                let (_, message) = state.in_flight.remove(position);
                if !(self.loses_write_backs && matches!(message, Message::WriteBack(_))) {
                    state.deliver(node, message)?;
                }
            }
        }
        state.read_and_write()
    }

    /// The steps that only finish things cannot go on for ever. So a vCPU is served, unless they run out first.
    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        let finishes = |step: &Step| {
            matches!(step, Step::Unpin { .. } | Step::FinishUnmap { .. } | Step::Deliver { .. })
        };
        if steps.iter().any(finishes) {
            return Ok(());
        }
        state.nodes.iter().enumerate().try_for_each(|(number, node)| {
            require(node.vcpus.iter().flatten().all(|vcpu| vcpu.awaits.is_none()), "a vCPU waits for ever")?;
            require(state.directory.0.access_of(PAGE, id(number)) == node.access(), "the home is mistaken")
        })
    }
}

impl State {
    fn new(vcpus_per_node: &[usize]) -> Self {
        let node = |&vcpus: &usize| Node {
            page_cache: Printed::new(PageCache::default()),
            copy: false,
            vcpus: [0, 1].map(|vcpu| (vcpu < vcpus).then(Vcpu::default)),
            unmapping: None,
            is_idle: false,
            has_temporary_frame: false,
        };
        let nodes = vcpus_per_node.iter().map(node).collect();
        Self {
            directory: Printed::new(Directory::new(id(HOME))),
            home_frame: true,
            nodes,
            in_flight: Vec::new(),
        }
    }

    /// Nothing waits for a compressed page, and no epoch ends during a temporary frame.
    fn adjust_for_compressing(&self, node: usize, steps: &mut Vec<Step>) {
        let Node { has_temporary_frame, unmapping, .. } = self.nodes[node];
        let compressed = self.nodes[node].compressed();
        steps.retain(|step| match *step {
            Step::Miss { node: other, .. } => other != node || compressed.is_none(),
            Step::EndEpoch { node: other, .. } | Step::LoseWritingAtCut { node: other } => {
                other != node || !has_temporary_frame
            }
            _ => true,
        });
        if compressed.is_none() {
            return steps.extend(
                (has_temporary_frame || self.nodes[node].held().is_some()).then_some(Step::Compress { node }),
            );
        }
        steps.extend([Step::Borrow { node }, Step::Promote { node }, Step::EvictCompressed { node }]);
        let is_staging = self.in_flight.iter().any(|(_, message)| matches!(message, Message::WriteBack(_)));
        let can_cut =
            compressed == Some(Access::Write) && unmapping.is_none() && !has_temporary_frame && !is_staging;
        steps.extend(self.nodes[node].fates().map(|fate| Step::EndEpoch { node, fate }).filter(|_| can_cut));
    }

    fn with_idle(mut self, node: usize) -> Self {
        self.nodes[node].is_idle = true;
        self
    }

    /// The home loses it at any cut, and here writes to the last moment. A copy takes two, with no write between them.
    fn lose_writing_at_cut(&mut self, node: usize) -> Result<(), Flaw> {
        if node == HOME {
            return self.as_holder(node, |page_cache, out| page_cache.end_epoch(|_| Fate::KeptIfUsed, out));
        }
        self.nodes[node].protect_tlbs();
        self.as_holder(node, |page_cache, out| {
            (0..2).for_each(|_| page_cache.end_epoch(|_| Fate::KeptIfUsed, out))
        })
    }

    fn frame(&mut self, node: usize) -> &mut Latest {
        if node == HOME { &mut self.home_frame } else { &mut self.nodes[node].copy }
    }

    fn send(&mut self, link: Link, message: Message) {
        self.in_flight.insert(self.in_flight.partition_point(|&(other, _)| other <= link), (link, message));
    }

    fn deliver(&mut self, node: usize, message: Message) -> Result<(), Flaw> {
        let mut outcome = Ok(());
        match message {
            Message::Request(access) => {
                self.as_home(|directory, out| {
                    outcome = directory.handle_request(PAGE, id(node), access, out)
                });
            }
            Message::Release(keep, bytes) => {
                self.home_frame = bytes.unwrap_or(self.home_frame);
                self.as_home(|directory, out| outcome = directory.handle_release(PAGE, id(node), keep, out));
            }
            Message::WriteBack(bytes) => {
                let is_writer = self.directory.0.access_of(PAGE, id(node)) == Some(Access::Write);
                require(is_writer, "a write-back comes from a node that is not the writer")?;
                self.home_frame = bytes;
            }
            Message::Recall(keep) => {
                self.as_holder(node, |page_cache, out| page_cache.handle_recall(PAGE, keep, out))?
            }
            Message::Grant(access, bytes) => {
                let place = match bytes {
                    None => Place::Unchanged,
                    Some(_) if node == HOME => Place::Home(()),
                    Some(latest) => {
                        self.nodes[node].copy = latest;
                        Place::Copy(())
                    }
                };
                self.as_holder(node, |page_cache, out| {
                    outcome = page_cache.handle_grant(PAGE, access, place, out)
                })?;
            }
        }
        outcome.map_err(|violation| violation.to_string())
    }

    fn as_home(&mut self, event: impl FnOnce(&mut Directory, &mut Vec<HomeAction>)) {
        let mut actions = Vec::new();
        self.directory.change(|directory| event(directory, &mut actions));
        for action in actions {
            match action {
                HomeAction::Recall { from, keep, .. } => {
                    self.send(Link::To(from.index()), Message::Recall(keep))
                }
                HomeAction::Grant { to, access, upgrade, .. } => {
                    let bytes = (!upgrade).then_some(self.home_frame);
                    self.send(Link::To(to.index()), Message::Grant(access, bytes));
                }
            }
        }
    }

    fn as_holder(
        &mut self,
        number: usize,
        event: impl FnOnce(&mut PageCache<()>, &mut Vec<HolderAction<()>>),
    ) -> Result<(), Flaw> {
        let (mut actions, Node { page_cache, vcpus, is_idle, .. }) = (Vec::new(), &mut self.nodes[number]);
        page_cache.change(|page_cache| {
            event(page_cache, &mut actions);
            for (tlb, vcpu) in (0..).zip(vcpus.iter_mut().flatten()) {
                let mut accesses = [Access::Write, Access::Read].into_iter().skip((*is_idle).into());
                let mapped = accesses.find_map(|access| page_cache.map(PAGE, access, TlbId(tlb)));
                vcpu.tlb = vcpu.tlb.max(mapped.map(|((), access)| access));
            }
        });
        actions.into_iter().try_for_each(|action| self.act_as_holder(number, action))
    }

    fn act_as_holder(&mut self, number: usize, action: HolderAction<()>) -> Result<(), Flaw> {
        let node = &mut self.nodes[number];
        match action {
            HolderAction::Request { page: PAGE, access } => {
                self.send(Link::From(number), Message::Request(access))
            }
            HolderAction::Unmap { page: PAGE, keep, tlbs, .. } => node.unmapping = Some((keep, tlbs)),
            HolderAction::Release { page: PAGE, is_written, keep, .. } => {
                let bytes = (is_written && number != HOME).then_some(node.copy);
                node.copy &= keep.is_some();
                self.send(Link::From(number), Message::Release(keep, bytes));
            }
            // A node that writes again at once sends its bytes with its release.
            HolderAction::WriteBack { page: PAGE, .. }
                if node.is_idle || node.mapped() < Some(Access::Write) =>
            {
                let bytes = node.copy;
                self.send(Link::From(number), Message::WriteBack(bytes))
            }
            HolderAction::Wake { page: PAGE, waiter } => {
                let need = node.vcpu(waiter).awaits.take().ok_or("a vCPU is woken twice")?;
                node.vcpu(waiter).has_pin = true;
                require(node.page_cache.0.lookup(PAGE, need).is_some(), "a vCPU is woken for nothing")?;
            }
            _about_the_intruder => {}
        }
        Ok(())
    }

    /// Every node reads if it can, and then writes if it can.
    fn read_and_write(&mut self) -> Result<(), Flaw> {
        let holders: Vec<usize> =
            (0..self.nodes.len()).filter(|&node| self.nodes[node].access().is_some()).collect();
        let writer = holders.iter().copied().find(|&node| self.nodes[node].access() == Some(Access::Write));
        require(writer.is_none() || holders.len() == 1, "a writer is not alone")?;
        require(holders.into_iter().all(|node| *self.frame(node)), "a node reads an old value")?;
        require(self.nodes.iter().all(Node::keeps_what_is_pinned), "a pinned page is taken away")?;
        let Some(writer) = writer.filter(|&node| self.nodes[node].mapped() == Some(Access::Write)) else {
            return Ok(());
        };
        require(!self.nodes.iter().any(Node::has_code), "a page is written under its translated code")?;
        (0..self.nodes.len()).for_each(|node| *self.frame(node) = node == writer);
        for (_, message) in &mut self.in_flight {
            if let Message::Grant(_, Some(latest))
            | Message::Release(_, Some(latest))
            | Message::WriteBack(latest) = message
            {
                *latest = false;
            }
        }
        Ok(())
    }
}

impl Node {
    fn vcpu(&mut self, waiter: Waiter) -> &mut Vcpu {
        self.vcpus[usize::from(waiter.0)].as_mut().expect("a waiter is a vCPU")
    }

    /// An idle node has rights that it has not yet put in a TLB.
    fn access(&self) -> Option<Access> {
        let dormant = self.page_cache.0.is_dormant(PAGE).then_some(Access::Write);
        self.mapped().max(self.held().filter(|_| self.is_idle)).max(self.compressed()).max(dormant)
    }

    /// Only an idle node has write-backs that matter, which a dormant copy's do.
    fn fates(&self) -> impl Iterator<Item = Fate> {
        [Fate::KeptIfUsed, Fate::Kept, Fate::Owed].into_iter().chain(self.is_idle.then_some(Fate::Dormant))
    }

    fn compressed(&self) -> Option<Access> {
        self.page_cache.0.pages().find(|(_, _, frame)| frame.is_none()).map(|(_, access, _)| access)
    }

    fn held(&self) -> Option<Access> {
        [Access::Write, Access::Read]
            .into_iter()
            .find(|&access| self.page_cache.0.lookup(PAGE, access).is_some())
    }

    fn mapped(&self) -> Option<Access> {
        self.vcpus.iter().flatten().map(|vcpu| vcpu.tlb).max().flatten()
    }

    fn has_code(&self) -> bool {
        self.vcpus.iter().flatten().any(|vcpu| vcpu.has_code)
    }

    fn keeps_what_is_pinned(&self) -> bool {
        self.vcpus.iter().flatten().all(|vcpu| !vcpu.has_pin)
            || self.page_cache.0.lookup(PAGE, Access::Read).is_some()
    }

    fn protect_tlbs(&mut self) {
        self.vcpus.iter_mut().flatten().for_each(|vcpu| vcpu.tlb = vcpu.tlb.min(Some(Access::Read)));
    }

    fn cut_down_tlbs(&mut self) {
        let (keep, tlbs) = self.unmapping.take().expect("an unmap is under way");
        for tlb in tlbs.below(self.vcpus.len()).map(|TlbId(number)| Waiter(number)) {
            self.vcpu(tlb).tlb = self.vcpu(tlb).tlb.min(keep);
            self.vcpu(tlb).has_code &= keep.is_some();
        }
    }
}

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

fn let_the_intruder_through(page_cache: &mut PageCache<()>, out: &mut Vec<HolderAction<()>>) {
    page_cache.handle_miss(INTRUDER, Access::Read, Waiter(0), out);
    page_cache.handle_grant(INTRUDER, Access::Read, Place::Copy(()), out).expect("it was requested");
    // Often, since the turn mostly falls on the intruder, which is pinned.
    for _ in 0..600 {
        if page_cache.copies() > 1
            && let Some(page) = page_cache.choose_copy()
        {
            page_cache.evict(page, out);
        }
    }
    page_cache.unpin(INTRUDER, out);
    page_cache.handle_recall(INTRUDER, None, out);
    page_cache.handle_unmapped(INTRUDER, out);
}

impl Protocol {
    fn sound(versatile: Option<usize>) -> Self {
        Self {
            links_keep_order: true,
            versatile,
            compressor: None,
            compressings: 0,
            loses_write_backs: false,
            writers_give_up: true,
            evictions: 0,
            cut_while_pinned: BTreeSet::new(),
        }
    }
}

fn explore(vcpus_per_node: &[usize], versatile: Option<usize>) {
    explore_from(State::new(vcpus_per_node), versatile);
}

fn explore_from(start: State, versatile: Option<usize>) {
    let vcpus: Vec<_> = start.nodes.iter().map(|node| node.vcpus.iter().flatten().count()).collect();
    let writers = (0..start.nodes.len()).filter(|&node| !start.nodes[node].is_idle).collect();
    let mut protocol = Protocol::sound(versatile);
    let states = search(&mut protocol, start).unwrap();
    assert!(protocol.evictions > 0, "the intruder never pushes the page out");
    assert_eq!(protocol.cut_while_pinned, writers, "a cut never takes a pinned page from some writer");
    println!("directory, with {vcpus:?} vCPUs, sealing and moving on {versatile:?}: {states} states");
}

#[test]
fn three_nodes_have_one_writer_and_the_latest_value_and_never_deadlock() {
    explore(&[1, 1, 1], None);
}

#[test]
fn vcpus_that_share_a_node_are_all_served() {
    explore(&[1, 2, 1], None);
}

#[test]
fn a_sealed_copy_is_never_written_and_a_move_strands_nobody() {
    explore(&[1, 2], Some(1));
    explore(&[1, 1, 1], Some(1));
}

#[test]
fn a_sealed_page_at_home_is_never_written_and_a_move_strands_nobody() {
    explore(&[2, 1], Some(HOME));
    explore(&[1, 1, 1], Some(HOME));
}

#[test]
fn the_search_finds_that_links_must_keep_order() {
    // A write-back that is overtaken is found first, and would hide the other messages.
    for writers_give_up in [false, true] {
        let mut protocol = Protocol { links_keep_order: false, writers_give_up, ..Protocol::sound(None) };
        println!("{}", search(&mut protocol, State::new(&[1, 1, 1])).unwrap_err());
    }
}

#[test]
fn a_copy_that_returns_without_its_bytes_has_lost_no_write() {
    explore_from(State::new(&[1, 1, 1]).with_idle(1), None);
    explore_from(State::new(&[1, 2]).with_idle(1), Some(1));
}

#[test]
fn a_compressed_copy_keeps_its_rights_and_its_writes() {
    for (vcpus, versatile) in [([1, 1], Some(1)), ([1, 2], None)] {
        let mut protocol = Protocol { compressor: Some(1), ..Protocol::sound(versatile) };
        let states = search(&mut protocol, State::new(&vcpus).with_idle(1)).unwrap();
        assert!(protocol.compressings > 0, "the page is never compressed");
        println!("directory, with {vcpus:?} vCPUs and compressing: {states} states");
    }
}

#[test]
fn the_search_finds_that_every_write_back_is_needed() {
    let mut protocol = Protocol { loses_write_backs: true, ..Protocol::sound(None) };
    let flaw = search(&mut protocol, State::new(&[1, 1]).with_idle(1)).unwrap_err();
    assert!(flaw.to_string().contains("an old value"), "{flaw}");
}
