# `stop` ended a run on the word of one member that was cut off

**How it showed.** The client could reach one member of three, which said that the guest was frozen. `stop` and `recover-disk` exited with 0, recorded the run as ended, and wrote `--disk` from that member's replica.
The other two could have been running on.

**Cause.** A frozen member says that it is not protected, and that was taken to mean that the guest could not do without it. Likewise any two members counted, even from views that had long ended, and
it was enough that one of them then took the order.

**Fix.** The client finds the newest view that anyone knows, and asks its members too. It ends a protected guest only if two members in that view, or nodes at most of its addresses, answer and then take the order, or if one
of them has been told of the end before. A state folder that says "suspended" gets no exception while a member answers. `status` counts refused calls by the same rule.

A majority proved [too little](majority-speaks-for-a-shrunk-guest.md), and all addresses but one are now needed.

**Test.** `one_frozen_member_ends_a_run_only_by_force`.

**Cost.** When two of a cluster's three nodes are dead, `stop`, Ctrl-C and `recover-disk` refuse until one is started again. `stop --force` ends the run and saves `--disk` at once, and the error says so.
`recover-disk --to` and local runs are as they were.
