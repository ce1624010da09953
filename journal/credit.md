# Dormant copies, and credit

**Problem.** Once [packing](packing.md) had removed most misses, protection was the largest cost: minia took 59 s with it and 37 s without. A profile of the hub showed little more work, but much more
waiting. Of minia's 1.27 million requests, 744,000 were for the right to write a page that the hub already had. A cut had taken that away, only so that the home could say whether it had room for the undo.

| Options; whole genome, one machine of 8 cores, single runs | minia, seconds | Thousands of such requests |
|---|---|---|
| As it was | 59.3 | 744 |
| Epochs four times as long for the same writing | 59.8 | 620 |
| Never take the right away. That leaves undo with no bound, so it was only a measurement | 51.2 | 8 |
| **Dormant copies, woken on credit** | 51.3, 49.2, 53.0, 52.3 | 16 |
| No protection, at two different times | 36.8, 46.0 | 8 |

The last row shows how noisy the machine is. idba and abyss lost 85 to 95% of their 290,000 and 400,000 such requests, but their times did not move by more than that noise.

**How.** The home does not need to know *which* page will be written, only how many. So the gathered node asks it for room in portions, ahead of need. With no credit left it gives the page up and asks
again, which is the old path, so a full epoch holds writers back as before.

We first thought of a new state in the directory, and of a notice for each page. Neither is needed: to its home, a dormant copy is simply exclusive.

A written copy used to be charged to the next epoch in advance. After a burst of writing, that epoch was then nearly full before it began. A dormant one is not charged.

Spread vCPUs do not use this. A copy that stays exclusive makes every other node's first read a recall.
