# An outage of 0.3 s cost a node

**Found by** a separate review of what the code relies on.

**How it showed.** One switch port dropped everything for 0.3 s, and in five runs of eight the node was dropped, although the limit was 0.4 s.

**Cause.** The limit allowed for one repeat of 200 ms. If that falls in the outage too, TCP doubles its wait: on a plain socket 300 ms of outage gave 629 ms of silence.

**Options.**

| | |
|---|---|
| A limit of 0.8 s for all | Every crash and pause would cost 0.4 s more. |
| Linear timeouts for thin streams | The second repeat still comes after 0.4 s. |
| A smaller least timeout | Before Linux 6.15 it is a setting of the route, which a node may not change. |
| **0.8 s only if the peer's host has stopped acknowledging** | Taken. The host of a process that has stopped still acknowledges keepalives, and that of a dead one resets the connection. |

The mark stays until the peer is heard again, since this node's repeat can get through some tens of milliseconds before the peer's does.

**What it costs.** A server that loses its power or its cable is dropped 0.4 s later.

**Tests.** `tests/defects/stalls/short-outage-costs-a-node`, and `outages.rs` in the membership crate.
