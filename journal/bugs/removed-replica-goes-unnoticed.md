# A replica whose files were removed counted as good

**How it showed.** The three replicas were removed one by one while `status` said protected. The job ended well, and its `--disk` was lost.

**Cause.** A node goes on writing to open files that have no name.

**Fix.** After each change and at each scrub, a node checks that its files still have their names. It copies any that has not back from its open descriptor, before it answers.
Giving the replica up and filling it again was not chosen: that needs two good ones, and one `rm` on every server leaves none. It still happens if the copying fails or takes 10 s.

A node's folder and a state folder also have a shared `flock` while in use, which systemd-tmpfiles respects (`tests/defects/cluster/tmpfiles-cleans-a-live-folder`).

**Test.** `tests/defects/cluster/removed-replica-goes-unnoticed`.

**Cost.** Up to ten calls of `stat` for each group of writes, beside its syncs.
