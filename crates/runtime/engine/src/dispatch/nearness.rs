//! A home tells a node which far pages [only one of its vCPUs uses](spanvm_policy::Users). That is advice: the node asks for
//! such a page as for any other, when the vCPU next needs it.

use spanvm_chunks::Request;
use spanvm_coherence::HolderId;
use spanvm_profile::Count;
use spanvm_units::{LineNumber, PageNumber};

use super::Dispatcher;
use crate::wire::{Message, Refused};

/// A vCPU peeks at some of this home's lines, or proposes them. The advice leaves ahead of the answer.
pub(super) fn note_use(
    guest: &Dispatcher,
    (HolderId(host, vcpu), ticket): Request,
    lines: impl ExactSizeIterator<Item = LineNumber> + Clone,
) {
    let node = &guest.node;
    match node.policy.grains.users.handle_request(vcpu, ticket.serial, lines) {
        pages if pages.is_empty() => {}
        pages if host == node.id => follow(guest, &pages),
        pages => node.send(host, Message::OwnPages(pages)),
    }
}

pub(super) fn handle_own_pages(guest: &Dispatcher, pages: &[PageNumber]) -> Result<(), Refused> {
    if !pages.iter().all(|&page| guest.node.is_ram(page)) {
        return Err(Refused::Misplaced("a page that is not in RAM"));
    }
    follow(guest, pages);
    Ok(())
}

fn follow(guest: &Dispatcher, pages: &[PageNumber]) {
    guest.node.count(Count::OwnPages, pages.len() as u64);
    pages.iter().for_each(|&page| guest.node.policy.grains.on_own(page));
}
