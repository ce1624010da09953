# A shutdown beside three full folders loses a tight guest

**This bug is open.** It was found by a separate review of plans, room and parities.

**How it showed.** A guest all but filled the RAM of ten nodes, three disks were full, and `survives` was 2. All nodes got SIGTERM. Two of the three left, and the third could not be spared.
So all left, and the guest was lost, although seven folders were nearly empty. On nodes with more memory the three are drained, and it is saved.

**Cause.** From the logs and from reading: a guest that began in RAM is never drained onto disk, so each leaves as if by a crash.
While one full folder is left, [no parity is made](one-full-folder-leaves-no-parity.md), so the third is never excused.

**Fix.** None was tried.

**Test.** `tests/defects/protection/shutdown-beside-full-folders-loses-the-guest`, an expected failure.
