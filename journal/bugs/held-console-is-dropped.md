# A long repair drops console output

**Who found it.** A separate review of protection and membership.

**How it showed.** The console had a gap although a client was attached.

**Cause.** Output that waits at the gate is not acknowledged, and ten seconds of that were taken for an absent client.

**Fix.** After five seconds at a closed gate, [the guest and its clock stop](../stopping-at-the-gate.md).

**Cost.** As in that account.

**Test.** In `tests/defects/protection`, `held-console-is-dropped` and `guest-times-out-at-the-gate`.
