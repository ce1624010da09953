# Telling a crash from a cut

> The grace is now 3.4 s: see [slow-thaw](bugs/slow-thaw.md).

## The problem

One silent member must be replaced well within 5 s. Any other silence must freeze every side and evict nobody. The two
look alike from any one node, and they must be told apart on a machine where hundreds of node processes share a few
cores. Safety is not at stake, since the log decides what stands. But a wrong eviction costs a rollback and a spell
without protection.

Every figure here comes from the seeded clusters in `crates/protocol/membership/tests/cluster`: simulated time, links of 1 to
3 ms each way, ticks of 20 ms, clocks up to 5% fast or slow. None includes CPU time or real sockets. The rules were
reasoned out first. Each rule was then taken out again, to see whether it earns its place.

## How long to wait

Heartbeats go out every 200 ms, so one that is a second late leaves a gap of 1.2 s.

| Silence | From the fault until all run in the new view (114 faults, 3 to 16 nodes, each rank as victim) | Heartbeats a second late |
|---|---|---|
| 1.2 s | median 1.24 s, worst 1.56 s | nodes freeze |
| **1.6 s** | median 1.66 s, worst 1.98 s | nothing happens |

Nearly all of the pause is this wait. The goal of a 1 s pause cannot be met together with heartbeats that may be a second
late. A killed process could be noticed sooner, by its closed connections; a silent one cannot.

An election starts after 1.4 s, since a needless one harms nothing. So a dead leader has a successor by the time that it
is suspected.

## How many heartbeats

A single cut link must freeze everyone, so every link needs some. At the full rate that is 311 messages per node and
second at 64 nodes, and it grows with the cluster. Instead, only the links of the six oldest members, the relays, keep the
full rate, and every other node spreads 50 a second over its other links. Relays pass on what they are told.

| Nodes | Messages per node and second, Raft's included | Failover of the leader |
|---|---|---|
| 64, all links at the full rate | 311 | 1.60 s |
| 64 | 102 | 1.62 s |
| 256 | 105 | 1.68 s |

The price: at 256 nodes a cut between two ordinary nodes takes up to 11.4 s to notice (arithmetic). No epoch can commit
meanwhile, since staging needs every link.

## The rules, and what fails without each

| Rule | Without it |
|---|---|
| **A roll call before an eviction.** Lanes hold messages through a cut, so a heartbeat can be a minute old, and slow links say little. Everyone answers a numbered call, to everyone, once. | Three tests fail: cuts that should freeze, healing in stages, and a crash beside a cut link. |
| **Silence counts only while the listener is awake,** at most 250 ms per call. | A node that wakes from a pause names the others as silent. The roll call still kept it from evicting anyone. |
| **Four seconds of grace** for a member whose silence overlapped wider trouble. | When two nodes come back 3 s apart, the second is evicted. |

The grace is tied to the overlap, and is not a quiet period after any trouble. Otherwise a crash soon after a harmless
hiccup would pause the guest for more than 5 s.

## Keepalives

Even a killed node took 1.55 s to notice, since heartbeats share the workers.

| Option | |
|---|---|
| Move the heartbeats to a thread, and shorten the silence. | They prove that work progresses, and need membership's lock. One late link would also freeze the guest. |
| A fourth connection for each pair. | It costs sockets and handshakes, and the host already knows when bytes came. |
| A refused redial starts the roll call. | It finds only killed processes, and no proxy passes it on. |
| **A thread repeats the last acknowledgment on the urgent lane, and reads `TCP_INFO`.** | Built. It can only bring the roll call and the election forward. The silence, the watchdog and the probes keep their limits. |

The limit is six times the longest gap of the last ten minutes, and at least 0.4 s. A node's own late wakes count as gaps. Three rules came from reading the old ones:

- A keepalive does not count as hearing the peer. Otherwise the lanes to a node whose workers are 0.8 s late would count as stuck.
- No peer is overdue until this node's disk has passed its test, since the failover relies on those tests.
- Nobody is given up on early with one parity, in a repair, a move or a suspension, or beside a bad disk, where a false eviction costs most.

On real nodes the new view begins 0.48 s after a SIGSTOP of the leader, against 1.65 s. A small Linux guest on five nodes and three cores was silent for 0.53, 0.61, 0.69 and 1.01 s, the last two for the loss of the node with its devices.
Before this and the second parity it was 2.66 s. The rest is cold caches and untranslated code. A storm of 1.5 GB and 80 vCPUs paused for 1.2 s, once.

Seven nodes that had been calm were given 15 to 120 busy, forking and allocating processes at once, on their three
cores, for 8 s. In seven such runs no peer was ever overdue. An hour of load was run only in the seeded model. Tests that aim a second event at the 1.6 s run without keepalives.

## What it cannot do

- A node that hears everything and can send nothing looks like a crash to the rest, and is evicted.
- If a partition heals in stages more than 4 s apart, the last node is evicted: by then it is one silent member.
- A lost node's lanes stay open, so that it can be told that it is out. Only the last eight are kept. One that wakes after
  more losses than that may stay frozen until it is restarted.
