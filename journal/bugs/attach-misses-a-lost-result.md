# `attach` missed a result that had been lost

**Found by** a separate review of the clients and connectors.

**How it showed.** `--out` filled up, and a result that had arrived was removed to make room. `attach` exited 0 without it, and freed the guest's copy.

**Cause.** The state folder noted only the first result.

**Fix.** It lists every result with its size before the guest may forget it, and the next client checks them all.

**Cost.** One more sync for each batch of results, and about 30 bytes and the name for each in the state folder.

**Test.** `tests/defects/results/attach-misses-a-lost-result`, and `every_result_that_had_arrived_must_still_be_whole`.

**Left.** A change that keeps a result's size is taken for the user's own.
