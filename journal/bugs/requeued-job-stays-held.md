# A Slurm job that has lost a server stays held

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A batch job outlives one of its servers, and is later suspended. It goes back in the queue held, and not tied to its servers. It never starts, even after the `scontrol update` that operating.md advises. The snapshot is whole.

**Cause.** After `scontrol requeuehold`, Slurm 22.05 answers `scontrol update` for such a job with "the DB index is being set, try again in a bit". The script then skips `scontrol release`, and does not say that the job is held. This was seen without an accounting database.

**Still open.** The script now releases the job all the same, and says that it is not tied. That was not run on real Slurm. To tie it, the script could try again.

**Test.** `tests/defects/services/requeued-job-stays-held`, which is expected to fail.
