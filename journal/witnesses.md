# Two witnesses outside the state folder, and proof only from an original

**Problem.** Two open bugs gave wrong bytes with status 0. [A backup of everything](bugs/backup-of-everything.md) includes the generation that should expose it.
[A rollback of the blocks](bugs/rolled-back-folder-repeats-output.md) leaves none of the signs of a copy.

**Options.**

| Option | What became of it |
|---|---|
| Refuse every copy of a node's folder. | Not built. It alone would catch writes that no client saw. But the manual's way to recover from dead servers is to copy their folders, and a fresh copy looks just like a backup, so that would always need `--stale`. |
| Refuse a generation that is a copy. | Built. By itself it misses a rollback, and refuses a folder that was only moved to another disk. |
| A witness in the home. | Built. By itself it misses the default state folder, which is in the home too. So there is a second in `/var/tmp`, which outlives the reboot that a rollback usually takes. |
| After a clean end, refuse a log that goes on as the stream does. | Not built. It refuses a log that two like jobs share, and misses another writer's line before the output, and every pipe. |
| The guest remembers its clients. | Not built. A detached job's guest may be gone. It would add one case: the client's whole machine is rolled back, and the guest had committed nothing of the newer client's but its claim. |
| One count for the whole folder. | Not built. The counts of pipes and stdin are not synced, so a loss of the folder's disk alone would have put a sound log in doubt. Each stream has its own. |

A generation's file is an original if it names its own inode and time of birth, and its times of modification and of change are equal. The first exposes any new file, and the second `cp -a` or `rsync --inplace` over the old one.
Plain `cp` over the old file is a write like the client's own, and so counts as a rollback of that file.

**Cost.** A write to a file on stdout takes three syncs, where it took two. A note of the generation takes up to four, where it took two, on a thread of its own. A run leaves two small folders, and the last thousand are kept.

**What is left.** If everything that knew of some writes is put back together, the world is as it would be had they never been made, and then the disk must be given. [The manual](../docs/operating.md#which-copy-is-the-newest) states that limit.
