# A second parity

**Problem.** After a loss, output was unprotected until the repair ended, and two servers on one power strip lost the job.

**What was built.** A stripe may have RAID 6's Q beside its XOR. Homes send both holders the same deltas, and Q's holder multiplies.

| Question | Options | Choice |
|---|---|---|
| A stripe loses a part | Replace that part in place; or make new stripes, and keep a spare parity until they are whole | New stripes. A stripe as wide as the cluster has no node for a replacement, and one path serves all widths. Mirrors pay for it: two copies are filled where one would do. |
| Two slabs of a stripe are lost | One node gathers all equations and sends the other its slab; or each holder solves for its own | Each its own, in the parity's frames. The XOR's holder answers with the sum of the two lost pages, which leaves Q with one unknown. |
| The field's arithmetic | `reed-solomon-erasure`; or our own | Our own, in 60 lines. The crate seeks maintainers, and took 105 ns for a random word where a prototype of ours took 61. |
| Two of three or four nodes die | Let the operator force the log on; or freeze | Freeze. A forced log could miss a commit whose output has left. |

**What the checks found.** The simulator's first runs with full folders showed output leaving unprotected. A view's new parity was given up, its next commit counted as whole,
and that dropped the spare parities after output had been let go. The spare parities now stay until others cover every slab. A hub also took the RAM that the second parity needed, so that
1,536 GiB had none on thirteen servers. A hub now gives way.

## On disk, and by default

**Problem.** With Q in RAM, 1,536 GiB needed thirteen servers, so two losses could not be the default.

| Question | Options | Choice |
|---|---|---|
| How Q is kept | Frames in the spill file; one log for a node; a log for each 256 rows | The last. A spilled frame costs a fault and 8 KiB of I/O for each random word. One log must be replayed whole before a second rebuild can start. Neither was built. |
| Who writes | The worker, under its shard's lock; a thread | A thread. A worker that hangs with the disk costs the node, where the thread costs only Q. |
| Two of three or four nodes | Always two parities; only where they are cheap | Three nodes keep a third copy only in ample RAM, and four keep Q only if nothing spills for it. 2+2 would have made a guest of 512 MiB on 200 MiB nodes spill after a loss, where 3+1 does not. |
| No room for any parity | Output waits; output leaves | It leaves, and `status` warns. Waiting was built first, and a finished job then never exited. |

**Cost** of a random 8-byte update in `examples/cost.rs`, in ns of CPU time, in three runs on a busy host:

| | |
|---|---|
| The home and the first parity, as before | 82, 151, 84 |
| Q's holder, in RAM | 25, 48, 29 |
| Q's holder, on disk, with its writer and compaction | 79, 62, 66 |

The home also stages each record twice, and the first time takes it 8 to 16 ns. The file stayed in the host's cache. Traffic to holders doubles, and no whole job was timed.

**RAM.** Ten nodes have stripes of 8+2 in place of 9+1, so P grows by an eighth. A guest of 4 GiB on nodes of 544 MiB keeps 80 MiB for copies and undo, where it had 88. A hub keeps all of its own.
The full size fits 174 GiB only with slabs of 1 GiB, and only after the two holders of each stripe have swapped to even P out.

**The hold is gone.** It guessed, from rates that had been seen, whether a repair would end within the five seconds. With a parity to spare, output needs only one commit. Without, it now waits for the repair.

**What the simulator found.** A view that prepared a move counted the move's stripes as cover, and dropped the spare parities that the ledger still relied on.
