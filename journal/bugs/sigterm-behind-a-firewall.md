# SIGTERM to one node lost a guest while a firewall refused the calls between its nodes

**How it showed.** A firewall refused the calls between the nodes for a while, and one node got SIGTERM. It left, although the guest could not spare it, and would have gone on after the mending.

**Cause.** A node that is [told to stop](sigterm-ends-unprotected-guest.md) leaves once the other members are dead, and took a refused call for proof of that. It did the same with an answer from another node to which the call had been led.

**Fix.** A member is gone if a new node gives its address as its own. A refused call counts only if [nothing listens at the member's address on loopback](sigterm-in-a-container.md), or if its last word was that it is leaving too.
A node that leaves [with all the others](sigterm-to-all-never-ends.md) first lingers for 2.5 s, so that they hear that word.

**Test.** `tests/defects/cluster/sigterm-behind-a-firewall`. No test has two machines, or leads the call elsewhere.

**Cost.** A node whose guest is truly lost stays after SIGTERM until the dead nodes are started again, the run is stopped, or a second SIGTERM comes. So it already did if their servers were off. Stopping all nodes of a guest that cannot be saved takes 2.5 s longer.
