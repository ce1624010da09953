# `stop` in a copy of a local run's folder wrote an old disk back, and exited 0

**How it showed.** The state folder of a local run was copied while its guest ran. `stop` in the copy replaced `--disk` by the copy's old replicas and exited 0, while the guest ran on. `attach` there said that every node had died.

**Cause.** A local node counts as dead if its folder's lock is free, and in a copy every lock is.

**Fix.** If no lock is held, the client calls the nodes before it acts. If one of them answers as a member, the folder is refused as a copy. So it is if they hold their locks in the folder where the record was last saved, since a node that is paused does not answer.

**Test.** `copy_of_a_local_folder_does_not_take_the_nodes_for_dead`.

**Cost.** One round of calls, when all local nodes are dead. Paused nodes whose folder has been moved too have [an account of their own](copy-beside-a-moved-folder.md), and so has [an original that was resumed](copy-beside-a-resumed-guest.md).
