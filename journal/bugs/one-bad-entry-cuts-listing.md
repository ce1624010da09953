# A dead mount in a shared folder hid its neighbours

**How it showed.** `echo reads/*.fq` gave a part of 200 files, with status 0, when the folder also held a dead mount.

**Cause.** A listing carries the attributes of each entry, and one failed `stat` failed the whole piece.

**Fix.** Such an entry is listed by name, with no node. Whoever wants more looks it up, and that error is [held and reported](share-listing-cut-short.md).

**Test.** `tests/defects/job/one-bad-entry-cuts-listing`.

**Cost.** None.
