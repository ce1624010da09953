# A synced write waits behind the filling of a new replica

**This bug is open.**

**How it showed.** Once, on a busy machine, with links of 65 MB/s: a synced write took 5.4 s around a loss, of which the failover was 1.7.

**Cause.** From reading: a change waits for a copy that is being filled, behind up to eight chunks and their syncs, even when two sealed copies have it. It need not wait before that copy's seal is sent.

**Fix.** None has been tried.

**Test.** `tests/defects/stalls/writes-wait-behind-a-fill`, which is an expected failure.
