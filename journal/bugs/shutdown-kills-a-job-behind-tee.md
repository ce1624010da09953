# A shutdown killed a job behind `tee`

**Found by** a separate review of the clients and connectors.

**How it showed.** SIGTERM reached the client and `tee` a second before the nodes. The job was killed just before the nodes would have saved it.

**Cause.** The closed pipe began a stop, which released the SIGTERM that the client was holding.

**Fix.** [One rule](../closed-pipes.md) covers both sides of a pipeline. The closing waits behind the held signal, and the snapshot keeps the output that the pipe refused.

**Cost.** As for [a hangup](hangup-behind-tee-drops-output.md).

**Test.** `tests/defects/results/shutdown-kills-a-job-behind-tee`.
