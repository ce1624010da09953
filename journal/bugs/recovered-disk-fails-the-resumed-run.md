# A run takes its own recovered disk for a change

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** `recover-disk --to` is given the `--disk` of a suspended guest, and exits with 0. The guest is resumed, writes more, and ends well. The run then says that the file has changed, leaves the older disk there, and exits with 125. The replicas are kept, so nothing is lost.

**Cause.** `write_back` replaces the file, but the run keeps the digest that it began with.

**Fix.** `recover-disk` notes the file's new digest, under the folder's lock.

**Cost.** It reads the file once more. Beside a frozen guest's live client it cannot note that, so that run's write-back is still refused.

**Test.** `tests/defects/stored/recovered-disk-fails-the-resumed-run`.
