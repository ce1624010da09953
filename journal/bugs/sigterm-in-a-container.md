# SIGTERM to a node in a container lost a guest while a firewall refused its calls

**How it showed.** As in [sigterm-behind-a-firewall](sigterm-behind-a-firewall.md), with each node in a namespace of process ids of its own.

**Cause.** A refused call counted if the member ran on the same machine and its process was gone. In another namespace, its id names no process, or a stranger.

**Fix.** A refused call counts only if the member's address is on loopback too, and Linux lists no listener there.
At first that replaced the look for its process, and a separate review then lost a guest whose node was alive behind a tunnel that was down. So both signs are needed.

**Test.** `tests/defects/cluster/sigterm-in-a-container` and `sigterm-behind-a-tunnel`.

**Cost.** Nodes that share a machine and use other addresses than loopback are now like any on two machines: one whose guest is truly lost stays until the dead are started again, the run is stopped, or a second SIGTERM comes.
A member that was both in another container and behind a broken tunnel on loopback [needed one more sign](sigterm-behind-a-far-tunnel.md).
