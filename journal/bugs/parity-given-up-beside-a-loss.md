# A second parity is given up between a loss and its failover

**This bug is open.**

**Who found it.** The simulator's `--faults promised --frames fickle-logs`, in one seed of 80.

**How it showed.** `survives` was 1 and a node was killed, just as another's disk stopped taking its second parity. The guest froze for good.

**Cause.** From the timeline: a disk that is only stuck has its logs thrown away, and the ledger gives them up without knowing that all members are alive.

**Fix.** None was built. The node would have to keep those logs, and the ledger to count them for a failover, until the next commit.

**Test.** `expected_failure_no_parity_is_given_up_between_a_loss_and_its_failover` in the simulator. The other runs of that kind excuse this one case from finishing.
