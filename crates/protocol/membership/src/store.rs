//! What Raft stores: the tail of the log, and the ledger that the applied entries add up to.
//!
//! It is all in memory. Raft needs a voter never to forget, and none does: a process that starts again
//! is a new member, with a new identity.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::ledger::Ledger;

#[derive(Default)]
pub(crate) struct Store {
    pub state: RaftState,
    /// As of `applied`. A joiner has none until it is sent one.
    pub ledger: Option<Ledger>,
    pub applied: u64,
    /// The index and the term of the entry before the tail.
    base: (u64, u64),
    tail: VecDeque<Entry>,
}

impl Store {
    /// A founder's store. The first view counts as a compacted entry, so a joiner always gets a snapshot.
    pub fn founded(ledger: Ledger, voters: ConfState) -> Self {
        let state = RaftState::new(HardState { term: 1, commit: 1, ..HardState::default() }, voters);
        Self { state, ledger: Some(ledger), applied: 1, base: (1, 1), tail: VecDeque::new() }
    }

    pub fn restore(&mut self, snapshot: &Snapshot) {
        let metadata = snapshot.get_metadata();
        self.ledger = Some(postcard::from_bytes(&snapshot.data).expect("this node encoded the ledger"));
        self.state.conf_state = metadata.get_conf_state().clone();
        (self.applied, self.base) = (metadata.index, (metadata.index, metadata.term));
        self.tail.clear();
    }

    /// Adds entries, in the place of any that they conflict with.
    pub fn append(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            self.tail.truncate(self.offset(first.index));
            self.tail.extend(entries.iter().cloned());
        }
    }

    /// Forgets the applied entries up to an index.
    pub fn compact(&mut self, through: u64) {
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= through.min(self.applied)) {
            self.base = (entry.index, entry.term);
        }
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        self.tail.iter().filter(|entry| entry.index > self.applied)
    }

    pub fn len(&self) -> usize {
        self.tail.len()
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.base.0 - 1) as usize
    }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.0 {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.tail.range(self.offset(low)..self.offset(high)).cloned().collect();
        raft::util::limit_size(&mut entries, max_bytes.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.cmp(&self.base.0) {
            std::cmp::Ordering::Less => Err(StorageError::Compacted.into()),
            std::cmp::Ordering::Equal => Ok(self.base.1),
            std::cmp::Ordering::Greater => {
                Ok(self.tail.get(self.offset(index)).ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + self.tail.len() as u64)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        // Raft asks while it is adding the node, and the node would refuse a snapshot that leaves it out.
        let roles = &self.state.conf_state;
        let is_listed = roles.voters.contains(&to) || roles.learners.contains(&to);
        let ledger = self.ledger.as_ref().filter(|_| is_listed);
        let ledger = ledger.ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        Ok(snapshot(ledger, self.applied, self.term(self.applied)?, roles.clone()))
    }
}

pub(crate) fn snapshot(ledger: &Ledger, index: u64, term: u64, roles: ConfState) -> Snapshot {
    let data = postcard::to_stdvec(ledger).expect("a ledger can be encoded").into();
    let mut snapshot = Snapshot { data, ..Snapshot::default() };
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(roles);
    snapshot
}
