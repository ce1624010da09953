# The thirteenth check, and what the first fixes after f15e914 cost

## Separate reviews

Four reviews hunted for new bugs, for 33 to 45 minutes each. Four more then read the fixes and tried to break them, for 9 to 23. Each find has [its account](bugs/README.md).

| A review of | Finds | Of those, brought in by a fix |
|---|---|---|
| The clients' record under 216 faults. It had no wrong byte, and reached about a third of the promises. | 4 | |
| Interrupts, fences and timers, up to 1,100 vCPUs | 2 | |
| Shares, forwarded ports, raw device requests and callers with no key | 11 | |
| Discards, fills and scrubs across power cuts | 8 | |
| The first fixes to containers and results | 14 | 12 |
| The second fixes to containers, shares and replicas | 13 | 7 |
| The fixes to protection | 5 | 3 |
| The fixes to stored data and placement | 5 | 2 |

So two in three finds in a fix were its own doing. Every one of those fixes had passed its reproducer.

No review has yet tried these: the third form of the fixes to containers and shares, the digests of checksums, a stamp on every disk, the guest's settings, the grace that stands still, the rest of an unreadable disk, and `stop`'s question to the client.

The reviews found five changed tests weaker. `key_holder`'s job is silent, the membership's oracle lets two nodes leave together, the engine's tests of refusals no longer go on after one, `loans` has a quieter load, and the proof's tests accept fewer folders.
The simulator's excuse for a view that a refusal ends, and the search's second kind of twin, have had no review.

## The outside check

All scenarios ran on 50a5aef9 with seed 472094, on four cores each, beside builds on the machine's other eight. Of the promises, 151 held through 321 faults, and 15 broke. None of those is about a wrong answer or a lost write.

| Broken | How |
|---|---|
| P4, P170 | Output left unprotected on two nodes, and where no disk had room or two hung. In `pairs` the judge missed that protection had returned: the guest outlived the next loss. |
| P39 | [The second drain](bugs/second-drain-lacks-room.md). |
| P94, P140 | A disk that hangs under spilled pages. |
| P8, P11, P13, P20 | Waits of up to 15, 16, 27 and 19 s. |
| P12, P14, P21, P139, P146, P153 | Waits of 5.2 to 7.2 s, most of them of the synced file. |

At f15e914, on another seed and a quiet machine, the last row held. A synced file takes several writes in a row, and [those now wait at the gate](bugs/write-passes-a-closed-gate.md). How much is due to that, and how much to the fewer and busier cores, was not separated.

## The main job

`spanvm-bench assemble --only spanvm --figure vs-qemu --job idba --guest-mib 448 --runs 1 --seed 46752`, in turn on a quiet machine of 32 cores. Every run's contigs passed the check against the genome. They were not compared with QEMU's.

| | f15e914 | fcaa0bda |
|---|---|---|
| Seconds | 86.0, 84.3, 85.3 | 90.7, 90.3, 88.5 |
| The largest node's MiB beyond its cap | 178, 164, 167 | 201, 170, 177 |

So the fixes cost about 6%. They were not timed apart. The likeliest cause is that [load control](bugs/kernel-waits-behind-programs.md#why-its-test-failed-now-and-then) prefers no vCPU once that has not paid.
