# A loop mount on `--disk` was not synced

**Found by** a separate review of the clients and connectors.

**How it showed.** A job wrote its result through a loop device on its `--disk`, or on an image file that lay there. The run exited 0, and wrote back a disk without the result.

**Cause.** The runner synced everything only if the disk refused an exclusive open. A loop device makes no such claim.

**Fix.** A job with a `--disk` always syncs every file system, and then the disk's own. [Another review](last-review-of-answers.md) found the first of the two cases too.

**Cost.** Such a job waits at its end for its root disk's unwritten data too.

**Test.** `tests/defects/results/loop-mount-on-the-disk-not-synced`, and `leftovers::data_disk_is_synced_under_a_loop_device`.
