# A snapshot left out the last parity

**Who found it.** It was found by reading, during the work on [the margin](../the-margin.md).

**How it showed.** A guest with no room for new parity was suspended while `survives` was 1. One folder was then lost, and `resume` refused the snapshot.

**Cause.** Neither the shares nor their manifests held the spare parities of degraded stripes.

**Fix.** Both do now. They follow the manifest's older parts, so an older share reads as having none.
An earlier attempt put them in the shares alone, on the wrong guess that the manifest stores the whole view.

**Test.** `tests/defects/protection/last-parity-is-not-saved`.

**Cost.** Such a share is larger by that parity, which `plan` counted already.
