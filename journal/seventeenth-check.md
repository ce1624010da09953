# The check of drafts, wide TLBs and the new homes

A separate review ran `tests/promises/check` and a load of its own at 0b525366, with seed 461008. Each scenario had four cores, seven ran side by side, and all had about five minutes together.
Its load maps new memory, fills it with zeros, patterns and unique words, hands it between threads and processes, and checks every word. It checked 47 GiB, and caught a planted flip of one bit. It is not in the tree.

**No answer was wrong, and no write was lost.** The promises of five seconds broke, as they do at 560f235c.

| Worst wait, in seconds | P8 | P20 | What the counters show |
|---|---|---|---|
| The new load, gathered | **9.5** | **11.1** | 1.60 M drafts, 578,000 of them repeated |
| spread | 3.8 | **5.0** | 1.36 M drafts |
| gathered, with wide TLBs | 3.0 | 4.5 | 1.47 M |
| spread, with wide TLBs | **9.4** | **8.0** | 1.54 M |
| tight, with a suspension | 2.0 | 2.2 | 140,000 |
| with `eager-chunks` | **7.1** | **6.2** | 52,000 drafts and 54,000 chunks |
| with `chunks` | **5.8** | **9.7** | 1.06 M drafts, and no chunk |
| `default` | **7.7** | **11.9** | 4,700 drafts |
| `default` at 560f235c, unfinished | **9.2** | **14.5** | |
| Steered chunks | **5.5** | **5.5** | 7,000 chunks |
| The same at 560f235c | 4.9 | **7.7** | |
| `chunks` | 4.9 | **5.0** | 28,000 chunks |

The worst gathered waits were output that was held while parity was rebuilt. `pairs-chunks`, `litmus` and the stock load with wide TLBs held throughout. `--workdir` held through kills of nodes and seven
deaths of the client, five of them while changes came back.

Three first runs of the new load were too large for three nodes, so a kill during a drain suspended them. They were repeated with larger nodes, and the table has those. One of the three had already waited 9.3 s.

**Not checked:** the new load at 560f235c, so its waits may be new; spilling; bad disks; and conflicts in `--workdir`. Wide TLBs were forced, but no counter shows that they ran.

## By reading

Another review read the translation, the leases and the changed tests. It found that a confined node emptied its full log without keeping the older lines, and that a scrub could keep the log's one excuse
for good. Both are mended, and **neither fix has a test.** The model of leases has more invariants than before, but three vCPUs where it had five.

## Open

- With `SPANVM_LINES=chunks`, `kernel-waits-behind-programs` passes on its median, but some command took 5 to 11 s in each of four runs.
- In the simulator, with `--faults late --work threads --cores unequal --frames few --lines eager-chunks`, about one seed in a hundred crawls past its limit, on a node of eight frames. No answer is wrong. 560f235c was not tried.
- One early build with links lost two nodes in abyss's checking. An unbounded walk of links is the suspect, and is now bounded. The logs were not kept.
