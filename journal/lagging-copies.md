# Giving up a copy that lags behind two others

**Problem.** [One hung disk held every write for 11 s](bugs/hung-disk-holds-writes.md), and the promise is 5.

**Options.** They were weighed by argument, and only the last was built.

| Option | Why not, or why |
|---|---|
| Confirm a write on any two copies. | [The proof of the newest copy](searching-the-proof.md) rests on every sealed copy's having every confirmed write, until a record says otherwise. |
| Call any disk hung after 3 s. | Disks that share a device stop together. All would be called bad, and output would wait for replicas that nothing could fill. |
| The primary gives up a copy that is 1.5 s behind two others. | It cannot tell a slow disk from a hung one, since one change may be 8 MiB. And it cannot judge itself without a second thread. |
| The node says that it lags, and the leader compares. | Chosen. The node sees [each step](hung-disks.md), so a slow disk is left alone. One rule covers the primary and the others. |

Heartbeats already say whether a disk is in doubt, as it is after a second with no step. The leader passes the word on only if two other good copies have been out of doubt for 1.5 s,
because disks that stop together do not go on at the same moment. The ledger counts the good copies again, so two such words cannot leave one. From there the copy is given up as a failed one is.

A disk lags only while a request of the guest's may wait for it. At first that included a copy that is being filled, and `writes-wait-behind-a-fill` then never got its slow replica sealed. So only a sealed copy lags.
The 3 s leave two for the view that moves the devices. Where two copies are all there is, the 11 s still hold.
