# Light traffic rides on the urgent lane

**Problem.** With 256 nodes and the leader killed, the pause was 5.5 s. The stand-in was 96 nodes on 6 cores of a loaded machine, where it was 7.7 s, although the
new view was running after 1.7 s. In the seconds after that, the transport's thread had up to 60% of all CPU time. Every vCPU was reading pages of homes that its node had never
spoken to, and each such lane was dialed, with a TLS handshake, to carry a page or two.

**Options.**

1. *Dial every lane at leisure, beforehand.* It doubles the sockets, and what a large cluster does before it can start. Not built.
2. *Resume TLS sessions.* It saves the signatures, but no function of the handshake had 1% of the profile: the cost is sockets, wake-ups and cold caches. Not built.
3. *Count messages in place of markers,* which were as many as the pages in those epochs. It changes what staging rests on. Not built.
4. *Use the connection that is there.* Every pair has an urgent lane.

**Chosen: 4, with 32 peers or more.** One order for three lanes is stronger than an order for each, so only the move to a lane's own connection needs care: it is held until
the last rider is acknowledged. The price is that an interrupt may wait behind up to 256 KiB, and that a worker keeps no vigil for pages that came as riders.

| 96 nodes on 6 cores, one run each | Pause, s |
|---|---|
| Before | 7.67 |
| Riding | 4.45, 4.41 |
| The keeper takes five ticks at once, and acknowledges after 300 ms | 4.12 |
| Each shard enters a view with only its node's stripes, and staging is finished before the core is yielded | 2.98 |

The rest of the machine was busy to different degrees, so only the first step is beyond doubt. With all of them, 256 nodes on a quiet machine of 32 cores paused for 4.03 and 4.22 s with the leader as victim,
and printed their first line after 1.3 s in place of 6.9.

**Wrong guesses.** The roll call, which is all to all, took about 0.3 s at 256 nodes, entering the view included. And the keeper's changes cut its share of an idle cluster from 13% of the
cores to 4%, but the idle cluster as a whole still took half of the six: a message that wakes a cold process cost 100 to 200 µs there.

**Unexplained.** Once in ten minutes at 96 nodes, with a load average of 140, one node stood still for 1.5 s and froze the guest for a tenth of a second. It was not evicted. It was
writing a debugging log to a busy disk, but it may also have been starved.
