# Writes stand still for 13 s when the devices move to a hung disk

**This bug is open.**

**How it showed.** The node with the devices was killed, and the replica that inherited them had a hung disk that nobody had noticed. No write completed for 13.1 s. Nothing was lost.

**Cause.** After a loss the primary gives the other replicas [1.5 s for a first answer](bug-loss-beside-a-hung-disk.md). Nobody does that for the primary, whose thread is the one that hangs.
Its node tells the log after the usual 11 s, and the devices then move on in a planned view.

**Fix.** None was tried. The heir could call its own disk hung after 1.5 s in the view after a loss. But its thread then makes every waiting change again, so a busy disk would be taken for a hung one,
and would cost the guest another view and one of its two copies just when it has no third.

**Test.** `tests/defects/stalls/devices-move-to-a-hung-disk`, which is an expected failure.

**Cost.** None.

**Relatives.** The outside check's `bad-disks` shows milder ones now and then (seeds 211 and 60529). Writes waited 6.3 and 6.5 s when the devices went to a node whose disk had just
filled, and 5.2 s when a hung spare was chosen first. The failover, the patience with the bad disk and the wait for a planned view come one after another.
