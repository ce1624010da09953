# A guest on its last parity cannot be resumed

**Who found it.** It was found by reading, during the work on [the margin](../the-margin.md).

**How it showed.** A guest with no room for new parity was suspended. At `resume` its nodes exited.

**Cause.** The held view named the spare parities, and the shares did not hold them.

**Fix.** The shares hold them, as records of the kind that other parities have. One that a share lacks is never taken for zeros, so such a snapshot of an earlier build still cannot be resumed.

**Cost.** Such a share is larger by those parities.

**Test.** `tests/defects/protection/last-parity-is-not-saved`.
