# A good disk was called failing, because the replica that it was being given had lost its source

**How it showed.** A separate review found it by reading, and then in the disks' simulation. A fourth replica was being filled, as in a drain, when [the primary's copy was given up](disk-fills-in-a-long-repair.md) during a repair.
If that lasted 30 s more, the fourth node's disk was reported as full, failing or hung.

**Cause.** A fill whose source cannot be read for so long is given up, which is told as a fault of its target. But a primary with no copy is about to be replaced, and the next view begins the fill anew.

**Fix.** Such a primary leaves its fills alone, and counts no failure for them. So they are no reason to fail a write that waits for a second copy, either.

**Test.** `fill_that_has_lost_its_source_costs_no_good_disk_and_no_write`.

**Cost.** The unfinished copy keeps its room, and takes the guest's changes, until the devices move.
