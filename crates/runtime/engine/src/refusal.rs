//! What follows when a node refuses a message.
//!
//! A refusal shows that nodes disagree, so nothing since the last commit can be trusted. The node takes no further message of
//! the view, runs no vCPU and reports no epoch. The message's epoch needs that report, and so never commits. Membership
//! then has every node go back to the last commit in a new view, or freezes the guest.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use spanvm_membership::Membership;
use spanvm_sync::Mutex;
use spanvm_units::{NodeId, ViewId};

use crate::wire::Refused;

#[derive(Default)]
pub(crate) struct Refusals {
    /// The view after the last one in which something was refused.
    first_sound_view: AtomicU32,
    open: Mutex<Option<Refusal>>,
}

#[derive(Clone)]
struct Refusal {
    view: ViewId,
    reason: String,
    /// Such a message may belong to a view that this node has yet to enter.
    is_unreadable: bool,
}

impl Refusals {
    /// Ends this node's part in the view that it is in.
    pub fn note(&self, view: ViewId, from: NodeId, refused: &Refused) {
        let mut open = self.open.lock();
        let is_unreadable = matches!(refused, Refused::Malformed(_) | Refused::ForDisks(_))
            || open.as_ref().is_some_and(|it| it.is_unreadable);
        let first = open.take().filter(|it| it.view == view).map(|it| it.reason);
        let reason = first.unwrap_or_else(|| format!("from node {from}: {refused}"));
        *open = Some(Refusal { view, reason, is_unreadable });
        self.first_sound_view.fetch_max(view.next().0, SeqCst);
    }

    /// Whether a refusal has ended this node's part in a view.
    pub fn has_ended(&self, view: ViewId) -> bool {
        view.0 < self.first_sound_view.load(SeqCst)
    }

    /// This node is about to enter a view. An unreadable message ends that too, unless the view was made because of it.
    pub fn handle_view(&self, view: ViewId, membership: &Membership) {
        let mut open = self.open.lock();
        open.take_if(|it| !it.is_unreadable || membership.has_heard_refusal(it.view));
        if let Some(refusal) = &mut *open {
            refusal.view = view;
            self.first_sound_view.fetch_max(view.next().0, SeqCst);
        }
    }

    /// Tells membership of a refusal, again and again until its view has ended.
    pub fn report(&self, membership: &mut Membership) {
        let open = self.open.lock().clone();
        open.into_iter().for_each(|refusal| membership.report_refusal(refusal.view, refusal.reason));
    }
}
