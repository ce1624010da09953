# Checking from outside

> **Later.** The failure on slow links, with which this ends, was mended by [gathering](gathering.md). The check was repeated a
> [second](second-check.md) and a [third](third-check.md) time.

`spanvm-verify` was written from the requirements and the documents, in a separate review, made without sight of the code. `docs/promises.md` says
what it checks. This is why it works as it does, and what it found.

## Which output is new?

Both "at most 5 s" and "a frozen guest releases nothing new" need to tell new work from work that was committed before the fault
and is only now arriving. A grace period would be a guess, and guest time is one of the things under test. So the checker sends a
byte of input right after each fault, and every line says how many bytes the guest has read. A line that has heard the byte is new,
with no clock involved. The price: the pause includes that byte's trip into the program, so it overstates. In one Linux run on ten
nodes it read 5.83 s, where the last vCPU's first line after the new view came at 5.16 s.

## How does contradicted output show?

The client removes repeats by offset. So output that left too early does not show as a repeat, but as two histories spliced
together, which for a deterministic guest look like one. Each line therefore carries the guest's time and a running digest of all
that the guest remembers having printed. One key, `witness=1`, gives that to every toy program.

## Smaller choices

- **TSO** is judged by inferring order until a cycle appears, not by search. It cannot accuse a legal history (2,000 random runs
  of a store-buffer machine agree), and may miss an exotic illegal one. It caught `two-writers` in one of two runs with the same seed;
  the audit caught it in both.
- **A cut holds bytes back** and closes nothing, so healing delivers stale messages to a later view, as TCP would.
- **A killed node loses the end of its audit log,** so a right counts only up to its holder's last line.
- **Starvation excuses nothing.** The checker notes when it was itself kept from running, and fails all the same.

## Planted bugs

All 15 were caught, from seed 1 and again from seed 6. From seed 6, twelve took one run, `early-output` two, and `skipped-undo` and
`dropped-delta` three. A hang does not count for those two, though `dropped-delta` hung the guest in three of four runs from seed 1.
Each bug has four seeds, so `--planted` can fail by bad luck. Three exposed weaknesses of the checker:

| Bug | Why it slipped by at first | Change |
|---|---|---|
| `no-freeze` | Under `race` both sides of a cut soon wait for each other's pages, frozen or not. Only `Output` fired. | `cut-links`, whose vCPUs seldom need each other. `Freeze` fires. |
| `rewound-clock` | The guest printed when `now >= next`, so it kept quiet until its clock had caught up. | It prints when `now - last`, unsigned, is large. Caught in 3 of 3 runs, from 1 of 2. |
| `skipped-invalidation` | Under `race` a barrier's stale copy hung the guest before any wrong value was printed. | It is hunted with `memory`. |

## What it found in spanvm

| Finding | Seen with | State |
|---|---|---|
| Console input never reached a guest whose vCPUs poll the UART in turn. | `crashes --seed 1` | Fixed. My guesses, a rollback and then the client, were both wrong: it needed no fault at all. |
| A node aborted when its audit log could not be written. | `full-disk --seed 3` | Fixed. |
| On 3 ms links Linux all but stopped: 9 lines in 40 s. | `linux --seed 4246607523` | Much better since timer interrupts are spaced. |
| The toy's `net` hung: a guest had no gateway without `--forward`. | `net` | Fixed. |
| Linux pauses over 5 s after a loss on slow links. | `linux --seed 6`: 7.2 s | Fixed by `gathering.md`, with the check unchanged: 2.97 s. |
| Linux on ten nodes pauses over 5 s when the host is short of cores. | `each-node --seed 6` on two cores: 5.5 s; 5.8 s on a busy host | The new view came after 1.6 s, and the rest was the guest being slow. Fixed in the same way: 3.59 s on two cores. |

With the toy guest, the worst pause in a pass of its scenarios on two cores was 2.2 s.

## Is the slow-link failure the probe's own?

The Linux witness prints under one mutex, and on 3 ms links a `write` takes about 0.4 s, so its threads queue even with no loss.
To see whether the check only measures that queue, I tried a witness whose workers never print: each notes in a page of its own
what it had heard before its last step, and one thread reports for all.

| Pause | Slow links alone | With a loss |
|---|---|---|
| The witness as it is | 6 to 10 s between one CPU's lines | 7.2 s |
| With no queue | 4.6 s | 7.7, 9.6 and, on two cores, 16.2 s |

These are single runs on a busy host, and not all of one build. But with no queue, one run still released nothing for 4.6 s after
the new view, and in another a CPU finished no new step for seven more seconds. The queue adds to the pause and does not cause the
failure, and threads that share a lock around their output are an ordinary program. The check stays as it was, and the failure stands.

## Two failures that were the checker's

- **Output stopped for 3 to 5 s after connections were reset,** on a host that stole a quarter to a half of our cores. With every commit logged, the stalls came at the same moments in clusters that shared nothing but the
  checker, one of which had met no fault. Its proxies started two threads for each connection, and each start or end changes the process's mappings. Stalled lanes were dialed anew, which made it worse. With threads
  that are used again, the same seed and eight runs at once, a reset cost 0.18 s at worst, with 47% stolen. We had first suspected the transport, and then the client.
- **`hot-litmus` paused 8 to 11 s after a loss on slow links.** The loss had parted one pair, gathering was forbidden, and the other pairs waited for it at a barrier while it did 25 steps. They had no work to show. Our first cure
  was to keep slow links out of the scenario. A separate review found that weaker, so it was undone: a team that is done now plays on until all are, under the same faults and limits.

Linux with `SPANVM_NO_GATHER=1` on slow links does break the limit, with no loss at all. `--spread` still shows that.
