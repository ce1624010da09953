# A run as one state machine

**The problem.** Most of two rounds' bugs were in the client, and only real nodes could run it, so each bug became a shell script. What to do next was decided in ten files, between calls that
read `run.json` afresh, changed it and passed older copies on. A separate review counted 46 of its 72 modules in one cycle. Nothing could try a power cut after every write.

## How the machine is written

Only the last was built. The others were weighed by argument.

| Option | |
|---|---|
| A table of `(state, event) => step` | Stopping the nodes is part of four commands, and holding the record against the nodes of five. So the table needs a stack of returns, and a state for each of some 150 points. |
| A function from the record and the facts to the next step | It suits a cut best. But the order of today's steps is what hundreds of scripts have settled, and it would have to be found again from conditions. |
| Plain code over a trait for the world | It is the shortest. But steps are then no data, so a test cannot treat them alike, and a cut must unwind the stack. |
| **`async fn`s that only ever wait for their own step** | The compiler makes the states, and each flow reads from top to bottom. From outside it is `handle(event, now) -> step`. A cut is a drop. There is no executor, and the glue has 30 lines. |

What that costs: a machine cannot be cloned, so a search lives each history again from its start. An event is checked against its step when it comes, and not by its type.

**The record stays `run.json`,** with the same fields, since the Slurm script and earlier builds read it. So folders of format 3 need no conversion, and `record/formats.rs` adds three fields to older ones.
Thirteen other defaults served no released format, and went. Only `Flow::save` changes the record. A step that starts a guest or frees its disks asserts that the saved record allows it.

## The model

`lifecycle/tests` has a state folder, nodes, their folders, a witness, a backup and the user's files. A history is a run, five commands at random, and then the commands that a user would clear up with.
Meanwhile the guest works, is suspended, dies or is cut off, signals come, the disk's file is changed, and backups are put back. Each history is lived again with a power cut, a kill and a failure at each step, and with
each save of the record failing after it has taken effect. 500 seeds gave 134,332 histories in under 3 s. The test has 1,000.

It catches five [planted bugs](../crates/base/planted/README.md), and each of seven steps when that is left out.

| It found, in the logic as it was | Now |
|---|---|
| Ctrl-C came before the job had its command, so the root disk was given up. Too few nodes answered, and the run went on. Its results were then not kept. | The disk is given up in the same save that begins the end, and is taken back with it. |
| `stop` was killed between its save and its word to a cluster. The next `run` took the folder, and the guest ran on with none. | `run` refuses the folder. |
| A client was killed with its pipe's reader after it had saved status 0. The next `attach` gave 0 without a word of the lost bytes. | It tells of them, and gives 125. |
| A hangup during the loading was noted after the start. If that failed, a guest that ran was ended as one that never had. | It is noted before. |
| A backup of every folder, made between a resume and the guest's first output, was resumed again if no later view had begun. | Once a resume has begun, a folder that is a copy needs `--moved`. Noting a spent snapshot in the witnesses would miss a guest that works with no client. |
| A backup from before the start, silent nodes and `stop --force` together ended the run as one that never started. A second `stop` then freed its replicas. | A run that may have started is ended as one that has. |

**What it does not show.** A step is atomic there, and does what its description says. So the judging of snapshots and replicas, the outlets' journals and the steps' own writes still rest on their own tests and on the scripts.
One command runs at a time. A kill between `Ended` and the freeing leaves replicas that only `rm` and `status --config` know of.

## Size

**A wrong guess:** the client was to end up smaller. Without tests it had 13,945 lines, and has 15,049. The decisions take 1,150 lines, about what they took among the calls. The steps' names and descriptions
add 280, the driver's arms as many, and the folders' longer imports most of the rest. Its bulk is not in the life cycle: the streams and the outlets, with their own records, have a quarter of it.

No two modules use each other now, and `tests/layers.rs` keeps it so. Most cycles ran through `say`, which wrote to the outlet of stderr; that outlet now gives it a hook.

## What is left

- The streams' records of formats 1 and 2 are still read in place. The ledger of format 1 names writes without their bytes, so it cannot become a journal until the guest has sent them again.
- The follower, the reader of a detached job's logs, and `stop` and `suspend` up to the moment at which they have the folder, still decide between their own calls.
