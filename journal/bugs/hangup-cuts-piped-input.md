# A hangup ended the input of a job that ran on

**Found by** a separate review of the clients and connectors.

**How it showed.** `zcat reads.gz | spanvm run -- wc -l` lost its terminal. `attach` then exited 0 with the count of a part of the reads.

**Cause.** The hangup killed the writer too, and the client recorded the pipe's end as the end of the input before it heard its own signal.

**Fix.** [One rule](../closed-pipes.md) covers both sides of a pipeline. The end counts only once the client has outlived it by 2 s. A signal within 10 s of it makes every later client refuse without `--new-stdin`.

**Cost.** A job sees the end of a pipe up to 2 s later, unless the writer had finished before the boot. A hangup just after a true end needs the flag too.

**Test.** `tests/defects/results/hangup-cuts-piped-input`, and `pipelines::end_that_the_job_has_had_is_in_doubt_if_a_hangup_soon_follows`.
