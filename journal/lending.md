# Lending harts

## The problem

A spread Linux pays 7 to 14 misses for each tick, and hundreds for a new process. On slow links it stood still for up to 90 s. And
steering moves all vCPUs at once, at a cut and after a trial, so it cannot follow the phases of `bwa mem`.

## The design

One node keeps every vCPU, and lends a hart out while that runs a program. The borrower uses the same *tentative* bus as a chunk does, which
stops before any trap. The kernel's node then runs that instruction again. So only a program's registers come back, no interrupt or device access
ever follows a hart, and failover has no new code. A prototype took traps on the borrower and posted `clear_page`, which was unsound.

## Stalls

One run each, on four cores of a busy machine.

| `tests/defects/stalls` | Before | After | By what |
|---|---|---|---|
| `lockups-at-boot-on-slow-links` | a lockup after some 30 s | done in 12 s | lending after a stall |
| `spread-on-slow-links` | 3.4 to 10.5 s | passes | the same |
| `stall-spread-on-slow-links` | 77 to 93 s | 3.8 s | the same |
| `crowded-kernel-stands-still` | 6 to 16 s | 1.3 s | the kernel's lag, which gathers the vCPUs |
| `lock-starves-among-hundreds` | 8 to 15 s | 15 s | Its vCPUs never leave the kernel, so none can be lent. |

So lending is on by default where a kernel has stalled and cannot be gathered. It replaces the nodes' *turns*, which the commit
"Delete the nodes' turns, which lending replaces" removes.

A lag for each vCPU's kernel did not mend the crowded one (11.7 and 14.1 s). Grouping moved the vCPUs every 0.3 s, and each move wiped what
they were behind, so it never reached 0.4 s. The lag is now summed over all nodes' tallies.

## Ordinary programs

Seconds, with 8 vCPUs on 8 cores, protected, and with every answer checked. bwa aligned 160,000 reads of *H. pylori* in two batches, xz packed 55 MB, and
`make` built 16 files. Other work made the machine's speed drift by a third, and the runs of a cell had somewhat different constants. No node had a
core to spare, so a miss took 130 to 250 µs.

| Four nodes of two cores | bwa | xz | make |
|---|---|---|---|
| One machine | about 2.2 | 3.6 | 4.0 |
| Steering of whole vCPUs | 10.2 | 7.3, 7.7 | 10.4 |
| Always lending, each hart by its own accounts | 9.8, 11.8 | 8.3 | over 14 |
| And a program's threads are grounded together | 8.8 to 12.8 | | |
| And pages are split with no trial | 8.3 to 11.9 | 8.7 | |
| Steering, with lending while gathered | 8.1 | 6.0 | 15.9, over 22 |

On eight nodes of one core, bwa took 14.1 s by steering, 16.1 with lending while gathered, and 13.8 always lending.

**So lending only ties for threads, and loses for processes.** Steering stays the default. `SPANVM_LENDING=adaptive` is the last row, except
that it now lends only threads. It has not been timed on ten nodes, where a gathered guest has the most to gain.

- **A hart follows a phase within 30 to 300 ms.** But each of bwa's reads has two stores to pages that its neighbours write: its bases, and its place in
  an array. Those took 20% of all time. While aligning, the threads got 3.5 to 6.4 cores' worth. Grounded, they got 0.8 to 1.4 of two, since the heap then comes back a page at a time.
- **A hart that comes back alone goes on fighting,** and harts on one node passed split lines to each other 30,000 times a second. Hence the grounding, and whole pages during it.
- **A lent page fault is two hops and four misses:** the table and the page each go to the kernel and back. A spread vCPU has its own page tables and
  free pages. A compiler's outings also ended just when its working set had moved. Guest pages of 64 KiB did not help.
- xz ran for 83% of the time with a spare core on each node.

Not tried: sending leaves and cleared pages along with the hart, and chunks for falsely shared pages.

## What the kernel's node needs

This is an estimate. A busy lent hart visits 100 times a second. A visit is two messages of 7 µs and a tick of about 15, so 384 vCPUs take
1.2 cores, and 512 take 1.5. That node also runs all system calls and page faults. They were 2% of xz's and bwa's time and 4% of the build's, and their messages
about double that. So it needs some 16 to 32 cores at 384 vCPUs, and 22 to 42 at 512, beside its own share of the programs.

## Checks

`crates/checks/sim/tests/lending.rs` lends and recalls at random through every kind of fault, with chunks too, and catches four planted bugs.
