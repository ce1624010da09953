# A snapshot was resumed although `exec` had seen the guest go further

**How it showed.** `exec --state` synced a file in a resumed guest that had no client. The nodes' folders were put back from a backup, `resume` took the old snapshot, and the file was gone.

**Cause.** Only the client recorded traffic in the state folder.

**Fix.** Under [the rule for spending](resume-behind-confirmed-writes.md), a visit gets the node's status before its first frame, and notes the spending durably first. The note is an
empty file named after the view, so any number of commands can write at once, and none can take it back.

**Test.** `tests/defects/cluster/stale-snapshot-after-exec`.

**Cost.** One synced file for each `exec` or `cp` into a guest that has been resumed. They fail if the state folder cannot take it.
