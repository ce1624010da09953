# Rebuilding, moving and reseeding are one mechanism

**Problem.** After a loss the guest must run at once, and go on committing, while the lost slabs are rebuilt from stripes whose other
slabs keep changing.

**Our first idea** keeps sending deltas to a broken stripe, and has each member send its committed page in order with its deltas,
after which the holder ignores that member's deltas for the page.

**What was built** sends no deltas to a broken stripe. Its parity stays as it was at the view's commit. Each member contributes each
page once, as of that same commit: when asked, or when it is about to forget that version. The heir counts contributions, and the last
one turns the parity frame into the page. Order does not matter, so there is no race between a page and its deltas. The price is that a
contribution cannot be repeated, so no view may come until the rebuild ends. That costs nothing that was promised: a second loss then
freezes the guest anyway, and a joiner can wait.

**Untouched memory is not rebuilt.** A parity page gets a frame with its first delta. If it has none, the page was zero in every slab.

**A move is a rebuild from a mirror.** To move a slab, one view adds a mirror on its new home, and the next has the new home inherit it.
The stripes of the new layout are seeded at the same time, beside the old ones, so there is no unprotected moment. Failover, join and
drain are then the same code on a node, and differ only in what membership puts in the view. The price is that both sets of parity
exist during a move, and a tight cluster spills to disk meanwhile.

**Evidence.** The simulator's ledger knows each page's content as of every epoch, and compares it at every handover after a failover.
