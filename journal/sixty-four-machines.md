# 64 machines

**The question.** With 384 vCPUs and 1,440 GiB, how long do the boot and a fill of 1.3 TB take, and how long is the guest silent when one machine is destroyed in the fill and a second in the repair?
[Ten machines](ten-machines.md) met those rates for their size. But one lender now serves six times as many harts, a commit waits for the slowest of 64, and no smaller cluster holds the data.
abyss is left out, since [ten machines do not meet its rate](slow-tables.md).

One run, of f3fae31a: 64 VMs of 8 cores and 32 GiB, with `--node-memory 26G`, two parities, and round trips of about 1 ms. The guest printed ten lines a second, and `status` was read every ten seconds.

```
spanvm run --cluster … --cpus 384 --memory 1440G --in ballast -- sh -c 'echo q | ./ballast 1211'
```

## The answer: every bar is missed

| | 560f235c | Now | Bar | Limit |
|---|---|---|---|---|
| Boot | 292 s | **382 s,** with 1,123 reports of lockups | 120 s | 30 s |
| Fill | 115 MiB/s | **409 MiB/s,** over 40 s | 2 GiB/s | 5.5 GiB/s |
| Longest silence in the fill, with no fault | | **6.5 s** | | |
| The lender, which has the devices, is destroyed | 12.1 s | **7.1 s,** and 7.7 s soon after | 5 s | |
| Its successor is destroyed 35 s later, near the repair's end | | **38 s** | | |

The fill would have taken 50 minutes, and fell to 97 MiB/s after the losses. So it was stopped at 62 GiB, and **its words were not checked.** Both failovers went back about 2.2 s. The second one's view came 0.25 s after the loss was noticed,
and two parities were back 19 s later. Output waits for one of them. The repairs moved 12.0 bytes for each that they rebuilt.

| Phase | From, s | Machines at work | The vCPUs' time | Tail |
|---|---|---|---|---|
| Boot, gathered | 0 | 1 | One vCPU, at 3 to 60 MIPS, with 85 to 360 misses a second | |
| Page records, spread | 65 | 64 | Idle 33 to 80%, the kernel's pages 18 to 63%, running under 3%. All machines together sent 80 to 270 MB/s. | Half were done at 297 s, three quarters at 317, and all by 320. |
| The rest of the boot, gathered | 320 | 1 | One vCPU, with 300 to 420 misses a second. | |
| Fill, lent | 382 | 62 to 64 | Credit 42 to 67%, the kernel's pages 16 to 27%, a core 5 to 13%, running under 3%. A commit took 370 ms. | Machines wrote 0.4 to 23 MiB/s, and the median 5.2. |
| Fill, after the losses | 545 | 54 to 63 | **Spinning on the lender 53 to 88%** | 1.2 to 2.1 MiB/s |

The machines waited, and their links were nearly idle: the median one sent 14 MB/s in the fill, and the busiest 75.

## What stands in the way

1. **A queue for a spin lock on the lender.** After the losses 81% of all time was in `_raw_spin_lock`, while the lender's cores ran guest code for 0.5% of its vCPUs' time. Every miss of its kernel was a *write*, 1,600 a second at 13 ms each,
   since each cut takes back the pages that a vCPU's kernel writes. We believe that each turn at the lock pays one such miss, so that 320 vCPUs take seconds to pass it. The profile does not name the lock. `jiffies_lock` is our guess, since every CPU takes
   that once the clock has stalled. The same queue formed for a while before any loss, with the silences of 6.5 and 4.3 s. It outlasted the repair, with silences of 10 to 13 s.
2. **One lender's commits.** At 370 ms each, the homes' credit is used up for most of every epoch. [The projection](fills.md) of 1.1 to 1.5 GiB/s was too high by three times.
3. **The spread boot is slower than the gathered one was.** 64 threads write the records, but waited for the kernel's shared pages nearly all the time. Linux's clock fell behind, and its lockup reports then added hundreds of vCPUs to the fight.
   [Ten machines](ten-machines.md) did not show that. A rule that gathered a crawling boot would at best return to 292 s.

Keeping the lender's hot kernel pages writable through cuts would answer the first, and sending only their changed bytes the second. A gathered node behind a slow link already does the former, for 32 MiB.

## The questions for ten machines

A host with more nodes than cores does not gather 384 vCPUs, and its links have no limit. So these need machines: what do 64 writers of page records wait for, with 64 nodes on ten machines and the first alone on its own?
And does a lender of 384 vCPUs that keeps its pages through cuts still form a queue, in a fill and after a loss?

With those causes gone on ten machines, what is left for 64 is whether the boot holds with a machine for each node, what a commit waits for when 64 homes are filled at once, and whether two losses are then short. A fill of 200 GiB answers that.

That left the full size: does 1.3 TB get written through two losses, with every word right? No smaller cluster holds it.
