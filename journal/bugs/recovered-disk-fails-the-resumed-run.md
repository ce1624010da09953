# A run takes its own recovered disk for a change

**Found by** a separate review of backups, moves and Slurm.

**How it shows.** `recover-disk --to` is given the `--disk` of a suspended guest, and exits with 0. The guest is resumed, writes more, and ends well. The run then says that the file has changed, leaves the older disk there, and exits with 125. The replicas are kept, so nothing is lost.

**Cause.** `write_back` replaces the file, but the run keeps the digest that it began with.

**Still open.** It should note the new digest, or refuse that target while the guest may go on.

**Test.** `tests/defects/stored/recovered-disk-fails-the-resumed-run`, which is expected to fail.
