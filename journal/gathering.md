# Gathering the vCPUs on a slow link

> **Later.** Moving at a cut has stayed. The rules for when and where have not: gathering is now tried on any link, with or without
> protection, and `spanvm status` shows it. See [gather-or-spread.md](gather-or-spread.md).

**Problem.** After everything in `slow-links.md`, `spanvm-verify` still failed Linux on 3 ms links in five of seven runs, with pauses of 6 to
25 s. Its author was asked whether the check measured the promise or its own lock, tried a load with no output lock, still saw 7.7 to 16 s
after a loss, and kept the check as it was.

One line of output is about 100 dependent misses. No cheaper miss closes that gap, since a round trip is the floor. The misses have to go.

**Options.**

- *Prefetch the pages that followed this one last time.* Every node would steal from every other at once. Not built.
- *A view that puts all vCPUs on one node.* The engine would need no change. But no view may follow a failover until its rebuild ends,
  which on this link is too late, and the failover's own view cannot know that the guest will thrash.
- *Move vCPUs one at a time, toward the pages that they miss.* The general answer, and the one that the assemblers may want. It needs letters
  numbered for each pair, and fences that follow a vCPU.
- *Move all of them at a cut.* A cut already saves every vCPU with the letters that crossed it. Sending that checkpoint to one more node is a move.

**Chosen: all of them, at a cut,** to the node with the devices. Nodes vote in their markers, so all reach the same decision with no more
messages. A node votes when most of its round trips take over half a millisecond, and its vCPUs spend a quarter of their time waiting
for pages that it has had before. They go back after 2 s if round trips are quick again, and otherwise after 30 s. Membership is not told, so `spanvm status` still
shows where the view puts them.

**A wrong guess.** That gathering would be enough. One seed still took 5.06 s. The audit log showed the gathered node asking for the same 130
pages in every epoch, one round trip at a time: a cut takes away every right to write (`epochs.md`). A gathered node now asks for them all back at once.

| Seed of `spanvm-verify linux` | Fault | Before | Gathered | And asking back |
|---|---|---|---|---|
| 6 | a loss on slow links | 7.2 s | 5.06 s | 2.97 s |
| 4246607523 | the same | 3.26 s | 3.65 s | 2.30 s |
| 101000, 103000, 104000, 105000 | the same | 10.6, 10.8, 6.3, 9.0 s | | 3.06, 3.41, 3.14, 3.30 s |
| 108000 | slow links alone | 17.8 s | 0.80 s | 0.54 s |

One run each, on several machines. Of a pause, 1.6 s is detection.

**A starved host is a slow link too.** The first rule looked at the quickest round trip, so that load would not set it off. But ten nodes on two cores
thrash in just the same way, with a few quick round trips among the slow ones: `each-node --seed 6` paused for 6.05 s. With the rule above it is 3.59 s.
The table was measured with the first rule.

**What it costs.** A gathered guest has one node's cores and one node's cache. That is far more than it was getting, but a guest that stops sharing
stays gathered for up to 30 s. On an overloaded host, a test of sharing between nodes may run with its vCPUs on one. `SPANVM_NO_GATHER=1`
prevents that, and the toy guest's end-to-end tests set it; `spanvm-verify` checks both (`reach.md`). An unprotected guest has no cuts, and is never gathered.

**Workers' patience** changed at the same time. Behind the checker's proxies, a boot took either 5 s or 30 to 55 s. A round trip just longer than the
200 µs for which a worker polled probably put every node to sleep between messages, which made round trips longer still. Patience now doubles after a short sleep
and halves after a long one, between 50 µs and 1.6 ms. The same scenarios went from 96 to 104 s to 38 to 47 s, though not on the same machine.

**On separate machines.** Four nodes on four machines about 3 ms apart ran minia with 4 vCPUs, and gathered by themselves. The machine with the devices
was then destroyed. The longest gap in a line printed five times a second was 3.9 s, in one run, and no line was lost or repeated.
