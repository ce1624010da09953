//! A vCPU's side of [lending](crate::dispatch), on the kernel's node or on its borrower. Both have a slot for it, and the
//! one that lacks the hart is parked.

use serde::{Deserialize, Serialize};
use spanvm_cpu::Hart;
use spanvm_planted::planted;
use spanvm_policy::{Attendance, Outing, Outings};
use spanvm_units::{GuestTime, NodeId};
use spanvm_vcpu::Forgotten;

use super::{Effects, VcpuState, Wait};
use crate::node::LocalNode;

/// A hart that has come back runs first for so long, since a core of its borrower is idle meanwhile.
const VISIT_INSTRUCTIONS: u64 = 100_000;

/// What one of the two nodes knows of a vCPU's loans.
pub(crate) struct Loans {
    /// The other node.
    pub peer: NodeId,
    pub is_borrower: bool,
    /// Whether the hart must go back, and whether that is for an instruction which only the kernel's node may run.
    pub is_recalled: bool,
    pub has_trapped: bool,
    pub outings: Outings,
    /// The count of retired instructions with which the hart last came.
    arrived_with: u64,
    attendance: Attendance,
}

/// A step of a loan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LoanStep {
    /// The receiver has the hart now.
    Hop(Box<Hop>),
    /// An interrupt or a fence has come for the vCPU.
    Recall,
    /// The borrower has cut the epoch with the hart in this state, and goes on.
    Cut(Box<Hart>),
}

/// A hart on its way between the two nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hop {
    pub hart: Hart,
    /// What it has fenced since it was last lent.
    fences: Vec<Forgotten>,
    outing: Option<Outing>,
    trapped_at: Option<GuestTime>,
}

impl Loans {
    pub fn new(peer: NodeId, is_borrower: bool) -> Self {
        let (is_recalled, has_trapped, outings, arrived_with, attendance) = Default::default();
        Self { peer, is_borrower, is_recalled, has_trapped, outings, arrived_with, attendance }
    }
}

impl LoanStep {
    pub fn hart(&self) -> Option<&Hart> {
        match self {
            Self::Hop(hop) => Some(&hop.hart),
            Self::Cut(hart) => Some(hart),
            Self::Recall => None,
        }
    }
}

impl VcpuState {
    /// Whether this node only runs the vCPU's programs.
    pub fn is_borrowed(&self) -> bool {
        self.loans.as_ref().is_some_and(|loans| loans.is_borrower)
    }

    /// Whether the other node has the hart.
    pub fn is_away(&self) -> bool {
        self.parked == Some(Wait::Hart)
    }

    /// Whether the kernel's node has the hart only for a moment.
    pub(super) fn is_visiting(&self) -> bool {
        self.loans.as_ref().is_some_and(|loans| {
            let is_brief = self.vcpu.hart.retired().wrapping_sub(loans.arrived_with) < VISIT_INSTRUCTIONS;
            !loans.is_borrower && loans.outings.is_out() && is_brief
        })
    }

    /// Whether a borrowed hart should go back as soon as it can.
    fn is_due_back(&mut self, node: &LocalNode) -> bool {
        let cpu = self.cpu();
        self.loans.as_ref().filter(|loans| loans.is_borrower).is_some_and(|loans| {
            loans.is_recalled
                || loans.has_trapped
                || self.vcpu.hart.poll_timer(node.now())
                || loans.outings.should_return(cpu, &node.crowd)
        })
    }

    /// Whether the hart should go to the other node as soon as it can. One that has come back first gets past its instruction.
    pub fn is_due_to_hop(&mut self, node: &LocalNode) -> bool {
        let cpu = self.cpu();
        match &mut self.loans {
            Some(loans) if !loans.is_borrower => {
                let may_leave =
                    loans.peer != node.id && node.policy.may_lend(&loans.outings, node.is_gathered());
                self.vcpu.hart.may_be_tentative()
                    && cpu.retired != loans.arrived_with
                    && !cpu.is_interrupt_due
                    && loans.outings.should_leave(cpu, &node.crowd, may_leave)
            }
            _ => self.is_due_back(node),
        }
    }

    /// The vCPU has a worker. Says whether its hart should hop instead of running.
    pub fn begin_slice_or_hop(&mut self, node: &LocalNode) -> bool {
        let Some(loans) = &mut self.loans else { return false };
        loans.outings.begin_slice(node.now());
        !self.is_in_chunk() && self.is_due_to_hop(node)
    }

    /// Parks the vCPU, and returns what to send to which node.
    pub fn depart(&mut self, node: &LocalNode) -> (NodeId, LoanStep) {
        self.park(Wait::Hart);
        let loans = self.loans.as_mut().expect("the vCPU has a slot on another node");
        let (hart, fences) =
            (self.vcpu.hart.for_loan(), node.cpus.depart(&mut self.context, loans.is_borrower));
        let trapped_at = std::mem::take(&mut loans.has_trapped).then(|| node.now());
        loans.is_recalled = false;
        (loans.peer, LoanStep::Hop(Hop { hart, fences, outing: loans.outings.depart(), trapped_at }.into()))
    }

    /// An interrupt or a fence has come, which a hart that is lent must come back for.
    pub(super) fn recall_hart(&mut self, effects: &mut Effects) {
        if self.is_away()
            && let Some(loans) = &mut self.loans
            && !std::mem::replace(&mut loans.is_recalled, true)
        {
            effects.recall_from = Some(loans.peer);
        }
    }

    /// A recall may find the hart gone already.
    pub(super) fn handle_loan(&mut self, node: &LocalNode, step: LoanStep, effects: &mut Effects) {
        let (is_away, is_in_chunk) = (self.is_away(), self.is_in_chunk());
        let Some(loans) = &mut self.loans else { return };
        match step {
            LoanStep::Hop(hop) if is_away => {
                let Hop { hart, mut fences, outing, trapped_at } = *hop;
                (loans.arrived_with, loans.is_recalled, self.parked) = (hart.retired(), false, None);
                loans.outings.arrive(outing, trapped_at, node.now());
                if loans.is_borrower {
                    self.vcpu.borrow(hart)
                } else {
                    self.vcpu.hart.catch_up_with(&hart)
                }
                fences.retain(|_| !planted("untold-fence"));
                node.cpus.arrive(&mut self.context, &self.vcpu.hart, fences);
            }
            LoanStep::Cut(hart) if is_away && !loans.is_borrower => self.vcpu.hart.catch_up_with(&hart),
            LoanStep::Recall if !is_away => {
                loans.is_recalled = true;
                match self.parked {
                    Some(Wait::Page(page)) => effects.withdraw = Some(page),
                    Some(Wait::Lines | Wait::Homes) if !is_in_chunk => self.parked = None,
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// Tells the kernel's node whether the vCPU needs a core there.
    pub(super) fn attend(&mut self, node: &LocalNode) {
        let attendance = match self.parked {
            Some(Wait::Hart) => Attendance::Lent,
            _ if self.vcpu.is_running() => Attendance::Awake,
            _ => Attendance::Idle,
        };
        if let Some(loans) = self.loans.as_mut().filter(|loans| !loans.is_borrower) {
            node.crowd.on_change(&mut loans.attendance, attendance);
        }
    }
}
