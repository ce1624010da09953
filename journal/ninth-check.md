# The ninth check: mended spill files, given-up copies, turns and ticks

A separate review repeated [the outside check](../tests/promises/README.md), and extended it to the mends since [the eighth](eighth-check.md). It read the code only to trace P23 and to aim `prove`.
No run lost or repeated a confirmed write, or a byte of input or output. Each scenario had four cores of a machine whose load was 20 to 170 on 32.
Those of the second row that are about commands, files and power cuts shared them with one or two others, as did `blemishes` and the three of `own-copy`.

| Commit | Check | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|---|
| f783b85 | The first, unchanged | 320027 | all 22 | 90 | P4, P8, P12, P20, P23 |
| f783b85 | This one | 840220 | all but `spilled-start`, which came of it | 232 | P4, P8, P12, P20, P94, P124, P140 |
| d930913 | This one | 497852 | `blemishes`, the three of `own-copy`, and six more | 14 | P4, P23, P153 |

The first check also reported P55, because it waits for a node with a full disk to leave, and so it did not reach P53, P54 or P56. This one did, and they held.
The third row also reported P114, from a copy of the check that lacked `deploy/`. From the tree that case held.

## What broke

| | What happened | Among the known issues? |
|---|---|---|
| P23 | Twice, a node with a stopped worker was not dropped in 60 s. The guest went on. Each ended its scenario early. | [New](bugs/sleeping-worker-hangs-unseen.md), and traced. |
| P8, P20 | In `spilled`, with one fault, vCPUs waited 5.1 s, and streams 6.2 and 7.7 s. | [New](bugs/slow-answer-spans-a-loss.md). |
| P153 | Writes waited 5.0 to 5.9 s for held output and then for a full disk, although two good copies were left. | [New](bugs/disk-fills-behind-held-output.md). |
| P4 | Output left before protection in 19 of 59 spells in the first check, and after 36 of 87 losses in this one. | [Yes](bugs/stdout-on-two-nodes.md). The row now names slow links and spilling too. |
| P12 | An `exec` waited 81 and 69 s, and a busy thread over 25 s. | [Yes](bugs/stall-spread-on-slow-links.md). The row gave about 5 s for vCPUs, and now gives this. |
| P8, P20 | 5.0 to 5.6 s over two losses. | [Yes](bugs/stall-behind-held-output.md). |
| P20 | A synced file waited 5.4 s when a loss and a full disk left one good replica. | [Yes](bugs/disk-fills-after-a-failover.md). |
| P94, P140 | A hung disk under spilled pages froze the guest until it answered. | [Yes](bugs/hung-disk-with-spilled-pages.md). |
| P124 | A writer that polls for longer than the grace is killed, and the run exits 0. | [Yes](bugs/looping-opener-killed.md). |

P13, P14, P21, P75, P138 and P139, which broke last time, held.

## What was added

The list has 155 promises. P151 to P155 are new, and no words of the others were dropped or softened.

| Mend | What reaches it |
|---|---|
| The spill file's parity, and the hash | `blemishes`. Of its six cases for them, five fail at dfd2679, two of those with wrong bytes in the guest. |
| Devices with no copy beside them | `own-copy`, `own-copy-fills` and `own-copy-fails`. A quick host can end the repair before the copy is given up. At first that ended the scenario, which happened once. A second run of it, on that seed, broke P153 again. For a while such a run was only counted, and a separate review saw one pass P154 as held. It can now break P153 and P154, but is no evidence for them, and the check cannot exit with 0. Of that review's three runs, two reached the case. |
| Turns | `turns` has a drain, a freeze, resets and a suspension, and fails if no turn was taken. |
| The hold | `slow-spells`, `shown` and `spilled-start`. |
| Ticks | `thin-ticks`, and a case of `blemishes`. They judge safety and waits of 5 s, and would not notice ticks that are only late. |
| The log's stamp | `old-blocks` reached it already. |
| A hung worker | `workers` holds six in turn. |

Only `blemishes` was seen to fail on an older build.

`prove` ran whole, once, at f783b85, and caught all of its 36 faults as it expects to. `early-output` had shown as P30 because a line that is printed again has another length, and so garbles the stream.
It now runs in `shown`, whose lines are all as long, and which stops only bystanders. The judge's rules are unchanged.

## After the last fix

A separate review ran both checks once more, on new seeds, with four cores for each scenario. No run was repeated. None lost or repeated a confirmed write, or a byte of input or output.
Only [one mend](bugs/sigterm-behind-a-far-tunnel.md) came later, which changes when a node leaves on SIGTERM.

| Commit | Check | Seed | Scenarios | Faults | Broken |
|---|---|---|---|---|---|
| 675b24b | The first, unchanged | 881200 | all 22 | 97 | P4, P8, P12, P13, P20 |
| 675b24b | This one | 562200 | all 64 | 224 | P4, P8, P12, P13, P20, P94, P124, P135, P140, P153 |

The first check again reported P55, and did not reach P53, P54 or P56. All four held in this one, and P23 held in both.
`own-copy` and `own-copy-fills` missed their case, since the devices had moved already. So only `own-copy-fails` speaks for P154.

| | What happened | Among the known issues? |
|---|---|---|
| P124 | A writer that polls for longer than the grace was killed, and the run exited 0 without its result. | [Yes](bugs/looping-opener-killed.md). |
| P4 | Output left before protection in 27 of 66 spells in the first check, and in 69 of 143 in this one. | [Yes](bugs/stdout-on-two-nodes.md). |
| P135 | In `slow-spread`, the guest's kernel reported an RCU stall, once. | No row named it. [That for such links](bugs/stall-spread-on-slow-links.md) now does. It was not traced, and has no test of its own. |
| P12 | An `exec` waited 90, 83 and 52 s, a synced write 25 s, and a vCPU 15 s. | [Yes](bugs/stall-spread-on-slow-links.md). |
| P153 | A synced file waited 7.3 and 5.5 s. Each wait began about 2 s before the loss. | [Yes](bugs/disk-fills-behind-held-output.md). The row gave 6 s, and now gives over 7. |
| P20 | In `spilled-start`, an `exec` waited 8.3 s. | [Yes](bugs/slow-answer-spans-a-loss.md). The row gave up to 8 s, and now gives 9. |
| P8, P20 | In `spread`, vCPUs waited 5.1 to 7.7 s, and synced files 5.1 to 8.5 s. Two of those waits came with lost packets. | [Yes](bugs/stall-behind-held-output.md). |
| P13 | On a loaded host, an `exec` waited 15 s, and synced files 6.6 to 13 s. | [Yes](bugs/stall-on-loaded-host.md). |
| P20, P94, P140 | A hung disk under spilled pages froze the guest until it answered, once for 19 s. | [Yes](bugs/hung-disk-with-spilled-pages.md). |

One more case was aimed at shared logs. A job on five nodes wrote 3,000,000 numbered lines to a file opened with `>`, and another program wrote a numbered record through the same open file every millisecond.
In each of three runs, two nodes were killed, and the client was killed and attached again 12 times, six of them just as it had taken a place in the file.
Each run exited 0, both streams were whole and in order, and no zeros were left. These runs shared their cores with the first three minutes of the first check, and may have lengthened its waits.

## What was left undone

- **No fix was built** for [two copies of a state folder](bugs/copy-beside-a-suspended-guest.md), [the slow answer](bugs/slow-answer-spans-a-loss.md), [the full disk behind held output](bugs/disk-fills-behind-held-output.md),
  [the queue of frames](bugs/repeated-frames-overflow.md), [the snapshot's hung disk](bugs/snapshot-waits-for-a-hung-disk.md), [lockups on slow links](bugs/lockups-at-boot-on-slow-links.md) or [the count of a suspended guest](bugs/suspended-status-has-no-failovers.md).
- **A fix was built and not kept,** since there was no time to prove it safe, for [the sleeping worker](bugs/sleeping-worker-hangs-unseen.md) and [the late thaw](bugs/last-words-renew-the-grace.md).
- **No test of their own** shows the RCU stall above, the nodes that are dropped at sixty times a host's cores, or the pause on a link of 15 MB/s. The known issues name all three.
- **Only read, and not attacked,** were the mends that the last reviews made themselves: [the hole in a log](bugs/killed-client-leaves-a-hole.md), and how [a node's process is known](bugs/sigterm-behind-a-far-tunnel.md).
