# Hundreds of nodes again

**The problem.** 128 nodes on one machine froze after one loss, and 256 did too, or never started. `plan` was quadratic, and `status` had figures for 16 nodes.

| Cause | Change | What notices |
|---|---|---|
| At each view, each node added up the whole view once for each node on its file system: 39% of all CPU, on the worker that sends heartbeats. | One pass. | The bytes that a claim allocates, at 64 and 256 nodes. |
| Each node built the whole membership status 40 times a second, to learn that it had no snapshot: 8%. | It asks only that. | |
| A call that TCP had answered was replaced every second, so busy peers shook hands with callers that had gone. | Among many peers the wait doubles, up to 8 s. | The calls that a mute peer gets. |
| Each stripe sorted all members and scanned them twice. | They are kept in order, and a holder is chosen among the 32 least loaded. Layouts of up to 32 members are as before. | The bytes that a forecast allocates. |
| `status` ended when the first circle had answered. | It then asks each other member once, 16 at a time. | |

The first three were measured only together. With them, `spanvm-bench scale --part pause --nodes 256` ended twice of twice **on 16 cores** of an AMD EPYC, with no false eviction. It started in 11.1 and 7.8 s, and paused for 9.5 and 8.5.
With all five, on a quiet machine of 32 cores, one run started in 2.7 s and paused for 4.59. The litmus and interrupt checks were not repeated at that size, and no larger cluster was tried.

`plan` for 1,536 GiB takes 0.36, 1.1, 3.4, 6.5 and 36 s for 64, 256, 512, 1,024 and 4,096 nodes. Before, 384 nodes took 11 s.

**Not built:** a bound on the calls in flight. A new leader must call every member at once, and a bound would add to the pause.

## On 16 cores it can still freeze for good

A later run of the same benchmark, at protocol version 93, had 16 cores of a machine whose other 16 were busy. It started in about 5 s. After the kill, the 255 others entered the new view about 2 s after they froze, and it ran half a second later.
**But no output came again,** and the run was stopped after four minutes. That is one run.

- As the view began, 207 times within two seconds a node's watchdog found a worker hung. One of the oldest members then stayed silent to some, which froze the guest.
- Lanes counted as stuck and were dialed again, about 800 a second from half a minute later on. The nodes logged 350,000 connections that were closed before their handshake was done, and 11,000 hung workers.

So it looks as if the handshakes take the cores that the old connections need, and the storm feeds itself. That was read from the logs, and not profiled. A new connection cannot help where the peer's host has acknowledged
every byte of the old one, so not dialing then is the first thing to try.
