//! Following policy's advice on [taking turns](spanvm_policy::Turns).

use spanvm_policy::{Guess, TurnAdvice, TurnHint};
use spanvm_profile::Count;
use spanvm_units::Access;

use super::Dispatcher;
use crate::wire::{Message, Refused};

/// The pages that are requested at once take at most this part of a node's frames.
const PAGES_IN_BUDGET: usize = 16;

pub(super) fn handle_hint(guest: &Dispatcher, hint: TurnHint) -> Result<(), Refused> {
    let node = &guest.node;
    if let TurnHint::Welcome { copies, often_used } = &hint {
        if !copies.iter().chain(often_used.iter().map(|(page, _)| page)).all(|&page| node.is_ram(page)) {
            return Err(Refused::Misplaced("a page that is not in RAM"));
        }
        prefetch(guest, copies.iter().map(|&page| (page, Access::Read)));
    }
    node.policy.turns.on_hint(hint, node.now());
    node.cx.alarm.ring_now();
    Ok(())
}

pub(super) fn handle_time(guest: &Dispatcher) {
    let node = &guest.node;
    for advice in node.policy.turns.on_time(node.now(), || guest.vcpus.bustle()) {
        match advice {
            TurnAdvice::Send(to, hint) => {
                node.count(Count::Turns, (hint == TurnHint::Yours).into());
                node.send(to, Message::Turn(hint));
            }
            TurnAdvice::Wake => guest.vcpus.start(node),
            TurnAdvice::LookAt(time) => node.cx.alarm.ring_by(node.clock.host_time_of(time)),
        }
    }
}

/// Requests the pages that this node is likely to use in its turn, contested though they are.
pub(super) fn request_pages(guest: &Dispatcher) {
    prefetch(guest, guest.node.policy.turns.poll_pages(guest.node.epoch, guest.node.now()).into_iter());
}

fn prefetch(guest: &Dispatcher, guesses: impl Iterator<Item = Guess>) {
    for guess in guesses.take(guest.node.cx.pool.budget_pages() / PAGES_IN_BUDGET) {
        guest.node.count(Count::Prefetches, guest.memory(|memory| memory.prefetch(guess)).into());
    }
}
