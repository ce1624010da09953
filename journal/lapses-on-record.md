# Lapses on record, and suspending beside a bad log

**Problem.** [Logs that lapse](lapsing-logs.md) left three holes. What `exec --config` saw in a lapse could be taken back. A dropped log failed `suspend`. And two bad disks could hold output for longer than 5 s.

## Choices

Only the last option of each row was built. The others were weighed by argument.

| Question | Options | Why |
|---|---|---|
| Who notes the mark for a command with no state folder | The witnesses on its own machine; nobody, and it waits out the lapse; **two members' logs** | `resume` may run on another machine. Two bad disks of ten must not stop `exec`. One folder may be missing, so it takes two. |
| How a log notes it | In the next commit's record; **in a record of its own** | The next commit may be a second away, for each of a visit's round trips. |
| With fewer than two good disks | Show the output; **that command waits** | Nothing could record it. Writes to the guest's disks wait then too. |
| Suspending beside one bad disk | Every node writes a share; **that folder is the one that may be missing** | A share needs the same bad disk. The member says that it is saved only once every other has synced the commit as sparing it. `suspend` says so. |
| Beside a log whose disk works again | The same; **the guest runs on until that log has caught up** | The snapshot can then do without any folder. A held view has no commits, and so no sweep. The suspension ends the disk's rest, and is put off five times at most. |

Beside two disks that stay bad the guest cannot be saved anywhere. It runs on, and `suspend` names a node, as it does without logs.

## What we had wrong

The simulator now also recovers from lapsed logs *without* the client's note, and must never get behind what two logs are said to have noted. The first design failed 13 seeds of 200.

- **A dropped log was freed whole in a lapse,** with the marks that showed a lost node's folder to be stale. It now keeps the segment with its last synced mark.
- **Removed segments could come back in any order,** so that an old commit was whole and the last durable one was not. The folder is now synced before each removal. The simulator relies on that only for logs that may lapse.
- **A log that had freed the last recorded mark counted as the missing folder.** With `auto` that is now refused.
- **Two joiners on one folder counted as two witnesses.** Only members count.
- **Full or failed disks did not show the bug on real nodes.** Failed ones stopped the command first, and full ones still took a note. It took five frozen ones.

## Bad disks in turn

`power/logs-lapse-beside-bad-disks` passed seven times of seven before any change, with waits of 1.8 to 2.8 s, and no output of a failure was kept. So this cause was found by reading, and is not proved to be the one.

A disk is judged only while it has work. If a second goes bad while the first holds commits up, it is found only after the first is dropped, 3 s in. Logs lapsed at the first *commit* a second after that, which the second disk held for its own 3 s.
They now lapse on time, with no further commit. With a guest that fills a log's queue within a second, and two disks frozen 0.5 to 0.9 s apart, output waited 6.06 and 6.03 s before, and 3.99 s after.
A lighter guest waited 2.0 to 3.1 s with either build. One run after the change waited 6.1 s, on four cores that it shared with a compiler and two other clusters, and in which no log held a commit up.

`status` also hid a lapse behind any other advice, and said nothing of one once no disk was late. That script reads it, too.

## How it is checked

`power/lapse-takes-back-no-exec` and `power/suspends-beside-bad-disks` fail on the earlier build. The simulator suspends beside bad disks, and catches the planted `unnoted-lapse` and `spared-on-its-own-word`.
600 seeds each of `power-and-lapses` and `power-and-bad-logs` pass.

`tests/promises/check durable durable-always` then ran against 805c5cb8, on the new seeds 720005 to 720008, 720011 and 720012. Four clusters of five nodes shared four cores, beside other work.

| Under load | In a new node's sweep | In a repair | Again in the replay | One by one | A folder gone | The disks first | Three of five |
|---|---|---|---|---|---|---|---|
| 37 | 39 | 36 | 37 | 34 | 35 | 16 | 16 |

That is 250 faults, and 271 cuts of all nodes. Nothing of 5,087 lines of output, 29,299 of input and 2,808 records on disk was lost or repeated.
**P20 was broken once,** so the check exits with 1: in `durable-720007`, a stream stood still for 5.1 s after a cut with a folder gone. The cause was not looked for.
Builds just before that one met 188 more faults, also with nothing lost, and one stream waited 5.4 s after a single node's loss. [Guests without logs](nineteenth-check.md#the-five-seconds) have such waits too.

## Which aims hold

| Aim | |
|---|---|
| `auto` keeps logs where there is room, and local nodes only with `always`. A run's start, `status` and `plan` say so. | Holds. |
| `auto` becomes the default. | **No:** it stays `never`, for [these reasons](lapsing-logs.md#why-the-default-stays-off). |
| A waiting client resumes the guest. One folder may be missing, folders may move, and old logs are refused. | Holds, but no folder may be missing during a repair or beside a log that is behind. |
| A guest that has lost more nodes than its parities cover comes back. | Holds. |
| A slow disk slows writers. A bad one costs its log, and holds output for under 5 s. A failed sync is never believed. | Holds for one disk. With `auto`, two that hang in turn [held a synced file for 7.9 s](twentieth-check.md#what-broke). With `always`, two hold output. So do all but one, for a command with no state folder. |
| Suspending is a sync and a stop. Snapshots of formats 1 to 3 resume. | Holds, unless two disks stay bad. Beside a disk that still hangs, only the simulator has suspended a guest. |
| `durable_cost` is at most 1.15. | **Not shown.** Single pairs gave 0.89, 1.04, 1.66 and [1.08](where-the-time-goes.md), all on earlier builds. |
| A fill and a replay get half of the disk's speed. | [Earlier builds](lapsing-logs.md#speed) filled at all of its speed, or at 39 to 44% when cores were short, and replayed whole pages at or above it. Random words [replay at a sixth](redo-log-on-nodes.md#speed). |
| 200 cuts lose and repeat nothing. | Holds, as above. |
| An assembly meets three cuts. | Holds: `idba_ud` on 200 kb gave 99.99% of the genome's 31-mers, and no others. |
| Output that goes by the commit is caught. | Holds: `durable-shown` caught `unsynced-output` on seed 720009. |
