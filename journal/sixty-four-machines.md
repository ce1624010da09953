# 64 machines

**The question.** With 384 vCPUs and 1,440 GiB, how long do the boot and a fill of 1.3 TB take, and how long is the guest silent when one machine is destroyed in the fill and a second in the repair?
[Ten machines](ten-machines.md) met those rates for their size. But one lender now serves six times as many harts, a commit waits for the slowest of 64, and no smaller cluster holds the data.
abyss is left out, since [ten machines do not meet its rate](slow-tables.md).

Three runs were made, each on other machines: 64 VMs of 8 cores and 32 GiB, with `--node-memory 26G` and two parities. A process in the guest printed ten lines a second, and `status` was read every five or ten seconds.
[scale.md](../docs/scale.md#the-full-size) has the commands. Links are tunnels on the machines' own cores, and processors differ between machines.

## The last run: 1.3 TB is written through two losses, and every word is right

It was of 31cf6976, with round trips of 2 ms or more. The first machine, which gathers and lends, lost 39% of its busy time to its host in the boot, and the median machine 7%.

| | 560f235c | First run | Second | Last | Bar | Limit |
|---|---|---|---|---|---|---|
| Boot | 292 s | 382 s | 151 s | **306 s** | 120 s | 30 s |
| Reports of lockups in it | | 1,123 | 604 | **1,020** | none | |
| Fill, MiB/s, from its start to its end | 115 | 409, for 40 s | 940 | **1,050,** and 1,240 with all at work | 2,048 | 5,600: 64 links of 176, each byte sent twice |
| GiB that were written and checked | | none | 250 | 1,211 | 1,211 | |
| Longest silence with no fault | | 6.5 s | 8.7 s | **5.8 s** | | |
| The lender is destroyed | 12.1 s | 7.7 s | 6.0 s | 3.9 s | 5 s | |
| Its successor is destroyed 35 s later, in the repair | | 38 s | 65 s | **52 s** | | |

Only the bar for one loss is met, and in one run of three. **The boot is not reliably quicker than 560f235c's.** Of 60 silences over 1.5 s, two with no fault were over 5 s.

| Phase | From, s | Half, 90% and all were done at | The vCPUs' time | Why the last were last |
|---|---|---|---|---|
| Boot, gathered | 0 | 45 | One vCPU, with 110 to 190 misses a second. This took 19 s in the second run. | A slow machine |
| Page records, spread | 45 | 222, 244, 251 | The kernel's pages 51%, spinning 10%, idle 37%, running under 1%. From 83 s on, 54 to 91% of the busy time was at the lock of Linux's reports. | Waiting for that lock |
| The rest of the boot, gathered | 251 | 306 | One vCPU. For 20 s it computed, in `early_pfn_to_nid`, and otherwise it missed pages. | |
| Fill, lent, at 1,040 MiB/s | 306 | | Credit 59%, the kernel's pages 16%, a core 14%, programs' pages 6%, spinning 4%, running 1.4%. A commit took 540 ms. | |
| The losses and their repairs, at 340 MiB/s | 503 | 590 | Credit 74%, the kernel's pages 11%, a core 8%. A commit took 310 ms. | Not known: see below |
| Fill, at 1,240 MiB/s | 590 | 1,301, 1,483, 1,485 | Credit 51%, the kernel's pages 28%, a core 9%, programs' pages 8%, spinning 2%, running 1.5%. A commit took 560 ms. | About a dozen machines wrote for 3 minutes more, at 120 to 215 MiB/s in all. We believe that they ran the lost machines' vCPUs, far from their memory. |
| Check, lent | 1,485 | 1,524, 1,574, 1,587 | For 40 s: running 23%, a core 20%, pages 3%, idle 50%, at 26,000 MIPS | As many machines again, reading over their links |

The machines waited. In the fill the median one sent 48 MB/s and the busiest 85, where a repair has sent 390. No node spilled. The repairs read 147 GiB.
The run was stopped once ballast had reported its check. In the second run its exit had not ended after 50 s, with 400 misses a second, so **freeing such memory is slow,** and was not timed.

### What stands in the way

1. **Linux's false reports of lockups.** Until it has a clock source it counts the first CPU's ticks, and while the vCPUs are spread that clock ran at a ninth of its speed. Its watchdog compares that with the real time, and complains after 21 s.
   Each report takes one unfair lock, for which 300 vCPUs then fetch one page, the writers of records among them. That queue lasted 140 s, and ended only when a lull gathered the vCPUs. With 64 nodes on ten machines it did not form, and the boot took [98 s](booting-at-full-size.md#64-writers).
   A higher `watchdog_thresh` for the boot, or gathering as soon as the console is busy, might avoid it. Neither was tried.
2. **A commit waits for the slowest of 64,** and that is another machine each time. So half of the fill's time is a wait for credit while the links idle. [Longer commits](fills.md#384-fillers-behind-one-lender) gave up to 2,020 MiB/s, but longer silences.
3. **The lender's kernel misses 10,000 pages a second, at 7 to 9 ms.** Over half are in `clear_page`, and 14,000 pages a second change hands. So some huge pages are really cleared, on the lender, and not skipped under a lease. We did not find out why.
4. **A second loss in the repair holds output until a parity is back.** The last of the repair's reads came after about 30 s, and output after 50. What the other 20 s waited for is not known.

## The second run

It had all of the changes but three: fillers still held long pins, a fill was not hurried for a repair, and the allowed length of its commits was [changed by hand](fills.md#384-fillers-behind-one-lender), which its fill and its silences reflect.
During the 8.7 s the fill went on, and the lender did not answer `status` either. None of those three changes can be shown to have helped the boot or the second loss, since the machines differed so much.

## The first run

Its round trips were about 1 ms, and it missed every bar.

| | 560f235c | f3fae31a | Bar | Limit |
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

### What stood in the way

1. **A queue for a spin lock on the lender.** After the losses 81% of all time was in `_raw_spin_lock`, while the lender's cores ran guest code for 0.5% of its vCPUs' time. Every miss of its kernel was a *write*, 1,600 a second at 13 ms each,
   since each cut takes back the pages that a vCPU's kernel writes. We believe that each turn at the lock pays one such miss, so that 320 vCPUs take seconds to pass it. The profile does not name the lock. `jiffies_lock` is our guess, since every CPU takes
   that once the clock has stalled. The same queue formed for a while before any loss, with the silences of 6.5 and 4.3 s. It outlasted the repair, with silences of 10 to 13 s.
2. **One lender's commits.** At 370 ms each, the homes' credit is used up for most of every epoch. [The projection](fills.md) of 1.1 to 1.5 GiB/s was too high by three times.
3. **The spread boot is slower than the gathered one was.** 64 threads write the records, but waited for the kernel's shared pages nearly all the time. Linux's clock fell behind, and its lockup reports then added hundreds of vCPUs to the fight.
   [Ten machines](ten-machines.md) did not show that. A rule that gathered a crawling boot would at best return to 292 s.

Keeping the lender's hot kernel pages writable through cuts would answer the first, and sending only their changed bytes the second. A gathered node behind a slow link already does the former, for 32 MiB.

## The questions that followed

A host with more nodes than cores does not gather 384 vCPUs, and its links have no limit. So these need machines: what do 64 writers of page records wait for, with 64 nodes on ten machines and the first alone on its own?
And does a lender of 384 vCPUs that keeps its pages through cuts still form a queue, in a fill and after a loss?

With those causes gone on ten machines, what is left for 64 is whether the boot holds with a machine for each node, what a commit waits for when 64 homes are filled at once, and whether two losses are then short. A fill of 200 GiB answers that.

That left the full size: does 1.3 TB get written through two losses, with every word right? No smaller cluster holds it.
