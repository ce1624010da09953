# One process, one life

> **Later.** For why 256 nodes were slow to start, see [markers.md](markers.md). A later life now inherits its settings: see [confinement.md](confinement.md).

A node must become idle after a guest, come back after it was dropped, and join after a restart with any folder. Each needs a new
identity and no trace of the old view.

- **Tear the guest down in place.** Workers, lanes, frames and the log would each need a way to stop, used only on rare paths.
- **Exit, and leave it to a service manager.** Local runs have none, and the client must not be needed.
- **Execute the program anew.** Chosen, on these grounds and with no measurement of the others. All three cases become the ordinary
  start of a node, which every run tests. The listening socket goes along as stdin, so callers wait and are never refused.

The client starts local nodes the same way. It binds every port first and hands each node its socket, so each command line can name
all the peers, and is enough to restart that node. `test=hello` takes 0.13 s on 1 node, 0.21 s on 10 and 1.0 s on 64, from command to
exit. On 256 it took 30 s, on a shared machine whose load went to 130; we have not found out where that time goes.

An idle node asks its peers whether they run a guest. That raises a race at the end of a run: the first node to be stopped could join
the guest again through the last. So a node remembers the run that it was told is over. The same fact rescues a node that slept through
the end, and would otherwise stay frozen for ever: it asks its peers, and they tell it.

## Finding the devices

The rule was "try another node after a silent second". It misses a case: a node that is cut off from its peers but not from the client
is never silent. It goes on sending heartbeats, from a view that has ended. So the client also asks the others whenever the guest is
not running, and believes the newest view. A test cuts exactly those links.

With the devices node stopped or killed, the longest gap in a 4-node toy guest's output was 1.61 to 1.72 s in six runs. In the one run
whose messages we kept, the gap was 1.62 s and the nodes reported 1.61 s of work redone, so the client adds little.

`spanvm status` asks up to 16 nodes at once, and gives the first answer 0.3 s to be bettered. It took 0.06 s with all well, 0.35 s
with one or two of four nodes silent, and 3.0 s with all silent.

## One way out for the disk

A clean stop could read `--disk` from the running devices node, and a recovery from the folders. We use the second for both: stop every
node, then choose among the replicas by their records. The path that matters after a loss of power is then the one that every run takes.

## A wrong key was not logged as one

A test of strangers found that a node logged a caller with another cluster's key as merely having hung up. In TLS 1.3 the caller sees the
server's certificate first, and ours left without an alert. Asking rustls for that alert, by driving it on after its error, panicked
inside rustls. The caller now writes the seven bytes of the alert itself.
