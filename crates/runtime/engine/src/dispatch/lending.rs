//! Lending: every vCPU stays on the *kernel's node*, which lends a hart to the node that the view names while it runs a program.
//!
//! - A borrower runs only user mode, with no interrupt enabled. It gives the hart back before any instruction that would trap,
//!   when the timer is due, and when it is recalled. So traps, interrupts and device accesses all happen on the kernel's node.
//! - A fence recalls the hart, and is acknowledged when that is back. The next loan tells the borrower's TLBs.
//! - Only the kernel's node saves the vCPU. A borrower sends it the hart's state just before each cut, and that or a hart on its
//!   way back [belongs to the epoch in which it was sent](Crossing).
//! - All steps use the urgent lane, so they stay in order. A move or a new view ends every loan.

use spanvm_planted::planted;
use spanvm_profile::Count;
use spanvm_units::{Access, NodeId, PageNumber, VcpuId};

use super::Dispatcher;
use crate::checkpoint::InFlight;
use crate::node::{Crossing, LocalNode, Urgency};
use crate::vcpus::{LoanStep, Request, VcpuState};
use crate::wire::{Message, Refused};

/// Sends a hart that was about to run to its other node. It gives up all that it has waited for here.
pub(super) fn hop(guest: &Dispatcher, state: &mut VcpuState) {
    let (node, id) = (&guest.node, state.vcpu.id());
    if let Some(next) = state.time_slice.take().and_then(|page| guest.vcpus.end_time_slice(page)) {
        guest.request(next, Request::TimeSlice);
    }
    state.pins.clear(|page| guest.memory(|memory| memory.unpin(page)));
    guest.memory.lend_lines(id).inspect(|_| guest.memory(|memory| memory.return_lines(id)));
    node.policy.on_departure(&mut state.history, node.now());
    node.count(Count::Loans, (!state.is_borrowed()).into());
    let (peer, step) = state.depart(node);
    node.send_in(node.epoch, peer, Message::Loan(id, step), Urgency::AtOnce);
}

/// Whether a page has lately gone from this node to another.
pub(super) fn is_taken(guest: &Dispatcher, page: PageNumber) -> bool {
    guest.node.policy.is_contested(page) && guest.memory(|memory| memory.peek(page, Access::Read)).1
}

/// A borrower is about to cut the epoch.
pub(super) fn report(node: &LocalNode, state: &VcpuState) {
    if let Some(loans) = state.loans.as_ref().filter(|_| !state.is_away()) {
        node.send(
            loans.peer,
            Message::Loan(state.vcpu.id(), LoanStep::Cut(state.vcpu.hart.for_loan().into())),
        );
    }
}

pub(super) fn handle_step(
    guest: &Dispatcher,
    from: NodeId,
    crossing: Crossing,
    vcpu: VcpuId,
    step: LoanStep,
) -> Result<(), Refused> {
    let node = &guest.node;
    let is_program = step.hart().is_none_or(|hart| hart.id() == vcpu && hart.may_be_tentative());
    if vcpu.index() >= node.view.hosts.len() || !is_program {
        return Err(Refused::Misplaced("a loan of no program"));
    }
    let is_from_borrower = from == node.view.host_of(vcpu);
    if let Some(hart) = step.hart().filter(|_| is_from_borrower && crossing != Crossing::None)
        && !planted("unsaved-loan")
    {
        node.count(Count::CrossingLoans, 1);
        guest.checkpoints.amend(InFlight::Loan(hart))?;
    }
    match crossing {
        Crossing::Move => {}
        _ if node.loan_peer(vcpu) != Some(from) => return Err(Refused::Misplaced("another node's loan")),
        _ => guest.request(guest.vcpus.slot_of(vcpu)?, Request::Loan(step)),
    }
    Ok(())
}
