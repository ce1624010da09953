# The page directory: four messages on one lane

> **Later.** The known costs were taken up in [metadata.md](metadata.md) and [eviction.md](eviction.md).
> [slow-links.md](slow-links.md) adds a longer hold for written pages, and asks to write on loads that lead to stores.

**Problem.** Keep one writer or many readers for every page, in a way that epochs and rollback can be added to without new races.

**What we first intended, and what was built.**

- *Invalidations on the urgent lane, naming the grant that they revoke.* Built instead: all four messages on the pages lane. A recall
  then cannot overtake a grant, so grants need no names. A recall queues behind other pages on their way to the same node, but those
  are bounded by that node's vCPUs, and a fault makes one system call fewer for each lane that it does not use.
- *Acknowledgments.* There are none of their own. An eviction, the end of an epoch and the answer to a recall are the same message,
  "I now keep only this". The home grants when no rival is left, whatever made them leave. A recall that crosses a release finds
  nothing to do.
- *The owner replies straight to the requester.* Not built yet: every page goes through its home, which costs a fourth hop when three
  nodes are involved. In return the home sees every version of a page in order, which is all that undo needs.
- *An LR holds its page for 16 instructions.* Not needed. SC is a compare-and-swap on the value that LR read, so the reservation
  survives the loss of the page, and an SC fails only if some other vCPU has made progress.

**The home is a holder too.** Its own vCPUs ask the directory as any node does, through a list in the shard instead of a lane. A
special case would save a few hash lookups on a first touch, and would double the number of states.

**Pins.** A granted page is pinned until its vCPU has run. One instruction can need a code page, page tables and two data pages. A vCPU
that misses again without progress keeps only the pins below the page that it now wants. Keeping all of them deadlocks two vCPUs that
want the same two pages in opposite orders, and keeping none can livelock.

**Known costs.** A touched page has an entry in the directory and one in its holder's table, about 100 bytes with the hash tables'
slack by arithmetic, which is above the 1% allowed for metadata. Eviction goes round the cache in turn, with no notion of use.
