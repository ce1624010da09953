//! What a node's folder must have room for. `spanvm plan`, `spanvm run` and the nodes all add it up here.

/// The room that one folder needs, or several on one file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct FolderNeeds {
    /// The replicas of the guest's disks, once the job has written what it declared.
    pub replica_bytes: u64,
    /// Guest memory beyond `--node-memory`.
    pub spill_bytes: u64,
    /// The share of a snapshot, once the guest uses all of its memory. The spill file is still there while that is written.
    pub snapshot_bytes: u64,
}

impl FolderNeeds {
    /// What the guest needs in order to run.
    pub fn to_run(self) -> u64 {
        self.replica_bytes.saturating_add(self.spill_bytes)
    }

    /// What it needs in order to be suspended too.
    pub fn to_suspend(self) -> u64 {
        self.to_run().saturating_add(self.snapshot_bytes)
    }
}
