# SIGTERM to a node lost a guest, if another member was in a container and its tunnel was down

**How it showed.** A member had process ids of its own, and was known by the address of a tunnel on loopback. While the tunnel was down, the other of the guest's two nodes got SIGTERM. It took the first for dead, and left a guest that could not spare it.
From reading, a member on another machine behind such a tunnel, as with `ssh -L`, looked the same.

**Cause.** A refused call counted as a death if the address was on loopback, Linux listed no listener there, and the member's process id named no process. All three held of a member that lived. [Each sign alone](sigterm-in-a-container.md) had lost a guest before.

**Fix.** That a process is not there says nothing, unless it was there before. So a node looks for each member's process when it first sees that member, and only the end of one that it has found counts.
To mislead it now takes another node's process on this machine with that very id, which then ends, and the broken tunnel too.
A node's process is known by its arguments. At first it was by its name, and a separate review found that a node whose program had been replaced or renamed then no longer left.

**Test.** `tests/defects/cluster/sigterm-behind-a-far-tunnel` and `sigterm-among-other-names`.

`sigterm-in-a-container` had also asked that the node leave once its peer in another container was killed. From outside, that is this very case, so no node can do both. It now asks that once a new node has the peer's address, as [operating.md](../../docs/operating.md) says.

**Cost.** A node in a container whose guest is truly lost stays until the dead are started again, the run is stopped, or a second SIGTERM comes, as on two machines. A node reads two small files for each new member.
