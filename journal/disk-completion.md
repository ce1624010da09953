# When the guest sees a disk write complete

## The problem

A write may reach the disk only after its epoch commits. Our first idea was that reads should see the writes that are held back, which means that
the guest sees a write complete at once, and that the device keeps an overlay of what the disk does not have yet.

## Options

Both were judged by argument. Only the second was built, and neither has been timed against the other.

- **Complete at once, and overlay reads.** The guest does not wait for a commit. But every read must be merged with the
  held writes, also with those that reach the disk while the read is under way. A flush needs its own rule, that nothing
  after it is released before the replicas have synced. And a write that fails has already been reported as done.
- **Complete only once the replicas have it.** Chosen. **This replaces "reads see held writes".** A guest may assume
  nothing about a write that has not completed, so there is nothing to overlay. A flush completes when the replicas have
  synced, so whatever follows it comes later by itself. "A completed disk write survives the loss of a node" holds to the
  letter, and errors reach the guest.

The price is that each write waits for a commit, so a guest that writes one block and waits pays an epoch for it. Depth
is what hides this: the ring has 256 entries with indirect descriptors, and 8 MiB may be pending.

**Such waits come in chains.** While a guest writes much memory, its epochs last a second. A record that comes by TCP, is synced and is confirmed waits for several commits in a row, and
`spanvm-verify` once saw that take 5.5 s with no fault at all. So an epoch for which a disk request or a network frame waits now lasts at most 250 ms. One for which only stdout waits still
takes its second, since nothing follows from that, and cuts are dear.

## The rules that follow

- A request stays in the board, and so in the checkpoint, until it is done. After a rollback all pending requests are
  issued again. That is harmless: in the surviving history the guest has not seen them complete.
- Reads wait for no commit, and do not move the mark, so they never end an epoch. They do wait behind an earlier write
  that is held, so that the node needs one number to say how far it has got.
- A device reset forgets the guest's buffers but not the requests, which the disk may already have. They still count
  against the bounds, or a guest could pile them up by resetting.
- **A trap:** since reads leave early, a rollback can undo a read that a disk is working on, and give its id to another.
  The board has itself been rolled back and cannot tell. The node must drop every result that is from before the rollback.
