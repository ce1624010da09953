# The Slurm script could not resume a job whose stdin was open

**Found by** a separate review of the operator's tools.

**How it showed.** After one Enter under `salloc`, `resume` wanted `--new-stdin`, and no job could give it.

**Cause.** The script dropped all arguments when it resumed, since a requeued job still has those of `run`.

**Fix.** It keeps `--new-stdin` and `--moved`.

**Cost.** None.

**Test.** `tests/defects/stored/slurm-cannot-resume-open-stdin`.
