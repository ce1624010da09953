# `stop` in a copy wrote an old disk back, if the nodes were paused and their folder had moved

**How it showed.** It was what was left of [the copied folder](copied-folder-ends-local-run.md). A local run's state folder was copied, the original was moved, and its nodes were stopped with SIGSTOP.
`stop` in the copy replaced `--disk` by the copy's replicas, and exited 0.

**Cause.** Every lock in the copy was free, no node answered, and nothing was left at the original's path. That silence passed for death.

**Fix.** If a call gets neither an answer nor a refusal, and one of the folder's nodes still has its process, the folder is refused as a copy. A process counts only if the node's address is among its arguments, so an id that was used again does not.

**Test.** `copy_does_not_take_paused_nodes_for_dead_once_their_folder_has_moved` among the acceptance tests.

**Cost.** One read in `/proc` for each node, and only after such a silence. A command in another PID namespace cannot see those processes, and has only the older signs.
