# Threads that wrote much stopped everything else, with no fault at all

**How it showed.** Twelve threads filled memory faster than the links could take it. Other vCPUs, and a synced record, stood still for 5 to 17 s.

**Cause.** There were two.

- The writers used up each epoch's limit at once. Every other first write then waited for the next epoch, and a tick or a system call has dozens in a row.
- The limit grew until a commit took 350 to 500 ms. A synced record waits for five or six commits in a row, and every miss queued behind the staging.

**Fix.**

- In each epoch, every vCPU's kernel, its programs and the devices each have a *share* of 64 missed pages, which a full epoch still grants. A home's *reserve* for that is never more than its
  room for undo. If the page had been prefetched, and that request waits for room, a new message raises its claim.
- For 3 s after an epoch in which a disk request or a network frame waited, or a vCPU was stalled, commits are *hurried*. What their load adds to the view's quickest commit counts four times,
  for the limit and for the quota of seeds. That never takes the limit below its first value, so a cluster whose commits are always slow still gets to write.

| Longest stall in the script, s | A thread | Output | Input | A synced record |
|---|---|---|---|---|
| With the shares alone | 3.4 | 1.6 | 3.1 | **5.3** |
| With both | 2.8 | 1.8 | 2.4 | 2.5 |

**Test.** `tests/defects/stalls/writers-stall-the-guest`, `a_full_epoch_grants_every_writers_share_and_no_more`,
`a_program_that_has_used_its_share_leaves_its_kernels_and_has_another_in_the_next_epoch` and `heavy_writers_add_little_to_commits_that_are_hurried`.

Three of the simulator's tests then failed, though no run broke a check. A separate review found that the engine was no worse, and replaced two of their bars.

- **Delegations.** In 400 seeds there were 9,207 and 5,965, where 10,000 are wanted. Most had come from this very bug: a lock's holder waited for the next epoch, and the others spun.
  The tests keep their seeds and bars with `write-share` switched off. With it on they must reach the same counts again, for which they may take 1,000 seeds.

  | `contended-sweeping`, seeds 0 to 199, with faults and without | Delegations | Simulated time to finish |
  |---|---|---|
  | Without the reserve | 6,364 | 3,147 s |
  | With it | 2,338 | 2,736 s |

- **Runs that lose two nodes at once.** Fewer than 20 of 200 could, and 20 did, where 14 had before. The faults' dice decide that, and any change to the engine casts them anew:
  the next 2,000 seeds gave 116 before and 121 after. So the bar failed one right engine in fifty, for each of four setups. It is now 52 of 600, which is 8.7%, and the other bars keep their 200 seeds.

  | If the true share is | 6% | 7% | 8% | 10% |
  |---|---|---|---|---|
  | 20 of 200 fails | 1.8% | 6.9% | 18% | 53% |
  | 52 of 600 fails | 0.6% | 6.8% | 29% | 88% |

**Cost.** The protocol has a new message and a new field. An epoch's undo may be twice its room. The script's writers had 20% fewer pages written back each second, in one profile of each.
A hurried repair seeds less in each epoch. With these changes and the bound on ticks, `idba_ud` on the short genome, with 8 vCPUs on four nodes of one core, took 19.5 and 18.4 s, and 20.7 s twice before.
The whole genome was not timed.
