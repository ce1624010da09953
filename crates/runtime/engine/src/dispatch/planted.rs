//! The planted bugs that take more than a condition. None of this is in a release build.

use std::time::Duration;

use spanvm_planted::{planted, strikes};
use spanvm_sync::Mutex;
use spanvm_units::VcpuId;
use spanvm_vcpu::{Payload, VcpuMessage};

use super::Dispatcher;
use crate::wire::{Coherence, Message};

/// Mishandles an interrupt from another node, and says whether it did.
pub(super) fn mishandles(guest: &Dispatcher, message: VcpuMessage) -> bool {
    static OVERTAKEN: Mutex<Option<VcpuMessage>> = Mutex::leaf(None);
    let VcpuMessage::ToVcpu(to, payload @ Payload::Interrupt { .. }) = message else { return false };
    let instead = if strikes("repeated-interrupt", 50) {
        [Some(message), Some(message)]
    } else if strikes("lost-interrupt", 50) {
        [None, None]
    } else if strikes("misdirected-interrupt", 50) {
        [Some(VcpuMessage::ToVcpu(VcpuId((to.0 + 1) % guest.view().shape.vcpus), payload)), None]
    } else if strikes("reordered-interrupt", 5) {
        [OVERTAKEN.lock().replace(message), None]
    } else if planted("reordered-interrupt") {
        [Some(message), OVERTAKEN.lock().take()]
    } else {
        return false;
    };
    instead.into_iter().flatten().for_each(|message| guest.send(message));
    true
}

/// Takes in a page that was written in an older view.
pub(super) fn mishandle_stale(guest: &Dispatcher, message: Message) {
    if let Message::Coherence(page, Coherence::Release(_, content) | Coherence::WriteBack { content, .. }) =
        message
        && planted("accepted-old-view")
        && guest.node.is_home_of(page)
    {
        content.bytes().inspect(|bytes| guest.memory(|memory| memory.overwrite(page, bytes)));
    }
}

/// Keeps the guest from running for a while after a view has begun.
pub(super) fn dawdles(guest: &Dispatcher) -> bool {
    planted("slow-failover")
        && guest.view().resume.is_some()
        && guest.node.host_time() < guest.restoring.began_at + Duration::from_secs(5)
}
