# A job that opened a changed file through a link got an error, and nobody was told

**How it showed.** A single shared file changed while the job had it open. `cat` on a link to it gave "Stale file handle", and the run exited 0.

**Cause.** A thread is [told once](share-listing-cut-short.md) of a stale node, and the error is held when it comes back. Reading a link counted as the end of a walk, so the second time passed for a first.

**Fix.** Reading a link clears a refusal only if that was of the link itself.

**Test.** `tests/defects/job/link-hides-stale-file`, and `link_on_the_way_…` in `crates/tools/hostfs/tests/requests.rs`.

**Cost.** None.
