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

## A lone miss moved between cores

Scouts were innocent: on this chain they go out for one miss in 256. A trace of single misses showed that a node's two idle workers took turns. One read the grant, the other saw the vCPU in the queue first and ran it, and the first
took its request off the list and wrote it. So the page, the TLB and the vCPU changed cores on every miss, and a slice of 64 loads took 8.5 µs.

Now the worker that ran the vCPU has *dibs* (`dibs.rs`), and the others spin on one word meanwhile. This is the [favourite poller](message-cost.md) that failed, but the others stay awake, so no packet has to wake one.
The slice took 4.7 µs in a trace on another machine. Medians of three, twice in turn, on a quiet machine of 32 cores, in µs:

| | a read | its floor | an interrupt | its floor |
|---|---|---|---|---|
| without dibs | 27.9, 29.9 | 14.9, 15.5 | 26.3, 27.1 | 13.4, 9.6 |
| with them | 28.3, 27.1 | 15.1, 10.1 | 20.5, 22.9 | 13.9, 9.5 |

So an interrupt gained 4 to 6 µs, and a read little. On 8 cores, in five runs each, neither gained anything that the noise did not hide. **The ratios mostly follow the floor,** which has two speeds: with dibs they were
1.85 and 1.46 when it was slow, and 2.69 and 2.40 when it was fast. Beside the kernel's part, a read spends about 3.5 µs at its home, 2 in taking the grant, and 5 in the slice. We did not find the commit that made it slower.

The benchmark with all of that, median (worst) of three on another such machine: a read took 30.7 µs, `read_vs_floor` **2.06** (2.40); an interrupt took 21.7 µs, `interrupt_vs_floor` **2.25** (2.53), with a floor of 9.7 µs where it had
been 14. `scaling_efficiency` was **0.67** (0.53): ten nodes did 188 to 193 million steps a second in every run, and one node 28 to 36. All three miss their bars.

`scaling_efficiency` has [its own entry](spare-core.md).
