# A spread Linux stands still on slow, narrow links

**This bug is open,** and much smaller. After a stall, one node keeps the kernel and [lends the harts](../lending.md#stalls). One run in five still had a wait of 5.2 s. The rest of this account is from before that.

**How it showed.** With gathering switched off, on links of 3 ms and 65 MB/s, Linux stands still for up to 93 s, with or without a loss.

**Cause** and **what was tried** are those of [the same bug without a cap on the links](spread-on-slow-links.md).

It still failed with timely ticks and hurried commits, in its one run. One of its stalls was 12.1 s.

With nodes that took turns by the clock, a trace of one run had vCPU 0 out of its program for 33 and 38 s at a stretch. The devices are on another node, so one interrupt is six device accesses and a dozen misses, or about 50 ms.
Every source was ready again when the node's turn came, and so the handlers took all of it. A turn now goes on until the vCPUs have had 30 ms out of their kernel, or for 150 ms.

With the present turns, one run had two stalls, and neither was a vCPU's. An unflushed stream stood still for 14.6 s, and an `exec` stream for 77 s. A run with an earlier form had the same two, of 13.5 and 77 s,
and a vCPU's of 6.8 s.

**The streams wait for the guest's threads, and for no timer.** A run in which `exec` stood still for 85 s was traced by the frame and by the slice. The wait begins when the guest is resumed on the slow links, before any loss, and the check names whichever fault came last.

- The connection was open after 0.8 s. The guest's kernel went on answering probes, and its sequence number shows that it had nothing to send until the runner's greeting, at 76 s. `cat` had started at 82 s, and answered at 103 s. Each record for it was acknowledged within half a second.
- The three forwarded requests were acknowledged after 1.2 s, and answered after 35 to 45 s.
- One vCPU rested for 77 s of those 104, typically for 0.4 s at a time. Its clock runs on meanwhile, so each turn begins with a tick, which gives the vCPU to another thread if the last one is due to yield. The busy threads of the load take their share of turns.
- So a new process was seen to run 25 times in 21 s, for 1.2 s in all, and about half of those times it only took a tick and lost its vCPU. An `exec` starts two processes, one after the other, from cold caches.

The vCPUs' own waits are short because their busy threads need only one turn for a step. No change to TCP or to the gateway can help, and none to the turns was tried for this.

They are not always short. In [the ninth check](../ninth-check.md), through losses, three busy threads took 47 s to hear a line of input, and 25 s of that came after the fourth had heard it.
In [its last run](../ninth-check.md#after-the-last-fix), the kernel of a guest with four vCPUs reported an RCU stall. That was not traced, and the test below was not seen to show it.

**Test.** `tests/defects/stalls/stall-spread-on-slow-links`.

**Cost.** That of [the turns](spread-on-slow-links.md).
