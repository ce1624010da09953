# `drain` says that it is refused, and the node is drained all the same

**Who found it.** A separate review of the clients' record found it.

**How it showed.** On five nodes, the leader's process died during another node's drain, and was started again at once, as systemd does. `drain` exited with 125, and said
"cannot drain node A: node B is not a member". The drain went on after the failover, and A left and exited. An operator who takes that for a refusal has one node fewer than they think. It breaks P36 and P122.

**Cause.** From reading: `maintenance::drain` repeats its request at the leader's address, and does not check who answers. The new process there refuses, since it is no member yet (`DrainRefused::NoMember`). Any refusal is taken as final, although the log still has the drain.

**Fix.** As for [`evict`](evict-tells-a-new-life.md), only the member that was meant is asked.

**Cost.** One more round trip.

**Test.** `tests/defects/cluster/drain-refused-by-a-new-life`.
