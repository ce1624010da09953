# A long repair ends `exec`

**Who found it.** A separate review of protection and membership.

**How it showed.** An idle `exec` was ended by a repair of over two minutes.

**Cause.** Its keepalives waited at the gate, and the guest gave the connection up.

**Fix.** After five seconds at a closed gate, [the guest and its clock stop](../stopping-at-the-gate.md).

**Cost.** As in that account.

**Test.** `tests/defects/protection/guest-times-out-at-the-gate` reads the guest's clock through an `exec` that spans the wait.
`long-repair-ends-exec` beside it holds a silent `exec` for 150 s. As the review wrote it, that script gave a `sleep 160` in the guest 200 s to end, which a clock that stops cannot meet, so **it still fails in that form**. Here its command waits for a file.
