# A replica that was cut to 4 KiB passed for zeros

**Found by** a separate review of the fixes to stored data and placement.

**How it showed.** `--disk` got zeros, with status 0.

**Cause.** A first fix of [emptied-replica-passes-for-zeros](emptied-replica-passes-for-zeros.md) looked only at the header.

**Fix.** The fix in that account, which took its place.

**Cost.** None of its own.

**Test.** `tests/defects/stored/shortened-replica-passes-for-zeros`.
