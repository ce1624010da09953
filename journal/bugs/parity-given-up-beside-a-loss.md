# A second parity is given up between a loss and its failover

**Who found it.** The simulator's `--faults promised --frames fickle-logs`, in one seed of 80.

**How it showed.** `survives` was 1 and a node was killed, just as another's disk stopped taking its second parity. The guest froze for good.

**Cause.** From the timeline: a disk that is only stuck has its logs thrown away, and the ledger gives them up without knowing that all members are alive.

**Fix.** A stuck disk's logs stay whole, with what is new in RAM. The ledger first only stops counting them towards `survives` and the gate, and still lets a failover use them.
It gives them up at the commit after next, which shows that every member outlived that news. Only then may the node throw them away.

**Cost.** The parity is made anew up to two epochs later, and a node may hold six backlogs in RAM meanwhile. Beyond that it loses its logs at once, as it does if they cannot be read.
The protocol has one more message.

**Test.** `no_parity_is_given_up_between_a_loss_and_its_failover` in the simulator, whose random kills now excuse nothing, and `stuck_disk_keeps_a_log_whole_until_it_is_dispensable` in `memory`.
