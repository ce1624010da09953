# A stop that fails ends a job that was suspended with no client

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** `stop` could not write `--disk` back, exited with 125, and said that the guest stayed suspended. After `resume` the job died of SIGTERM. If f15e914 had suspended it, that `stop` gave the snapshot up.

**Cause.** The state folder did not know of the suspension. So `stop` queued the signal before it learnt of it, and for another build's run it went straight to the end.

**Fix.** `stop` first asks what `status` would say. If the guest is suspended, it settles the folder as a client would, and the rule for a suspended guest applies.

**Cost.** One more survey for a `stop` with no client. A suspension that begins after that look still finds the signal queued.

**Test.** In `tests/defects`, `stored/failed-stop-kills-a-suspended-job` and `released/stop-gives-up-an-older-snapshot`.
