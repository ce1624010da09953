# A shutdown ended the input of the job that it saved

**Found by** a separate review of the clients and connectors.

**How it showed.** All servers were shut down under `zcat reads.gz | spanvm run`. `resume` then exited 0 with the answer for 27 of 1,000 reads.

**Cause.** The client recorded the end of the dead writer's pipe while it held its own SIGTERM for the suspension.

**Fix.** [One rule](../closed-pipes.md) covers both sides of a pipeline. The end waits behind the held signal, so the input stays unfinished, and `resume` refuses without `--new-stdin`.

**Cost.** As for [a hangup](hangup-cuts-piped-input.md).

**Test.** `tests/defects/results/shutdown-cuts-piped-input`.
