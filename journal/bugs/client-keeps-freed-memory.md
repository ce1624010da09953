# The client's memory grew with each failover

**Found by** [a long run](../sixteenth-check.md#a-long-run), in which it went from 31 to 43 MB.

**Cause.** Nothing leaked. A reply to a read of a share has 1 MiB, and once glibc has freed such a block it keeps blocks of that size in the thread's arena. Each failover brings new threads, which take the arenas in turn.

**Fix.** The client sets the two thresholds that a node sets (`return_large_blocks`).

The job read a shared file and wrote both streams on five nodes, and the node with the devices was killed every six seconds. These are single runs, of the client's `RssAnon`. The last row set the thresholds in the environment.

| | At the start | After 5 losses | After 11 |
|---|---|---|---|
| Before | 35 MB | 47 | 51 |
| `malloc_trim` after each session | 32 | 35 | 42 |
| The thresholds | 12 | 10 | 10 |

A job with no share stayed at 7 MB through 16 losses. `malloc_trim` was the first guess, and does not shrink the top of a thread's arena.

**Left.** The client remembers one line for each fault, and one entry for each version of a shared file that the guest has seen. No test covers this, since the growth depends on the allocator and on timing.
