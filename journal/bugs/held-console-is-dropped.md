# A long repair drops console output

**Who found it.** A separate review of protection and membership.

**How it showed.** The console had a gap although a client was attached.

**Cause.** Output that waits at the gate is not acknowledged, and ten seconds of that were taken for an absent client.

**Fix.** The console's patience does not run while the gate is closed. A wait for room also [stops the guest and its clock](../stopping-at-the-gate.md).

**Cost.** A vCPU that writes to a full console waits for the whole repair.

**Test.** In `tests/defects/protection`, `held-console-is-dropped` and `guest-times-out-at-the-gate`, and `client_that_is_given_nothing_is_not_absent_unless_it_was_before`.
