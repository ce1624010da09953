# Logs that lapse, and a client that resumes by itself

**Problem.** [The redo log](redo-log.md) could not be offered. Two bad disks held output for good, which suits `always` and no default. A damaged log could give [a wrong disk](bugs/damaged-last-batches.md), logs opened only in the build
that wrote them, and a waiting client exited.

## Choices

Only the last option of each row was built. The others were weighed by argument.

| Question | Options | Why |
|---|---|---|
| Telling a damaged tail from a torn one | Take the newest commit that all but one log have; sync a second record of the mark; **the copies of the disks note the mark** | The first costs a repair in most cuts, and is wrong beside a missing folder. The second doubles a write's wait, and fails if all tails are damaged. A copy that has the write always has its mark. |
| Output beside two bad disks | Two folders durably call the logs spent; **each commit counts as the mark** | No folder may be able to write. Once the client and the copies note every mark, a lapse needs no new record: older logs are refused as any stale ones are, and segments are freed as ever. |
| When logs lapse | After output has waited for some seconds; **when a member is late, and the rest cannot spare it or have not within a second** | A slow disk or a long sweep must not cost durability. Two hung disks hold output for the 2 s that make them late, and for 1 s more if they hold commits too. |
| A view's stored form | A frozen copy of its types, as a share has; **JSON, after a format number** | Views were gaining fields as this was written, and already have defaults for older JSON. Only headers and new views pay for it. |
| How a waiting client resumes | It becomes `spanvm resume`; **its follower waits while the machine resumes the guest** | Its stdin, its terminal and its ports stay open, so TCP connections outlive the cut. Local nodes never come back by themselves, so their client still exits with 75. |
| Telling a cut from a suspension that the client missed | The state folder's note; **the logs' last view is held** | `suspend --config` touches no state folder. |

## What we had wrong

- **A waiting client would have resumed a backup of every folder** on a machine with no witness, which `resume` refuses. The client's model found that in its first run.
- **A spared log's open segment could be freed,** which failed its next sync and cost the log. The simulator's assertion had been taken out for that. The writer now frees nothing from its open segment on.
- **The simulator excused any log that called itself late.** It now takes a hang, a failure or a pause for that, and catches the planted `hasty-lateness`.
- **`exec` ended with 125 at each cut,** and called the guest suspended. It now waits if there is a client to resume it.

## How it is checked

`make promises CHECK="durable durable-always durable-shown"` has five servers whose ext4 drops what was not synced, with the outside check's own load, clients and judge. Four seeds broke no promise in 203 faults:

| Under load | In a new node's sweep | In a repair | Again in the replay | One by one | A folder gone | The disks first | Three of five |
|---|---|---|---|---|---|---|---|
| 72 | 23 | 21 | 23 | 23 | 23 | 8 | 10 |

That is 216 cuts of all nodes, since a cut in a replay is a second one. The planted `unsynced-output` is caught at the first cut that takes the disks first, by a line that remembers other output than was released.

`tests/defects/power` has the bad disks, and an assembly that meets three cuts. With `auto`, two hung disks held output for 2.8 s, and two full ones for 2.0 s.

## Speed

All figures are from a busy AMD EPYC, whose one virtual disk all nodes shared with other work. `guest/ballast 1` filled 1 GiB on four nodes with one parity and four cores in all, alternately with and without logs.

| | Three runs |
|---|---|
| The fill without logs | 2.03, 1.97, 2.07 s |
| With them | 2.85, 2.95, 2.80 s |
| Written meanwhile | 3.1 to 3.2 GB, at 1,090, 1,100, 1,150 MB/s |
| `dd` with a sync | 1,100 MB/s each time |
| The replay, to the last node | 1.21, 1.28, 1.49 s, or 2,440, 2,530, 2,170 MB/s |
| `dd` with direct reads, one at a time | 1,500, 1,200, 1,400 MB/s |

So a fill is bound by the disk, and costs 1.4 times as much here. The way to less is fewer bytes: a first fill is swept although the log has it already.

`spanvm-bench assemble --figure durable` gives `durable_cost`. It has not been run on a quiet machine. These are single pairs of `idba_ud` on ten unpinned nodes:

| | Without | With |
|---|---|---|
| 600 kb of H. pylori, on six cores | 32.6 s | 28.9 s |
| All of it, on ten cores | 107.9 s | 112.1 s |
| The same, earlier, by the benchmark | 114.6 s | **about 190 s** |

In the second pair, vCPUs waited for epochs for 2% and 3% of their time. No profile was kept of the slow run, so it is not known whether the logs caused it. No job that fits in no node has been timed.

## Why the default stays off

- `durable_cost` is not shown to be at most 1.15: the pairs above give 0.89, 1.04 and 1.66.
- About 210 scripts of `tests/defects` start a cluster, and would keep logs. Many expect a lost guest. They have not been run with `auto`.

Two more reasons [have gone](lapses-on-record.md): a dropped log failed a suspension, and what a command with no state folder saw in a lapse could be taken back.
