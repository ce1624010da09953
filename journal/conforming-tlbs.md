# Shared TLBs that keep the specification

**The problem.** [Shared TLBs](shared-tlbs.md) let a vCPU that returned to an address space use what other vCPUs had cached there while it was away. We knew that this was weaker than
the specification, and argued that Linux could not see it, since it fences every hart that has ever run a process. That was wrong. After an ASID rollover a new process can get the `satp`
of a dead one. A vCPU took that for a return, Linux took it for a first visit, and an unprivileged program read a page that `mmap` had replaced. A separate review showed it with 16 vCPUs on 3 cores.

**The rule now** has nothing about Linux in it. A vCPU uses only a translation that it could have cached itself: one that was valid at some moment since its last fence of that address, while
its `satp` named that space. A hart may walk its page tables at any time, so the vCPUs that *stay* in a space can share all that any of them finds. That is the case which sharing is for.

| Option for a vCPU that enters a space | |
|---|---|
| Always drop that space from each TLB that it borrows | Right, but a process that has a TLB to itself would lose it at every context switch. |
| Drop only what others have added while it was away | Not built. What is dropped is added again, and so is new to the next vCPU that returns. Under steady switching nothing would grow old. |
| Walk those entries again, and keep the ones that still hold | Not built. A page table may be on another node, and lending a TLB cannot wait. |
| **Drop the space, unless the TLB has dropped it since the vCPU entered, or nobody else has had the TLB for that space** | Chosen. It takes one clock for the node, and one record for each of a TLB's spaces. |

**A second hole** came out of writing the rule down. A TLB did a remote fence once, for the first target that borrowed it. Another target might then still be running on another TLB, and its
own fence counts only from when it stops. So a TLB now skips a fence only if it has done it since that vCPU last ran. Most targets are not running, so it still does few.

**The test** runs real harts on real TLBs, an instruction at a time, beside a model that knows when each vCPU could last have cached each mapping. With the old rule planted, the random histories fail.

**The cost** did not show. idba on the `--short` reads, with 20 vCPUs on 3 cores of a busy machine, took 10.4, 9.3, 7.3 and 7.6 s before, and 9.7, 7.4, 7.2 and 7.7 s after, turn about. Two threaded programs that
switch often on the same vCPUs should lose more, and were not measured.

## It had a cost after all

The main job later took 8% longer than it had, and for a while we did not know why. The answer came from a profile of idba on lines, in which a sixth of the time went to filling TLBs. Counters showed that the
gathered node dropped idba's address space from some TLB 50 to 100 times a second, and walked the page tables for three lines in four.

The benchmark's guest prints a line ten times a second. Each time, a vCPU left idba for the shell, came back, and emptied every TLB that it then borrowed. With the short reads a TLB is refilled in no time, which is
why the cost did not show. With the whole genome a refill takes tens of milliseconds, so the TLBs were never warm.

So we built the option that we had turned down. A TLB keeps a ring of its last 8,192 walks, and notes the node's clock whenever it is lent. A vCPU keeps the times of its last 32 absences from a space. On a loan, the
TLB takes back the walks that fall in those, and drops the space only if it no longer knows them. Our argument against it was wrong: a walk that is taken back is made again only if its page is used again, and most are
then made when no vCPU is away.

| idba on *E. coli*, on a loaded machine | Before | After |
|---|---|---|
| Times in 20 s that a TLB's translations for lines were dropped | over 1,024 | 128 to 255 |
| Page walks in those 20 s, millions | 19.5 | 5.2 |
| MIPS while it builds its table, in consecutive runs | 340 to 380 | 410 to 570 |

A table four times as large gained nothing more, and cost 20 MiB. [early-figures](early-figures.md) has the alternate runs of the main job.
