# `cp` from a kept disk did not treat links as `run` does

Nothing was lost, since the disk stayed.

**How it showed.** In [the tenth check](../tenth-check.md), as P162. A job left a dangling link in `/job/out`, and `run` exited 125. `cp` from the kept disk then exited 0.

**Cause.** The runner decides what becomes of a link in a running guest, and `tools/job/src/salvage.rs` decides again for a kept disk. That kept any link whose text stayed among the results, and followed the others only to a file.

**Fix.** 850c95b gives it the runner's rules.

**Test.** `tests/defects/job/kept-disk-mishandles-links`, which fails at 9731a4e.
