//! A vCPU's side of its dealings with homes.
//!
//! - It has one request under way, and only answers with that ticket count.
//! - It commits only when every home has said yes.
//! - Every home that was asked to prepare hears a decision, with a ticket of the same epoch.
//! - It holds no word while it waits for a busy home, or for lines. So nothing waits in a cycle.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spanvm_units::{Access, Epoch, LineNumber, NodeId};

use crate::{Answer, Ask, Lines, Proposal, Ticket};

/// What a chunk has done, for each home.
pub type Proposals = FxHashMap<NodeId, Arc<Proposal>>;

/// What is to be sent, and with which ticket.
#[must_use]
pub struct Asks(pub Ticket, pub Vec<(NodeId, Ask)>);

/// What the homes' votes come to.
#[derive(Debug)]
pub enum Verdict {
    /// The chunk may commit.
    Yes,
    /// It must be undone, for these lines.
    Stale(Vec<Lines>),
    /// It may be deferred.
    Busy,
}

/// One vCPU's requests.
#[derive(Clone, Debug)]
pub struct Coordinator {
    ticket: Ticket,
    phase: Phase,
    unanswered: usize,
    yeses: usize,
    /// How many more homes have said that they are busy than that they are ready.
    unready: isize,
    lines: Vec<Lines>,
}

#[derive(Clone, Debug, Default)]
enum Phase {
    #[default]
    Free,
    Voting(Proposals),
    /// A home was busy, and all have been told to end their holds.
    Deferred(Proposals),
    /// The chunk has committed, and the homes keep its holds.
    Holding(Proposals),
}

impl Default for Coordinator {
    fn default() -> Self {
        let (phase, unanswered, yeses, unready, lines) = Default::default();
        Self { ticket: Ticket { epoch: Epoch(0), serial: 0 }, phase, unanswered, yeses, unready, lines }
    }
}

impl Coordinator {
    /// Asks for lines.
    pub fn peek(&mut self, epoch: Epoch, batches: FxHashMap<NodeId, Vec<(LineNumber, Access)>>) -> Asks {
        self.begin(epoch, batches.len());
        Asks(self.ticket, batches.into_iter().map(|(home, lines)| (home, Ask::Peek(lines))).collect())
    }

    /// Asks for votes.
    pub fn propose(&mut self, epoch: Epoch, proposals: Proposals) -> Asks {
        self.begin(epoch, proposals.len());
        let asks = proposals.iter().map(|(&home, proposal)| (home, Ask::Prepare(proposal.clone()))).collect();
        self.phase = Phase::Voting(proposals);
        Asks(self.ticket, asks)
    }

    /// A home has answered.
    pub fn handle_answer(&mut self, ticket: Ticket, answer: Answer) {
        match answer {
            _ if ticket != self.ticket => return,
            Answer::Ready => return self.unready -= 1,
            _ if self.unanswered == 0 => return,
            Answer::Peeked(lines) | Answer::Stale(lines) => self.lines.push(lines),
            Answer::Yes => self.yeses += 1,
            Answer::Busy => self.unready += 1,
        }
        self.unanswered -= 1;
    }

    /// The lines that the homes have shown.
    pub fn take_lines(&mut self) -> Vec<Lines> {
        assert!(!self.awaits_answers(), "a chunk waits for every answer");
        std::mem::take(&mut self.lines)
    }

    /// Counts the votes, once all have come.
    pub fn take_verdict(&mut self) -> Verdict {
        match self.take_lines() {
            _ if self.is_accepted() => Verdict::Yes,
            stale if stale.iter().any(|lines| lines.iter().len() > 0) => Verdict::Stale(stale),
            _ => Verdict::Busy,
        }
    }

    /// Commits the chunk that every home has said yes to.
    pub fn commit(&mut self, keeps_holds: bool) -> Asks {
        assert!(self.is_accepted(), "a chunk commits only when every home has said yes");
        let (asks, proposals) = self.decide(|| Ask::Commit { keeps_holds });
        if keeps_holds {
            self.phase = Phase::Holding(proposals);
        }
        asks
    }

    /// Ends the holds of a chunk that has found a home busy, but keeps its proposals.
    pub fn defer(&mut self) -> Asks {
        assert!(matches!(self.phase, Phase::Voting(_)), "only a vote is deferred");
        let (asks, proposals) = self.decide(|| Ask::Release);
        self.phase = Phase::Deferred(proposals);
        asks
    }

    /// Asks for votes on those.
    pub fn propose_again(&mut self) -> Asks {
        let Phase::Deferred(proposals) = std::mem::take(&mut self.phase) else {
            panic!("no vote is deferred")
        };
        self.propose(self.ticket.epoch, proposals)
    }

    /// Gives up whatever has been proposed, and ends every hold.
    pub fn release(&mut self) -> Asks {
        self.decide(|| Ask::Release).0
    }

    /// The same at the end of an epoch, which also ends every wait.
    pub fn handle_cut(&mut self) -> Asks {
        let asks = self.release();
        self.begin(self.ticket.epoch, 0);
        asks
    }

    /// Whether the holds that were kept cover a later chunk.
    pub fn holds_all_of(&self, later: &Proposals) -> bool {
        let Phase::Holding(held) = &self.phase else { return false };
        later.iter().all(|(home, later)| held.get(home).is_some_and(|held| held.covers(later)))
    }

    /// Commits such a chunk, with no vote.
    pub fn store(&self, later: Proposals) -> Asks {
        assert!(self.keeps_holds(), "a chunk commits with no vote only under holds");
        let writing = later.into_iter().filter(|(_, proposal)| proposal.changes().any(|it| it.writes()));
        Asks(self.ticket, writing.map(|(home, proposal)| (home, Ask::Store(proposal))).collect())
    }

    /// How many requests it has made. That wraps.
    pub fn requests(&self) -> u32 {
        self.ticket.serial
    }

    /// Whether some home has yet to answer.
    pub fn awaits_answers(&self) -> bool {
        self.unanswered > 0
    }

    /// Whether every home that was busy has since said that it is ready.
    pub fn are_homes_ready(&self) -> bool {
        self.unready <= 0
    }

    /// Whether a chunk that has committed still has its holds.
    pub fn keeps_holds(&self) -> bool {
        matches!(self.phase, Phase::Holding(_))
    }

    /// Whether any home may be holding words for it.
    pub fn may_hold(&self) -> bool {
        matches!(self.phase, Phase::Voting(_) | Phase::Holding(_))
    }

    /// Whether it has proposals that wait for a busy home.
    pub fn is_deferred(&self) -> bool {
        matches!(self.phase, Phase::Deferred(_))
    }

    fn is_accepted(&self) -> bool {
        matches!(&self.phase, Phase::Voting(proposals) if proposals.len() == self.yeses)
    }

    /// So many homes are about to be asked something. Whatever was asked before is forgotten.
    fn begin(&mut self, epoch: Epoch, homes: usize) {
        assert!(matches!(self.phase, Phase::Free), "a vCPU ends its holds before it waits");
        let ticket = Ticket { epoch, serial: self.ticket.serial.wrapping_add(1) };
        *self = Self { ticket, unanswered: homes, ..Self::default() };
    }

    /// Tells every home that may have holds.
    fn decide(&mut self, decision: impl Fn() -> Ask) -> (Asks, Proposals) {
        let proposals = match std::mem::take(&mut self.phase) {
            Phase::Voting(proposals) | Phase::Holding(proposals) => proposals,
            Phase::Free | Phase::Deferred(_) => Proposals::default(),
        };
        self.yeses = 0;
        (Asks(self.ticket, proposals.keys().map(|&home| (home, decision())).collect()), proposals)
    }
}
