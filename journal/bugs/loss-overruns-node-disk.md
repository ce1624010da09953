# After a loss, the second parity outgrows `--node-disk`

It was found by a separate review of plans, room and parities.

**How it showed.** With `--node-disk 16M`, one loss among ten nodes left 48 MiB in a folder. The manual says that the flag caps a second parity on disk.

**Cause.** From reading: only the client checks that cap, and only for the first view.

**Fix.** The cap is part of the guest's shape, and `Room::fits` holds every later view to it. A share's manifest ends with it, and an older one has none.

**Cost.** A guest whose new second parity would exceed the cap goes on with one. The planner's estimate is a slab too high, so a cap that the first view only just meets may never allow two again.

**Test.** `tests/defects/protection/loss-overruns-node-disk`, which now does pass its flag on.
