# `stop` in a copy wrote an old disk back, if the original had been resumed since

**How it showed.** A local run's state folder was copied, while its guest ran or while it was suspended, and the guest was then resumed in the original. `stop` in the copy wrote version 6 of the disk
to `--disk` and exited 0, while the guest was at version 27. The original then refused to write its disk back, since the file had changed, so it took `recover-disk --to`.

**Cause.** [The check for a copy](copied-folder-ends-local-run.md) looked in the original for the nodes that the copy knew, and a resume starts new ones. A copy of a suspended run was not checked at all.

**Fix.** A copy is refused if the original has the same run and any live node, also if the copy says that the guest is suspended.

**Test.** `copy_is_refused_once_the_original_has_been_resumed_on_new_nodes` among the acceptance tests.

**Cost.** A copy of a local snapshot cannot be resumed while the guest runs in the original. Commands on a suspended local run make one more round of refused calls, which was not measured.
A copy whose original has no running node has [an account of its own](copy-beside-a-suspended-guest.md).
