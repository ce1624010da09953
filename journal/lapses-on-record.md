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
