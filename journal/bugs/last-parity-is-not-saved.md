# A snapshot leaves out the last parity

**This bug is open.**

**Who found it.** It was found by reading, during the work on [the margin](../the-margin.md).

**How it showed.** A guest with no room for new parity was suspended while `survives` was 1. One folder was then lost, and `resume` refused the snapshot.

**Cause.** Neither the shares nor their manifests hold the spare parities of degraded stripes.

**Fix.** One attempt put them in the shares alone, on the wrong guess that the manifest stores the whole view. `resume` then refused the snapshot, so that was undone.
The manifest must name them too, which changes the stored format.

**Test.** `tests/defects/protection/last-parity-is-not-saved`, an expected failure.
