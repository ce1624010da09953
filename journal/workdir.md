# A job in the user's own folder

**The problem.** A job could read the user's files or return results, but not both in one folder. Every workflow rule had to be rewritten for `/job` and `out/`, no tool could write an index beside its input, and a separate review
[lost results](work-that-stays.md) to that in three ways.

## Where the writes go

| Option | |
|---|---|
| A writable share | A failover repeats requests, and `rename` and `mkdir` cannot be done twice, so the client would need a synced journal of replies. Each create would wait for a commit. A separate review put it at 2,000 lines. Not built. |
| Copy in, and copy back | The reads would take room on three nodes, and 42 s for 512 MiB on five. Not built. |
| **An overlay on a share** | The writes are on the root disk, and so survive whatever it does, with no new protocol among the nodes. The kernel had overlayfs already. But nothing comes back before the end. |

## How a change on the host is noticed

| Option | |
|---|---|
| A time of change after the run began | It costs nothing. But a file server has its own clock, and a folder that is moved into place brings old times, so a file that the job never saw would be replaced. |
| The version that the guest copied up | The overlay does not keep it, and the share shows only the present one. |
| **A list of the folder before the boot** | It is exact, for one `lstat` and some 20 bytes a file. A file with several names is compared without its time of change, which the merge itself moves. |

## How the changes arrive

They first arrive whole in a hidden folder, by the code that carries `--out`, with its digests and its replay. The merge then links each file into place, and leaves the hidden folder as it is. After a kill, what is in place already
equals the job's version and is left alone, so the merge needs no journal. One small function, `step` in `merge.rs`, has the rule.

Links come back as they are, unlike those in `--out`. Nextflow stages its inputs as links, so their targets are shared too. Together those would let one job choose what the next is shown, so such a link is taken back.

**A wrong guess.** A link whose way lay wholly in the guest was to keep its own target. One such as `/a/other/../reads` passes through a folder that the guest lacks, which the comparison with a native run showed at once.

## Measured

Whole runs on one node, in seconds, on six cores that other tests were using too. So differences of under a second mean little.

| | `--workdir` | Beside it |
|---|---|---|
| One small file, and an index beside it | 1.9 and 1.3 | `true`: 1.9 and 1.1. At 560f235c: 1.5 and 1.3 |
| The same among 100,000 files | 1.9 and 2.1 | |
| Reading 256 MiB there | 4.0 and 3.9 | `--share`: 5.0 and 3.4. At 560f235c: 4.1 and 3.6 |
| Writing 128 MiB | 3.0 | `--out`: 2.9 |
| Writing 2,000 small files | 5.7 | `--out`: 5.3 |

**What stands in the way.** Each file is synced by itself as it arrives. To move or link an old file, or to change its mode, sends all of it both ways; overlayfs's `metacopy` would avoid that, with a merge that can take a file from its old place.

## `--disk FILE:PATH`

The client formats a blank file, with `mkfs.ext4`. The guest has only BusyBox's `mke2fs`, which makes no journal and writes every inode table to three replicas. *Blank* means all zeros, so no data of any other kind is ever formatted.

**Tests.** In `tests/defects/results`: `workdir-equals-a-native-run`, `workdir-spares-the-hosts-changes`, `workdir-outlives-kills` and `disk-is-mounted-at-its-path`. No test cuts the client's power during a merge.
