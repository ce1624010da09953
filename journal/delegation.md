# Delegation

## The design

A vCPU that misses a page can *visit* it. Its integer registers, 256 bytes of code around `pc` and the one translation go to the
page's home. The home, which holds the page like any node, interprets up to 96 instructions that need nothing else, and sends the
registers back. So loads, stores, AMOs, LR/SC loops and short critical sections are one mechanism, and TSO needs no new argument.

A visitor that goes round a loop, touching one word and changing no register, waits at the home until that word changes. It also
leaves after 4 ms, at a cut, and when an interrupt or a fence comes for it.

The hard part was epochs. A visitor that has taken a ticket and is waiting has changed the home's memory, and its checkpoint
elsewhere does not know. So a cut first sends every visitor back, and a return that crosses its node's cut is applied to the
checkpoint too. With that last step planted out (`unsaved-visit`), the simulated guest's own counts came out wrong.

## When to visit: the first answer lost

The first policy visited any page that had been recalled twice. The home kept the directory entry that the visitors would have
left, and said whether a copy would have survived since the last visit; if so, the page's score fell. A vCPU that came three times
in quick succession fetched the page.

4 nodes of 2 cores on an 8-core machine, 8 threads, protected, never gathered, reads of 40 kb, one run each:

| | seconds without | with | misses without | with (of which visits) | MB on the pages lane without | with |
|---|---|---|---|---|---|---|
| `kmers` | 6.9 | 7.7 | 0.69 M | 0.94 M (0.47 M) | 4,349 | 2,236 |
| `idba_ud` | 79.5 | 80.8 | 7.7 M | 9.1 M (5.5 M) | 24,530 | 15,131 |
| `abyss-bloom-dbg` | 7.4 | **38.7** | 0.15 M | 1.73 M (1.13 M) | 617 | 3,801 |
| `minia` | 19.5 | **26.8** | 1.11 M | 1.91 M (0.78 M) | 4,383 | 4,901 |

That pair for abyss overstates the loss, as we found later. Two more runs each took 16.4 and 18.9 s without, and 30.4 and 14.0 s with:
medians of 16.4 and 30.4 s, and ranges that overlap. The other rows were not repeated. No program gained.

On 400 kb, `kmers` took 55.2 s without and 53.7 s with, for a quarter of the bytes.

We had guessed that a visit, at two hops and no page, would be half the cost of a fetch at four hops and two pages. On loopback
it saved bytes and no time. Our reading of abyss, which we did not confirm, is that the score asked the wrong question. Visits
from two nodes interleave, so a copy would never seem to survive. But a node that fetches a page keeps it for as long as its rival
needs to get it back, and uses it many times meanwhile. Fetching batches by itself.

That policy is in the history, and was deleted. It might pay on a link where bytes are dear.

## What was kept

Only pages that vCPUs *wait on* are visited: a score rises when a spinning vCPU loses its page or a visitor has waited, and falls
with every other visit. Nothing is visited while the vCPUs are gathered. [hot-page.md](hot-page.md) has the gain.

With that policy, at e083482, on the same machine: `kmers` 5.1 s (7,019 visits), `minia` 18.6 s (44,508), and abyss 13.3, 17.9 and
13.7 s (under 4,000). That is no worse than without, and no evidence of better, since the engine had changed in other ways. `idba_ud`
was not run again.

## How it is checked

- `spanvm-sim --work contended` has spinning ticket locks and bursts of counting, and counts visits, waits, returns across a
  cut, and turns. Its first version failed seed 35 by not finishing. A trace showed steady progress: the burst's loop touched four
  pages on a node that could cache fewer, at 4 ms a message. The loop now keeps its count in registers.
- On 4 nodes, never gathered, the toy's `litmus rounds=2` made 6,367 visits, `race rounds=20` 1,525 and `counter spin=1` 37,341,
  with 5 turns. Under the first policy `litmus` made 42,322. `spanvm-verify` runs these programs, but does not itself count visits,
  and its `counter` is too short to be expected to reach turns.
- The `linux` scenario with seed 465245181 broke the pause promise twice with gathering switched off: 7.9 s after a silent node on
  an overloaded host, where a miss took 4.6 ms, and 7.6 s under slow links on a quiet one. No answer was wrong. With default settings
  it passed. Gathering is the cure for both conditions, but we did not check that the engine before visits fails in the same way.
