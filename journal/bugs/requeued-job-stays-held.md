# A Slurm job that has lost a server stays held

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** A batch job outlives one of its servers, and is later suspended. It goes back in the queue held, and not tied to its servers. It never starts, even after the `scontrol update` that operating.md advises. The snapshot is whole.

**Cause.** After `scontrol requeuehold`, Slurm 22.05 answers `scontrol update` for such a job with "the DB index is being set, try again in a bit". The script then skips `scontrol release`, and does not say that the job is held. This was seen without an accounting database.

**Fix.** The script first asks for a change that changes nothing. If Slurm refuses that, the job is requeued with no hold, and the script says that it is not tied.
A first fix released the job all the same, and failed on real Slurm: a release is such a change too. Nor can the script try again later, since the job does not leave `COMPLETING` while the script lives.

**Cost.** Such a job may start on other servers. It then exits, and names the right ones.

**Test.** `tests/defects/services/requeued-job-stays-held`, on Slurm 22.05.
