# `run` waited for ever after a node died during loading

**How it showed.** A node died while the disk was being sent to two others. The guest was started with it, and never ran.

**Cause.** The client dropped the errors of `Start`, and read no reply. Before the first commit nobody can be evicted.

**Fix.** The run is called off with 125, and with `--disk` and the nodes as they were, if a node does not confirm its start, misses two calls in a row while it is loaded, or keeps the guest frozen
for 30 s before the first commit (300 s for local nodes, whose death is noticed sooner).

Every other wait of the client for another process was then given an end:

| Wait | Its end |
|---|---|
| Meeting a node; a node that is reserved | 2 s; its lease of 30 s, with a message |
| Loading, preparing, reading a share | 600 s without a word, or two missed calls |
| A guest that is booting and not frozen | A message after 15 s |
| A session that cannot be opened; no member answers; a frozen guest | A message after 15 s, 5 s and 2 s |
| `exec`, `cp`, `drain`, `suspend` and the like, for a member to answer | An error after 10 s if all calls are refused, or else a message after 15 s |
| `exec` and `cp`, for a way in and for the runner | A message after 15 s and 30 s; an error after 30 s of refusals |
| `add-node`, `drain`, `suspend` and `resume`, for the nodes' work | A message after 15 s |
| `suspend` and `stop`, for the client; `stop --config`, for the guest | A message after 15 s, 3 s and 15 s |
| A command that has been told to end; a power button | A message after 3 s |
| Surveys, dismissals, releases, the death of local nodes, a handover, reading a replica | 3 s, 20 s, 20 s, 60 s, 30 s, and 120 s without a word |
| `attach` and `logs --follow` of a detached job; `top` and `metrics` | The job's end, or the user's |

Each message says what is waited for, and how to give up.

**Test.** `tests/defects/hangs/node-lost-while-loading-hangs`, and `run_that_never_commits_is_called_off_and_leaves_its_folder_and_nodes_free`.

**Cost.** A run that loses a node before its first commit must be started again. So must one whose nodes cannot reach each other for the first 30 s.
