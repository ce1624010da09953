# SIGTERM to all nodes of a guest that cannot be suspended ended none

**How it showed.** All nodes of a guest that was started with `--no-protect` got SIGTERM, as when a rack is shut down, and all stayed. Under systemd that holds up each server for an hour.

**Cause.** Each [stayed for the guest's sake](sigterm-ends-unprotected-guest.md), and did not know that the others were leaving too. So it was when the folders had no room for a snapshot.

**Fix.** A node that has tried all that could save the guest says so when it is asked. It leaves once every other member says the same or is known to be dead. The guest's memory is then lost, as after a crash, and its disk is left to be recovered.

**Test.** `tests/defects/hangs/sigterm-to-all-never-ends`, which also checks that two of three such nodes stay.

**Cost.** A new version of the protocol. Nodes that cannot reach each other still stay, until a second SIGTERM.
