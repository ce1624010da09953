# `attach` writes an old disk back, after a forced stop that reached one member of three

**How it showed.** `stop --force --config` reached one member, and the other two went on with the guest. While those were out of reach, `attach` wrote the first node's old copy to `--disk`,
ended the run in its folder, and exited with 143, as for any guest that was stopped from elsewhere. It warned that it had not read every replica.

**Cause.** One member's note of the end counts as proof that the guest cannot go on (`Dismissal::can_end`). But the others only see that member leave, and fail over.

**What was tried.** The note was made to count only where the nodes also rule out a move, which takes a second member's word. `attach` then exited with 125, left `--disk` alone and named `stop --force --state`, which saved the disk.
But `recover-disk` then also refused a guest that had been stopped in good order, and of whose nodes only one was left, so `node_that_is_told_to_stop_stays_until_the_only_copy_has_been_read` failed. It was not kept.

**Fix.** The one node says the same in both cases, so its word is no [proof](../newest-copy.md), and its copy needs `--stale`.

**Test.** `tests/defects/cluster/forced-stop-reaches-one`.
