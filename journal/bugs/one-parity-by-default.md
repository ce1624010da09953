# The full size can get one parity unasked

**This bug is open.** A separate review of the design found it.

**How it showed.** `plan` gave one on ten servers that show 190 GiB.

**Cause.** From reading: the first view prefers losing the second parity to spilling.

**Fix.** None was tried. `plan` does now say that output would wait.

**Test.** `tests/defects/protection/one-parity-by-default`, an expected failure.
