# Progress decides what is alive

> One-way loss now keeps the 5 s [among eleven nodes](bugs/eleven-nodes-fail-over-late.md), and [among more than 32](bugs/long-lived-nodes-fail-over-late.md).

## The problem

A node counted as alive for as long as its heartbeats came. Three faults left them flowing while the guest stood still, and `status` said
"running, protected".

- A switch port fell back from an MTU of 9,000 to 1,500. Heartbeats passed and pages did not, and the guest stalled for good. A separate
  review, made without sight of the code, found this.
- One worker thread hung. We held a running worker with `ptrace`, 20 times. In 19 the others soon blocked behind it, and the node fell silent
  and was replaced. In one they did not, and nothing had been committed 7 s later.
- Workers wrote the log themselves, and held membership's lock while they logged "freezing". A node whose log blocked was therefore healthy
  until another node was lost, and then became the second silent node. The same review found this.

The first is the loss of one node, so it must be survived within 5 s. A single link with the same fault must freeze the guest.

## The options

| | Why not |
|---|---|
| Evict whoever has not staged an epoch in time | With one stuck node nobody can stage, so this names everyone. A saturated link looks the same. |
| Report a stuck lane as silence, and no more | Only links that happened to carry a page are stuck, and the guest then stops and uses no others. A lost node looks like a few cut links, and the guest freezes. |
| The same, and have everyone test both ends of a stuck lane | The links then fall silent at different times. The bad node's complaint about the first gets out over the others, which counts as wider trouble and costs 4 s of grace. |
| Make every heartbeat large | At 256 nodes that is 105 messages of 9 KB for each node and second, or about 240 MB/s in all (arithmetic). |

These were weighed on paper, and not built.

## What was built

All three mechanisms turn a lack of progress into silence. The rules for telling [a crash from a cut](failure-detection.md) stay as they were.

1. **Probes.** About every 400 ms, a heartbeat on a link that keeps the full rate follows 9 KiB of padding in its lane. A lane keeps its order, so
   on a path that loses large packets no later heartbeat arrives. All of a node's links fall silent together, whatever the guest is doing.
   Beyond 100 nodes the period grows, so that no node sends more than 250 probes a second. The other links are probed only when one end is
   suspected, or is asking to join; so a node that was evicted for this fault cannot come back until it is mended. A link has one probe in flight
   at most, so a long freeze does not pile them up.
2. **Stuck lanes.** A lane is stuck when none of its backlog has been acknowledged for 0.8 s in which the peer was heard, or for 5 s in any case.
   With 32 peers or more only the second rule holds, since a lane may wait behind thousands of handshakes. The node then drops membership's
   messages to and from that peer. Any acknowledged byte is progress, so a slow lane is never stuck. Time in which the peer is not heard does not
   count towards the 0.8 s, so a short pause is tolerated exactly as before. This covers loss in one direction, a connection that cannot be
   replaced, and a reader that hangs.
3. **A watchdog.** A node with a worker that has been in one task for 1.25 to 1.5 s drops all of membership's messages, until that worker goes on.

In the last two, 1.6 s of silence must still follow before anything happens.

The log now has a thread and a bounded queue for each destination. A relative turned up beside it: every member records each view in its folder,
on the thread of the disks. A node that kept no replica and hung there never called a later view whole, so protection never returned. Such a
node no longer asks that thread.

## Measurements

All were made on a 32-core machine with a load average of 70 to 100, so they are noisy.

| Large packets lost, in `spanvm-verify large-packets` on five nodes | Before, in one run | Pause now: median and worst of ten |
|---|---|---|
| In both directions | No work within 40 s | 2.1 s, 2.4 s |
| Only those to the node | Not run | 3.2 s, 3.3 s |
| Only those from it | Not run | 2.9 s, 3.5 s |
| On one link | Not run | Frozen, and went on when healed |

With a held worker, 20 trials of 20 ended in a failover. To look for false alarms, the toy's `memory` ran spread for 20 s, once each, on 256 nodes, on 24 nodes
that shared two cores, and on ten nodes that shared 520 and then 100 Mbit/s. No lane was called stuck, no worker hung, and nothing froze. A node was then
stopped in each, and only that node was evicted.

## Wrong guesses

- A node that heard no relay first sent no heartbeats at all on its other links, to save the probes. A node that could still reach one ordinary
  member was then evicted, where it must freeze the guest; an existing test caught that. It now probes those links.
- In a roll call, any word from the suspect used to keep a member from confirming. Among 16 simulated nodes, a small heartbeat from a suspect that did
  not yet know of its trouble spoiled the call, and the failover was late. On links that are not probed as a rule, only a heartbeat behind a
  probe now counts.
- The first check of a narrow link sent its input at once, and took the guest's answer for a failure to freeze. But no large packet had yet been
  lost. The check now waits until one is.

## What `status` says

It said `frozen` in 4 of about 5,800 answers across 16 ordinary failovers. The client had saved the new view while the nodes' answers were on their way,
and they then looked out of date. An older answer from a member of the new view is now believed; after that there were none in about 6,000. A leader that
is cut off also says `frozen`, and was believed over the others, so that state now needs every answer to agree.

A guest whose nodes had all died looked like one that had ended. It is now reported as `lost`, and has an alert.

## What it cannot do

- A path that loses only packets larger than 9 KiB passes the probe. Its stuck lanes then freeze the guest, unless all of the node's links have one.
- Among more than ten nodes, loss in one direction only may take more than one roll call, and so more than 5 s.
- A link that is very slow or very lossy, but moves, is not a failure. `spanvm_checkpoint_age_seconds` shows it.
