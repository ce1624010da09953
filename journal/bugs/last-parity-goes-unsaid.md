# The client does not always say that the guest is on its last parity

**Who found it.** `tests/defects/protection/join-takes-the-last-parity`, which could not be set up in about three runs of eight.

**How it showed.** After a loss beside hung disks the new parity was given up, and the guest ran on its last. Often the client never said so.

**Cause.** That was only a `detail`, which the client tells once it has lasted for two seconds. Parity is now made around a bad disk, and sooner than that.

**Fix.** When parity is given up and one is left, the ledger puts that into the history, all of which the client tells.

**Cost.** One more line on stderr.

**Test.** That script. `join-beside-the-last-parity` keeps the guest on its last parity until the join, which that script no longer does.
