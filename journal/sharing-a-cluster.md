# Sharing a cluster

**The problem.** A second job failed at once, and nothing said whose the first was. After a suspension a workflow saw a failure, and its next try was refused.

## Waiting

| Option | |
|---|---|
| A queue on the nodes | It would be fair. But idle nodes have no log and no leader, and each starts a new process for every guest. Sites that need order have Slurm. |
| Wait before the run is made, and start again if another was quicker | The streams and the signals' handlers are opened once in a process. |
| **Repeat the meeting of the nodes** | Chosen. The run is on record meanwhile, so `list`, `stop` and Ctrl-C work as in any loading. |

Two clients that reserve all nodes at once can each get a part, and both fail. So the node with the lowest address is reserved first, alone.

The board's date was taken when the flags were checked, and would have been days old. It is now taken when the nodes are reserved.

## Whose job

Each replica already kept a note from its client. That now has the user, the host, the start of the command and the time, so no message changed.

## `--or-resume`

It resumes exactly where `run` would refuse the folder. A folder's guest may be of another job, whose results would then pass for this one's with status 0. So the record has a digest of the command's words, of the variables, of each source with its name in the guest, and of the paths of the image, the container, `--out`, `--workdir` and `--disk`.
The first version compared only the joined command and some paths, and resumed `--env K=31` for `K=55`. A record with no digests is refused, and `resume` takes it.
The contents of the inputs are not compared.

**Tests.** `tests/defects/results/runs-wait-for-a-shared-cluster` and `or-resume-takes-another-job`.

## Two that wait at once

One whole run of the tests failed `runs-wait-for-a-shared-cluster`. A waiter had met one idle node, and waited for the others, which a rival had reserved. The rival's short job then ran and ended, so that node started anew and hung up.
`--wait` now tries again after a hang-up, up to 100 times. The cause was read from the messages and the code, and no test forces that order.
