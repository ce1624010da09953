# A hangup behind `tee` dropped output

**Found by** a separate review of the clients and connectors.

**How it showed.** `spanvm run | tee log` lost its terminal. `attach >>log` skipped some output and exited 0, or found that the job had died of SIGPIPE.

**Cause.** The hangup killed `tee` too. The client dropped and acknowledged what the closed pipe refused before it heard its own signal. Only that client knew that it had dropped any.

**Fix.** [One rule](../closed-pipes.md) covers both sides of a pipeline. Output stays in the guest until the closing counts. A mark in the state folder comes before any dropping, so no later client exits with 0.

**Cost.** `spanvm run -- yes | head` ends 2 s later.

**Test.** `tests/defects/results/hangup-behind-tee-drops-output`, and `pipelines::output_that_one_client_dropped_is_no_success_for_the_next`.

**Left.** Bytes that the pipe had taken die with their reader, as they would locally. The client cannot tell how many `tee` had saved.
