# A guest that had moved wholly to other servers, with no client, was taken for lost

**How it showed.** While no client was attached, three nodes joined a guest and its first three were drained. New nodes with empty folders then took the old addresses. `stop --state` exited 0
and recorded the run as ended, and the guest ran on. `attach` did the same with 125.

**Cause.** The state folder knows only the old addresses, and new nodes at those counted as proof of a loss. But a node with an empty folder knows nothing of the guest.

**Fix.** A node notes in `past.json` each view that it is a member of, and takes the note back when it is drained or evicted. The next node in that folder tells it to whoever asks. A cluster's guest is now
lost only if, beside what was needed before, two members are in the newest view that anyone knows, or died in it. One is enough for a view of two. Members that died one after another, while the guest moved on,
name different views. Without that proof `status` says `frozen`, and `stop`, `attach`, `run` and `recover-disk` fail, and leave the run as it is. `stop --force` is the way out. Local runs and guests without protection are as they were.

**Test.** `tests/defects/job/moved-guest-taken-for-lost`, and `guest_that_has_moved_is_not_lost_on_the_word_of_nodes_that_were_drained_or_know_nothing`, in which the old folders come back.

**Review.** A separate review found that the fix hid a snapshot. If a guest was suspended without its state folder, and its nodes had since forgotten it, `status` and `attach` advised `stop --force`, which
discards the snapshot. Both now look for one first. The test is `suspended_guest_is_not_taken_for_one_that_has_moved_once_its_nodes_have_forgotten_it`.

**Cost.** A loss needs `stop --force` if all but one of the members' folders are gone too, or if ten other guests have run there since, or if the nodes died within 50 ms of a view that the client had not seen. Each
node writes and syncs one sector for each view, on a thread of its own, and a dropped node waits for the write for at most a second. A node's description has a new field, so the protocol has a new version.

**Left.** Folders that are put back from a backup made before the move speak for the guest as it was then. So do two whose disks took no write during the whole move.
