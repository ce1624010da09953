# `exec` and `cp` said "the guest has already ended" of a guest that was only suspended

**How it showed.** An `exec` that was under way during `suspend` exited with 125 and that sentence, 3 times in 15 on local nodes. With `--cluster`, or when the state folder had no note of
the suspension, it was the only answer. A user might then have deleted a good snapshot.

**Cause.** A command that found no member took that for the guest's end, unless the state folder said that it was suspended. The folder says so only after the nodes have left.

**Fix.** Such a command first looks for a snapshot, as `status` does, and says that the guest is suspended. `exec`, `cp`, `drain`, `add-node`, `profile` and `stop --cluster` share that look.
Their exit status is 125. `stop --cluster` had exited with 0 if a suspension overtook it, and left the snapshot.

A separate review found three relatives, which are mended too:

- `stop --force --cluster` still exited with 0 if a suspension came between its two looks at the nodes. It now says that the guest is suspended.
- A resumed guest that has been quiet leaves a snapshot that is not spent. After `stop --force --cluster`, `profile` called such a guest suspended. A node's word that the guest has ended now comes first.
- `suspend` exited with 0 for that guest, and marked its folder as suspended, though `resume` could not go on with it. It now says that the guest has ended.

A command that is given only a cluster, and begins after the nodes have left, knows of no run to ask about. It still says that no guest is running.

**Test.** `guest_that_its_nodes_have_saved_and_left_is_not_said_to_have_ended`, `forced_stop_does_not_succeed_and_leave_the_guest_suspended` and
`stopped_guest_is_not_said_to_be_suspended_because_its_old_snapshot_is_left`, in the acceptance tests of `suspend`.

**Cost.** One more round of calls before that error. It was not measured.
