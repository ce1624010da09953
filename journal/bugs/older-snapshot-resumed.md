# The first of two snapshots was resumed

**How it showed.** A guest was suspended, resumed, wrote its disk silently, and was suspended again. With the nodes' folders put back to the first suspension, `resume` went on from there and exited with 0.

**Cause.** The state folder recorded neither writes to the disks nor a second suspension.

**Fix.** The client notes any spending that it hears of, under [the rule for spending](resume-behind-confirmed-writes.md). A finished snapshot also spends all before it, which is
noted when the run is settled and again when it is resumed.

**Test.** `tests/defects/cluster/older-snapshot-resumed`.

**Cost.** Settling a suspension asks the nodes once more, which takes 5 s if one is silent.
