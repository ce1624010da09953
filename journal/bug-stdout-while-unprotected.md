# Stdout and packets leave while one more loss would take the guest (open)

**How it showed.** The outside check, as P4, after nearly every loss. The guest answers, a second node is lost before protection is back, and the
state behind the answer is gone. Disk writes are [no longer affected](bug-write-confirmed-on-one-node.md).

**Cause.** Output is released at every commit, whether or not the lost node's slabs and parity have been made again.

**Fix.** None yet, and none has been built. To hold output until protection is back would make the pause as long as the last column here. These are one run each, with five
nodes on one machine with a load of 35, in seconds from a kill:

| Memory written | Output comes | Protected again |
|---|---|---|
| 1 MiB | 1.7 | 2.7 |
| 512 MiB | 1.7 | 3.3 |
| 2 GiB | 1.8 | 3.7 |
| 8 GiB | 1.8 | 5.2 |

With 60 GiB it was 120 s ([scale.md](../docs/scale.md)), and on two remaining nodes protection never returns. So to hold always would break the five seconds
from a few GiB on. Two things are left to try: to hold output for as long as the five seconds allow, which would keep both promises for small guests, and a second parity where there is room.

**Test.** `tests/defects/cluster/stdout-while-unprotected`, an expected failure.
