# A refused claim is planned again for ever

**Who found it.** A separate review of protection and membership.

**How it showed.** After a loss beside a full disk, several views a second each stopped the guest.

**Cause.** A node reported the blocks of its spill file and of its logs as one room, but neither file can use the other's.

**Fix.** After a refusal, and until the disk has the free space that was lacking, a node leaves out the blocks that its view does not ask for.

**Cost.** The files still give no room back, so such a node is taken to have less than it might use.

**Test.** `tests/defects/protection/views-without-end`.
