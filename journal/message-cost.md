# What a message costs

> **Later.** The fixed threshold for `mmap`, which is turned down here, was adopted after all: see
> [memory-outside-the-budget.md](memory-outside-the-budget.md).

Two virtual machines gave these figures, both AMD EPYC. The *quiet* one has 8 cores and ran nothing else. The *busy* one has 32,
at load averages of 30 to 60. Even the quiet one has two speeds: a loop that sent nothing ran at 54 and at 27 million accesses a
second in two runs, and a bare round trip takes either 9 or 15 µs. We think that is where its host puts the cores, and could not
check. So a single pair of runs shows nothing under a factor of two, and where that is all we have, we say so.

## The problem

A miss cost about 45 µs on the busy machine, and a node with all the vCPUs spent its cores on messages. Its workers flushed
twice and polled once around every slice, however short.

## A write costs the same whatever is in it

A C program wrote to nine peers in turn, and then read their answers. Time on its own core for each peer, on the quiet machine:

| | write 400 B | write 16 KiB | epoll and read, 400 B | the same, 16 KiB |
|---|---|---|---|---|
| TCP, with the host's BBR | 4.7 µs | 6.3 µs | 0.85 µs | 1.6 µs |
| TCP, with Reno | 4.5 | 5.9 | 0.85 | 1.5 |
| the same, nine writes in one `io_uring` call | 4.5 | 5.8 | 0.85 | 1.5 |
| UDP | 3.7 to 4.2 | 5.1 | 0.8 to 0.9 | 1.4 |
| a Unix socket | 1.0 to 1.3 | 1.9 | 1.2 to 1.6 | 2.8 |

On the busy machine a TCP write took 7 to 8 µs. The profile is flat: no kernel function has 5% of it, and half of it is the
receiver's side of TCP, which loopback runs on the sender's core. So the only lever is the number of writes.

| Option | Verdict |
|---|---|
| `io_uring` | The system call is not the cost. Not built. |
| Reno, so as not to be paced | Built. No gain in the example below (1.00 against 1.01 million a second), nor with a guest on ten nodes. Deleted. |
| UDP | A fifth less, for writing our own congestion control. Not built. |
| Unix sockets between nodes on one host | Less than half the cost, but ten servers would not have it, so it would only flatter the benchmark. Not built. |
| Steering the receiver's work to its own core | Needs root. Not tried. |
| One write to an idle peer, which passes the requests on | By arithmetic, nothing with 20 in flight, where the extra hop costs what the writes save, and a fifth with 100. A lane would need two paths. Not built. |

## Write one lane, and only when there is nothing else to do

Flushing every lane at once leaves each with its share of what is in flight. Writing only the oldest, and only when the run queue is
dry, leaves the others to fill, and needs no tuning: a node with idle cores writes at once. Nothing is held on the urgent lane, after
a long slice, on a node with a core for each vCPU, or for more than 200 µs and a slice.

`cargo run --release -p spanvm-transport --example fan_out` has three threads ask nine peers, with 1 µs of work for each answer.
Millions a second on the quiet machine; a second run agreed within 0.03:

| out, back | written at once | gathered: 20 in flight | 100 | 400 |
|---|---|---|---|---|
| 400 B, 400 B | 0.22 | 0.43 | 1.01 | 1.40 |
| 32 B, 4 KiB | 0.20 | 0.37 | 0.79 | 0.97 |
| 4 KiB, 4 KiB | 0.18 | 0.30 | 0.58 | 0.59 |

We had hoped for 1.5 million with most of the cores left over, and did not get near. With 20 in flight over nine homes, a batch is two or three.

An eviction has nobody waiting for it, so it is *unhurried*: it rides with the next frame of its lane, or leaves after 500 µs. It
used to be written between a grant and the vCPU that had waited for it, and its second small segment drew a bare TCP acknowledgment.
The lanes' own bare acknowledgments now wait for 128 KiB and not 32, which a batch of eight pages exceeded.

A toy guest read pages at random through a small cache, on the quiet machine, where nine homes had to share five cores.
Thousands of accesses a second, most of them misses; one run each, or two:

| | before | gathered writes | and unhurried evictions |
|---|---|---|---|
| 20 vCPUs on one node of ten | 164 | 195 | 214, 217 |
| the same, half of them stores | 103 | 183 | 190, 194 |
| 60 vCPUs | 115 | 235, 242 | 282, 268 |
| one vCPU, two nodes | 36, 27 | 28, 27 | 34, 39 |
| two vCPUs on each of two nodes | 44, 42 | 41, 66 | 79, 96 |
| TCP segments for each access, with 60 vCPUs | 3.4 | 0.8 | 0.6 |

**The wrong guess** was that this would be most of it. With 60 vCPUs a miss still took 12 µs of the three cores. The kernel had 25% of that,
and the cipher, copies and lanes about 12%. The rest is spread thinly over the engine: the holdings' hash maps, the TLB's tables, the page
walk. One worker alone needed about 7 µs, so some of it is lines that move between cores, and more is plain misses in memory.

Two shared lines were easy to remove: the gate's count of readers (`hinge.rs`), which was 8% of the profile of a node that mostly waited, and the
counters of misses and instructions, which lay beside fields that every call reads. Their gain is below what we could measure.

## Never sleep while pages flow

On the busy machine an idle core takes 0.2 to 2 ms to wake. Homes that dozed between a gathered node's requests made each miss cost that.

- **The vigil.** Each message about a page earns 2 ms of polling, up to 30 ms, for one worker and for those that have just run a vCPU. A
  fixed 30 ms would let an idle guest's few messages hold a core. An idle Linux on four nodes takes 4 to 10% of a core on each, against 7 to 16% before.
- **Rivals.** A worker keeps no vigil if others use a quarter of its core. Other pollers do not count, or they would all sleep together.
  The first version only timed `sched_yield`, which cannot tell a rival from a host that has taken the virtual core away. It now asks the kernel.
- **Sockets.** A `recv` sleeps on the socket's lock while another thread is in `send`, which was a gathered node's commonest reason
  to sleep. The second thread now spins outside.

## Bursts

A cut can return 70 MB of pages at once. A lane's backlog was one ring, which doubled under the lane's lock and shrank every second.
It is now a list of 32 KiB chunks from a stock, and a worker that has left over 1 MiB on a pages lane helps to drain it before its next task.

We expected that to cure the gathered node's resident size, 268 MB under a cap of 88. **It did not.** The size jumps from 135 to 276 MB in the job's first
seconds, while its input is written to the guest's disk. The page faults' stacks show copies of the devices' checkpoint, with up to 8 MiB of pending writes in it,
and the allocator then keeps them. Fixing glibc's threshold for `mmap` at 1 MiB gave a peak of 224 MB and 183 MB after it, with about twice the page faults; one arena gave 250 MB.
We took neither. What the chunks gain in time is not established: two runs of `idba_ud` were in different phases when we looked.

## One miss, against the floor

`spanvm-bench fault`, with two cores for each node, on the quiet machine. Medians of seven runs in turn, with the range, in µs. The floor
was 8.5 to 16 in those runs, and its two speeds do not follow ours, so one run's ratio is anywhere from 1.2 to 2.8.

| | an interrupt there and back | a page |
|---|---|---|
| before | 23.9 (17.3 to 24.7) | 20.7 (19.5 to 25.5) |
| with gathered writes, the vigil and the gate's stripes | 23.5 (17.7 to 25.9) | 20.7 (20.1 to 27.1) |
| and a favourite poller | 44.7 (34.7 to 47.5) | 21.7 (20.7 to 27.5) |

So the 45 µs belonged to the busy machine, and **none of this made a lone miss faster** on a quiet one. One hop of an interrupt, timed from inside with one worker:

| epoll | read | open the record | handle the message | the vCPU's slices and the loop around them | seal | write |
|---|---|---|---|---|---|---|
| 0.7 | 1.1 | 0.3 | 0.5 | about 2 | 0.3 | 5.4 |

A page's home takes 2.4 µs in place of the 0.5, for a cold frame and cold tables. Reading the expected socket without epoll saved 1.1 µs of a round trip in C,
and was not built. The goal of 1.2 times the floor would leave under 2 µs for everything that is not the kernel's, at both ends.

**The favourite failed.** On the busy machine one worker answered an interrupt in 19 µs and two in 25, so we let the worker that had last run a vCPU take the
messages, while the others polled every 15 µs. Those then saw no traffic, gave up, and slept on the sockets, where each packet had to wake one: a write took 18 µs and not 7.
It was deleted.

Without it, and with the machine at its faster speed throughout (floors of 7.3 to 8.0 µs), five runs in turn gave medians of 14.3 µs for an interrupt
and 15.5 for a page: 1.9 and 2.0 times the floor, and 2.5 at worst. The code before all this gave 13.5 and 14.7. So the bar of 2 is met with no margin.
