# After an upgrade, `recover-disk` called every block of a sound disk damaged

**How it showed.** A separate review killed all nodes of an older build while its guest wrote, and ran this build's `recover-disk`. It refused the disk, four times in four, and changed nothing.

**Cause.** That build's header lists the ranges that have been written since a flush. This one could not parse the list, and took the header for damaged. It then lost the stamp, and [since the hash came](crc-passes-an-old-block.md) it also checked the CRCs as if they were hashes.

**Fix.** A header that is intact, and of which only the stamp parses, is an older build's: it has that stamp, and CRCs.

**Test.** `replica_that_an_older_build_left_between_flushes_is_recovered` in `disk`.

**Cost.** None. No format has changed.

**Limits.** That build noted no digest of `--disk`, so the file is not replaced, and the disk takes `recover-disk --to`. A block that it was writing as it died may need `--unchecked`.
