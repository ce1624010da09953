# Booting 384 vCPUs and 1.5 TB

**The problem.** That guest took 87 s to boot on ten nodes of one machine, and 292 s on 64 machines with round trips of 1.2 ms. It stayed gathered, so one node wrote all 21 GiB of Linux's page records
through its own link, while hundreds of vCPUs queued for the zones' locks and Linux reported lockups.

**The limit.** The records are 5.5 million pages and 14 G instructions, and each page goes to two parities. On 64 links of 176 MiB/s that is 4 s. On one machine it is bound by the cores that encrypt and add up 42 GiB.

## What a boot does, by reading Linux

| | Cost at full size | What was done |
|---|---|---|
| One thread for each CPU writes the records, 4 MiB at a time | 384 workers to start, on any node. Each of 393,000 blocks takes its zone's lock, and adds to one global counter inside it | One thread for each NUMA node, and blocks of 128 MiB (`guest/linux/machine.h`) |
| Those threads run where the vCPUs are gathered | 21 GiB through one link | The vCPUs are spread for that stretch (`policy/boot_steering.rs`), and delegate the counter (`filler.rs`) |
| One thread reads both ends of every 2 MiB block's records, to see whether a node has a gap | 1.6 million pages, or 35 s of a link | Each large node is shown with a gap at its start (`board/boot/banks.rs`) |
| Every idle CPU ticks until there is a clock source, which comes after the records | 38,400 ticks a second | Idle vCPUs doze (`dozing.rs`) |
| The first CPU writes the records of reserved pages, and the hash tables | 75,000 pages and more, in streams that were 6 pages ahead, since 384 vCPUs shared the window | Only vCPUs that follow a stream share it (`streamers.rs`) |

## Options

| Option | |
|---|---|
| **Move only the vCPUs that fill, each to the home that it writes,** and keep the idle ones together | Built first, and dropped. The idle ones lost their node's credit, and missed seven pages after each cut. Linux moved its workers between CPUs, so there were up to three moves a second. |
| `workqueue.default_affinity_scope=numa` | It helped while there were workers. It is not strict, and so a zone's lock still crossed nodes. |
| That, and `workqueue.unbound_cpus` with one CPU for each node | Worse: the balancer mixed all nodes' workers on those CPUs. |
| Start few CPUs, and the rest from `init` | Not built. Each would rebuild the scheduler's domains. |
| Add memory after the boot | Not built. One lock makes that serial. |
| **No workers at all** | Chosen. It costs a guest on one node its parallel start. |

## Figures

The host is an AMD EPYC of 32 cores, and each figure is one run. *Full* is 384 vCPUs and 1,536 GiB on ten nodes of three cores, on a quiet machine. *Small* is 128 vCPUs and 128 GiB on eight nodes
of one core, with 1 ms added to each round trip, beside other work. Seconds until the job starts, and reports of lockups:

| Step | Full | Small |
|---|---|---|
| Before, on another host | 87 | |
| Blocks of 128 MiB, gaps, dozing, the window, and each filler at its home | 34.2, none | |
| With workers kept to their NUMA nodes | 28.8, none | 21.3 |
| With them on one CPU a node instead | 48.7, 138 | 22.6 |
| All vCPUs spread, with no following, and long pins | | 24.8 |
| No workers | | 20.9 |
| No delegation soon after another | | 14.7 |
| The same, with cheaper fills and staggered stripes | **not done at 45,** 26.5, 26.8, none | |

The steps of the second row were not timed apart. The run that was not done had reached its last drivers. It was the first on a fresh machine, and spent 13 cores in the host's kernel, where earlier runs with workers spent 8.
We suppose that the machine was slow to supply new memory, since the first run of the earlier series was its slowest too, but did not show that. So the 48.7 above may be unfair to its option.

With 1 ms added to each round trip the full shape booted in 50.6 s, with no report. On one node of 30 cores it takes 30.8 s, of which 22 are the one thread's records. It took 25 s on six cores of another host.
On [ten machines](ten-machines.md), 64 vCPUs and 200 GiB took 35.7 s. 64 machines were not tried.

| Seconds of the 26.5 | |
|---|---|
| 3.7 | Starting the nodes, the kernel before its clock, and the job |
| 1.1 | Until all CPUs run |
| 18.5 | The page records. The first node ends after 16.7, so there is little tail. In the runs that were sampled, 1 to 3 vCPUs ran and 8 or more waited for pages |
| 3.2 | The rest of the kernel, gathered |

## Wrong guesses

- **That large blocks would end the counter's cost.** Linux frees the ragged end of each node page by page, and each of those frees can add to the counter. So a burst fetches the page and keeps it for 200,000
  instructions, and only a lone addition is delegated.
- **That a delegation which finds its page away should fetch it.** The home then lacked it for the next, and nearly all timed out after 4 ms. They now try again.
- **That a burst could be told by its page.** A thread whose stack was on another node delegated its stack and the counter in turn, once for each free, for 7 s.
- **That a page for each of the kernel's busy variables would help the clock.** The first CPU then recalled four pages at each tick. Linux counts those ticks, so its clock ran ten times too slowly, and its
  watchdog reported idle CPUs. See [the spread kernel](spread-kernel.md).

## What is left

- Fillers still wait for the counter for over a third of their time in the small shape, 9 ms for each block. Its home also stages its own fill.
- While the vCPUs are spread, Linux's clock runs at about a third of its speed. Its watchdog would complain at a fifth, if that lasted for 20 s.
- Records travel to parities whole. They repeat every 56 bytes but for two pointers, so a delta of differences would be some tens of bytes.
- [Fills of programs](extents.md) are steered by a rule of their own, which counts drafts. The two could share their count.

## 64 writers

[On 64 machines](sixty-four-machines.md) this boot took 382 s, which was slower than the gathered one had been. A host with more nodes than cores does not gather 384 vCPUs, so the causes were found with 64 nodes on ten machines.
The first had its machine to itself, and round trips took 2 to 4 ms. Each figure is one run, with 384 vCPUs and 1,440 GiB unless it says otherwise.

| Cause | Change | Before | After |
|---|---|---|---|
| Linux deals its table of names out to the nodes by the page, so clearing it was a miss for each. | `hashdist=0` | 24 s, with 288 GiB on one machine | none that shows |
| Then each page of that table was missed at its first use. | The tables have the sizes for 1 GiB. A guest with ten million cached files has chains of 80. | 25 s | not seen again |
| A vCPU that waits for new pages counted as stalled, so epochs were hurried down to 128 pages a home. That capped a stream at 3,500 pages a second, and each new home began again at 512. | A large boot is not hurried, and all homes share one limit. | 72 s until the records began | 24 s |
| A fetched page stayed pinned through eight more misses, some of which waited for an epoch. Idle CPUs queued for the balancer's lock, for up to 1.8 s a turn. | Any write to a contested page is delegated, and the long pin ends at a miss. | 25 MIPS, stopped after 40 s | 150 MIPS, and 88 s for the records |
| **Linux frees a block as 64 huge pages, and each adds to the counter.** So every block was a burst, which fetched the page. Others' first additions were then delegated in vain, 40 times each. | Among 24 nodes or more, a loop delegates all of them. | 88 s | 56 s, and **98 s for the whole boot,** with two lockups |
| On 64 machines Linux's clock ran at a quarter of its speed. Its watchdog complained after 21 s, and the reports' own lock then took 50 s. We believe that readers' long pins held up the first CPU's ticks. | Pins are the usual ones among so many nodes. | 151 s, with 604 reports | **306 s, with 1,020,** on [other machines](sixty-four-machines.md), of which the first was slow. So this is no cure, and may be no gain. |

**Wrong guesses.** That a block adds to the counter once: an earlier reading had missed `split_large_buddy`. That the page was fetched because a delegation could not begin without its code in the TLB: a trace showed no such case, and the retry was never committed.

**Left.** The records take 11,500 round trips on each node, one after another, and nearly all of them for that counter. Only a change of Linux would remove them.
