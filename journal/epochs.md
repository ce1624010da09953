# Epochs: give every page back at the cut

> **Later.** The title no longer holds. A copy that the epoch wrote is sent home and kept: see the
> [second part](#option-1-after-all-in-part).

**Problem.** A checkpoint needs each page as one epoch left it, at its home, while the guest runs on in the next.

**Options.**

1. A writer keeps its exclusive copies across the cut, and sends each to its home in the background or before it next writes it. Then
   a write-back needs its own epoch number, a recall must sometimes send two versions, and a home cannot bound its undo, because
   exclusive copies that it granted long ago come back changed in every epoch.
2. At the cut a node gives up every right to write, with the message that it would use for a recall. A page's bytes then always belong
   to the epoch stamped on the message that carries them, and the home decides on every first write of every epoch, so it can make one
   wait.

**Chosen: 2.** Option 1 was not built. The price is one more round trip, without data, for each remote page that is written in
consecutive epochs, and a cut that takes as long as copying the node's written pages into its lanes.

**One epoch is staged at a time.** So at most two are open, and a message from the next epoch proves that the one before has
committed. The receiver commits and cuts on the spot, without waiting for the log.

**Letters that cross a cut are saved with their recipient,** as in Chandy and Lamport's snapshot. Our first idea was a number on each
interrupt and an id on each device access, with results remembered so that a rollback would not repeat them. The snapshot covers both,
and starting a hart and the PLIC's lines too, with a list and no numbers. It relies on vCPUs moving only at a cut; a vCPU that
moves inside an epoch will need its letters kept in order some other way.

**Fences are not saved at all.** A rollback empties every TLB, which is a stronger fence than any that was in progress.

**Time stops in a freeze.** The clock runs on a two-second lease that only a running node renews. Without it a node that was paused for
a minute would drag every clock a minute forward when it woke, and Linux would see that as a lockup.

## Option 1 after all, in part

A gathered node writes 15,000 to 20,000 copies in every epoch, and the same ones in the next. Giving them all up cost a stop of the whole node while one thread copied them, and then a request for each.

- **A copy that the epoch wrote is sent home and kept.** The message belongs to the new epoch, so it makes its receiver cut first, and its bytes belong to the old one. No recall ever needs two versions, because a shard sends
  them before it does anything else. The home counts the page against the new epoch, and cannot refuse it. That is bounded by what the last epoch was allowed, and a copy that is not written again loses the right at the next cut.
- **Each shard crosses the cut by itself,** when a worker gets to it or anything touches it. The gate is shut only to take the right to write out of the TLBs.
- **An epoch lasts 70 µs for each page that its busiest node wrote,** up to a second, even if output waits. Output is therefore up to a second late while a gathered guest writes widely.

**A stall.** abyss would stop for exactly a second, every few seconds. A home refused writes by the limit that it had at the cut, but judged whether the epoch was full by the newest limit, which a commit had just doubled.
