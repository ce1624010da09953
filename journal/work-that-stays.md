# Which disks are kept when a job succeeds

**The problem.** A job's root disk ends with it, and was kept after a success only if `--out` got no byte. A separate review tried a real project, and lost an assembly in three ordinary ways, each with status 0 and no message:
only the log was in `/job/out`; there was no `--out`; and `--disk` had not been mounted. Where the client did notice, the status was still 0, and its advice fetched the empty folder.

**Options.**

| Rule | Why not |
|---|---|
| Keep the disk for any changed file | A lock file in `/tmp` would keep a disk on three servers after nearly every job. |
| Keep it from some size on | The index of a small reference has 30 bytes, and a sort leaves gigabytes in `/tmp`. |
| Keep it if more stayed than left | A large log, or large trimmed reads in `/job/out`, would excuse the contigs beside them. |
| Keep it after any long job | That is every job that spanvm is for. |
| Take a file that was read again for scratch | Assemblers read their contigs again, for the statistics. |
| Take a folder for scratch once a file has been copied from it to `/job/out` | That file may be the log. |

**Chosen.** What stayed is weighed against what left, between a floor of 32 KiB and a ceiling of 1 MiB, and with no floor if nothing left. Names decide only two things: a log is no result, and `/tmp` and its like hold no work
unless the job has little else to show. The guest counts (`guest/linux/runner/tally.c`), and one pure function decides (`crates/tools/job/src/tally.rs`). [usage.md](../docs/files.md#work-that-did-not-leave) has the rule.

A file whose size and digest equal a result's has left. The runner reads only those that have a result's size. The count walks the root disk, which has 660 files in the default image.

**What it costs.** A job that copies its contigs out and leaves a megabyte of intermediate files beside them keeps its disk. Nothing tells those from results, so safety wins. A job whose `--out` is empty beside work now has status 125.
Two acceptance tests expected 0 there, and now expect 125.

## `/tmp` and `/dev/shm`

At first a short job could leave any amount in `/tmp` beside a result, and `/dev/shm` was not counted. Both lost work with status 0.

- A short job's scratch files now count from 8 MiB, if they are 1,000 times its results. Programs mostly remove their own when they succeed.
- `mkstemp` and `mkdtemp` make private files, and `-o /tmp/asm` does not. So a folder that is open to all, straight in `/tmp`, is work.
- `/dev/shm` is counted as `/tmp` is. The question was how to keep it.

| Option | |
|---|---|
| The runner copies it to the root disk | Built first. Nobody has set room aside for the copy: on nodes with full disks the job's end waited for ever, in `cluster/spent-shares-fill-the-disks`. |
| Fail with 125 | It is open, and the work is gone all the same. |
| The runner always sends it | Only the client knows the verdict, and most such files are scratch. |
| **The client holds back the order to power off, and fetches it by a visit if the disk is kept** | Chosen. A signal or a full state folder leaves the guest to `attach`, since it has the only copy. Shares are served, and a power cut is resumed from, until the fetch ends. The runner's records are stored as they come, and `cp` replays those that it is asked for. |

## What is too small to keep a disk for

That still lost files with status 0. [A separate review](a-weeks-job.md) lost 50 KB in `/tmp`, and also `-o ../contigs.fa` beside a `--workdir`, since work under 32 KiB is never much.
No threshold mends that, because nothing tells such a file from a sort's leftovers. But the files that the rule lets go are small, so they need no judging.

| Option | |
|---|---|
| Lower the thresholds | Most jobs would keep a disk on three servers. |
| Keep every disk for a day | Terabytes, and nobody runs to free them. |
| Put the files in `--out` | Scratch would litter the results, and a run may have none. |
| Fetch them by a visit, as `/dev/shm` is | Nearly every job would hold back its power, and need the guest's network. |
| **The runner sends a tar archive of up to 8 MiB in the job stream, and the client shelves it if it frees the disk** | Chosen. The servers hold nothing, and the shelf has 256 MiB at most. |

A piece has its offset, so a repeated one does no harm. The archive is larger than what the guest can hold back, so the client syncs it and lets the guest forget it. It must therefore come before the records that tell how the job
ended, which a state folder of any age must be able to read again. A first draft had it after them.

A file that is open to all, straight in `/tmp`, was named by the user, as such a folder was. Those and all work must fit, or the disk is kept. So 10 MB in `/tmp/contigs.fa` no longer pass for scratch beside a result of 2 MB.

Its cost is below the noise. On five local nodes and four cores, a job that left 8 MB in `/tmp` took 1.7, 2.2 and 2.1 s, and in turn with those, one that removed them took 2.2, 1.9 and 2.2.

**What is left.** Private files and those in a scratch folder, such as `$TMPDIR` or `tmp/`, are lost beyond 8 MiB in all, if they are under 1,000 times the results. A tmpfs that the job mounts itself is not counted.
A state folder that is rolled back while the archive arrives gets one with a hole.

**Tests.** In `tests/defects/results`: `result-beside-a-log-destroyed`, `unmounted-disk-loses-the-work`, `empty-out-exits-0`, and `work-is-told-from-scratch`, with 25 jobs; `work-in-memory-outlives-kills` and `work-in-memory-outlives-a-hangup`; `small-work-outlives-its-disk`.
