//! One node: the production [`Epochs`] and [`HomeStore`], joined as the engine joins them.

use std::collections::BTreeSet;
use std::sync::Arc;

use spanvm_memory::{Frame, Pool};
use spanvm_protection::{self as protection, Action, Epochs, HomeStore, Shard, Step, Violation};
use spanvm_units::{Epoch, Lane, NodeId, PAGE_BYTES, PageNumber};

use super::history::{History, SHAPE};

const POOL_PAGES: usize = 24;
/// So that one read takes both rows of a slab. With a read for each, there are too many states.
const READ_WINDOW_PAGES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    /// A writer gives a page back, with these bits of its first word flipped.
    Release(PageNumber, u64),
    HomeStore(PageNumber, protection::Message),
    /// The one on the pages lane also stands for the urgent lane's, which guards nothing in a home store.
    Marker(Lane),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// A message, and its sender's epoch.
    Receive(Epoch, Message),
    /// A home flips these bits of its own page's first word, in place.
    Write(PageNumber, u64),
    Demand(PageNumber),
    Cut,
    Stage,
    Commit,
    Enter(History),
}

/// What can be seen of a node from outside.
#[derive(Clone, Debug)]
pub struct Facts {
    pub history: History,
    pub epochs: Epochs,
    pub must_stage: bool,
    /// Whether it was whole, once it has reported the staging epoch.
    pub report: Option<bool>,
    pub demanded: BTreeSet<PageNumber>,
    /// The pages that it is the home of, with their first words unless they are lost.
    pub pages: Vec<(PageNumber, Option<u64>)>,
}

pub struct Node {
    me: NodeId,
    home_store: HomeStore,
    frames: Vec<Frame>,
    pub facts: Facts,
    pub sent: Vec<(NodeId, Message)>,
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Release(..) => Lane::Pages,
            Self::HomeStore(_, message) => message.lane(),
            Self::Marker(lane) => *lane,
        }
    }
}

impl Node {
    /// A node that has yet to enter the first view.
    pub fn new(me: NodeId) -> Self {
        let pool = Arc::new(Pool::new(POOL_PAGES, None).expect("the host has a few pages"));
        let frames: Vec<Frame> = (0..POOL_PAGES).map(|_| pool.allocate()).collect();
        frames.iter().for_each(|&frame| pool.free(frame));
        let (history, must_stage, report, demanded, pages) = Default::default();
        let facts =
            Facts { history, epochs: Epochs::new(Epoch(0), 0, 1), must_stage, report, demanded, pages };
        let home_store = HomeStore::new(me, SHAPE, Shard { number: 0, count: 1 }, pool);
        Self { me, home_store, frames, facts, sent: Vec::new() }
    }

    /// All of its state, with each frame's content in the place of its address.
    pub fn describe(&self) -> String {
        let with_content = |text: String, frame: &Frame| {
            let address = format!("{frame:?}");
            if text.contains(&address) {
                text.replace(&address, &frame.load::<8>(0).to_string())
            } else {
                text
            }
        };
        let mut text = format!("{:?} {:?}", self.facts, self.home_store);
        // The last field is a count that only the pace depends on.
        text.truncate(text.rfind("read_pages").expect("a home store counts what it reads"));
        self.frames.iter().fold(text, with_content)
    }

    pub fn handle(&mut self, input: &Input) -> Result<(), Violation> {
        let mut actions = Vec::new();
        self.sent.clear();
        match *input {
            Input::Receive(epoch, ref message) => self.receive(epoch, message, &mut actions)?,
            Input::Write(page, bits) => {
                let frame = self.home_store.frame_to_write(page, self.facts.epochs.running());
                frame.store::<8>(0, frame.load::<8>(0) ^ bits);
            }
            Input::Demand(page) => {
                self.facts.demanded.insert(page);
                self.home_store.demand(page, &mut actions);
            }
            Input::Cut => self.cut(),
            Input::Stage => {
                self.facts.must_stage = false;
                self.facts.epochs.handle_shard_staged(self.home_store.stage(&mut actions).is_whole);
            }
            Input::Commit => self.commit(),
            Input::Enter(history) => self.enter(history, &mut actions),
        }
        for action in actions {
            match action {
                Action::Send(to, page, message) => self.sent.push((to, Message::HomeStore(page, message))),
                Action::Found(page) => drop(self.facts.demanded.remove(&page)),
            }
        }
        self.take_steps();
        for (page, word) in &mut self.facts.pages {
            let content = self.home_store.frame(*page).map_or(0, |frame| frame.load::<8>(0));
            *word = (!self.home_store.is_lost(*page)).then_some(content);
        }
        Ok(())
    }

    fn receive(&mut self, epoch: Epoch, message: &Message, out: &mut Vec<Action>) -> Result<(), Violation> {
        if epoch > self.facts.epochs.running() {
            self.facts.epochs.check_later(epoch)?;
            if self.facts.epochs.staging().is_some() {
                self.commit();
            }
            self.cut();
        }
        match *message {
            Message::Release(page, bits) => {
                let mut content = self.home_store.frame(page).map_or([0; PAGE_BYTES], Frame::to_bytes);
                content.iter_mut().zip(bits.to_le_bytes()).for_each(|(byte, flips)| *byte ^= flips);
                self.home_store.take_back(page, epoch, &content);
                Ok(())
            }
            Message::HomeStore(page, ref message) => {
                self.home_store.handle_message(page, message.clone(), out)
            }
            Message::Marker(Lane::Bulk) => self.facts.epochs.handle_marker(Lane::Bulk),
            Message::Marker(_) => [Lane::Urgent, Lane::Pages]
                .into_iter()
                .try_for_each(|lane| self.facts.epochs.handle_marker(lane)),
        }
    }

    fn cut(&mut self) {
        self.facts.epochs.cut();
        self.send_markers(Lane::Pages);
    }

    fn commit(&mut self) {
        self.facts.epochs.commit();
        self.home_store.commit();
        self.facts.report = None;
    }

    fn enter(&mut self, history: History, out: &mut Vec<Action>) {
        if self.facts.epochs.committed() < history.start {
            self.commit();
        }
        let view = history.view();
        self.home_store.hold_background_rebuild();
        self.home_store.enter_view(&view, out);
        self.home_store.set_read_window(READ_WINDOW_PAGES, out);
        self.home_store.resume_background_rebuild(out);
        let at_home = (0..SHAPE.ram_pages).map(PageNumber).filter(|&page| view.home_of(page) == self.me);
        self.facts = Facts {
            history,
            epochs: Epochs::new(history.start, view.members.len() - 1, 1),
            must_stage: false,
            report: None,
            demanded: BTreeSet::new(),
            pages: at_home.map(|page| (page, None)).collect(),
        };
    }

    fn take_steps(&mut self) {
        while let Some(step) = self.facts.epochs.poll_step() {
            match step {
                Step::StagePages => self.facts.must_stage = true,
                Step::SendCheckpoint => {}
                Step::SendBulkMarkers => self.send_markers(Lane::Bulk),
                Step::Report { whole, .. } => self.facts.report = Some(whole),
            }
        }
    }

    fn send_markers(&mut self, lane: Lane) {
        let peers = self.facts.history.members().filter(|&peer| peer != self.me);
        self.sent.extend(peers.map(|peer| (peer, Message::Marker(lane))));
    }
}
