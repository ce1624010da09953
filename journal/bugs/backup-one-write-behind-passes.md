# A backup that was one write behind passed for the newest

**Found by** a separate review of the operator's tools.

**How it showed.** `recover-disk --from` a backup heard the run's nodes, which had one more confirmed write, and replaced `--disk` without it.

**Cause.** A stamp tells that a write was confirmed only with the next write. The copies that were heard were then left out of the ranking.

**Fix.** They are sources now, and a named folder gives way to one that has got further. A copy that is behind any stamp is used only if a second replica lacks that change too. The last stamp of a discarded copy counts as confirmed.

**Cost.** `--from` may read the disk from the run's nodes. If the best copy is damaged and only one other is found, which is behind it, that takes `--stale`.

**Test.** `tests/defects/stored/backup-one-write-behind-passes`, and [the search](../searching-the-proof.md).
