# Making litmus tests race

**The problem.** A litmus test that never shows a forbidden outcome proves nothing if its threads never overlap. And two very
different races matter here: between a host's store buffers, which last nanoseconds, and between page transfers, which last tens
of microseconds.

**One table, three uses.** Each test is a list of operations. The x86-TSO model explores that list in every order, and the guest
emits machine code from it, so the two cannot drift apart. The model is byte-wise, which covers mixed sizes, and with a fence
before everything it gives sequential consistency, which tells which outcomes are relaxed. 25 shapes in 5 flavours allow 921
outcomes. We emit code because an interpreter of the list would put a dozen instructions between a store and the next load.

**Starting by the clock.** A barrier releases its members one at a time, an interrupt apart, which is longer than the race. So the
team agrees on a start time, and each thread adds a delay drawn from every scale between 0 and 200 µs. How far ahead that start
lies adapts to how often a member is late. Every value is XORed with a salt for its run, so that a stale copy from an earlier
round cannot pass as an allowed outcome.

**What it took to see a store buffer.** On QEMU with 4 harts, 24,000 runs each, on a busy machine:

| | Allowed outcomes seen, of 921 | Relaxed runs |
|---|---|---|
| Random delays and pauses | 810 | 0 |
| Each thread rehearsed once on scratch memory first | 762 | 1 |
| A quarter of the rounds with no delay or pause at all (four runs) | 704 to 745 | 3 to 13 |

We expected random delays to be enough. But fresh code is translated on first use, which was in the middle of the race. Taking
that noise away, and spending rounds on exact starts, narrowed the spread a little and made the relaxed outcomes appear. We kept
both, since those are the outcomes that a missing fence in a translator would get wrong.

**On spanvm** (interpreter, 4 vCPUs a node, a busy machine), 24,000 runs saw 799, 758 and 764 of the 921 on 1, 2 and 10 nodes, with all
15 of IRIW's each time. Relaxed runs were 1, 0 and 1. They can only happen within a node, since a store to a missing page parks
its vCPU. To look for them, ask for `shape=SB flavour=plain placement=near rounds=1000`, which gave 208 and 204 in 24,000.

A wrong guess: that a TLB miss between the store and the load was hiding them, and that every thread should write every
variable before a tight round. That gave 52 and 53, and was taken out.

**That it can fail.** `reversed=1` runs each thread backwards, and is caught at once, in `MP`.

**Translated fences.** With the translator's fence taken out, these tests still passed (`testing-the-translator.md`). Each round writes its code anew,
and a page that is written as well as executed waits ever longer to be translated. `hot=1` writes all the threads once, and makes every round tight.
On two vCPUs of one node, 95 of 16,320 unfenced runs were then relaxed. With `missing-fence` planted, `hot-litmus` printed a forbidden outcome
with the first seed in each of five hunts; the one that we looked at took 0.2 s. The old way stays the default, since only it has pauses and delays. The scenario first had three
nodes, and failed because it may draw a drain, which three nodes rightly refuse.
