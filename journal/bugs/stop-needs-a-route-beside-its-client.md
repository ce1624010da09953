# `stop` needed a route to the nodes, although the guest had a client

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** `stop --state` was given on a host that sees the state folder and cannot reach the nodes. It exited with 125, although the job's client was well.

**Cause.** Since [an earlier fix](failed-stop-ends-the-job-later.md), `stop` looks whether the nodes answer before it gives its order. It looked from its own host, but the client carries the order out.

**Fix.** If its own look fails, `stop` asks the client through the state folder to make the same one (`client/src/reach.rs`), and gives the order only on a yes.
Giving the order and taking it back would not do, since the client may have passed it on.

**Cost.** A `stop` that fails beside a client takes up to ten seconds longer. A client of an earlier build does not answer.

**Test.** `tests/defects/stored/stop-needs-a-route-beside-its-client`.
