//! What the leader proposes: commits, evictions, and the roles in the log.
//!
//! It proposes no commit until the right members vote. So a commit also proves that the log would survive
//! the loss of any one member.

use std::collections::BTreeSet;
use std::time::Duration;

use spanvm_units::{Epoch, NodeId, ViewId};

use crate::detector::{Detector, SILENCE};
use crate::ledger::{Command, Ledger};
use crate::log::Log;
use crate::record::Role;
use crate::roll_call::{Call, Suspects};
use crate::stagings::Stagings;

/// How long a silent applicant is waited for. It holds up nothing but the compaction of the log.
const APPLICANT_PATIENCE: Duration = Duration::from_secs(5);

/// What a leader remembers for one term.
#[derive(Default)]
pub(crate) struct Leader {
    pub term: u64,
    /// The last commit that it proposed.
    proposed: (ViewId, Epoch),
    /// The other commands that it has proposed, and not yet seen applied.
    pending: Vec<Command>,
    /// Its roll call, while the reason for it lasts.
    call: Option<Call>,
    rounds: u32,
    /// Whether the roles were right when they were last looked at, and nothing has happened since.
    roles_are_right: bool,
    voters_are_right: bool,
    /// Whether some member is silent. The log is not handed over then, since it takes no eviction meanwhile.
    has_trouble: bool,
}

impl Leader {
    pub fn new(term: u64) -> Self {
        Self { term, ..Self::default() }
    }

    /// To be called when the ledger has changed by more than a commit.
    pub fn handle_change(&mut self) {
        self.pending.clear();
        self.roles_are_right = false;
    }

    /// Proposes a command, unless it just has, so that the log does not fill up while it cannot advance.
    pub fn propose(&mut self, log: &mut Log, command: Command) {
        if !self.pending.contains(&command) && log.propose(command.clone()) {
            self.pending.push(command);
        }
    }

    /// Proposes the next change of role, or else every epoch that all have staged.
    pub fn keep_log(&mut self, log: &mut Log, stagings: &Stagings) {
        if !self.roles_are_right {
            self.assign_roles(log);
        }
        while let Some(command @ Command::Commit { view, epoch, .. }) =
            self.next_commit(ledger(log), stagings)
        {
            if !log.propose(command) {
                break;
            }
            self.proposed = (view, epoch);
        }
    }

    /// Calls the roll on suspects that can be spared, evicts them if all confirm, and gives up on applicants.
    pub fn watch_peers(&mut self, me: NodeId, log: &mut Log, detector: &mut Detector) {
        // One that is admitted has no longer than a member, or its view would take it in only to lose it.
        let absent = ledger(log).admission.applicants.iter().find(|it| {
            detector.unheard_for(it.member.id) >= if it.admitted { SILENCE } else { APPLICANT_PATIENCE }
        });
        if let Some(node) = absent.map(|applicant| applicant.member.id) {
            self.propose(log, Command::Withdraw(node));
        }

        self.has_trouble = detector.freeze_reason().is_some();
        if self.has_trouble {
            log.cancel_hand_over();
        }

        let view = ledger(log).view.clone();
        let Some(suspects) = suspects(ledger(log), detector).filter(|it| log.can_spare(it.nodes())) else {
            self.call = None;
            return;
        };
        let open = detector.roll.open_call(detector.awake());
        if self.call != open || open.is_none_or(|call| (call.view, call.suspects) != (view.id, suspects)) {
            self.rounds += 1;
            let call = Call { term: self.term, round: self.rounds, caller: me, view: view.id, suspects };
            detector.join_call(*self.call.insert(call));
        } else if detector
            .roll
            .is_confirmed_by(view.peers_of(me).filter(|node| !suspects.nodes().contains(node)))
        {
            let doubtful_disks = detector.doubtful_disks();
            self.propose(
                log,
                Command::Evict { view: view.id, nodes: suspects.nodes().into(), doubtful_disks },
            );
        }
    }

    fn next_commit(&self, ledger: &Ledger, stagings: &Stagings) -> Option<Command> {
        let (view, last) = self.proposed.max((ledger.view.id, ledger.commits.epoch));
        let staged = stagings.unanimous(&ledger.view, last.next()).filter(|_| self.voters_are_right)?;
        Some(Command::Commit { view, epoch: last.next(), staged })
    }

    /// Takes one step towards the roles that the ledger calls for. Voters are added before any is demoted.
    fn assign_roles(&mut self, log: &mut Log) {
        let wanted = ledger(log).voters();
        let mut followers: BTreeSet<NodeId> = ledger(log).followers().map(|member| member.id).collect();
        followers.retain(|&node| Some(node) != ledger(log).abandoned());
        let voters: BTreeSet<NodeId> = log.voters().collect();
        let listed: BTreeSet<NodeId> = log.voters().chain(log.learners()).collect();
        let must_hand_over =
            log.leader().is_some_and(|me| !wanted.contains(&me) || ledger(log).planner.leaving == Some(me));
        self.voters_are_right = voters == wanted.iter().copied().collect() && !must_hand_over;
        self.roles_are_right = self.voters_are_right && listed == followers;

        if let Some(&node) = listed.difference(&followers).next() {
            log.propose_role(node, Role::Out);
        } else if let Some(&node) = wanted.iter().find(|node| !voters.contains(node)) {
            log.propose_role(node, Role::Voter);
        } else if must_hand_over {
            if !self.has_trouble {
                log.hand_over(wanted[0]);
            }
        } else if let Some(&node) = voters.iter().find(|node| !wanted.contains(node)) {
            log.propose_role(node, Role::Learner);
        } else if let Some(&node) = followers.difference(&listed).next() {
            log.propose_role(node, Role::Learner);
        }
    }
}

fn suspects(ledger: &Ledger, detector: &Detector) -> Option<Suspects> {
    let patience_s = ledger.view.shape.tolerance.evict_after_s;
    let has_timed_out =
        |node| patience_s.is_some_and(|seconds| detector.unheard_for(node).as_secs() >= seconds.into());
    let is_gone = |&node: &NodeId| ledger.admission.gone.contains(&node) || has_timed_out(node);
    let pair = detector.silent_pair().filter(|pair| pair.iter().all(is_gone)).map(Suspects::Two);
    detector.suspect().map(|node| Suspects::One([node])).or(pair)
}

fn ledger(log: &Log) -> &Ledger {
    log.ledger().expect("a leader has the ledger")
}
