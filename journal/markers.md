# Markers by census, and lanes on demand

**Problem.** On a quiet 32-core machine, 256 nodes took 543 ms to commit an epoch, and sent 10.3 messages for each fault, 2.58 times as
many as 8 nodes. Every node marked three lanes to every peer: 196,000 messages an epoch. And the 98,000 TLS connections were all opened at
the start, which took 10 s, overflowed the queue of callers, and froze the guest before its first instruction.

**Options.**

1. *Pass markers along a tree.* A marker means something only on the lane that it ends, so this cannot work by itself.
2. *Have each marker acknowledged, and then hold a barrier.* Every message is small, but it adds a round trip and doubles the markers.
3. *Count.* A node marks only the peers that it has sent something to, and names them to one node, the lane's teller. The teller tells
   each node how many markers are due.

**Chosen: 3, above 20 members.** Only this one was built. It adds two hops to each of an epoch's two rounds, so small clusters keep markers
from all to all; 20 is a guess, and was not tuned. Each lane has its own teller, and none is the leader.

| 256 nodes on 32 cores | Before | After |
|---|---|---|
| Messages for each fault, heartbeats and markers included | 10.3 | 4.2 |
| Over the same at 8 nodes | 2.58 | 1.27 |
| Cut to commit, mean | 543 ms | 175 ms |
| From the command to the guest's first line | 10.9 s | 6.9 s |

The second column also has the changes in [sharing-a-host.md](sharing-a-host.md), and the vCPUs were kept from gathering. They were not
measured apart. Later, fetching ahead made most faults vanish from the count, more so in a large cluster, and the growth read 3.5. The benchmark now
counts a page fetched ahead as a fault, and reports both.

**A bug that the simulator found.** The first version kept the peers that are owed a marker by the epoch in each message's stamp. It passed
2,000 seeds. Then writers began to keep their copies across a cut, with a message that is stamped with the new epoch and carries the old
one's bytes. A home that got nothing else was sent no marker, and staged without the page: 3 of 200 seeds gave a stale page or a refused
message. Now a peer is owed a marker for whatever was queued before it, which is what a marker from all to all means too.

**Lanes.** With 32 peers or more, a lane is dialed when it first has something to send, and the transport's thread looks only at lanes that
have had traffic. The first message then waits for a tick of 20 ms. That is most of the 6.9 s above, by arithmetic: the toy guest touches
each node in turn as it boots.

**What is still a mesh.** One cut link must freeze the guest, so every pair still has an urgent lane with a slow heartbeat, and answers a
roll call. Watching only the links that are in use would have ended that, and would have weakened a promise. Founders spread their first
heartbeats over one period, so that 256 nodes open their 33,000 connections without a freeze. **It is what stops 1,000 nodes:** half a
million handshakes fall due in 20 s, callers time out and call again, and the guest had printed nothing after 70 s.

**Later: what the extra messages are.** `test=memory` on 6 loaded cores, counted by kind, for each page that was asked for:

| | 8 nodes | 96 nodes |
|---|---|---|
| Requests and grants | 2 | 2 |
| Recalls and releases | 2.41 | 1.29 |
| Write-backs, deltas and checkpoints | 0.06 | 0.50 |
| Heartbeats and the log | 0.005 | 0.32 |
| Markers and tellers | 0.003 | 0.14 |
| All | 4.48 | 4.25 |

So a page costs no more messages in the large cluster. What grows, in the count by waits, is the number of pages for each wait: a vCPU that has to queue for a core finds that all that was fetched ahead has come, and one with a
core of its own catches up and waits again. At 256 nodes that was 3.5 against 1.19. With every message that is not a page's own gone, it would still be about 2.7 by arithmetic, so **that count is missed, and nothing was done about it.**
Only fewer waits at 8 nodes, or more at 256, would meet it. Since [riding](riding.md), the mesh has one connection for most pairs.
