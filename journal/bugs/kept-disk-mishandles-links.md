# `cp` from a kept disk does not treat links as `run` does

**This bug is open.** Nothing is lost, since the disk stays.

**How it showed.** In [the tenth check](../tenth-check.md), as P162. A job left a dangling link in `/job/out`, and `run` exited 125. `cp` from the kept disk then exited 0.

**Cause.** The runner decides what becomes of a link in a running guest, and `tools/job/src/salvage.rs` decides again for a kept disk. That keeps any link whose text stays among the results, and follows the others only to a file.

**Test.** `tests/defects/job/kept-disk-mishandles-links`, an expected failure.
