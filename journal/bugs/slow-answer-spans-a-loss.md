# In a guest that spills, one loss can make an answer take 8 s

**This bug is open.** Nothing is lost.

**How it showed.** In [the ninth check](../ninth-check.md)'s `spilled`, on both seeds, with gathering on and a single fault. That guest has 8 vCPUs and a busy table of 280 MiB, on eight nodes of 60 MiB that share four cores.
Just after a join, every vCPU took 5.1 s to show that it had heard a line of input, and a synced file 6.2 s. Just after the start, an `exec` took 7.7 s.

**Cause.** It is what is left of [the kernel that waited behind programs](kernel-waits-behind-programs.md). With cold caches, as after a start or a join, such an answer takes 1.3 to 2.9 s with no fault.
A loss of the node with the vCPUs then adds 1.6 s to notice it, and about as long for held output, and leaves the caches cold again. Output came within 4.1 s each time, but an `exec` is many exchanges,
and was answered up to 6.5 s after the loss. The waits were timed, and not traced inside the guest.

`--seed 90128 default` had a stream wait 7.4 s after a kill during a drain, in a guest that spills after a loss. That was not traced.

**Fix.** None was tried. To hold output for less long would shorten the wait, and let [more leave unprotected](stdout-on-two-nodes.md).

**Test.** `tests/defects/stalls/slow-answer-spans-a-loss`, an expected failure. Its scenario had waits of 6.4 to 7.9 s in 5 runs of 5, of about 15 s each. A loss 1 to 2 s after a join showed it in only 1 run of 8.
