# Twenty vCPUs on three cores

**Problem 1: they wandered.** A gathered miss cost about 50 µs of CPU time, of which the guest's own instructions were a fifth. No function had more than 7%. A cache line takes 300 to 470 ns to go from one of
this machine's cores to another, and after every miss a vCPU resumed on whichever core was free, with its registers and its stack elsewhere.

Each worker now has a **bench** of vCPUs, and takes from another's only after twelve empty looks, or to even them out. Together with a cheaper policy of eviction, idba's slow phase went from about 100 to 165 million useful
instructions a second. Those are single runs on a loaded machine.

**Problem 2: they all wanted their data at once.** minia gives each thread a table of its own, and abyss's threads each have a heap of tens of MiB. Twenty of those do not fit in one node, and with equal turns none is
ever there. This is thrashing in the old sense, and the old cure is to run fewer. Both programs hand out work as threads ask for it, so a thread that runs little just does less.

While a gathered node's cache is full, each worker has a **favourite**, for 1,500 million instructions.

| abyss, whole genome, 10 protected nodes | Seconds | Misses | Machine |
|---|---|---|---|
| Equal turns | 193 | 15.3 million | a quiet one with 8 cores |
| The favourite goes first, and the others fill its waits | not finished; 150 to 400 million instructions a second, as before | | loaded |
| **The core waits for the favourite,** and the others get one slice in nine | **106** | **0.9 million** | loaded, and twice as slow |

The second row did help minia, whose misses fell from about 200 to 40 in a million instructions. For abyss the others' misses alone were enough to empty the cache.

A first version did nothing at all, because idle workers stole favourites, which ended their terms.

**What it costs.** idba's threads share one table, so a favourite misses as often as the rest, and waiting for it means fewer misses in flight and smaller batches. We switched between four ways every two
seconds within one run of its slow phase, on two quiet machines of 8 cores:

| | Thousand misses a second | Million useful instructions a second |
|---|---|---|
| Three workers, which wait for their favourites | 66, 77 | 223, 256 |
| Three workers, which do not | 125, 131 | 412, 417 |
| Two workers run vCPUs, and the third only polls | 133, 137 | 404, 400 |
| One runs vCPUs | 90, 92 | 276, 274 |

So a node stops waiting if it still misses once in 12,000 instructions after replacing its whole cache twice, and tries again later. The last two rows say that the third core adds nothing to this phase, and the
second less than half: the cost is in cache lines that the workers share.

A vCPU that is not a favourite still gets a slice every few milliseconds, and all the time that a favourite spins or idles, so locks and interrupts go on.

**Old against new,** turn about on a quiet machine of 32 cores, on the short input, in the benchmark's shape. `74a6021` has no favourites; `efc6e57` also differs by run-ahead and smaller changes. All answers were right.

| Three seeds | `74a6021` | `efc6e57` |
|---|---|---|
| abyss, seconds | 36.6, 59.8, 23.7 | 23.0, 27.0, 21.8 |
| abyss, million misses | 1.61, 3.24, 0.48 | 0.31, 0.42, 0.25 |
| minia, seconds | 42.4, 43.0, 51.7 | 40.0, 39.4, 38.1 |
| minia, million misses | 1.44, 1.38, 1.38 | 0.72, 0.75, 0.73 |

The new code won every pair, but by less than the old code's own range, so on this input only the fall in misses is established. It has a cost: the line that the benchmark prints every
tenth of a second came 7 to 8 times a second under abyss, against 9 before, presumably because its vCPU is seldom a favourite.
