# A log keeps old blocks after a failed write-back and a new mount

**This bug is still open.**

**How it showed.** As in [failed-write-back-beside-a-writer](bug-failed-write-back-beside-a-writer.md), but the file system is mounted anew before
`attach`. That leaves the old blocks, appends all of the output, and exits 0.

**Cause.** The new mount has no warnings, and nothing else remembers the failure. From reading, overlayfs hides the warnings too.

**Fix.** The count of warnings was tried, and mends the case without a new mount. After one, the file and the ledger are as they would be if
power had been lost and another writer had taken the place, which `tests/defects/job/shared-log-after-power-loss` needs to succeed. To fail
whenever ext4 lacks `dioread_nolock` would end that for every ext4 with small blocks, and was not tried.

**Test.** `tests/defects/job/old-blocks-after-a-remount`, which is expected to fail.
