//! Being the guest's only client.
//!
//! The state folder's lock keeps out a second client of that folder, but not one of a copy. So the nodes decide: the last client to
//! claim the streams has them. A client claims them only until it has had them, so two never take turns. One that has been
//! displaced fails, and ends nothing.

use std::sync::OnceLock;

use spanvm_board::ClientId;

use super::report::Survey;
use crate::StateFolder;
use crate::record::run::Run;

pub(crate) struct Tenure {
    pub client: ClientId,
    began: OnceLock<()>,
}

impl Tenure {
    /// That of the client that switches the guest on.
    pub fn first() -> Self {
        Self { client: ClientId::default(), began: OnceLock::from(()) }
    }

    /// That of a client that has yet to claim the streams.
    pub fn later() -> Self {
        Self { client: ClientId(rand::random_range(1..=u64::MAX)), began: OnceLock::new() }
    }

    pub fn has_begun(&self) -> bool {
        self.began.get().is_some()
    }

    pub fn begin(&self) {
        self.began.get_or_init(|| ());
    }

    /// Asks the nodes, since a client that was stopped or cut off may have a reason to end the guest before it has heard from them.
    pub fn is_lost(&self, state: &StateFolder, run: &Run) -> bool {
        let owner = || Survey::of(state, run).ok()?.client_since(state.roster().view);
        self.has_begun() && owner().is_some_and(|owner| owner != self.client)
    }
}
