# A guest stayed frozen for too long after the mending

**How it showed.** One node died, and a second was stopped for some seconds. Once that was back, the guest stayed frozen for 4.3 to 4.9 s, and an `exec` stream took 5.2 to 5.6 s.

**Cause.** The last silent member of a wider trouble is waited for, so that nodes which come back 3 s apart are not evicted. That grace was 4 s, which left a failover and the guest's answer only one of the five.

**Fix.** The grace is 3.4 s: those 3 s, and the 250 ms in which a healed lane is dialed again. To deny it to a node that fell silent before the others
would have mended this script alone: two faults at once would still wait 4 s, and a cut that also began in stages would cost a healthy node.

A node that dies later, during the freeze, has [an account of its own](last-words-renew-the-grace.md).

**Test.** `tests/defects/stalls/slow-thaw`, in which the stream now takes 4.3 to 4.5 s, and `member_that_stays_away_is_replaced_well_within_five_seconds_of_the_other_ones_return` in `membership`. `a_partition_that_heals_in_stages_evicts_nobody` is unchanged.

**Cost.** If a partition heals in stages between 3.4 and 4 s apart, the last node is now evicted, and joins again.
