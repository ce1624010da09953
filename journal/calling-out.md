# Calls to a server: `--reach`

**The problem.** A job could not ask a licence server or a mirror for anything. A call must not leave before its commit, and must not be made twice, although frames are repeated after every failover and to every new client.

Only the last option was built.

| Option | |
|---|---|
| The gateway answers the guest's SYN for the server's address | A repeated SYN must be told from a new one, so the call must wait for the whole handshake. The gateway's recovery and its record of orphans know a connection by the gateway's port, which all these would share. And `127.0.0.1` never leaves the guest, which has no netfilter. |
| The runner takes the call, and connects to the gateway | It has the first two faults still. |
| The client's threads call the runner through a forwarded port | No change to the gateway. But [another user can send bytes to such a port](bugs/stranger-calls-a-forwarded-port.md#still-open), and so could answer in the server's place. |
| **The runner takes the call, and carries it over an idle connection that the gateway has opened** | The gateway's connections are all of one kind, so failovers, freezes and orphans need nothing new. The order to call is a byte of a TCP stream, which comes once. |

A line that a dead client left behind looks idle to the runner. If the order went at once, its reset could not be told from that of a call which had been made, and a call during the client's absence would fail.
So the runner first waits for an answer. That costs one commit, as a handshake would.

## What it costs

- `connect` succeeds before the server has answered. A server that is down shows as a reset, as with QEMU's `guestfwd` or `ssh -L`.
- Every byte is copied once more in the guest.
- The lines are output, so a resumed guest with `--reach` spends its snapshot at once.
- The guest has each server's address itself. One in 10.128.0.0/9 would have let its processes pass for visitors, so the runner now refuses a caller whose address is its own.

**Test.** `tests/defects/connectors/reach-calls-once-through-kills`, with servers in its own network namespace.
