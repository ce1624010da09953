# A file on stdout had a hole after its sync had failed

**How it showed.** A thin volume reported that it was full only at the sync. The client exited 125, and `attach` then exited 0
with a hole in the file.

**Cause.** The next client went on from what had been written, not from what had been synced.

**Fix.** It goes on from the last sync, by [the ledger](stdout-after-power-loss.md). A failed sync is noted there, and the
pieces that it covered are then overwritten whatever they hold. Another file gets them again. Each stream syncs through a
descriptor of its own, so that with `2>&1` neither takes the other's error.

**Test.** `tests/defects/job/failed-sync-of-stdout-forgotten`, and `whatever_a_failed_sync_has_left_is_overwritten` in
`client/tests/outlet.rs`.

**Cost.** That of [the ledger](stdout-after-power-loss.md).
