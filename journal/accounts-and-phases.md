# Seeing which vCPU waits, for what, and in which phase

## The problem

`status` had one bucket for every wait for memory, and nothing by vCPU. A prototype with clocks around each step had shown that idba on chunks
spends 440 of its 703 s outside its fast stretches, in stragglers and lone threads. None of that could be seen in the product, and no benchmark printed more than a total.

## Counting

| Option | Cost | Verdict |
|---|---|---|
| Read a clock at both ends of every slice and around each step, as the prototype did | Two reads or more for each slice, and a hook at every kind of wait. Not timed. | Exact, but a second way of keeping time beside the sampler. |
| Let the existing samples say more | One addition for each slice, and a few counts for each round trip. Not timed either. | **Chosen.** |

A sample now says which kind of memory a vCPU waits for, and takes the instructions that it has run since the last. So a vCPU's speed is a ratio of two figures that
cover the same time, however stale they are. Twenty samples a second give about ±5 points for one vCPU's share over four seconds, and ±1 for twenty vCPUs. That finds a straggler, but does not tune one.
Samples cannot divide *running* into the real run and runahead; `perf` and the counts of instructions do.

## Finding phases

The table must not know the program. Equal stretches, which an earlier script used, cut through phases and so have no tail to measure. A phase therefore begins when more than half of the vCPUs
have work again. That found idba's eight rounds of counting, of 25 to 31 G instructions each. A job with no barrier would be one row, so rows are also divided where the logarithm of the speed changes most.

Two limits remain. A vCPU that spins at a barrier counts as at work. And while vCPUs move between nodes, "half of the nodes had finished" only says when they left.

## The baseline

560f235c with default settings, tight (ten nodes of three cores, no hub, 50 µs more), on *E. coli* with seed 11. One run each, on an AMD EPYC of 32 cores that ran nothing else, whose host took up to 1.4% of the time.

| | QEMU | spanvm | Busiest node | vCPUs' time, % |
|---|---|---|---|---|
| The counter | 5.2 s | 103 s | 0.37 | memory 49, running 24, core 22 |
| idba | 161 s | stopped after 274 s, at 251 of about 440 G | 0.81 | core 42, idle 27, memory 13, running 9, spinning 8 |
| abyss | 120 s | stopped after 155 s, at 10 of about 410 G | 0.97 | memory 59, core 34, running 3 |

Every run that ended gave the right answer. idba counted for 180 s, gathered, at 800 to 1,570 MIPS, and then fell to under 300. abyss loaded at 54 MIPS.

## `size`

`lone_vs_one_node` asks for nodes that cache a twentieth of the table. A cap alone does not give that, since copies have whatever memory is untouched. So that guest first writes all of its free memory,
and the cap is the node's share and a twentieth of the job's peak. Undo comes out of the same twentieth, which makes the figure harsher than its name.

When this was written, `size` had run only with `--short`, where every figure's answer was right.

## A wrong guess

Guests that were suspended at each phase were expected to go on with chunks within three seconds of resuming. On nodes of one core, eight of eleven ran no chunk from 2.5 to 4.5 s after it. A resumed node starts with no
evidence that its cache is too small, and the prototype had forced that with a switch.
