# A hung witness stops all output

**This bug is open.** A separate review of outside formats and the guards found it.

**How it showed.** Output stood still while a witness's file system was frozen.

**Cause.** From reading: the client ignores a witness's errors, but waits for it.

**Fix.** None was tried. The others would have to be enough.

**Test.** `tests/defects/stalls/hung-witness-stops-output`, an expected failure.
