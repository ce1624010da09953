# Why vCPU 0 starved

**The problem.** A separate review, made without sight of the code, saw vCPU 0 do no work for minutes while the other vCPUs ran. The vCPUs were gathered on a node with fewer
cores than they needed, and input came ten times a second. Linux takes every device interrupt on vCPU 0, so TCP fell silent too.

We reproduced it with a thread on each of 8 vCPUs that counts, and notes the longest gap between two of its steps. Ten lines on stdin and ten TCP messages came each second. All figures
here are from single runs on a machine of 32 cores that other work had loaded to between 15 and 130, so only large differences mean anything.

## First cause: turns were equal, but work was not

`spanvm profile` showed no time lost to devices or pages. vCPU 0 was waiting for a core nearly all of the time, and the profile said where: at five instructions that touch
a device, as the review had guessed, but also at the write of `satp` in `switch_mm`, and in the timer's handler.

A vCPU in a program kept its core for its share of a round of 40 million instructions. Any other slice sent a vCPU to the back of the queue:

- one that ended early, at a device access, a call of the firmware or a change of address space, perhaps after ten instructions;
- one that was all in the kernel, after 200,000 instructions.

An interrupt thus cost about ten rounds, and twenty came each second. Reading the code showed a relative. When the cache is full, each worker has a [favourite](favourites.md), which has four turns in five.
Each of those turns was a whole quantum, and the fifth was a single slice.

| Option | |
|---|---|
| Boost a vCPU that a device interrupts. | It would mend only the first of those cases. Not built. |
| Run any vCPU that is in its kernel first. | One that touches a device now and then would get a new quantum each time, and starve the others. Not built. |
| **The quantum belongs to the vCPU, and outlives a slice that ends early.** | Chosen. This is virtual round robin. |

A vCPU with some of its quantum left resumes ahead of those that await a new one. The kernel's quantum is as long as a program's, unless the worker has never run a program. A favourite's turn is one slice.

| Five nodes, through a loss, a join and a second loss or a drain | Longest gap of a vCPU, before | After | Longest silence of TCP, before | After |
|---|---|---|---|---|
| All on two cores, round trips of 1 ms, 1.5 GB touched | 10.5 s | 1.7 s | 6.2 s | 2.4 s |
| Four cores each, 4 GB touched | 4.9 s | 0.2 s | 3.0 s | 1.7 s |

The gaps are by the guest's clock, which leaves out the 1.6 s in which a loss is noticed. The silences include those. In the second row vCPU 0 had done about a tenth as much as each other vCPU, and now does as much.
We never saw the review's stall of minutes.

**What it costs the assemblers.** Old and new ran side by side on the short input, with 20 vCPUs and three workers on each node. Seconds:

| | Ten nodes, before | After | One node, before | After |
|---|---|---|---|---|
| idba | 18.5, 14.6, 15.5 | 17.3, 14.3, 15.2 | 8.9, 9.1, 8.2, 9.5, 8.1 | 8.8, 9.8, 8.7, 7.6, 9.6 |
| abyss | 32.3, 19.2, 44.0 | 30.6, 18.2, 43.8 | 10.6, 13.2, 14.9, 12.5, 12.3 | 12.8, 13.6, 15.5, 13.3, 13.3 |
| minia | 24.6, 21.2, 44.0 | 23.8, 21.2, 47.6 | 13.1, 13.2, 13.0 | 13.0, 13.5, 13.9 |

On one node abyss lost every pair, because it ran about 6% more instructions. It runs 34,000 million with three threads under either scheduler, and 39,000 to 45,000 million with twenty, so we suppose that
threads which all advance repeat more of each other's work. A round three times as long did not help. The whole genome, where favourites matter most, was not run.

## Second cause: receive livelock

The review then ran a heavier load against that mend, and vCPU 0 was silent for 59 s. Eight vCPUs on one core printed up to 80 lines a second, and the devices were on another node, 1 ms away.
Each device access and each touch of a virtqueue is then a round trip. With a load like it, but on a calmer host, the profile had vCPU 0 waiting for those most of the time. We infer that on the slower host a device
always asked again before its handler had ended. Then no share of a core helps, and the source with the lowest number shuts out the others.

| Option | |
|---|---|
| Space external interrupts in the hart, as ticks are spaced. | Linux claims interrupts in a loop until none is left, so it would never leave the handler. Not built. |
| A fixed limit on each device's rate. | A limit that suits a slow link would throttle a fast one. Not built. |
| **A source rests for three times as long as its handler took,** beyond the first 0.1 ms and for at most 0.2 s. | Chosen. Sources share one rest, so they take turns. |

In that calmer run, vCPU 0 went from about 37% of another vCPU's work to about 60%. Three runs of `dd` to and from a disk and through the job's streams, on one node and on four, showed no cost beyond their noise.

## What was left

With 16 busy vCPUs, round trips of 1 ms and a host loaded to two or three times its cores, `spanvm-verify` still saw stalls of 5 to 10 s in several runs. In most that we read, every vCPU was slow, and not vCPU 0 alone.
A join is four planned views, each of which empties the caches, and commits take 0.2 to 0.6 s while parity is seeded. A record that is synced and confirmed over TCP waits for several commits in a row.

Putting off the seeding for the first second of every planned view gave a shorter stall in six pairs of eight, with a mean of 3.8 s against 4.4, and still failed one. That was too little evidence for making every join and drain slower.
The planned views proved to be the smaller part: see [stalls in repair](stalls-in-repair.md).
