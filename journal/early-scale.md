# Early figures of scale

> **Later.** These runs are of several older commits, and left the manual for that reason. [docs/scale.md](../docs/scale.md) has the present figures.

## Separate machines

One guest ran on ten virtual machines, each with 2 cores, 8 GiB and a `spanvm node` with default settings. The client had an eleventh. The links were held to 65 MB/s for each machine, and idle
round trips were 3.4 to 7.8 ms. They were tunnels that used the machines' own cores, so **every speed here is that of a slow network**, and each is from one run.

**Linux under faults.** A guest of 20 vCPUs and 8 GiB ran `guest/witness`, while the client sent input and stored records over TCP. `spanvm-verify`'s judges then read the client's record.
Each loss struck the node with the devices, on which the vCPUs were gathered.

| Fault | [Pause](separate-machines.md) |
|---|---|
| Its power cut | 2.9 and 2.2 s |
| Cut off from the other nodes | 3.0 s |
| Stopped for 12 s | 2.9 s |
| Cut off from the client too, with clocks a day or more apart | 2.9 s |
| The machine destroyed | 2.0 s |
| The machines split in halves for 15 s | Frozen, then went on |

No promise that was checked was broken, and each node that came back joined by itself. So did a new machine in place of the destroyed one, in an earlier run. The first two figures are from a short run
on ten machines, and the rest from one on nine, with less time between faults. The check for two writers was not made, since it needs one clock, and no litmus test was run.

**82% of their memory.** The toy guest, with 100 vCPUs, wrote 64 GiB of the machines' 78, and other vCPUs checked every word twice. It was right, after 20 minutes. Each node kept up to 2.7 GiB on
its disk at first, and 3.5 GiB after a loss. The cap and the delay were lifted after 140 s, to save time, which left links of 1 to 2.7 ms and 61 to 248 MB/s.

| | |
|---|---|
| Writing, in all | About 65 MiB/s on the held links, and 160 on the others |
| A node stopped for good, with all of it written | Output was silent for 2.0 s. With 20 vCPUs still writing, on the held links, it was 2.3 s. |
| Protected again | After 283 s, in which the guest checked at under half of its speed |

**An assembly.** `idba_ud`, with 20 threads, turned 40,000 reads of a made-up genome of 100,000 bases into one exact contig of 99,986. Linux took 71 s to start the job, and the job 73 s, on the held links and while the
toy was using the same links and cores. Alone, Linux started its job in about 40 s.

### Ten machines of eight cores

These had 32 GiB each and `--node-memory 26G`, with round trips of up to 3 ms and links of about 176 MiB/s. The guest had `--cpus 64 --memory 200G` and two parities. Each figure is one run,
and [the journal](ten-machines.md) says where the time went.

| Job | |
|---|---|
| Linux boots, until the job starts | 36 s |
| `abyss-bloom-dbg` zeroes its filter | 0.63 s a GiB with `-b 100G`, and 0.78 with `-b 40G` on other machines |
| It loads that filter with 64 threads | **15 to 25 MIPS, which is of no use.** Behind such links the vCPUs are gathered, and fetch the filter by the page. |
| `ballast 100` fills memory with 64 threads | 369 MiB/s over its first 65 s, of the 880 that the links allow |
| `ballast 24`, in which the machine with the devices and the kernel is destroyed | Output was silent for 2.9 s. Two parities were back after 50 s, and every word was right. |

## 8, 9 and 10 servers

`spanvm plan --cpus 384 --memory 1536G --node-memory 174G --nodes N` does the arithmetic, by making the views that the cluster
would make. In GiB, for the fullest node, with all of the guest's memory in use:

| Servers | Parities | Guest memory + first parity | Spilled, before and after one loss | Disk to keep free, and with a snapshot | Protected again, at 25 Gbit/s |
|---|---|---|---|---|---|
| 10 | 2 | 153 + 20 | 0, 60 | 247, 504 | at least 161 s |
| 9 | 2 | 170 + 26 | 55, 97 | 324, 685 | at least 181 s |
| 8 | 2 | 192 + 32 | 83, 151 | 479, 859 | at least 201 s |
| 10 | 1 | 152 + 20 | 0, 42 | 54, 248 | at least 113 s |
| 9 | 1 | 170 + 22 | 51, 79 | 89, 311 | at least 120 s |
| 8 | 1 | 192 + 28 | 79, 115 | 143, 399 | at least 132 s |

Two parities are the default, and `--one-parity` gives one. Each row keeps its number after the loss. The times count only the busiest link, and none was measured at this size.

The runs in the rest of this section were made before [the file had checksums](spill-checksums.md), which make a page on disk dearer.

**Scaled down by 384,** with `SPANVM_CORES=2 SCALE=384 EXTRA_MIB=192 scripts/measure-servers N lose`: a guest of 4 GiB, and nodes with `--node-memory 464M`. Each node was in a control
group that capped all of its memory, the cache of its file included, at 704 MiB. That is a server's 512 MiB, and 192 more for what
does not shrink. The toy guest wrote 90% of its RAM, and then the node with the devices went silent. The guest went on to change its
memory twice, and checked every word six times. One run each, on six cores of a busy machine, whose one disk all nodes shared:

| Servers | Answer | One node's file | It read and wrote | Longest pause | Protected again | Whole run |
|---|---|---|---|---|---|---|
| 10 | right | 48 MiB | 0 and 44 MiB | 1.8 s | 10 s | 83 s |
| 9 | right | 182 MiB | 0 and 174 MiB | 1.8 s | 10 s | 68 s |
| 8 | right | 259 MiB | 122 and 675 MiB | 1.8 s | 12 s | 95 s |
| 8, with half as much RAM again | right | none | | 1.7 s | 10 s | 75 s |

The host killed no node. **On eight servers the disk made the run 1.3 times as long.** That is little more than the noise, as the first two rows show, and it flatters the disk, since the extra
192 MiB cached most of each file. At twice this size, on older code and a quiet machine, the factor was 1.5, and the time without protection nearly doubled.

**Linux in the same shapes,** scaled down by 2,000: 768 MiB on nodes with 88.5 MiB, each capped at 332. It filled 580 MiB, and then ran the small assembly above while the node with the devices went silent. On 8, 9 and
10 nodes the contig was right, protection returned, and the job took 27 to 28 s. At this size even ten start with 14 MiB on disk. The files were all cached, so this says nothing of the disk.

**What is slow, or not safe.**

- A guest that starts partly on disk has no hub, and each node has only an eighth of its budget for copies. On eight and nine such nodes `minia`, on the `--short` reads, had not finished after two minutes on six cores. In a longer try
  on overloaded cores it missed once in about 1,000 instructions. So use ten servers for an assembler that roams over its memory.
- A node waits for its disk in the threads that also send its heartbeats. A disk that stalls for 1.6 s looks like a silent node,
  which is dropped and joins again.

## Hundreds of nodes, and 1.5 TB, on one machine

`spanvm-bench scale` repeats these. *Quiet* is a 32-core machine that ran nothing else. *Loaded* is 6 or 14 cores of one whose load average was 30 to 140, so
its times say little. All are single runs unless they say otherwise.

| Figure | Measured | Bar | |
|---|---|---|---|
| `nodes` | 256, quiet. The checks were last run at that size before [light traffic was multiplexed on the urgent lane](riding.md), and at 96 since | ≥ 256 | met |
| `pause_s` | 4.59, quiet. On 16 cores, 9.5 and 8.5 | ≤ 5 | met, with little slack |
| `message_growth` | At 256 nodes, on earlier code: 1.19 for each page fetched, and 3.5 for each that a vCPU waited for. At 96, loaded, twice: 1.04 and 1.08, and 1.58 and 1.10 | ≤ 1.5 | **missed** by the second count: see [the journal](markers.md) |
| `full_size_boot_s` | 26.5, 26.8 and over 45, quiet, with no report of a lockup. The slow run was the machine's first. With 1 ms more for each round trip, 50.6. See [the journal](booting-at-full-size.md) | ≤ 45 | met in two runs of three |
| `full_size_pause_s` | 3.1 and 3.2, quiet, with the leader as victim. With no fault the longest wait was 1.7 and 1.5 | ≤ 5 | met |
| `metadata_percent` | 1.40 for each further byte, and 162 MiB a node besides. The cause was then found and changed, and it has not been measured at this size since | ≤ 1 | **missed** when last measured: see [the journal](metadata.md) |

![Start, faults, commits and the pause against the number of nodes](scale.svg)

That is `spanvm-bench scale --part pause --nodes 8,32,64,128,256`, quiet, before throttling. No node was falsely evicted. At 256 nodes, eight share each core, which is
most of what the curves show: the new view was running about 1.8 s after the fault, and the rest went on refilling caches and on commits.

### What was run with Linux

| Nodes | vCPUs | RAM, GiB | Host | What happened |
|---|---|---|---|---|
| 10 | 384 | 1,536 | quiet, spread | Booted in 214 s with no report of a lockup, showed all of it in `nproc` and `free`, and filled 40 GiB in 106 s. It lost the leader, had it back at work after 164 s, and found every word right |
| 10 | 384 | 1,536 | loaded, gathered | Booted in 366 s. `idba_ud` with 384 threads assembled the short input in 198 s, to contigs of 398,844 bases for a genome of 400,000. Their 31-mers were not checked |
| 10 | 384 | 32 | loaded | With 2 GiB filled, **the loss of the leader paused it for 11.2 s.** `minia` with 384 threads had not finished 11 minutes later |
| 10 | 384 | 80 | loaded | Filled 60 GiB, and survived the silent loss of the leader. The new view ran after about 1.7 s and output came after 2.9, but **the pause was 17.7 s.** Protected again after 120 s. Every word was right. `idba_ud` had not finished 5 minutes later, when the time was up |
| 64 | 64 | 16 | loaded | Booted in 48 s and ran a job |

The loaded runs are of older code, under which Linux [reported lockups](bugs/lockups-at-full-size.md) with 384 vCPUs. All of these boots are older than the figure above.

`spanvm-bench scale --part full-size --job idba --runs 1 --timeout 3000` does it all in one guest: it boots, fills 40 GiB, loses a node and regains it, checks every word, assembles with 384 threads and checks
the contigs and the kernel's log. `--part boot --linux-nodes 64 --linux-cpus 64 --linux-gib 16` boots on 64 nodes.

**One false eviction was seen,** with three nodes that were filling memory on a host whose free memory was all cache. A node stood still for two seconds, probably while the host
compacted memory for huge pages, and joined again.

### What was not

- **`--part full-size` has passed twice, but with no `--job`.** That took 522 and 527 of the 600 s that `--timeout` allows by default.
- **1,000 nodes did not start** when they were last tried, before multiplexing. Every pair needs a connection, so that a cut link is noticed, and half a million handshakes fall due in
  20 s. Nor would they have room to run: at 96 nodes an idle one took 3% of a core, mostly for heartbeats, so 1,000 would take all of 32 cores.
- No guest has touched more than about 64 GiB, and no fast link between real servers has been measured.

## A projection: ten servers at 25 and 100 Gbit/s

**Nothing in this section was measured on such a cluster.** It is arithmetic on costs that were measured over loopback, for 1,536 GiB in full use on ten servers of 48 cores. It takes links to
deliver all of their rate, 3.1 and 12.5 GB/s, and a round trip to take 50 µs more than on loopback.

| | From | 25 Gbit/s | 100 Gbit/s | What limits it |
|---|---|---|---|---|
| One miss | about 20 µs on loopback, and 4 KiB on the wire | 71 µs | 70 µs | The round trip |
| Misses a second, for threads that roam over a shared table | 384 vCPUs that each wait for one at a time, with two round trips where a page must be recalled | 2.7 to 5.4 million | the same | The round trip. At 5.4 million, pages take 70% of each link at 25 Gbit/s |
| Such a guest's speed | 1,000 to 6,000 misses in a million instructions | 450 to 5,400 MIPS in all | the same | So it is like one to five fast cores, **not 384** |
| Writing all memory once | 0.28 GiB/s on 30 cores, so up to 4.5 on 480; each byte goes to a parity once | at least 6 minutes | the same | Cores. The links need 53 and 13 s |
| The pause | [0.4 or 1.6 s](../docs/operating.md#a-node-is-dead) of silence, and 0.4 to 2.4 s more in [the storm](storm.md) | 1 to 4 s | the same | Detection, and refilling caches. Linux on 384 vCPUs may take longer: see above |
| Protected again | `spanvm plan` for the links; 20 GB took 39 to 57 s with two cores a node | 2 to 8 minutes | 0.5 to 8 minutes | The links at best. At worst, the 152 GiB go no faster than those 20 GB did |
| Booting | 27 s on loopback, and 51 s with round trips of 1 ms | about 30 s | the same | Cores, for the parity of Linux's page records |

So 100 Gbit/s would shorten only the time without protection. A shorter round trip would help everything else.

## Beside the budget

`--node-memory` caps frames: home pages, parity, copies and undo. [One formula](../crates/tools/capacity/src/overhead.rs) says how much more a node can take. `spanvm plan` prints it, and a node that is given no
`--node-memory` takes the largest budget for which it fits. It is the worst case, for a node on which all vCPUs are gathered.

| | At most | 174G, 48 cores and 384 vCPUs | What holds it to that |
|---|---|---|---|
| Tables of pages | 1/24 of the budget; 1/8 up to 512 MiB for compressed copies; 1/32 up to 256 MiB for evicted ones | 8 GiB | The first is arithmetic, and includes at most 1/256 of the budget for the [table of frames](translating-a-terabyte.md). The others have limits. |
| TLBs | Four for each core, but at most sixteen more than cores. Those that run share 1/8 of the budget, up to 2 GiB, or have 5.6 MiB each. Their windows take 0.6% of the addresses in use, and at most 24 MiB each. | 2 GiB | They stop growing. |
| Their windows | About 42 MiB for each TLB, with its leaves, if large heaps fill them | 2.6 GiB | They stop growing. |
| Cache lines | 624 bytes, with undo, for each of a vCPU's lines, and 1/400 of the budget to choose between lines and pages. Nothing is taken until a cache thrashes, but for a byte a page. | 1.8 GiB | The caches and runahead's buffers have fixed sizes. The share of the homes' directories is an estimate. |
| Scouts | 8 MiB for each | 673 MiB | The budget limits their number. |
| Output that is held | Eleven times a window of output | 352 MiB | The guest waits. |
| Messages in flight | 1/256 of the budget, or 64 MiB | 0.7 GiB | More borrows frames from the budget. |
| Parity on its way to the disk | 12 MiB, and 1/128 of the budget, but 4 to 64 MiB | 76 MiB | Commits wait, and two epochs' changes can come on top. After 2 s, or a second with no progress, that parity is given up. |
| Interrupts that the guest does not take | 20 bytes for each of at most 4,352 that wait for a vCPU, or 10,240 with 4,096 vCPUs. Repeats take no more. The formula leaves them out. | 32 MiB | The sender waits. |
| Translated code | 1/8 of the budget, but 24 to 256 MiB | 256 MiB | It starts afresh. |
| The program and its checkpoints | 56 MiB, 2 for each core, and 48 KiB for each vCPU | 170 MiB | Nothing: an estimate. |
| The host | 32 MiB and 1/128 of the budget. A node that spills after a loss takes half of that share, for its file's cache. | 1.4 GiB | Nothing: an estimate. |

That makes 191.9 GiB. The default on a server of 192 GiB is 174G. **If Linux shows only 188 GiB, it is 170G, and the guest above no longer fits in ten servers' RAM.** `--node-memory 174G` then
still runs, with a warning in the node's log, since the worst case is far from the usual one. In the assemblers' benchmark the hub was 150 to 180 MiB beyond budgets of 88 and 144, and the other
nodes up to about 75. Under repeated faults those were typically 33 to 62 beyond it, and 246 at worst. Nothing was measured at full size. [The journal](memory-outside-the-budget.md) has the parts.
