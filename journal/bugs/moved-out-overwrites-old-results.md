# Results followed an `--out` that had been moved away

**Found by** a separate review of the clients and connectors.

**How it showed.** After `mv result result.old; mkdir result` under a running job, the results overwrote those in `result.old`, and the run exited 0.

**Cause.** The client opened `--out` before the boot, and kept the descriptor.

**Fix.** At its first result the client opens the path again if that no longer leads to the folder. After that, and for `cp`, a move is an error before any further file is replaced.

**Cost.** Two more `stat` calls for each record that is not data.

**Test.** `tests/defects/results/moved-out-overwrites-old-results`, and `folder_that_is_moved_while_results_arrive_takes_no_more`.
