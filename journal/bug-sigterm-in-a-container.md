# SIGTERM to a node in a container lost a guest while a firewall refused its calls

**How it showed.** As in [sigterm-behind-a-firewall](bug-sigterm-behind-a-firewall.md), with each node in a namespace of process ids of its own.

**Cause.** A refused call counted if the member ran on the same machine and its process was gone. In another namespace, its id names no process, or a stranger.

**Fix.** Process ids are no longer asked. A refused call counts if the member's address is on loopback, and Linux lists no listener there.

**Test.** `tests/defects/cluster/sigterm-in-a-container`.

**Cost.** Nodes that share a machine and use other addresses than loopback are now like any on two machines: one whose guest is truly lost stays until the dead are started again, the run is stopped, or a second SIGTERM comes.
