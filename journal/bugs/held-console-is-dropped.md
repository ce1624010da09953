# A long repair drops console output

**This bug is open.** A separate review of protection and membership found it.

**How it showed.** The console had a gap although a client was attached.

**Cause.** From reading: ten seconds with no acknowledgment are taken for an absent client.

**Fix.** None was tried. Stopping the guest and its clock at a closed gate should mend it.

**Test.** `tests/defects/protection/held-console-is-dropped`, an expected failure.
