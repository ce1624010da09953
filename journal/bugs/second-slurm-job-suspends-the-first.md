# A second Slurm job suspends the guest of the first

It was found by a separate review of the fixes to jobs, routes and Slurm.

**How it showed.** A job with `SPANVM_RESUME` started while another still ran that guest. It was refused, and then suspended the guest. The first job ended with 75 and was not requeued.

**Cause.** `spanvm.sbatch` suspends any guest whose record says `Started` once its own client has ended, even if that client never had the guest.

**Fix.** The script refuses a folder whose client holds its lock, before it changes anything.

**Cost.** Two jobs that start together can still both pass that test.

**Test.** `tests/defects/cluster/second-slurm-job-suspends-the-first`.
