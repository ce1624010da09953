# A pinned guest cannot be resumed on fewer cores

**Found by** a separate review of backups, moves and Slurm.

**How it showed.** A local run with `--pin-cores` is suspended, and moves to a smaller machine. `resume` exits with 125 and says "pin fewer", but has no such flag. Nothing is lost.

**Cause.** `LocalNodes::start_in` applies the run's first settings.

**Fix.** Only `run` refuses too few cores. `resume` leaves the nodes unpinned, as `add-node` does.

**Cost.** None.

**Test.** `tests/defects/stored/pinned-snapshot-needs-its-cores`.
