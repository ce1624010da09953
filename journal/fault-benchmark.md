# The `fault` benchmark

## How it measures

- **A read.** The pages form one random cycle, and only a page says which is next, so nothing can be fetched ahead. Every line of
  the page is read and checked inside the timed part, so a cure that sent less than the page would gain nothing.
- **An interrupt.** Two vCPUs on different nodes send each other numbered vectors, sleep in between, and share no page.
- Both run on three nodes, the fewest that are protected. The floor is measured just before, on the same nodes' cores. A median of
  microseconds has to come from the guest's clock, so the host's time for the whole series is reported beside it, as a mean.
- **Scaling.** Two vCPUs a node add to random words of 16 MiB each, on 3 cores. That changes every page in every epoch, which is the
  worst case for protection. One node cannot be protected, so the whole cost of protection is in the figure. The host's time
  includes the commit that releases the last line.

## Figures

A quiet 32-core machine, median (worst) of three, 10,000 samples and 5 s:

| | 5e3ddca | 967ddf0 |
|---|---|---|
| a read, and its floor | 25.3 µs, 16.1 µs | 27.5 µs, 15.4 µs |
| `read_vs_floor` | 1.57 (1.65) | 1.79 (1.97) |
| an interrupt, and its floor | 22.3 µs, 14.0 µs | 25.9 µs, 14.2 µs |
| `interrupt_vs_floor` | 1.57 (2.17) | 1.82 (1.85) |
| `scaling_efficiency` | 0.59 (0.52) | 0.63 (0.61) |

At e083482, with 10 s for scaling: `read_vs_floor` **2.37** (2.45), `interrupt_vs_floor` 1.95 (2.03), `scaling_efficiency` 0.71 (0.67).
A read took 35.9 µs. Running ahead came in between the two commits, and can never pay on this chain; we suspect it, and have not
confirmed that.

The floor is itself noisy. On an 8-core machine the small round trip ranged from 8.8 µs or less to 15.4 µs between runs, which made the
same engine's `interrupt_vs_floor` 1.9 in the median and 3.3 at worst.

**`scaling_efficiency` misses its bar of 0.8**, and nothing was built for it in particular. On 3 nodes of 2 cores, a node's vCPUs
waited for a core for about 15% of the time, since staging runs before them, and in two runs of three for a page for about 20%,
with almost no misses between nodes: that points to first writes waiting for room in the epoch. Next we would leave staging to
the spare core when there is one, and let the epoch's limit grow faster.
