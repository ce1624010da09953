# On small folders, a rolling upgrade stops at its second drain

**This bug is open.** Nothing is lost, and the guest runs on.

**How it showed.** In the twelfth check's `upgrade`, whose four folders each hold one and a half replicas and 40 MiB. The first node was drained and came back.
The second drain exited with 125 after 20 views, and said that there was no room for the move.

**Cause.** Not traced. The client said that the new parity was not made, since the folder of the node that came back was full or hung.

**Fix.** None was tried.

**Test.** `tests/defects/cluster/second-drain-lacks-room`, an expected failure.
