# A run takes its own disk for a change after `recover-disk --from`

**This bug is open.** It was found by a separate review of the changes to the operator's tools.

**How it showed.** `recover-disk --from … --to` wrote a suspended guest's disk to its own `--disk`, with 0. The resumed job ended well, but the run left the older disk there and exited with 125. The replicas are kept, so nothing is lost. f15e914 does the same.

**Cause.** From reading: [the earlier fix](recovered-disk-fails-the-resumed-run.md) notes the new digest only with `--state`. `Folders::recover_disk` finds the state folder too, and notes nothing there.

**Test.** `tests/defects/stored/disk-from-folders-fails-the-resumed-run`.
