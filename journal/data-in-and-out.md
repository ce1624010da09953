# Data in and out

**The problem.** On ten nodes `--in` ran at 16 MiB/s, `--out` at 30 and `--share` at 75, so 200 GB of reads took hours.

## The roofline

The floor, a TCP copy into a synced file, takes 1.0 to 1.2 s a GiB here. The node with the devices does the most for each byte, counted in TLS crossings with one parity or two:

| | In | Out | Emulated for each page |
|---|---|---|---|
| `--in` | 1 | 1 to its home, 1 or 2 to backups, 2 to replicas | One copy, of about 2,000 instructions |
| `--out`, stdout | | 1 or 2 to backups, 1 to the client | Two or three copies, and the digest: about 6,000 |
| `--share`, a disk's read | 1, or none | 1 to its home | The page cache, and one copy |

A crossing costs about a third of the floor in CPU, and the guest runs kernel code at 300 to 500 million instructions a second. So one core could reach 2.5 times the floor for `--in`, and 2 for `--out`.
Three replicas on one host disk write three times what the floor does.

## What the profile showed

- **The guest.** `--in` was bound by one vCPU. Linux reads a port 4 KiB at a time, and each page cost a system call, an exit to notify the device, an interrupt, and a buffered write.
- **Checkpoints.** A sync of 256 MiB filled the bulk lanes with 458 MiB/s for 2.4 s, where the replicas need 512 MiB in all. A commit took 80 ms.
- **Epochs.** Stdout had 84 a second, and each sent the stream's buffers home and its whole window to the backups. Stdin had 4 to 15, since nothing hurried them, and the client reads 4 MiB beyond a commit.
- **Fresh pages.** Every block of 256 KiB was mapped anew. With glibc's thresholds lifted, `--share` took 1.06 s for 1.85, and `--out` 1.9 for 2.7.

## Options

| Option | |
|---|---|
| **A checkpoint repeats ranges of the last** | The stored bytes are as before, so snapshots and redo logs need no new format. A table of buffers by name would have needed one. |
| **Event indices on the ports** | The two new states are more variants of what were booleans, so saved boards still load. A plain `NO_NOTIFY` flag does not help a device that is always out of buffers. |
| **Large files by `O_DIRECT`** | An input of 32 MiB or more is written through 32 buffers by AIO, and a result that is not cached is read through one. The job's first read of that input then comes from the disk, at the rate below. |
| **A cut at each quarter of a window** | A stream's epochs last up to 24 ms and not 4, and the dirty limit's share grows to match. |
| **An allocator that keeps a few large blocks** | Lifting glibc's thresholds, or another allocator, would leave each worker's arena as large as it ever was. The list is bounded by two windows, and is emptied every 3 s. |
| `splice` into a port | Not built. Linux drops the data if it then finds no memory for the descriptors. |
| The client fills the input's extents on the replicas itself | Not built. It would spare the guest, the homes and the backups, but makes the client a second writer of the disk. |
| The dirty limit holds through a stream's gaps, and a sync keeps its batch size | Built, and removed in "Remove the limit through a stream's gaps, and the kept batch size". Busy stdout took 8.3 s for 15.2 in one pair of runs, the busy disk 8.3 for 7.9, and `--in` 6.1 for 6.4. It would slow any program that writes 16 MiB/s. |

## Measured

Seconds for 256 MiB of noise, in single runs on a machine with a load of 25 on 32 cores, with the nodes' folders in RAM. Runs of one build differ by a quarter. `--in` counts until it is synced, less the boot.

| | `--in` | `--share` | stdin | stdout | A sync | A disk's read | `--out` |
|---|---|---|---|---|---|---|---|
| Four nodes, before, on six shared cores | 7.3 | 2.3 | 3.6 | 5.3 | 3.4 | 1.0 | 3.8 |
| Two cores each: repeated ranges, event indices, direct input | 3.9 | 1.9 | 4.5 | 3.0 | 1.7 | 1.1 | 2.7 |
| And the rest | 2.6 | 1.0 | 1.7 | 1.9 | 1.0 | 1.3 | 2.1 |
| Ten nodes of one core, before | 9.4 | 2.3 | 7.8 | 2.4 | 3.0 | 2.0 | 4.8 |
| After | 4.4 | 1.6 | 3.2 | 3.5 | 2.1 | 1.9 | 2.3 |
| With round trips of 1 ms, before | 9.9 | 3.0 | 7.3 | 2.6 | 2.9 | 2.6 | 4.8 |
| After | 5.4 | 2.1 | 4.8 | 4.9 | 3.0 | 3.0 | 3.1 |

The changes were timed in those two groups only. 2,000 files of 4 KB took about 1 s by `--in`, 2.1 s by `--share` and 1.6 s by `--out`, and nothing was done for them. `--workdir` was not timed.

`spanvm-bench io --runs 1 --pin-cores 2 --file-mib 1024 --stream-mib 256 --writes 100`, on the same machine and its disk. That is a quarter of the benchmark's data, on two thirds of its cores.

| | Before | After | Bar |
|---|---|---|---|
| `in_vs_floor` | | 7.7 | 4 |
| `out_vs_floor` | | 5.0 | 4 |
| Stdout, quiet and busy, in MiB/s | 79, 18 | 163, 33 | |
| The disk, likewise | 47, 24 | 93, 21 | |
| `busy_vs_quiet` | 0.23 | 0.20 | 0.5 |
| `busy_sync_vs_quiet` | 1.8 | 1.9 | 5 |

## Wrong guesses

- **That `--in` then waited for cuts.** Its epochs were already 8 ms long. The devices' node had no core to spare, and its profile was flat: copies took 15%, and the guest 5%.
- **That the bulk lane had a limit,** since every phase showed 450 MiB/s. That was only what two cores could send.

## What stands in the way

- **`--in`** still takes each byte through guest memory, a home, a parity and the backups. The primary's disk thread then runs half of the time and syncs for a sixth, so it would be next, at about 250 MiB/s.
- **A busy guest is spread or grouped** for its busy threads, up to six times a second. The stream's pipe and the port's buffers then cross nodes, and the kernel waits for pages three times as long as it runs.
  Commits take 5 to 15 ms meanwhile, so they are not the cause. The vCPUs that do the I/O would have to stay with the devices.
- **Stdout became slower on ten nodes of one core,** in all three runs, although it doubled on four of two. I did not find why.
- **Each small result is synced by itself.**
