# The redo log

**Problem.** An assembly runs for a week and lives only in RAM, so a power cut of the whole rack loses it. A snapshot now and then would not do: going back to one
takes back output and confirmed disk writes, and a threaded job prints other bytes the second time.

**State.** Real nodes keep the log with `run --durable always`, and `resume` goes on from it. It is off by default: [a later entry](lapsing-logs.md) has `auto`, and says why.
`protection/src/redo/mod.rs` has the words that are used here, and [the next entry](redo-log-on-nodes.md) has the writer, bad disks, the replicas and the client.

## Choices

Only the last option of each row was built, unless it says otherwise. The others were weighed by argument.

| Question | Options | Why |
|---|---|---|
| How the log learns of deltas | Copy them out of the undo; **be one more sink** | A home compares each page once, and sends the result to its own node too. A replay holds each slab as a mirror of itself, and takes deltas as any parity's holder does. So a new kind of delta needs no line in the log. |
| When rows are swept | On a thread of its own, each with an epoch's number; **while the shard is staged** | Then rows are always of the commit before their batch, and no record needs a number. A replay puts a batch's rows in before its deltas. |
| What a row does in a replay | It is added; **it replaces** | Deltas of rows that the sweep has not reached need not be picked out, which would mean reading them. A row may also be swept twice, so a view can simply begin the pass again. |
| A view | A new log, and output waits for a lap; log the repair's answers; **columns come and go** | A lap takes minutes at full size, and a failover may cost 5 s. With answers in the log, the sweep would have to save half-summed rows and their masks. |
| A lost slab, until it has been swept | **The XOR that it comes from stays in the log** | Homes send its deltas until the view is whole, and the heir's own go into it in the replay. The view is not whole until the logs have every new column. So output flows after one commit and one sync. |
| A slab that comes from Q | Log Q; **the mark waits** | That takes two losses, after which the gate mostly holds output anyway. |
| A resume | A new log; **a link to the commit in the old one** | No lap, no second copy on disk, and no segment is ever changed. So a cut in a replay needs no care. |
| Which commit | The last that all folders have; **the newest that no member's folder lacks** | A node that died early has a sound, stale log. With it, an old commit can have all of its folders while the one behind the output lacks two. |
| What a recovery yields | A new kind of start; **a held view** | `Engine::resume` and the failover do the rest, as for a suspension. It is worked out from the columns that each log has, not from the ledger. |

## What we had wrong

- **A folder that never synced looks missing.** A joiner, or a node that has just resumed, may be a member of a commit that only others have on disk. It then counts as the one missing folder, and a second is refused.
  A missing folder could also know of a view whose number the resume uses again. So a view's first commit waits until every member has synced the view.
- **Syncing the guest's disks with the log is not enough.** A guest resumes from the newest commit that all logs happen to have, which may never have been synced. If that commit has seen a write complete,
  the write must be durable. So with a log, writes must complete only after their sync. They all do, with or without a log.
- **The least of the members' last syncs is no mark.** A log that lacks a slab begins its restore points late, so each member reports a span.
- **Replicas change within a view.** The simulator's first 880 runs had 14 failures, all of one kind: a recovery without one folder was refused, since the held view did not know that another replica had been sealed. The folders' own seals must say that.
- **A guest that resumes in mid-repair could reuse a stripe's number,** since a new planner looked only at whole stripes.

## How it is checked

`spanvm-sim --faults power`, `power-and-all`, `power-and-bad-logs` and `suspensions`, best with `--work exchanging`, whose guest reads input and reads its disk writes back. Folders drop, tear and reorder what was not synced, and bring
removed segments back. A cut is at one instant, within a few messages, or over six seconds, in which the rest fail over. One resume in four is cut again, with only some nodes started.
At random moments, and after each view, a *probe* cuts copies of the folders. It recovers from all and from all but each, and compares every slab and parity of every replay with the judge of memory.

The simulator's columns have one row in a shard, so `protection/tests/redo.rs` tries long ones, and damage that no power cut does.

| Planted bug | Caught by |
|---|---|
| `unsynced-output`, `undurable-view` | Output or confirmed input that a resumed guest lacks. |
| `sync-covers-later-writes`, `early-free`, `older-commit`, `unnamed-folder` | A recovery that fails, or lies behind the mark. |
| `spared-in-repair`, `spared-log-decides`, `dropped-log-freed`, `restore-point-beside-late-log` | The same, beside disks that hang or fail. |
| `hasty-lateness` | A log that calls itself late while its disk is well. |
| `never-lapses` | Output that bad disks hold for 5 s, with `auto`. |
| `unconfirmed-input` | A view that asks for confirmed input again. |
| `mark-without-rows` | A restore point whose rows are only in Q. |
| `swept-uncommitted`, `rows-after-deltas`, `half-summed-row`, `replayed-void-batch` | A replayed page that differs from RAM. |

## Speed

`cargo run --release -p spanvm-disk --example redo FOLDER`, three times, on four cores of a busy AMD EPYC with a virtual disk. One home of 512 MiB logs twelve epochs, and syncs after each.
The plain write syncs once. Reads begin with the files out of this host's cache, but the virtual disk has a cache of its own, so the plain figures vary widely.

| MB/s of log, on one thread | Appended | Plain write | Surveyed and replayed | Plain read |
|---|---|---|---|---|
| Whole pages, 555 MB | 1,147, 1,160, 1,392 | 2,335, 1,516, 1,512 | 530, 750, 486 | 633, 617, 909 |
| Random words, 245 MB | 1,141, 1,144, 895 | 1,677, 1,517, 1,799 | 138, 295, 183 | 2,865, 3,407, 3,347 |

So appending had 49 to 92% of the plain speed, and the replay on one thread was far from half of a fast disk's. [Later figures](redo-log-on-nodes.md#speed) are with threads.

A survey first read every segment, which alone would have held a resume to half of the disk's speed. It now reads only the headers of what lies before a recorded mark.

## What is left

1. **While a lost node's slabs are rebuilt,** its folder is the one that may be missing. Spare parities of degraded stripes are not logged, so beside a bad log, output waits for the repair.
2. **Deltas for Q are logged too,** since they share messages with those for P. That is a third of all deltas with two parities. Homes could batch them apart.
3. **Received deltas are copied once more** than they need be, and every commit logs all checkpoints, of which the devices' can have megabytes. A first fill is swept although the log has it already, which is a third of its bytes.
4. **With one parity, output waits for the repair,** which includes sweeping the new columns.
5. **The queue** is at most a 128th of a node's budget (4 to 64 MiB) and one epoch's records, and a replay holds two batches. `plan` counts neither in a server's RAM.
6. **A drained or evicted node keeps its log** until it joins again or the run ends.
7. **The cost to the main job** on ten nodes has [not been settled](lapsing-logs.md#speed).
