# A job read two versions of a shared file after the state folder was put back from a backup

**How it showed.** The file had been replaced by one with the same size and time, which differed only where the job had read since the backup. The run exited 0.

**Cause.** [The ledger](shared-file-mixes-versions.md) lacked those blocks, and was believed.

**Fix.** The board numbers the guest's requests without gaps, and the ledger now counts them. A client that meets a gap no longer relies on it, so only untouched files can be read on. A backup that is taken while the guest's very last request is being answered shows no gap.

**Test.** `tests/defects/job/old-ledger-mixes-versions`, and `ledger_that_has_missed_…` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** A write of eight bytes for each request, not synced and not measured.
