//! This node's [`Leases`] on blank extents, joined to the shards and the lanes.
//!
//! An extent's pages are in every shard, so the leases have one lock, which may be taken under a shard's. Nearly every
//! request to write finds its extent closed, and does not take it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use spanvm_coherence::{Extent, LeaseAction, LeaseMessage, Leases};
use spanvm_memory::sparse_table;
use spanvm_planted::planted;
use spanvm_profile::Count;
use spanvm_sync::{Level, Mutex};
use spanvm_units::{NodeId, PageNumber, VcpuId};

use super::{Call, Wake};
use crate::node::LocalNode;
use crate::wire::{Message, Refused};

/// Those of a huge page, which a kernel clears all at once.
const MOST_EXTENT_PAGES: u32 = 512;

pub(super) struct Extents {
    leases: Mutex<Leases>,
    /// For each extent. It is set under the lock, and never cleared.
    closed: Box<[AtomicBool]>,
    /// An extent has two to the power of so many pages.
    bits: u32,
}

impl Extents {
    pub fn new(node: &LocalNode) -> Self {
        let pages = MOST_EXTENT_PAGES.min(node.view.shape.slab_pages);
        Self {
            leases: Mutex::new(Level::Lines, Leases::new(node.id)),
            closed: sparse_table(node.view.shape.ram_pages.div_ceil(pages) as usize),
            bits: pages.ilog2(),
        }
    }

    /// See [`Leases::handle_write`].
    pub fn handle_write(&self, node: &LocalNode, page: PageNumber) -> bool {
        if self.is_closed(page) {
            return true;
        }
        let (may_go_ahead, left) =
            self.change(node, |leases, out| leases.handle_write(self.around(node, page), page, out));
        assert!(left.is_empty(), "a write ends no other wait");
        may_go_ahead || planted("write-under-lease")
    }

    fn is_closed(&self, page: PageNumber) -> bool {
        self.closed[page.index() >> self.bits].load(Acquire)
    }

    fn around(&self, node: &LocalNode, page: PageNumber) -> Extent {
        Extent { first: PageNumber(page.0 >> self.bits << self.bits), home: node.view.home_of(page) }
    }

    /// Also returns the actions that must wait until the lock is free.
    fn change<R>(
        &self,
        node: &LocalNode,
        change: impl FnOnce(&mut Leases, &mut Vec<LeaseAction>) -> R,
    ) -> (R, Vec<LeaseAction>) {
        let (mut leases, mut actions) = (self.leases.lock(), Vec::new());
        let result = change(&mut leases, &mut actions);
        actions.retain(|&action| {
            match action {
                LeaseAction::Send(to, extent, message) => {
                    node.send(to, Message::Lease(extent.first, message))
                }
                LeaseAction::Close(extent) => {
                    self.closed[extent.first.index() >> self.bits].store(true, Release)
                }
                LeaseAction::Wake(_) | LeaseAction::Admit(_) => return true,
            }
            false
        });
        (result, actions)
    }
}

/// The lease that a slice uses, if any. It must be [ended](Call::end_lease_use) with the slice.
#[derive(Default)]
pub(crate) struct LeaseUse(Option<Extent>);

impl Call<'_> {
    /// Says whether a page holds only zeros, and will until `used` next changes. If that is not known yet, the vCPU will
    /// be woken as if it had asked for lines.
    pub fn is_blank(&mut self, page: PageNumber, vcpu: VcpuId, used: &mut LeaseUse) -> Option<bool> {
        let (extents, node) = (&self.memory.common.extents, self.node);
        if extents.is_closed(page) {
            return Some(false);
        }
        let extent = extents.around(node, page);
        if used.0 != Some(extent) {
            self.end_lease_use(used);
            let is_new = extent.home == node.id && !extents.leases.lock().has_asked(extent);
            let is_untouched = is_new && self.is_untouched(extent);
            let is_leased = self.change_leases(|leases, out| {
                if !extents.is_closed(page) && !leases.has_asked(extent) {
                    leases.ask(extent, vcpu, is_untouched, out);
                }
                leases.begin_use(extent, vcpu)
            });
            used.0 = is_leased?.then_some(extent);
        }
        if used.0.is_some() {
            node.count(Count::SkippedClears, 1);
            node.cx.host.record_blank(node.view.id, node.epoch, page);
        }
        Some(used.0.is_some())
    }

    pub fn end_lease_use(&mut self, used: &mut LeaseUse) {
        if let Some(extent) = used.0.take() {
            self.change_leases(|leases, out| leases.end_use(extent, out));
        }
    }

    pub fn handle_lease(
        &mut self,
        from: NodeId,
        page: PageNumber,
        message: LeaseMessage,
    ) -> Result<(), Refused> {
        let (extents, node) = (&self.memory.common.extents, self.node);
        let extent = Extent { first: page, home: if message.is_for_home() { node.id } else { from } };
        if !node.is_ram(page) || extents.around(node, page) != extent {
            return Err(Refused::Misplaced("an extent with another home"));
        }
        let is_untouched = message == LeaseMessage::Request && self.is_untouched(extent);
        Ok(self.change_leases(|leases, out| {
            leases.handle_message(from, extent, message, is_untouched && !extents.is_closed(page), out)
        })?)
    }

    /// Whether this home stores nothing of an extent. Unless that is closed afterwards, it is blank.
    fn is_untouched(&mut self, Extent { first, .. }: Extent) -> bool {
        let end = self.node.view.shape.ram_pages.min(first.0 + (1 << self.memory.common.extents.bits));
        let shards = self.memory.shards();
        (first.0..end).take(shards).all(|start| {
            self.at(PageNumber(start), |shard| {
                let (store, mut pages) = (shard.home.store(), (start..end).step_by(shards).map(PageNumber));
                pages.all(|page| {
                    store.frame(page).is_none() && (!store.is_lost(page) || planted("lost-taken-for-blank"))
                })
            })
        })
    }

    fn change_leases<R>(&mut self, change: impl FnOnce(&mut Leases, &mut Vec<LeaseAction>) -> R) -> R {
        let (result, left) = self.memory.common.extents.change(self.node, change);
        for action in left {
            match action {
                LeaseAction::Wake(vcpu) => self.pending.wakes.push(Wake::Lines(vcpu)),
                LeaseAction::Admit(page) => {
                    self.change(page, |shard| shard.home.serve_deferred(shard.node, &shard.common.undo, page))
                }
                LeaseAction::Send(..) | LeaseAction::Close(_) => unreachable!("it was done under the lock"),
            }
        }
        result
    }
}
