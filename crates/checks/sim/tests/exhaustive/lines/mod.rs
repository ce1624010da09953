//! Coherence by the line: a [`Directory`] and a [`LineDirectory`], and each vCPU's [`LineHolder`], for some lines of one page,
//! with no bound on how often anything happens.
//!
//! The bytes of a line are reduced to whether they are the latest. A vCPU finds a line and uses it in two steps, between
//! which anything may happen, except that batches of lines wait for it. It may ask for more lines while it waits, as it
//! does after an interrupt. A node may also hold the page whole, which it gives up at once when asked: the search of the
//! [directory](crate::directory) has the rest of that. Messages about lines travel in batches, so they keep no order with
//! those about the page. The home may find its epoch full at any request. Two vCPUs of one node keep no order with each other.

mod home;
mod node;

use std::collections::BTreeSet;

use spanvm_coherence::Need;
use spanvm_units::{Access, LINE_BYTES, LineNumber, PageNumber, Rights};

use self::home::Home;
use self::node::Node;
use crate::search::{Flaw, Model, require, search};

const PAGE: PageNumber = PageNumber(0);
const LINES: usize = 2;

/// Whether some bytes are the latest.
type Latest = bool;
type Keep = Option<Access>;

#[derive(Clone, Hash)]
struct State {
    home: Home,
    nodes: Vec<Node>,
    /// By link, and oldest first within each.
    in_flight: Vec<(Link, Message)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Link {
    node: usize,
    is_for_home: bool,
    is_for_lines: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Message {
    Request(usize, Need),
    Release(usize, Option<Latest>),
    WriteBack(usize, Latest),
    Grant(usize, Access, Latest),
    Recall(usize),
    PageRequest(Access),
    PageRelease(Keep, Option<[Latest; LINES]>),
    PageGrant(Access, Option<[Latest; LINES]>),
    PageRecall(Keep),
}

/// Messages, each with the node that it is from or for.
type Sent = Vec<(usize, Message)>;

#[derive(Clone, Copy, Debug)]
enum Step {
    At(usize, Event),
    Deliver { position: usize, has_room: bool },
    CutAtHome,
}

/// What can happen on a node, other than that a message comes.
#[derive(Clone, Copy, Debug)]
enum Event {
    Find(usize, Access),
    Use,
    Miss(usize, Need),
    Evict(usize),
    Cut,
    Move,
    MissPage(Access),
    StoreToPage(usize),
    EvictPage,
}

/// What one vCPU may ask for.
#[derive(Clone, Copy, Debug)]
struct Role {
    /// The earlier vCPU whose node it runs on, unless it has its own. The first one's is the home.
    joins: Option<usize>,
    lines: &'static [usize],
    needs: &'static [Need],
    page: &'static [Access],
    ways: usize,
    /// Whether it meets cuts, moves and full epochs.
    has_epochs: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    RecallUnderRunningVcpu,
    DroppedWriteBack,
    Overtaking,
}

/// Who has been seen to hold something while a vCPU holds a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Company {
    LinesOnSameNode,
    PageOnSameNode,
    PageAtHome,
    PageAbroad,
}

struct Protocol {
    roles: Vec<Role>,
    bug: Option<Bug>,
    seen: BTreeSet<Company>,
}

impl Model for Protocol {
    type State = State;
    type Step = Step;

    fn steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::from_iter(state.home.has_requests_awaiting_cut().then_some(Step::CutAtHome));
        for (number, (node, role)) in state.nodes.iter().zip(&self.roles).enumerate() {
            // An epoch is not cut until the one before has been staged.
            let is_staging = state
                .in_flight
                .iter()
                .any(|(link, message)| link.node == number && matches!(message, Message::WriteBack(..)));
            let events = node.events(role).into_iter();
            let events = events.filter(|event| !(is_staging && matches!(event, Event::Cut)));
            steps.extend(events.map(|event| Step::At(number, event)));
        }
        for (position, &(link, message)) in state.in_flight.iter().enumerate() {
            let is_first = position == 0 || state.in_flight[position - 1].0 != link;
            let is_held_up = link.is_for_lines
                && !link.is_for_home
                && state.nodes[link.node].is_running()
                && self.bug != Some(Bug::RecallUnderRunningVcpu);
            if !is_held_up && (is_first || self.bug == Some(Bug::Overtaking)) {
                steps.push(Step::Deliver { position, has_room: true });
                if self.roles[link.node].has_epochs && matches!(message, Message::Request(..)) {
                    steps.push(Step::Deliver { position, has_room: false });
                }
            }
        }
        steps
    }

    fn take(&mut self, state: &mut State, step: Step) -> Result<(), Flaw> {
        let mut sent = Sent::new();
        match step {
            Step::At(number, event) => {
                if let Some(line) = state.nodes[number].handle_event(event, &mut sent)? {
                    state.outdate(line, number);
                }
            }
            Step::Deliver { position, has_room } => match state.in_flight.remove(position) {
                (_, Message::WriteBack(..)) if self.bug == Some(Bug::DroppedWriteBack) => {}
                (Link { node, is_for_home: true, .. }, message) => {
                    state.home.handle_message(state.nodes[node].id, message, has_room, &mut sent)?
                }
                (Link { node, .. }, message) => state.nodes[node].handle_message(message, &mut sent)?,
            },
            Step::CutAtHome => state.home.cut(&mut sent)?,
        }
        state.in_flight.extend(sent.into_iter().map(|(node, message)| (message.link(node), message)));
        state.in_flight.sort_by_key(|&(link, _)| link);
        Ok(())
    }

    /// The steps that only finish things cannot go on for ever. So a vCPU is served, unless they run out first.
    fn check(&mut self, state: &State, steps: &[Step]) -> Result<(), Flaw> {
        for line in 0..LINES {
            let rights: Vec<Access> = state.nodes.iter().flat_map(|node| node.rights_to(line)).collect();
            require(rights.len() < 2 || !rights.contains(&Access::Write), "a writer has company")?;
        }
        // The engine reads a grant's bytes at some time before the grant arrives.
        let is_stale =
            |&(_, message): &_| matches!(message, Message::Grant(line, ..) if !state.home.frame[line]);
        require(!state.in_flight.iter().any(is_stale), "a line changes under its grant")?;
        self.seen.extend(state.company());
        let finishes = |step: &Step| match step {
            Step::At(_, event) => matches!(event, Event::Use),
            Step::Deliver { .. } | Step::CutAtHome => true,
        };
        if steps.iter().any(finishes) {
            return Ok(());
        }
        for line in 0..LINES {
            let is_due_home = state.nodes.iter().any(|node| node.has_written(line));
            require(state.home.frame[line] || is_due_home, "the next cut would miss a write")?;
        }
        state.nodes.iter().try_for_each(|node| node.check_at_rest(&state.home))
    }
}

impl State {
    fn company(&self) -> impl Iterator<Item = Company> {
        let holders = self.nodes.iter().filter(|holder| holder.holds_line());
        let pairs = holders.flat_map(|holder| self.nodes.iter().map(move |other| (holder.id, other)));
        pairs.filter_map(|(holder, other)| match other.id.0 == holder.0 {
            true if other.holds_page() => Some(Company::PageOnSameNode),
            true if other.holds_line() && other.id != holder => Some(Company::LinesOnSameNode),
            false if other.holds_page() && other.id.0 == home::id(0) => Some(Company::PageAtHome),
            false if other.holds_page() => Some(Company::PageAbroad),
            _ => None,
        })
    }

    /// A node has written a line, so every other copy of it is old.
    fn outdate(&mut self, line: usize, writer: usize) {
        self.home.frame[line] = false;
        for (_, node) in self.nodes.iter_mut().enumerate().filter(|&(number, _)| number != writer) {
            node.outdate(line);
        }
        for (_, message) in &mut self.in_flight {
            match message {
                Message::Release(of, Some(latest))
                | Message::WriteBack(of, latest)
                | Message::Grant(of, _, latest) => *latest &= *of != line,
                Message::PageRelease(_, Some(lines)) | Message::PageGrant(_, Some(lines)) => {
                    lines[line] = false
                }
                _ => {}
            }
        }
    }
}

impl Message {
    fn link(self, node: usize) -> Link {
        use Message::*;
        Link {
            node,
            is_for_home: !matches!(self, Grant(..) | Recall(_) | PageGrant(..) | PageRecall(_)),
            is_for_lines: !matches!(self, PageRequest(_) | PageRelease(..) | PageGrant(..) | PageRecall(_)),
        }
    }
}

/// Every request here is for a whole line. The search of [words](crate::words) has the others.
fn whole(rights: Rights) -> Keep {
    assert!(rights.are_uniform(), "no line is split here");
    rights.most()
}

fn number_of(line: usize) -> LineNumber {
    PAGE.line_at(line * LINE_BYTES)
}

fn index_of(line: LineNumber) -> usize {
    line.offset() / LINE_BYTES
}

const ONE_LINE: Role = Role {
    joins: None,
    lines: &[0],
    needs: &[Need::Read, Need::Write],
    page: &[],
    ways: 1,
    has_epochs: false,
};
const WRITER: Role = Role { needs: &[Need::Write], ..ONE_LINE };
const WITH_EPOCHS: Role =
    Role { needs: &[Need::Read, Need::ReadOrWrite, Need::Write], has_epochs: true, ..ONE_LINE };
const WHOLE_PAGE: &[Access] = &[Access::Read, Access::Write];
const ONLY_PAGE: Role = Role { lines: &[], page: WHOLE_PAGE, ways: 0, ..ONE_LINE };

fn explore(roles: &[Role], bug: Option<Bug>) -> Result<(usize, BTreeSet<Company>), Flaw> {
    let nodes = roles.iter().enumerate().map(|(number, role)| Node::new(number, role)).collect();
    let mut protocol = Protocol { roles: roles.into(), bug, seen: BTreeSet::new() };
    let states = search(&mut protocol, State { home: Home::new(), nodes, in_flight: Vec::new() })?;
    Ok((states, protocol.seen))
}

fn assert_sound(what: &str, roles: &[Role]) -> BTreeSet<Company> {
    let (states, seen) = explore(roles, None).unwrap();
    println!("lines, {what}: {states} states, with {seen:?}");
    seen
}

#[test]
fn three_nodes_have_one_writer_of_a_line_and_the_latest_value_and_never_deadlock() {
    assert_sound("on three nodes", &[ONE_LINE; 3]);
}

#[test]
fn cuts_moves_and_full_epochs_lose_no_write_and_strand_nobody() {
    assert_sound("with epochs", &[WITH_EPOCHS, WITH_EPOCHS]);
    let seen = assert_sound("with epochs, beside a page", &[WITH_EPOCHS, WRITER, ONLY_PAGE]);
    assert!(seen.contains(&Company::PageAbroad));
}

#[test]
fn a_page_is_held_whole_beside_its_lines_only_to_be_read() {
    let seen =
        assert_sound("with both grains on one node", &[Role { page: WHOLE_PAGE, ..WITH_EPOCHS }, ONE_LINE]);
    assert!(seen.contains(&Company::PageAtHome) && seen.contains(&Company::PageOnSameNode));
    assert_sound("two, beside a page", &[Role { lines: &[0, 1], ways: 2, ..WRITER }, WRITER, ONLY_PAGE]);
}

#[test]
fn vcpus_of_one_node_are_holders_of_their_own() {
    let neighbour = Role { joins: Some(0), ..ONE_LINE };
    let seen =
        assert_sound("on one node, with its page", &[Role { page: WHOLE_PAGE, ..WITH_EPOCHS }, neighbour]);
    assert!(seen.contains(&Company::LinesOnSameNode) && seen.contains(&Company::PageOnSameNode));
    let seen = assert_sound(
        "on one node, beside a page",
        &[ONLY_PAGE, ONE_LINE, Role { joins: Some(1), ..ONE_LINE }],
    );
    assert!(seen.contains(&Company::LinesOnSameNode) && seen.contains(&Company::PageAtHome));
}

#[test]
fn lines_that_compete_for_a_way_are_all_served() {
    assert_sound("two, in one way", &[Role { lines: &[0, 1], ..WITH_EPOCHS }, ONE_LINE]);
    assert_sound("two, in one way on each node", &[Role { lines: &[0, 1], ..WRITER }; 2]);
}

#[test]
fn the_search_finds_that_lines_need_inboxes_write_backs_and_order() {
    for bug in [Bug::RecallUnderRunningVcpu, Bug::DroppedWriteBack, Bug::Overtaking] {
        println!("{bug:?}: {}", explore(&[WITH_EPOCHS, ONE_LINE], Some(bug)).unwrap_err());
    }
}
