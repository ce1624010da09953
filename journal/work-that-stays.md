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

**What is left.** A job of under five minutes that puts its work in `/tmp`, and something other than a log in `--out`, loses that work. Nothing tells that from a sort's leftovers. So does a job that leaves it in memory, as in `/dev/shm`.

**Tried, and not taken:** the runner counted `/dev/shm`, and copied it to the root disk after it had reported the job's end, so that only a client which keeps the disk would wait. That saved the work.
But nobody has set room aside for the copy: on nodes with full disks the job's end waited for ever, in `cluster/spent-shares-fill-the-disks`. The files should go to the client, which can refuse them.

**Tests.** In `tests/defects/results`: `result-beside-a-log-destroyed`, `unmounted-disk-loses-the-work`, `empty-out-exits-0`, and `work-is-told-from-scratch`, with 19 jobs.
