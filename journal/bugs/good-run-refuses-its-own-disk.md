# A run that has succeeded now and then refuses its own disk

It was found by a separate review of pipes, signals and containers.

**How it showed.** A job on one node wrote to its `--disk` and succeeded, with no fault. In 9 of 161 runs, `run` exited with 125, said that "another replica has had a later write", and left `--disk` as it was. `recover-disk` refused too. With `--stale` it gave the disk. On two nodes, 13 of 84 runs failed so.

**Cause.** Since aaf391b8, `Folder::sync` stamps the disks one after the other, and `Holdings::of` gives a copy its oldest stamp but counts its newest as the furthest. The client kills its node during the last sync of the guest. In four folders that were looked at, the root disk was one stamp ahead. `lacks_nothing_confirmed` then wants the word of a second replica.

**Fix.** That of [death-between-two-stamps](death-between-two-stamps.md), which CI had shown meanwhile.

**Cost.** The same.

**Test.** `tests/defects/stored/good-run-refuses-its-own-disk`.
