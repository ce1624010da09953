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

**What is left.** Under 8 MiB of loose files in `/tmp` or `/dev/shm` are lost beside another result, and under 1 MiB beside none. Nothing tells those from a sort's leftovers. A tmpfs that the job mounts itself is not counted.

**Tests.** In `tests/defects/results`: `result-beside-a-log-destroyed`, `unmounted-disk-loses-the-work`, `empty-out-exits-0`, and `work-is-told-from-scratch`, with 25 jobs; `work-in-memory-outlives-kills` and `work-in-memory-outlives-a-hangup`.
