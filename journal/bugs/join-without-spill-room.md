# A healthy node joined, and the guest was lost

**How it showed.** A fifth node joined a guest that fitted in RAM, on servers whose folders had 10 MiB free. The old nodes exited one by one.

**Cause.** While a move is prepared, a node holds the old parity beside the new. Nothing checked that this fitted.

**Fix.** [Every view must fit](one-loss-without-spill-room.md), so such a move is made in batches, and stops where the next would not fit or would not help.

**Test.** `tests/defects/cluster/join-without-spill-room`, and `join_that_does_not_fit_at_once_is_made_in_batches` in `membership`.

**Cost.** Each batch takes two views, and each view empties the caches. With folders of 1 MiB and 7% of RAM to spare, a join took 14 views in place of two, and the new node
ended with less than an even share. With room on disk nothing changes.
