# `stop` in the older of two local state folders writes an old disk back

**How it showed.** A local run's state folder was copied, and the guest went on writing. `stop` in the folder that was behind put its old disk in `--disk`, and exited 0. The newer folder then refuses to write its own back, since the file has changed.

| `stop` in | The other folder |
|---|---|
| The copy | Was resumed, and suspended again. |
| The copy | Was moved and resumed, and has no client. |
| The original | Was resumed, and has no client. |

**Cause.** A local run's folder holds every node's, so a copy is a whole cluster that agrees with itself. [The check for a copy](copy-beside-a-resumed-guest.md) looks only for live nodes, at the addresses that the folder knows and in the folder where its record
was last saved. A resume starts new nodes, and an original does not know where its copies are. A living client locks `--disk`, but a dead one does not.

**Fix.** Both folders can find the [generation](../newest-copy.md) beside `--disk`, which each resume raises. The one that is behind is refused, and `spanvm rm` frees it.

**Test.** `tests/defects/cluster/copy-beside-a-suspended-guest` has all three.
