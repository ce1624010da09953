# A guest that has powered off and then freezes refuses `evict`

**This bug is open.** It was found by a separate review of the changes to the core.

**How it showed.** A guest with no COMMAND powered off on two nodes while it had no client, and `survives` was 1. The node without the devices then died. `attach` waited, and like `status` it advised `evict`.
That exited with 125, since "the guest has already ended", and a new node changed nothing. So the last output and the exit status never came, and `stop` exited with 125 too. The loss of the other node is survived.

So it is on five nodes, if two without the devices die. There `stop` works, and the client exits with 143, without the last output. Jobs are spared, since their guests wait for a client before they power off.

**Cause.** From reading: `account::status` calls a halted guest `stopped` although it is frozen, and `Target::status` takes that for an error, so `evict` gives no order. The client gets no session without a commit.
`lookout::takes_joiners` also passes over a member that says `stopped`, and the last of a pair has no other.

**Test.** `tests/defects/protection/halted-pair-refuses-evict`, an expected failure.
