# A week's job, from an installed copy

A separate review installed protocol 92 with `make install`, and followed the README's "Try it" and [long-jobs.md](../docs/long-jobs.md) in empty folders, before it read any source.
The cluster was five nodes of 700M on loopback, with a folder each on one disk, and four or five cores of a busy machine between them. Every time is from one run.

The job was Debian's minia on the lambda phage reads of `bowtie2-examples`: 10,000 simulated pairs of a real genome, as FASTQ.gz in a share. **Every run gave the one contig of 48,295 bases that minia gives on the host,** or its reverse complement.

## The project

| Step | Seconds | |
|---|---|---|
| `make install`, with most of `target/` built | 53 | |
| "Try it" | 12 | One contig of 49,992 bases. |
| `init`, `plan`, `status --config` | 0.1 each | |
| Rehearsal on one node; on five of 400M | 7.6; 13.2 | The host takes 0.8. |
| `run --detach --durable auto --workdir .` | 1.6 and 1.9 | |
| `top`; `exec`; `cp` of the folder | 1.9; 1.5; 2.2 | |
| `resize` to 1G and 4 vCPUs; to 2G | 1.1 and 1.7; 1.5 | The job saw both. More than `--max-memory` was refused. |
| SIGKILL to a node, to the client, and then to all nodes; `attach` to the end | 18 | Two assemblies, both right, and each line of output once. |
| `--reach`: 20 calls, and the first node killed | 8.9 | The server saw each once. |
| A container of 70 MB, first and second run | 5.3; 2.1 | |
| The Snakemake example, with one sample | 29 | Nextflow was not to be had. |
| `--workdir . -- true` in an empty folder; among 50,000 files | 1.4; 1.4 | |
| 2,000 new files and 64 MiB among those: the run; the return alone | 9.2; 3.9 | |

## Kills that no outside check had made

For the first five, a job made 1,000 files, 32 MiB and a link, and changed, moved and removed old files. Each was checked against the guest's own sums. Each case ran once.

| Killed | When | Then |
|---|---|---|
| The node with the devices | While the changes arrived | Right, with no help. |
| The client | The same | `run --or-resume` finished it in 2.2 s. |
| Both | The same | 0.9 s. |
| The client | While it put the changes in place | 0.3 s. |
| The client and all nodes, with `--durable always` | While the changes arrived | 2.2 s. |
| A node, and one of three clients | During `--wait` | Each job ran once, when the node was back. |
| The client, four times, and a node | In the boot, the job and the resume of `--or-resume`, with a suspension between | The job ran once, and its output was whole. |

## Files as users save them

Of 28 variants of a cluster file, 19 gave the same plan, one lacked a key on purpose, and eight were refused. None was misread. Thirteen more were typed: `"1 GB"`, `max_memory` and `durable = true` are refused with their cause.
A folder named `My Project (é), v2:a`, a space in a file's name and a link to a folder of reads all worked. A script with CRLF is refused with its cause.

## What it found

| | |
|---|---|
| **Small files were lost with status 0:** 50 KB in `/tmp`, 20 KB in `/root`, and `../contigs.fa` beside a `--workdir`. Only the first was a known issue. | Mended: [an archive keeps them](work-that-stays.md#what-is-too-small-to-keep-a-disk-for). |
| `--wait` waited without a word for a dead node. By its code, it failed at once if that was the first, although another job had the cluster. | Mended: it waits, and names the node. `waiting-run-minds-a-dead-node` tests it. |
| The page's `status`, `logs`, `suspend` and `attach` had no `--state`, and so find no guest. | The page has it, and the error names `list`. |
| Its two rehearsals wrote over each other's results. It did not say that 1800G takes twelve servers, nor that a signal to `attach` or `resume` ends the job, which cost this review one run. | The page says so. |
| A node that is down when a run ends well keeps its replica, and `status` lists a kept disk. `rm` frees it only while the state folder still has that run. | A known issue. |
| Each new client tells the guest's history again, so a detached job's `stderr.log` has it twice. | Left. |
| An empty cluster file is refused for its missing flags, `plan` takes an address with no port, and `~` in the file is not expanded. | Left. None is misread. |

Not tried: a user who is not root, separate servers, a real cut of power that drops unsynced writes, and a folder of terabytes.
