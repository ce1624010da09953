# A run whose replicas were all gone could not be removed

**How it showed.** Every replica of a `--disk` run was wiped. `stop --force` freed the nodes and exited with 125, `rm` said to use `stop`, and `run` refused the folder. It had to be deleted by hand.

**Cause.** A run ends only when its disk has been written back, and no command could give that up.

**Fix.** `rm --force` gives up the disk of a run that has been stopped. It tells the nodes of the end once more, discards any replica that it reaches, and leaves the `--disk` file as it was. `recover-disk` then says that the disk was not kept.
A replica that cannot be found may only be out of reach, so `rm` alone still refuses, and `stop --force` discards nothing. They and `run` name the way out. A guest that has not been stopped is refused even with `--force`.

**Test.** `disk_whose_replicas_cannot_be_found_is_given_up_only_by_force`.

**Cost.** One more flag.
