# A long repair ends `exec`

**This bug is open.** A separate review of protection and membership found it.

**How it showed.** An idle `exec` was ended by a repair of over two minutes.

**Cause.** From reading: its keepalives wait at the gate, and the guest gives the connection up.

**Fix.** None was tried. Stopping the guest and its clock at a closed gate should mend it.

**Test.** `tests/defects/protection/long-repair-ends-exec`, an expected failure.
