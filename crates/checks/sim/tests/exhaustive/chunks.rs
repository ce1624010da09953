//! Chunks at two homes, through a cut and a new view, while a node takes one of the pages whole.
//!
//! - When a chunk commits, it has seen what it would see if it ran at that instant. So has whoever gets a page.
//! - When an epoch is over, the homes' checkpoints have its writes and no others.
//! - Nothing waits for ever.

use std::collections::VecDeque;
use std::sync::Arc;

use spanvm_chunks::{
    Answer, Ask, Asks, Coordinator, FarPage, FarPages, Home, LineWords, Proposal, Ticket, Verdict, Vote,
};
use spanvm_coherence::{BY_CHUNKS, Directory, HolderId, HomeAction, Need};
use spanvm_units::{Access, Epoch, Footprint, LineNumber, NodeId, PageNumber, Use, VcpuId, Words};

use self::Deed::*;
use crate::printed::Printed;
use crate::search::{Flaw, Model, require, search};

/// Each home has one word. The homes never meet, so both use these numbers.
const PAGE: PageNumber = PageNumber(0);
const LINE: LineNumber = LineNumber(0);
const NODE: NodeId = NodeId(1);
const X: usize = 0;
const Y: usize = 1;

type Memory = [u32; 2];
type Program = &'static [(usize, Deed)];

#[derive(Clone, Copy, Debug)]
enum Deed {
    Load,
    Store(u32),
    Add(i32),
    /// A load that is only compared with this.
    Compare(i32),
    /// Takes a lock and leaves it as it was.
    Elide,
}

#[derive(Clone, Copy, Debug)]
struct Content(u32);

#[derive(Clone, Debug)]
struct OnePage(Option<(Access, Content)>);

#[derive(Clone, Hash)]
struct State {
    homes: [Site; 2],
    vcpus: Vec<Vcpu>,
    /// What all commits have left, and those of the first epoch alone.
    latest: Memory,
    at_cut: Memory,
    /// How often the first home's own node has yet to ask for its page, and whether it waits for that.
    requests: u8,
    is_requesting: bool,
    has_new_view: bool,
}

#[derive(Clone, Hash)]
struct Site {
    far: Printed<Home<OnePage>>,
    /// What each vCPU has prepared, and in which epoch.
    prepared: [Option<(Epoch, Arc<Proposal>)>; 3],
    directory: Printed<Directory>,
    epoch: Epoch,
    word: u32,
    /// The word before the second epoch first wrote it.
    undo: Option<u32>,
}

#[derive(Clone, Hash)]
struct Vcpu {
    epoch: Epoch,
    coordinator: Printed<Coordinator>,
    /// What its open chunk ran on.
    seen: Option<Memory>,
    committed_in: Option<Epoch>,
    lanes: [VecDeque<(Printed<Ticket>, Ask)>; 2],
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Propose(usize),
    Deliver { vcpu: usize, home: usize },
    Decide(usize),
    Defer(usize),
    ProposeAgain(usize),
    CutVcpu(usize),
    CutHome(usize),
    Request(Access),
    Release,
    NewView,
}

struct Chunks {
    programs: Vec<Program>,
    cuts: bool,
}

impl FarPage for Content {
    fn read(self, _: LineNumber) -> LineWords {
        std::array::from_fn(|word| if word == 0 { self.0 } else { 0 })
    }
}

impl FarPages for OnePage {
    type Page = Content;

    fn get(&self, _: PageNumber) -> Option<(Access, Content)> {
        self.0
    }

    fn set(&mut self, _: PageNumber, entry: Option<(Access, Content)>) {
        self.0 = entry;
    }
}

/// Runs a program, and returns all that it could tell of the memory.
fn run(program: Program, memory: &mut Memory) -> Vec<u32> {
    let mut told = Vec::new();
    for &(home, deed) in program {
        match deed {
            Load | Elide => told.push(memory[home]),
            Store(value) => memory[home] = value,
            Add(addend) => memory[home] = memory[home].wrapping_add_signed(addend),
            Compare(limit) => told.push(((memory[home] as i32) < limit).into()),
        }
    }
    told
}

fn propose(program: Program, seen: Memory, home: usize) -> Option<Proposal> {
    let (mut now, mut footprint, mut slack) = (seen, Footprint::default(), None);
    for step in program.iter().filter(|step| step.0 == home) {
        let usage = match step.1 {
            Load => Use::Load,
            Store(_) => Use::Store,
            Elide => Use::Lock,
            Add(_) => Use::AddNarrow,
            Compare(limit) => {
                let room = i64::from(limit - now[home] as i32);
                slack = Some(if room > 0 { (i32::MIN.into(), room - 1) } else { (room, i32::MAX.into()) });
                Use::AddNarrow
            }
        };
        footprint.note(usage, Words::single(0));
        run(std::slice::from_ref(step), &mut now);
    }
    let ([seen, now], mut proposal) =
        ([seen, now].map(|it| Content(it[home]).read(LINE)), Proposal::default());
    proposal.push(LINE, footprint, [&seen, &now], |_| slack);
    (footprint != Footprint::default()).then_some(proposal)
}

impl Model for Chunks {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        let (mut steps, may_cut) = (Vec::new(), |epoch| self.cuts && epoch == Epoch(0));
        for (vcpu, it) in state.vcpus.iter().enumerate() {
            let coordinator = &it.coordinator.0;
            if it.seen.is_none() {
                let is_idle = it.committed_in.is_none() && coordinator.are_homes_ready();
                steps.extend(is_idle.then_some(Step::Propose(vcpu)));
            } else if coordinator.is_deferred() {
                steps.extend(coordinator.are_homes_ready().then_some(Step::ProposeAgain(vcpu)));
            } else if !coordinator.awaits_answers() {
                let is_busy = matches!(Coordinator::clone(coordinator).take_verdict(), Verdict::Busy);
                steps.extend([Step::Decide(vcpu)].into_iter().chain(is_busy.then_some(Step::Defer(vcpu))));
            }
            steps.extend(
                (0..2).filter(|&home| !it.lanes[home].is_empty()).map(|home| Step::Deliver { vcpu, home }),
            );
            steps.extend(may_cut(it.epoch).then_some(Step::CutVcpu(vcpu)));
        }
        steps.extend((0..2).filter(|&home| may_cut(state.homes[home].epoch)).map(Step::CutHome));
        if state.homes[X].directory.0.access_of(PAGE, NODE).is_some() {
            steps.push(Step::Release);
        } else if state.requests > 0 && !state.is_requesting {
            steps.extend([Access::Read, Access::Write].map(Step::Request));
        }
        steps.extend((state.is_first_epoch_over() && !state.has_new_view).then_some(Step::NewView));
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        match step {
            Step::Propose(vcpu) => {
                state.vcpus[vcpu].propose(self.programs[vcpu], state.homes.each_ref().map(|it| it.word))
            }
            Step::Deliver { vcpu, home } => state.deliver(vcpu, home)?,
            Step::Decide(vcpu) => state.decide(vcpu, self.programs[vcpu])?,
            Step::Defer(vcpu) => state.vcpus[vcpu].ask(Coordinator::defer),
            Step::ProposeAgain(vcpu) => state.vcpus[vcpu].ask(Coordinator::propose_again),
            Step::CutVcpu(vcpu) => state.vcpus[vcpu].reach(Epoch(1)),
            Step::CutHome(home) => state.homes[home].epoch = Epoch(1),
            Step::Request(access) => {
                (state.requests, state.is_requesting) = (state.requests - 1, true);
                state
                    .direct(X, |directory, out| directory.handle_request(PAGE, NODE, access, out).unwrap())?
            }
            Step::Release => {
                state.direct(X, |directory, out| directory.handle_release(PAGE, NODE, None, out).unwrap())?
            }
            Step::NewView => state.roll_back(),
        }
        Ok(())
    }

    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        let is_saved = state.homes.each_ref().map(Site::checkpoint) == state.at_cut;
        require(is_saved || !state.is_first_epoch_over(), "a checkpoint is not what its epoch left")?;
        // A guest without protection may never cut.
        if steps.iter().all(|step| {
            matches!(step, Step::CutVcpu(_) | Step::CutHome(_) | Step::NewView | Step::Request(_))
        }) {
            require(state.vcpus.iter().all(|it| it.committed_in.is_some()), "a chunk waits for ever")?;
            require(!state.is_requesting, "a node waits for its page for ever")?;
            require(state.homes.each_ref().map(|it| it.word) == state.latest, "a home has the wrong value")?;
        }
        Ok(())
    }
}

impl Vcpu {
    fn new(epoch: Epoch, committed_in: Option<Epoch>) -> Self {
        let coordinator = Printed::new(Coordinator::default());
        Self { epoch, coordinator, seen: None, committed_in, lanes: Default::default() }
    }

    fn ask(&mut self, event: impl FnOnce(&mut Coordinator) -> Asks) {
        self.coordinator.change(|coordinator| {
            let Asks(ticket, asks) = event(coordinator);
            asks.into_iter()
                .for_each(|(home, ask)| self.lanes[home.index()].push_back((Printed::new(ticket), ask)));
        });
    }

    fn propose(&mut self, program: Program, seen: Memory) {
        let proposal = |home| Some((NodeId(home as u32), propose(program, seen, home)?.into()));
        let epoch = self.epoch;
        self.ask(|it| it.propose(epoch, [X, Y].into_iter().filter_map(proposal).collect()));
        self.seen = Some(seen);
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.coordinator.change(|it| it.handle_answer(ticket, answer));
    }

    fn reach(&mut self, epoch: Epoch) {
        if self.epoch < epoch {
            self.ask(Coordinator::handle_cut);
            (self.epoch, self.seen) = (epoch, None);
        }
    }
}

impl Site {
    fn new(epoch: Epoch, word: u32) -> Self {
        Self {
            far: Printed::new(Home::new(OnePage(None))),
            prepared: Default::default(),
            directory: Printed::new(Directory::new(NODE)),
            epoch,
            word,
            undo: None,
        }
    }

    fn checkpoint(&self) -> u32 {
        self.undo.unwrap_or(self.word)
    }

    fn write(&mut self, epoch: Epoch, word: u32) -> Result<(), Flaw> {
        require(epoch == Epoch(1) || self.undo.is_none(), "stores have come out of the epochs' order")?;
        self.undo = self.undo.or((epoch == Epoch(1)).then_some(self.word));
        self.word = word;
        self.far(|far| far.handle_move(PAGE, Content(word)));
        Ok(())
    }

    fn far<R>(&mut self, event: impl FnOnce(&mut Home<OnePage>) -> R) -> R {
        let mut result = None;
        self.far.change(|far| result = Some(event(far)));
        result.unwrap()
    }
}

impl State {
    fn is_first_epoch_over(&self) -> bool {
        let in_flight =
            self.vcpus.iter().flat_map(|it| it.lanes.iter().flatten()).map(|(ticket, _)| ticket.0.epoch);
        let running = self.vcpus.iter().map(|it| it.epoch).chain(self.homes.iter().map(|it| it.epoch));
        running.chain(in_flight).all(|epoch| epoch == Epoch(1))
    }

    fn roll_back(&mut self) {
        self.homes = self.homes.each_ref().map(|it| Site::new(Epoch(1), it.checkpoint()));
        for vcpu in &mut self.vcpus {
            let committed_in = vcpu.committed_in.filter(|&epoch| epoch == Epoch(0));
            *vcpu = Vcpu::new(Epoch(1), committed_in);
        }
        (self.latest, self.is_requesting, self.has_new_view) = (self.at_cut, false, true);
    }

    fn decide(&mut self, vcpu: usize, program: Program) -> Result<(), Flaw> {
        let it = &mut self.vcpus[vcpu];
        let (mut commits, seen, epoch) = (false, it.seen.take().unwrap(), it.epoch);
        it.ask(|coordinator| {
            commits = matches!(coordinator.take_verdict(), Verdict::Yes);
            if commits { coordinator.commit(false) } else { coordinator.release() }
        });
        it.committed_in = commits.then_some(epoch);
        if commits { self.commit(program, seen, epoch) } else { Ok(()) }
    }

    fn commit(&mut self, program: Program, mut seen: Memory, epoch: Epoch) -> Result<(), Flaw> {
        let told = run(program, &mut seen);
        require(told == run(program, &mut self.latest), "a stale value was used")?;
        require(epoch == Epoch(1) || told == run(program, &mut self.at_cut), "a later epoch's value was used")
    }

    /// As `memory/far_asks.rs` in the engine.
    fn deliver(&mut self, vcpu: usize, home: usize) -> Result<(), Flaw> {
        let (ticket, ask) = self.vcpus[vcpu].lanes[home].pop_front().map(|(it, ask)| (*it.0, ask)).unwrap();
        let (site, holder) = (&mut self.homes[home], HolderId(NODE, VcpuId(vcpu as u16)));
        site.epoch = site.epoch.max(ticket.epoch);
        let proposal = match ask {
            Ask::Prepare(proposal) => proposal,
            decision => return self.handle_decision(home, holder, decision != Ask::Release),
        };
        self.vcpus[vcpu].reach(site.epoch);
        if ticket.epoch != site.epoch {
            return Ok(());
        }
        let (vote, it) = (
            site.far(|far| far.handle_prepare((holder, ticket), &proposal, &[0], true)),
            &mut self.vcpus[vcpu],
        );
        let answer = match vote {
            Vote::Yes => Answer::Yes,
            Vote::Stale => Answer::Stale([(LINE, [0; 64])].into_iter().collect()),
            Vote::Busy | Vote::Lacking => Answer::Busy,
        };
        it.answer(ticket, answer);
        let access = proposal.change_at(0).access();
        site.prepared[vcpu] = (vote == Vote::Yes).then_some((ticket.epoch, proposal));
        if vote == Vote::Lacking && site.far(|far| far.want(PAGE, access)) {
            let need = if access == Access::Write { Need::Write } else { Need::ReadOrWrite };
            self.direct(home, |it, out| {
                it.handle_request(PAGE, BY_CHUNKS, it.access_for(PAGE, need), out).unwrap()
            })?;
        }
        Ok(())
    }

    fn handle_decision(&mut self, home: usize, holder: HolderId, commits: bool) -> Result<(), Flaw> {
        let site = &mut self.homes[home];
        let prepared = site.prepared[holder.1.index()].take();
        if commits {
            let (epoch, proposal) = prepared.ok_or("a chunk commits that is not prepared")?;
            for change in proposal.changes().filter(|change| change.writes()) {
                let may_write = site.directory.0.access_of(PAGE, BY_CHUNKS) == Some(Access::Write);
                require(may_write, "a chunk writes a page that is not far")?;
                let mut line = Content(site.word).read(LINE);
                require(change.holds_for(&line), "a held word has changed")?;
                change.apply(&mut line);
                site.write(epoch, line[0])?;
            }
        }
        if !site.far(|far| far.handle_decided(holder)).is_empty() {
            self.release_unless_held(home)?;
        }
        self.tell_ready(home);
        Ok(())
    }

    fn release_unless_held(&mut self, home: usize) -> Result<(), Flaw> {
        let Some(keep) = self.homes[home].far(|far| far.poll_release(PAGE)) else { return Ok(()) };
        self.direct(home, |directory, out| directory.handle_release(PAGE, BY_CHUNKS, keep, out).unwrap())
    }

    /// Tells a directory something, and does what it asks.
    fn direct(
        &mut self,
        home: usize,
        event: impl FnOnce(&mut Directory, &mut Vec<HomeAction>),
    ) -> Result<(), Flaw> {
        let mut actions = Vec::new();
        self.homes[home].directory.change(|directory| event(directory, &mut actions));
        for action in actions {
            let site = &mut self.homes[home];
            let (word, epoch) = (site.word, site.epoch);
            match action {
                HomeAction::Grant { to: NODE, access, .. } => {
                    self.is_requesting = false;
                    self.commit(&[(X, Load)], [word, 0], epoch)?;
                    if access == Access::Write {
                        self.commit(&[(X, Add(2))], [word, 0], epoch)?;
                        self.homes[X].write(epoch, word.wrapping_add(2))?;
                    }
                }
                HomeAction::Grant { access, .. } => {
                    site.far(|far| far.handle_grant(PAGE, access, Content(word)))
                }
                HomeAction::Recall { from: NODE, .. } => {}
                HomeAction::Recall { keep, .. } => {
                    site.far(|far| far.handle_recall(PAGE, keep));
                    self.release_unless_held(home)?;
                }
            }
        }
        self.tell_ready(home);
        Ok(())
    }

    fn tell_ready(&mut self, home: usize) {
        for (HolderId(_, VcpuId(vcpu)), ticket) in self.homes[home].far(Home::poll_ready) {
            let it = &mut self.vcpus[usize::from(vcpu)];
            it.reach(self.homes[home].epoch);
            it.answer(ticket, Answer::Ready);
        }
    }
}

fn explore(programs: &[Program], cuts: bool, requests: u8) {
    // A home that nobody uses has nothing to cut.
    let is_unused = |home| programs.iter().copied().flatten().all(|step| step.0 != home);
    let (latest, at_cut, is_requesting, has_new_view) = Default::default();
    let (homes, vcpus) = (
        [X, Y].map(|home| Site::new(Epoch(is_unused(home).into()), 0)),
        vec![Vcpu::new(Epoch(0), None); programs.len()],
    );
    let first = State { homes, vcpus, latest, at_cut, requests, is_requesting, has_new_view };
    let states = search(&mut Chunks { programs: programs.into(), cuts }, first);
    println!("{programs:?}: {} states", states.unwrap_or_else(|flaw| panic!("{programs:?}: {flaw}")));
}

#[test]
fn any_two_chunks_on_a_word_are_atomic_through_a_cut_a_view_and_recalls() {
    const PROGRAMS: [Program; 5] = [
        &[(X, Elide)],
        &[(X, Store(7))],
        &[(X, Add(1))],
        &[(X, Compare(1)), (X, Add(1))],
        &[(X, Load), (X, Add(-1))],
    ];
    for (position, first) in PROGRAMS.into_iter().enumerate() {
        PROGRAMS[position..].iter().for_each(|second| explore(&[first, second], true, 1));
    }
}

#[test]
fn chunks_that_read_at_one_home_and_write_at_the_other_are_atomic() {
    let programs: [Program; 2] = [&[(X, Store(1)), (Y, Load)], &[(Y, Store(1)), (X, Load)]];
    explore(&programs, true, 0);
    explore(&programs, false, 2);
}

#[test]
fn additions_at_two_homes_stay_in_their_epoch() {
    explore(&[&[(X, Add(1)), (Y, Add(1))], &[(X, Compare(1)), (Y, Add(2))]], true, 0);
}

#[test]
fn bound_is_kept_whichever_of_two_other_chunks_commit() {
    explore(&[&[(X, Compare(2)), (Y, Store(1))], &[(X, Add(1))], &[(X, Add(1))]], false, 0);
    explore(&[&[(X, Compare(0)), (X, Add(1))], &[(X, Add(1))], &[(X, Compare(2)), (X, Add(-1))]], false, 1);
}
