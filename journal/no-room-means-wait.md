# No room means wait

**Problem.** The replicas grow alike, so they fill together, and a write that no replica took halted the guest. Two seconds of a full disk ended a run. So did one loss, since
the survivors' spill files took the room of `--scratch`, and so did a resume, since spent shares kept theirs.

**Decision.** A write that any copy fails with `ENOSPC` or `EDQUOT` is tried again twice a second, with no limit, as with QEMU's `werror=enospc`. A longer limit would only move the loss.
Other errors halt the guest as before, since nothing says that they will pass. That includes a failed sync, after which the host may have dropped the pages.

| Who wants room | Rule | The other choice |
|---|---|---|
| A spill file | It leaves what the replicas on its file system were promised, and have yet to take. The guest runs unprotected if parity does not fit. | To allocate `--scratch` in advance would make the replicas dense, and every fill and export would read it. |
| A snapshot | `plan` counts it. `run` says so if a server lacks it. | To refuse the run would stop jobs that are never suspended, or use little of their memory. |
| A spent share | It is cut down to its manifest. | Without the file, a full folder could not say that the snapshot is spent. |
| A reserved spill file on XFS | No block is asked for twice. | To go on after `ENOSPC` if the file seems large enough would count its extent tree as data. |

**Tests.** `lack_of_room_on_any_drives_for_any_time_gives_no_error_and_loses_no_write` in the disk simulation. In `tests/defects/cluster`: `brief-full-disks-end-the-run`,
`one-loss-takes-the-scratch-room`, `plan-leaves-out-the-snapshot`, `spent-shares-fill-the-disks` and `xfs-refuses-reserved-spill`.
