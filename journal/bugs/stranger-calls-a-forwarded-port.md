# Any local user could call a forwarded port

**Found by** a separate review of the manual's warnings.

**How it showed.** Another user read the answer of a service that ran as root in the guest.

**Cause.** A port on loopback has no owner or mode.

**Fix.** The client asks Linux who owns the caller's socket, and resets the connection unless that is its own user or root. The question is one fixed message of 72 bytes, and the crates that build it are three.

**Cost.** Two system calls for each connection. Another user needs a relay that the run's user starts.

**Test.** `tests/defects/security/stranger-calls-a-forwarded-port`.

## Still open

Linux forgets the owner of a socket once it is closed. So a caller that sends its bytes and closes before the client has looked is let in, although it can read no answer.
The user's own `echo … >/dev/tcp/…` looks the same, and refusing it would lose its bytes with no error. A kernel that lacks `CONFIG_INET_DIAG` names no owner at all.
No other source names that owner: loopback drops a packet's socket before a listener's filter sees it, and a rule in the firewall needs root. A filter that held each SYN back until its socket had been looked at would cost every caller a second.
`tests/defects/security/stranger-writes-to-a-forwarded-port` is an expected failure.

**What was tried.** A filter on the listener dropped every FIN until the connection had been looked at, so that the caller's socket stayed whole. These are from a model of the listener on Linux 7.3, one run each, with `tcp_orphan_retries` at 3.

| The caller sends two bytes, and | Its owner | The listener reads |
|---|---|---|
| closes, with no filter | root | the bytes and the end |
| closes | **the stranger** | the bytes, and the end 0.34 s later |
| resets | not found | the bytes and a reset |
| closes, and is accepted 8 s later | not found | the bytes, and **never an end** |

It was not kept. To stop the third caller, one that is not found must be refused. The fourth is then refused too, and may be the user's own, who waited for a stopped or busy client until Linux gave up the FIN. Those bytes would be lost with no error.
Holding such a connection gains nothing, since its owner is never told later.
