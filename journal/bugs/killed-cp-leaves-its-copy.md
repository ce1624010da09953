# A killed `cp` left its copy of the root disk

**Cause.** The copy was in a hidden folder that only `cp` itself removed.

**Fix.** It is a file with no name.

**Test.** `tests/defects/job/killed-cp-leaves-its-copy`.
