# A failed `stop` gives up an earlier release's snapshot

**Found by** a separate review of the changes to the operator's tools.

**How it showed.** An earlier release suspended a guest that had no client. This build's `status` called it suspended. `stop` could not write `--disk` back and exited with 125, but the guest could no longer be resumed. `CHANGELOG.md` says that this takes `--force`. It showed with snapshots of a5f9634 and f15e914. f15e914's own `stop` gives up any snapshot so.

**Cause.** From reading: the folder still says `Started`, and for another protocol `stop_as_client` goes straight to `ending::end`. `save_suspended_disk` spares only a folder that says `Suspended`.

**Fix.** [That of the same case in this build](failed-stop-kills-a-suspended-job.md), with its cost.

**Test.** `tests/defects/released/stop-gives-up-an-older-snapshot`.
