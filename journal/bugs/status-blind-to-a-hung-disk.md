# `status` said to reconnect a node whose disk had hung

**How it showed.** While a guest was [frozen by a hung disk](hung-disk-with-spilled-pages.md), `status` said only that the node was silent, and to resume or reconnect it.

**Cause.** Only that node knew why. Its answer waited for the locks that its hung worker held.

**Fix.** A node with a hung worker refuses at once to describe itself, and gives the reason. `status` asks the members that a frozen guest waits for, and puts that reason first. The general advice names disks too.

**Test.** `tests/defects/stalls/status-blind-to-a-hung-disk`.

**Cost.** Such a node shows no dials, and a profile that asks it just then fails.
