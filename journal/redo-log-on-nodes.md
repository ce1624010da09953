# The redo log on real nodes

**Problem.** [The log](redo-log.md) ran only in the simulator. Real nodes needed a writer, a way back through the client, replicas that fit the chosen commit, and an answer to a disk that fills, fails or hangs.

## Choices

Only the last option of each row was built. The others were weighed by argument.

| Question | Options | Why |
|---|---|---|
| How a client sees logs | A new kind of recovery; **as a snapshot** | A recovery already yields a held view. So every path that protects a snapshot from `stop`, `run` or a verdict of loss protects logs too, and `resume` differs by one request. |
| A bad disk | Its node leaves; the Raft log gives the log up; **each node says that it is late, and each commit's record names whom it spares** | Leaving costs memory's protection, and cannot serve when disks fill together. The Raft log is in RAM, so the logs would have to repeat its word anyway. |
| Two bad disks | Output goes on, and the logs are spent; **output waits** | `always` then has one rule: the mark can be recovered from all folders. The simulator's judge needed no exception. |
| When to drop a log | At the first stall; **late after 2 s, and dropped only if it is still alone 1 s later and holds commits up, or 10 s later** | Local nodes share a disk, and stall at the same instant. Dropping at once would cost every log for a moment's trouble. A late log that catches up loses nothing. |
| A full disk | A failure; **a stall** | A write that lacks room has lost nothing, so it is tried again. A failed sync never is: that log is dropped, and a new one sweeps everything. |
| Freeing segments | In the writer's queue; **a level, which another thread follows** | A lap is thousands of files at full size. And a writer that waits for room would wait for its own next entry. |
| Staleness | Compare the streams' offsets; **note the mark** | Frames have no offsets. A node sends its status before anything that rests on a new mark, and the client syncs one sector. The witnesses get it too, since a local run's state folder and logs are put back together. |
| Which replicas are good | Log the seals; **ask the folders, as `recover-disk` does** | Seals and stamps are already durable before a write is confirmed, and the logs would be behind them. |
| Confirmed input in a new view | Clients ignore a step back; **a session waits for the view's first mark** | A new client has nothing to compare with. |

## What we had wrong

- **The replicas already synced each write** before it completed, so that gap had closed. But a copy whose keeper died in mid-change has blocks that miss their checksums. Only recovery of a disk allowed for that, so a resume now settles the copy first.
- **The node with the devices may have no good copy** at the chosen commit, which no held view allowed.
- **A log that is being written can choose a commit that output then passes.** So the client judges again once the nodes have left, and counts none that still has a part in the guest.
- **A spared node that has freed its log looks missing.** If another is then lost, the newest commit lacks two, and recovery would refuse although the mark is whole. So a commit beside a late member that cannot be spared is no restore point.
- **A resume began the lap again.** In 30 cuts a few seconds apart, no segment was ever freed, and one cut could take a log to nine times its columns. Each commit now records how far its lap has got.
- **A failed sync can be believed through a restart,** if a replay reads what the host still has cached. It now syncs each segment, and drops it from the cache, before it reads.
- **The first scripts' job printed the same lines when it was run again,** so it could not have shown output that was taken back. It now adds up readings of its clock.
- **`undurable-view` took 131 seeds to catch.** The simulator now cuts the power whenever a view shows something before its first mark, and it takes 3.
- **A planted bug with which some members' word is enough to spare a log escaped 200 seeds,** since its window is one message wide. A test in `protection/tests/redo.rs` holds that message back instead.

## How it is checked

`tests/defects/run power` has real nodes. In most of its scripts each server has an ext4 of its own, which is shut down without a flush, so that unsynced writes are really lost.
`random-cuts` takes six ways in turn: the disks first, two with one server up to 1.5 s before the rest, again during the resume, with a folder gone, and all at once.

## Speed

All figures are from a busy AMD EPYC with a virtual disk, which has a cache of its own, so the plain ones vary widely.

`cargo run --release -p spanvm-disk --example redo FOLDER`, three times, on three cores. The plain read now takes 1 MiB at a time.

| MB/s of log | Appended | Plain write | Replayed on one thread | On three | Plain read |
|---|---|---|---|---|---|
| Whole pages, 555 MB | 1,818, 1,626, 1,752 | 1,786, 1,638, 1,506 | 1,201, 1,077, 1,270 | 858, 2,103, 1,811 | 1,387, 4,105, 2,572 |
| Random words, 245 MB | 1,742, 1,374, 1,174 | 1,579, 1,460, 1,646 | 384, 297, 254 | 714, 691, 558 | 4,209, 4,443, 3,968 |

Threads alone double the replay of random words, which is still a sixth of the disk's speed on three. The caller reads one batch while the others apply the last.

Then `guest/ballast 1` filled 1 GiB with words that do not repeat, on four local nodes with one parity that shared four cores and one ext4. Runs with and without the log alternated. All nodes were then killed, and the guest checked every word after its resume.

| | Three runs |
|---|---|
| The fill without a log | 5.1, 4.0, 4.1 s |
| With one | 5.0, 4.9, 4.3 s |
| Written meanwhile | 3.1 GB, at 625, 646, 708 MB/s |
| `dd` to the same file system, with a sync | 1,600 MB/s |
| The replay of 3.3 GB, to the last node | 1.25, 1.15, 1.16 s, or 2,600 to 2,900 MB/s |
| `dd` from it | 2,100 and 2,900 MB/s |
| From `spanvm resume` to new output | 1.8, 1.7, 2.0 s |

So the fill drove the disk at 39 to 44% of its speed, and was bound by the four cores. A byte of guest memory costs three of log: its delta, its parity's, and half of both again for the sweep.

`idba_ud` with k = 31 on the first 600 kb of H. pylori, on five local nodes of 176 MiB that shared four cores, took 18.8, 20.4 and 21.0 s without a log, and 20.8, 20.4 and 21.0 s with one, alternately.
That is far smaller than the main job. With all nodes killed three times it took 31.6 s, and its contigs held the same 99.42% of the genome's 31-mers.
