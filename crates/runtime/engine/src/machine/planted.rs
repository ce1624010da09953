//! The planted bugs that take more than a condition. None of this is in a release build.

use std::time::Duration;

use parking_lot::Mutex;
use spanvm_planted::{planted, strikes};
use spanvm_units::VcpuId;
use spanvm_vcpu::{Letter, Post};

use super::Machine;
use crate::wire::{Coherence, Message};

impl Machine {
    /// Mishandles an interrupt from another node, and says whether it did.
    pub(super) fn mishandle(&self, letter: Letter) -> bool {
        static OVERTAKEN: Mutex<Option<Letter>> = Mutex::new(None);
        let Letter::ToVcpu(to, post @ Post::Interrupt { .. }) = letter else { return false };
        let instead = if strikes("repeated-interrupt", 50) {
            [Some(letter), Some(letter)]
        } else if strikes("lost-interrupt", 50) {
            [None, None]
        } else if strikes("misdirected-interrupt", 50) {
            [Some(Letter::ToVcpu(VcpuId((to.0 + 1) % self.view.shape.vcpus), post)), None]
        } else if strikes("reordered-interrupt", 5) {
            [OVERTAKEN.lock().replace(letter), None]
        } else if planted("reordered-interrupt") {
            [Some(letter), OVERTAKEN.lock().take()]
        } else {
            return false;
        };
        instead.into_iter().flatten().for_each(|letter| self.post(letter));
        true
    }

    /// Takes in a page that was written in an older view.
    pub fn mishandle_stale(&self, message: Message) {
        if let Message::Coherence(page, Coherence::Release(_, content) | Coherence::WriteBack { content, .. }) =
            message
            && planted("accepted-old-view")
            && self.view.home_of(page) == self.cx.me
        {
            let vault = &mut self.shard(page).vault;
            content.bytes().inspect(|bytes| vault.frame_to_write(page, self.epoch).write(0, bytes));
        }
    }

    /// Lets output go before its epoch has committed.
    pub(super) fn releases_early(&self) -> bool {
        planted("early-output") || planted("no-freeze") && self.is_frozen()
    }

    /// Keeps the guest from running for a while after a view has begun.
    pub(super) fn dawdles(&self) -> bool {
        planted("slow-failover")
            && self.view.resume.is_some()
            && self.cx.host.now() < self.entered_at + Duration::from_secs(5)
    }
}
