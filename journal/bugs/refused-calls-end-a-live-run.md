# `stop` recorded a live run as ended

**How it showed.** A firewall refused the client's calls. `stop` exited with 0, the guest ran on, and no client could fetch its results. `run` took the folder in the same way.

**Cause.** A refused call was taken for proof that no node was there.

**Fix.** A refused call at a member's address counts as silence, unless most members have said that they are out of it, or the node was local and its process is gone.
To end a run, the client asks every node first, and tells none unless that will end the guest: one member of a protected guest would only be lost. It needs no answer if a node has shown
that the guest is over, or with `stop --force`, which is the way out when the servers are gone.

A separate review found that [one frozen member sufficed](one-frozen-member-ends-a-live-run.md), and that `status --config` said "stopped", and `stop --config` "not running", when every call was refused.
They now say "frozen" and "it may well run on" unless most of the listed nodes answer. That is also what they say of a cluster whose nodes have not been started. So do [`top` and `metrics`](refusals-raise-lost.md).

**Test.** `tests/defects/job/refused-calls-end-a-live-run`, and `run_whose_nodes_refuse_every_call_is_ended_only_by_force`.

**Cost.** A run whose servers are all down is `frozen`, not `lost`, until they are started again or the user forces. Ending a run takes one more call to each node, and begins 3 s later if one is silent.
