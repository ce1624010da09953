# A stop that fails on the last of a pair ends the job later

**Found by** separate reviews of the operator's tools and of the core.

**How it showed.** One node of a pair had been evicted, and the other waited for a new one. `stop` exited with 125, since too few nodes answered. Once a node was added, the next `attach` ended the job with 143.

**Cause.** `stop` [first checks that it can finish](failed-stop-ends-the-job-later.md), but only for a frozen guest. This one is `recovering`, so SIGTERM was queued for the job.

**Fix.** The check also applies while the survivor waits for a node.

**Cost.** None.

**Test.** In `tests/defects/stored`, `failed-stop-kills-a-survivors-job`, and `refused-stop-kills-the-last-of-a-pair`, which has a client.
