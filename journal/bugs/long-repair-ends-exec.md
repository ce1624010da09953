# A long repair ends `exec`

**Who found it.** A separate review of protection and membership.

**How it showed.** An idle `exec` was ended by a repair of over two minutes.

**Cause.** Its keepalives waited at the gate, and the guest gave the connection up.

**Fix.** The client's end of each connection shows a silent guest every ten seconds that it lives, and needs no answer. Input is not held at the gate, so the guest's keepalives never run out.
A first fix [stopped the guest and its clock](../stopping-at-the-gate.md) after five seconds, and so a `sleep 160` took 305 s.

**Cost.** One frame for each open connection in ten seconds, while the guest is silent.

**Test.** `tests/defects/protection/long-repair-ends-exec`, as the review wrote it. `guest-times-out-at-the-gate` beside it has a wait for room.
