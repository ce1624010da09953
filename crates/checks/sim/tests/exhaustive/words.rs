//! Split lines: a [`LineDirectory`], and each vCPU's [`LineHolder`], for a few words of one line, with no bound on how often
//! anything happens.
//!
//! The bytes of a line are reduced to which of its words are the latest. The page is granted and recalled at any time. The
//! search of [lines](crate::lines) has the rest: the page's other holders, running vCPUs, full sets and full epochs.

use std::cell::Cell;

use spanvm_coherence::{
    Directory, HolderId, LineAction, LineDirectory, LineHolder, LineHolderAction, LineRequest, Need, Ways,
};
use spanvm_units::{Access, LineNumber, NodeId, Rights, VcpuId, Words};

use crate::printed::Printed;
use crate::search::{Flaw, Model, require, search};

const LINE: LineNumber = LineNumber(0);
const FIRST: Words = Words(1);
const SECOND: Words = Words(2);
/// Nothing is known of the others.
const WATCHED: Words = Words(3);

/// Which words of some bytes are the latest.
type Latest = Words;

#[derive(Clone, Hash)]
struct State {
    directory: Printed<LineDirectory>,
    frame: Latest,
    page: Page,
    vcpus: Vec<Vcpu>,
}

/// What the page directory knows.
#[derive(Clone, Copy, Default, Hash)]
struct Page {
    granted: Option<Access>,
    is_requested: bool,
    is_recalled: bool,
}

#[derive(Clone, Default, Hash)]
struct Vcpu {
    holder: LineHolder,
    way: Way,
    /// Oldest first.
    for_home: Vec<ForHome>,
    from_home: Vec<FromHome>,
}

#[derive(Clone, Copy, Default, Hash)]
struct Way {
    rights: Rights,
    is_requested: bool,
    is_written: bool,
    latest: Latest,
}

#[derive(Clone, Copy, Debug, Hash)]
enum ForHome {
    Request(Need, Words),
    Release(Words, Option<Latest>),
    WriteBack(Words, Latest),
}

#[derive(Clone, Copy, Debug, Hash)]
enum FromHome {
    Grant(Rights, Latest),
    Recall(Words),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Miss(usize, Need, Words),
    Store(usize, Words),
    Evict(usize),
    Cut(usize),
    DeliverHome(usize),
    DeliverTo(usize),
    GrantPage,
    RecallPage(Option<Access>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    /// The home takes all of a line that comes back.
    Unmasked,
    /// It takes from a write-back the words that it has granted by now.
    MaskedByHome,
}

struct Protocol {
    /// What each vCPU may ask for.
    roles: Vec<&'static [(Need, Words)]>,
    /// Whether there are cuts, evictions and recalls of the page.
    is_disturbed: bool,
    bug: Option<Bug>,
    has_seen_two_writers: bool,
}

impl Model for Protocol {
    type State = State;
    type Step = Step;

    fn steps(&self, State { page, vcpus, .. }: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        let mut allow = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        for (number, (Vcpu { way, for_home, from_home, .. }, role)) in
            vcpus.iter().zip(&self.roles).enumerate()
        {
            for &(need, words) in *role {
                allow(
                    !way.is_requested && !way.rights.allow(need.access(), words),
                    Step::Miss(number, need, words),
                );
                allow(
                    need == Need::Write && way.rights.allow(Access::Write, words),
                    Step::Store(number, words),
                );
            }
            let is_staging = for_home.iter().any(|message| matches!(message, ForHome::WriteBack(..)));
            allow(self.is_disturbed && way.is_written && !is_staging, Step::Cut(number));
            allow(self.is_disturbed && way.rights.most().is_some(), Step::Evict(number));
            allow(!for_home.is_empty(), Step::DeliverHome(number));
            allow(!from_home.is_empty(), Step::DeliverTo(number));
        }
        allow(page.is_requested && !page.is_recalled, Step::GrantPage);
        // With no entry, the line directory would ask the page directory, which is not here.
        let has_entry =
            vcpus.iter().any(|vcpu| vcpu.way.rights.most().is_some() && vcpu.from_home.is_empty());
        for keep in [None, Some(Access::Read)] {
            allow(
                self.is_disturbed && has_entry && !page.is_recalled && page.granted > keep,
                Step::RecallPage(keep),
            );
        }
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        match step {
            Step::Miss(number, need, words) => state.vcpus[number]
                .change(|holder, way, mut out| holder.handle_miss(LINE, need, words, way, &mut out)),
            Step::Store(number, words) => state.store(number, words & WATCHED),
            Step::Evict(number) => {
                state.vcpus[number].change(|holder, way, mut out| holder.evict(LINE, way, &mut out))
            }
            Step::Cut(number) => {
                let Vcpu { way, for_home, .. } = &mut state.vcpus[number];
                way.is_written = false;
                for_home.push(ForHome::WriteBack(way.rights.writable, way.latest));
            }
            Step::DeliverHome(number) => state.deliver_home(number, self.bug)?,
            Step::DeliverTo(number) => state.vcpus[number].take_message()?,
            Step::GrantPage => {
                (state.page.granted, state.page.is_requested) = (Some(Access::Write), false);
                state.as_home(|directory, out| directory.handle_page_grant(LINE.page(), Access::Write, out));
            }
            Step::RecallPage(keep) => {
                state.page.is_recalled = true;
                state.as_home(|directory, out| directory.handle_page_recall(LINE.page(), keep, out));
            }
        }
        Ok(())
    }

    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        let ways = Vec::from_iter(state.vcpus.iter().map(|vcpu| vcpu.way));
        for (number, way) in ways.iter().enumerate() {
            let mut others = ways.iter().enumerate().filter(|&(other, _)| other != number);
            let is_alone = others.all(|(_, other)| (other.rights.readable & way.rights.writable).is_empty());
            require(is_alone, "a writer has company")?;
            require(way.latest.contains(way.rights.readable & WATCHED), "a vCPU can read an old value")?;
            require(way.rights.most() <= state.page.granted, "a word is held with more than its page")?;
        }
        require(
            state.page.granted == Some(Access::Write) || state.frame == WATCHED,
            "the page has gone with an old value",
        )?;
        self.has_seen_two_writers |= ways.iter().filter(|way| way.is_written).count() > 1;
        if steps
            .iter()
            .any(|step| matches!(step, Step::DeliverHome(_) | Step::DeliverTo(_) | Step::GrantPage))
        {
            return Ok(());
        }
        require(!state.page.is_recalled, "the page never comes back")?;
        let due =
            ways.iter().filter(|way| way.is_written).fold(Words::NONE, |due, way| due | way.rights.writable);
        require((state.frame | due).contains(WATCHED), "the next cut would miss a write")?;
        state.vcpus.iter().enumerate().try_for_each(|(number, Vcpu { holder, way, .. })| {
            require(!holder.is_waiting(), "a vCPU waits for ever")?;
            require(holder.holds_any() == way.rights.most().is_some(), "the holder has lost count")?;
            require(state.directory.0.rights_of(LINE, id(number)) == way.rights, "the home is mistaken")
        })
    }
}

impl State {
    fn new(vcpus: usize) -> Self {
        let directory = Printed::new(LineDirectory::default());
        Self { directory, frame: WATCHED, page: Page::default(), vcpus: vec![Vcpu::default(); vcpus] }
    }

    /// Every other copy of the words is then old.
    fn store(&mut self, writer: usize, words: Words) {
        self.frame = self.frame - words;
        for Vcpu { way, for_home, from_home, .. } in &mut self.vcpus {
            way.latest = way.latest - words;
            for message in for_home {
                if let ForHome::Release(_, Some(latest)) | ForHome::WriteBack(_, latest) = message {
                    *latest = *latest - words;
                }
            }
            for message in from_home {
                if let FromHome::Grant(_, latest) = message {
                    *latest = *latest - words;
                }
            }
        }
        let way = &mut self.vcpus[writer].way;
        (way.latest, way.is_written) = (way.latest | words, true);
    }

    fn deliver_home(&mut self, number: usize, bug: Option<Bug>) -> Result<(), Flaw> {
        let (from, mut outcome) = (id(number), Ok(()));
        let (message, held) = (self.vcpus[number].for_home.remove(0), self.directory.0.rights_of(LINE, from));
        let (words, latest) = match message {
            ForHome::Release(_, Some(latest)) | ForHome::WriteBack(_, latest)
                if bug == Some(Bug::Unmasked) =>
            {
                (Words::ALL, latest)
            }
            ForHome::WriteBack(words, latest) if bug.is_none() => (words, latest),
            ForHome::Release(_, Some(latest)) | ForHome::WriteBack(_, latest) => (held.writable, latest),
            _ => (Words::NONE, Words::NONE),
        };
        require(
            bug.is_some() || held.writable.contains(words),
            "bytes come from a vCPU that may not write them",
        )?;
        self.frame = (self.frame - words) | (latest & words);
        self.as_home(|directory, out| {
            outcome = match message {
                ForHome::Request(need, words) => directory.handle_request(
                    LineRequest { line: LINE, from, need, words },
                    &Directory::new(from.0),
                    out,
                ),
                ForHome::Release(kept, _) => directory.handle_release(LINE, from, kept, out).map(drop),
                ForHome::WriteBack(..) => Ok(()),
            }
        });
        outcome.map_err(|refused| refused.to_string())
    }

    fn as_home(&mut self, event: impl FnOnce(&mut LineDirectory, &mut Vec<LineAction>)) {
        let mut actions = Vec::new();
        self.directory.change(|directory| event(directory, &mut actions));
        for action in actions {
            match action {
                LineAction::Grant { to, rights, .. } => {
                    self.vcpus[to.1.index()].from_home.push(FromHome::Grant(rights, self.frame))
                }
                LineAction::Recall { from, keep, .. } => {
                    self.vcpus[from.1.index()].from_home.push(FromHome::Recall(keep))
                }
                LineAction::RequestPage(..) => self.page.is_requested = true,
                LineAction::ReleasePage(_, keep) => {
                    (self.page.granted, self.page.is_recalled) = (keep, false)
                }
            }
        }
    }
}

type Out<'a> = &'a mut dyn FnMut(LineHolderAction<Latest>);

impl Vcpu {
    fn take_message(&mut self) -> Result<(), Flaw> {
        match self.from_home.remove(0) {
            FromHome::Grant(rights, latest) => self
                .change(|holder, way, _| holder.handle_grant(LINE, rights, &latest, way))
                .map_err(|refused| refused.to_string())?,
            FromHome::Recall(keep) => {
                self.change(|holder, way, mut out| holder.handle_recall(LINE, keep, way, &mut out))
            }
        }
        Ok(())
    }

    /// Changes the holder, and does all that it asks.
    fn change<R>(&mut self, event: impl FnOnce(&mut LineHolder, &Cache, Out) -> R) -> R {
        let cache = Cache(self.way.into());
        let result = event(&mut self.holder, &cache, &mut |action| {
            self.for_home.push(match action {
                LineHolderAction::Request(_, need, words) => ForHome::Request(need, words),
                LineHolderAction::Release(_, kept, latest) => ForHome::Release(kept, latest),
            })
        });
        self.way = cache.0.get();
        result
    }
}

/// A [`Way`] as a holder sees it.
struct Cache(Cell<Way>);

impl Ways for Cache {
    type Bytes = Latest;

    fn standing(&self, _: LineNumber) -> (Rights, bool) {
        (self.0.get().rights, self.0.get().is_requested)
    }

    fn reserve(&self, _: LineNumber) -> Result<(), Option<LineNumber>> {
        self.0.update(|way| Way { is_requested: true, ..way });
        Ok(())
    }

    fn grant(&self, _: LineNumber, rights: Rights, &latest: &Latest) {
        let way = self.0.get();
        let latest = (way.latest & way.rights.readable) | (latest - way.rights.readable);
        self.0.set(Way { rights, is_requested: false, latest, ..way });
    }

    fn cut_down(&self, _: LineNumber, keep: Words) -> Option<Latest> {
        let way = self.0.get();
        self.0.set(Way {
            rights: way.rights.within(keep),
            is_written: false,
            latest: way.latest & keep,
            ..way
        });
        way.is_written.then_some(way.latest)
    }
}

fn id(number: usize) -> HolderId {
    HolderId(NodeId(number as u32), VcpuId(number as u16))
}

const OWNS_FIRST: &[(Need, Words)] = &[(Need::Write, FIRST), (Need::ReadOrWrite, SECOND)];
const WRITES_SECOND: &[(Need, Words)] = &[(Need::Write, SECOND)];
const WRITES_EITHER: &[(Need, Words)] = &[(Need::Write, FIRST), (Need::Write, SECOND)];
const READS: &[(Need, Words)] = &[(Need::Read, FIRST), (Need::Read, Words::ALL)];

fn explore(roles: &[&'static [(Need, Words)]], is_disturbed: bool, bug: Option<Bug>) -> Result<usize, Flaw> {
    let mut protocol = Protocol { roles: roles.into(), is_disturbed, bug, has_seen_two_writers: false };
    let states = search(&mut protocol, State::new(roles.len()))?;
    require(protocol.has_seen_two_writers, "the line is never split").map(|()| states)
}

#[test]
fn every_word_has_one_writer_and_the_latest_value_through_cuts_evictions_and_recalls_of_the_page() {
    println!("words, of two vCPUs: {} states", explore(&[OWNS_FIRST, WRITES_EITHER], true, None).unwrap());
}

#[test]
fn so_it_has_with_a_third_vcpu_that_reads() {
    println!(
        "words, of three vCPUs: {} states",
        explore(&[OWNS_FIRST, WRITES_SECOND, READS], false, None).unwrap()
    );
}

#[test]
fn the_search_finds_that_a_home_must_take_only_the_words_that_the_sender_could_write() {
    for bug in [Bug::Unmasked, Bug::MaskedByHome] {
        let flaw = explore(&[OWNS_FIRST, WRITES_EITHER], true, Some(bug)).unwrap_err();
        assert!(flaw.contains("old value") || flaw.contains("miss a write"), "{bug:?}: {flaw}");
    }
}
