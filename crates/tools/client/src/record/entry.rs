//! The things that befall a run, as its event log has them.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use spanvm_control::GuestState;
use spanvm_units::{Epoch, NodeId, ViewId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(crate) enum Entry {
    Began {
        run: String,
        nodes: usize,
        vcpus: usize,
        memory_bytes: u64,
    },
    JobStarted,
    Suspended,
    Resumed,
    View {
        view: ViewId,
        members: Vec<Member>,
    },
    State {
        state: GuestState,
        protected: bool,
    },
    Rollback {
        view: ViewId,
        epoch: Epoch,
        seconds_lost: f64,
    },
    /// A line of `status`'s history.
    News {
        text: String,
    },
    /// What the user was told is wrong.
    Trouble {
        text: String,
    },
    /// Why a long job was no faster.
    Slow {
        text: String,
    },
    Detached,
    Attached,
    Failed {
        error: String,
    },
    Ended {
        status: u8,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub id: NodeId,
    pub address: SocketAddr,
}
