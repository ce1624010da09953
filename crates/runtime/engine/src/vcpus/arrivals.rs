//! The vCPUs that are on their way to this node, since they moved at the last cut.
//!
//! Each comes as its checkpoint, with the messages that crossed the cut. None runs, and no message is delivered, until all
//! have come. So each vCPU gets its messages in the order in which they were sent.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use spanvm_sync::Mutex;
use spanvm_vcpu::VcpuMessage;

use crate::wire::Refused;

const UNEXPECTED: Refused = Refused::Misplaced("an arrival");

#[derive(Default)]
pub(super) struct Arrivals {
    is_open: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The vCPUs that have yet to come, and one more until this node has every message that crossed the cut.
    missing: usize,
    /// For the vCPUs, in order, once all of them are here.
    held: Vec<VcpuMessage>,
}

impl Arrivals {
    pub fn expecting(vcpus: usize) -> Self {
        Self { is_open: true.into(), state: Mutex::leaf(State { missing: vcpus + 1, held: Vec::new() }) }
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(SeqCst)
    }

    /// Keeps a message for a vCPU, if they are still arriving.
    pub fn holds_back(&self, message: VcpuMessage) -> bool {
        self.is_open() && {
            let mut state = self.state.lock();
            self.is_open().then(|| state.held.push(message)).is_some()
        }
    }

    /// Takes a vCPU's crossing messages, which are older than any that were sent to this node.
    pub fn admit(&self, crossing: Vec<VcpuMessage>) -> Result<(), Refused> {
        let mut state = self.state.lock();
        (state.missing > 0).then(|| drop(state.held.splice(..0, crossing))).ok_or(UNEXPECTED)
    }

    /// A vCPU has come, or the last message that crossed the cut. Says whether that was all.
    pub fn count(&self) -> Result<bool, Refused> {
        let mut state = self.state.lock();
        state.missing = state.missing.checked_sub(1).ok_or(UNEXPECTED)?;
        Ok(state.missing == 0)
    }

    /// The messages to deliver next. Delivering one can send another, so arrivals end only when there are none.
    pub fn take_held(&self) -> Option<Vec<VcpuMessage>> {
        let mut state = self.state.lock();
        self.is_open.store(!state.held.is_empty(), SeqCst);
        Some(std::mem::take(&mut state.held)).filter(|held| !held.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A move ends all fences. So the devices' node must take in the accesses that they waited for, even if it gets no vCPU.
    #[test]
    fn node_with_no_vcpu_still_waits_for_the_messages_that_crossed_the_cut() {
        for vcpus in 0..3 {
            let arrivals = Arrivals::expecting(vcpus);
            (0..vcpus).for_each(|_| assert!(!arrivals.count().unwrap()));
            assert!(arrivals.is_open() && arrivals.admit(Vec::new()).is_ok());
            assert!(arrivals.count().unwrap());
            assert!(arrivals.take_held().is_none() && !arrivals.is_open());
        }
    }
}
