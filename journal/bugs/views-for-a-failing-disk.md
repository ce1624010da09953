# A disk that only seemed mended cost thirty views in a row

**How it showed.** A separate review gave a node a disk on which its probe fitted, and a copy did not. Its replica was added and given up over thirty times, where once was meant.

**Cause.** A node repeated for 2 s that its disk was mended, in case the log was between leaders, and looked every 50 ms whether it was still called bad. If the new copy had failed within that time, the node said it again.

**Fix.** It repeats that only within one view.

**Test.** `disk_that_fails_again_at_once_is_not_called_mended_again` in `crates/runtime/node/src/disk_watch.rs`. On real nodes it showed in two of six runs.

**Cost.** A report that is lost to a change of view waits for the next rest.
