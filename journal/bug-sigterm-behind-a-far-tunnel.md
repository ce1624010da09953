# SIGTERM to a node loses a guest, if another member is in a container and its tunnel is down

**This bug is open.** The guest's memory is lost. Its disks keep every confirmed write.

**How it showed.** A member had process ids of its own, and was known by the address of a tunnel on loopback. While the tunnel was down, the other of the guest's two nodes got SIGTERM. It took the first for dead, and left a guest that could not spare it.
From reading, a member on another machine behind such a tunnel, as with `ssh -L`, looks the same.

**Cause.** A refused call counts as a death if the address is on loopback, Linux lists no listener there, and the member's process id names no process. Here all three hold of a member that lives.

**Fix.** None. [Each sign was tried alone](bug-sigterm-in-a-container.md), and each lost a guest. A member would have to say which machine and namespace its process id belongs to, which is a new protocol.
Without the rule, a node whose local peers have all been killed would no longer leave on its first SIGTERM.

**Test.** `tests/defects/cluster/sigterm-behind-a-far-tunnel`, an expected failure.
