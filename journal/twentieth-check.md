# The check of a lender's copies, lapses and dwindling clusters

A separate review, which wrote none of the hypervisor's code, ran `tests/promises/check` against c05fdb57, with seven scenarios of its own on the same clients and judge. Those are not in the repository.
There were 23 runs with 111 faults, on the new seed 928915, with `--minutes 0`. Each scenario ran once, with four cores for all of its nodes and clients, beside four others and other work.

**No answer was wrong, and no write was lost.** P8, P11 and P20 were broken, as they were before, and **the waits after a second kill were longer than in the last check.** P174 was flagged once, for an exit status.
560f235c was not run again, so its figures are [an earlier check's](eighteenth-check.md), on other seeds.

## The five seconds

| Scenario | P8 and P20, s | [At f3fae31a](nineteenth-check.md) | At 560f235c | Counted |
|---|---|---|---|---|
| `default` | **8.8**, **12.0** | 3.4 to 3.5, 3.6 to **5.5** | 4.6 to **5.9**, **6.0** to **11.1** | 1,877 chunks |
| `far` | **7.9**, **8.1** | 3.1 to **6.5**, 3.2 to **6.6** | 4.9 to **7.0**, **9.5** to **11.3** | 4,028 |
| `far-races` | 4.1, 4.4 | 2.7, 4.2 | 2.8 to 3.7, 3.0 to 4.2 | 11,063 |
| `far-freezes` | 2.4, **5.1** | 3.0, 2.8 | 4.0 to **5.2**, 4.2 to 4.5 | 5,184 |
| `extents-tight` | 2.5, 2.9 | 2.2, 2.7 | 1.7 to 3.1, 2.2 to 3.4 | 137,000 drafts |
| `chunks` | 3.9, 2.5 | Not run | Not run | 20,330 chunks |
| `always-lent` | 2.0, 3.0 | Not run | Not run | 507 loans |

**Each of the first four rows has a figure that is worse than the worst of 560f235c.** One run of each cannot tell a slower build from an unlucky seed.

## What broke

| | Record | What happened |
|---|---|---|
| P8, P20 | `default`, 73.3 and 76.6 s | A vCPU waited 8.8 s and the synced files 12.0. Two kills came 1.9 s apart, with no output between them. Each took 1.6 s to notice, and output then waited 4.7 s for the repair on three nodes. |
| P8, P20 | `far`, 59.3 and 59.8 s | They waited 7.9 and 8.1 s, after two kills 2.7 s apart, and a repair of 3.5 s. |
| P20 | `far-freezes`, 22.2 s | vCPU 0 waited 5.1 s, after a kill during a drain. |
| P11 | `slow`, 36.3 and 45.7 s | The synced files waited 6.1 and 6.3 s. That is two losses of four, where f3fae31a had three, of 5.2 to 8.1 s. |
| P20 | `lapses`, 15.1 and 52.4 s | **With `--durable auto`, two disks hung in turn, and a synced file waited 7.7 and 7.9 s.** Neither disk had a replica. Both times, output stood still for about 4.2 s and then for 2.0 more. |
| P174 | `cut-in-lapse`, 22.8 s | The logs were older than the output, and were rightly refused. **But the client then said that the guest was suspended, named `resume`, and exited with 75.** |

The last one is the scenario's own expectation of 125. The manual gives no status for that case, but no folder could have resumed this guest. Nothing was shown twice, and after `stop --force` both disks had every confirmed write.

## What held

The other existing scenarios were `mended`, `durable-always`, `power`, `power-in-writes`, `bulk`, `disks`, `litmus` and `interrupts`.
In all, 57 promises held. 1.8 billion additions, 8,756 lines of output and 3,778 answers over forwarded ports were right, and guests went on from their redo logs after all 14 cuts outside a lapse.

`mended` read 9.7 bytes for each that it rebuilt, in stripes of 8, and then lost two more nodes, with its 500 MiB of ballast right. `bulk` showed its signs of direct input and of holes. P55 held on a disk that stayed full.

| New scenario | What it does | Result |
|---|---|---|
| `dwindle`, `dwindle-small`, `dwindle-six` | Ten, seven or six nodes with no hub lose one, and then two as soon as `survives` is 2. Those are evicted, and none comes back until four or three are left. | Eight such pairs were survived, and 200, 32 and 32 MiB of ballast were right. The worst wait was 3.7 s. |
| `lent-fills` | Threads fill new memory while harts are always lent, through three losses and a suspension. | Every word was right, in 6,934 loans and 50,224 drafts. The worst wait was 2.2 s. |
| `lent-cuts` | All nodes lose power four times, each just after new loans, with `--durable always`. | The guest went on each time. |
| `lapses` | Two logs lapse. Then power is cut as soon as `status` says durable, or the guest is suspended and a folder removed. Power is also cut beside one failed log. | Both lapses were seen, and the guest went on all three times. |

## What is not shown

- **That a [lone slab came back from its second parity](bugs/lone-slab-keeps-its-coefficient.md).** The `dwindle` runs aim at that, but nothing counts it, or shows that their stripes were mended. The first two losses of `dwindle` counted no rebuilt page.
- That a lender woke a dormant copy on its allowance. Loans are counted, and those are not.
- A second seed. 106 promises of the list were not reached, since their scenarios did not run.
- `exec` and `cp` with no state folder in a lapse, the archive of small files, bounces, and an upgrade.
- More than ten nodes or eight vCPUs, and so the changes for large boots and fills. Nodes with cores of their own, and any commit after c05fdb57.
