# One node places the vCPUs, and a refusal undoes its epoch

**The problem.** Each node worked out the placement from the same reports, and nothing compared the results. When they differed,
[a hart's work was done twice](bugs/lent-hart-runs-twice.md). The messages that showed it were logged and skipped.

| Option for placement | Verdict |
|---|---|
| Sort the reports, so that all nodes compute alike. | It mends one cause, and safety still rests on policy. It stays, since every node uses its own steering to end epochs early. |
| Compare all nodes' decisions. | It needs a rule for a difference, and that rule would be to follow one node. |
| One node decides. | Chosen. It sends one message to each peer for each move, ahead of its marker on the bulk lane, so no round trip is added. |

| Option for a refusal | Verdict |
|---|---|
| The node stops. | A disagreement shows on several nodes at once, and their loss would lose the guest. |
| The node reports no further epoch, and the log makes a view with the same members. | Chosen. The third refusal in a row freezes the guest, as does the first where there is no commit. |

For the same reason, the check that a commit saves each part exactly once is a refusal, and no panic. It runs in release builds.

**A wrong guess.** The first form entered a plain copy of the view. The simulator showed that this carries half-filled stripes into the next view.
The view is now made as a failover that loses nobody.

`checks/sim/tests/agreement.rs` tests all of this. `spanvm-sim --erratic` gives each node random advice, and `--damage N` cuts messages short.
With two damaged messages, 480 runs passed under four mixes of faults.
